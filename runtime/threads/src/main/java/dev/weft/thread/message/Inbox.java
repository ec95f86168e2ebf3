package dev.weft.thread.message;

import dev.weft.wire.In;

/** Passes each message that arrives to the part that has registered its tag. */
public final class Inbox {
    /** Reads the rest of a message, after its tag, and acts on it. It runs under the loop lock. */
    public interface Handler {
        void receive(long from, In in);
    }

    private final TagTable<Handler> handlers = new TagTable<>("thread message");

    public void on(int tag, Handler handler) {
        handlers.put(tag, handler);
    }

    public void receive(long from, In message) {
        handlers.get(message.u8()).receive(from, message);
    }
}
