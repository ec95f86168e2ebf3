package dev.weft.thread.message;

import dev.weft.link.Links;

/** Sends one incarnation's messages, and nothing once that is expelled. The caller holds the loop lock. */
public interface Messenger {
    void send(long to, Links.Lane lane, Message message);

    /** See {@link Links#expect}. */
    void expect(long peer, int change);
}
