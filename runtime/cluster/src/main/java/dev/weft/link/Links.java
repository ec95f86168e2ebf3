package dev.weft.link;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.function.LongConsumer;

/**
 * Messages between incarnations: each arrives once, in the order sent on its lane, unless either end is evicted.
 * Every method and callback runs under the loop lock.
 *
 * <p>But for {@link Lane#URGENT}, a message is delivered only once the receiver's view is as new as the sender's was when
 * it sent. None is from an incarnation that the receiver's view lacks. When this member loses its incarnation, everything
 * queued is dropped.
 */
public interface Links {
    /** Independent streams. An earlier lane never waits behind a later one. */
    enum Lane {
        /** Broadcast interrupts and the like: small and rare. */
        URGENT,
        THREADS,
        REPLICATION,
        OPERATIONS,
        /** Copying whole shards. */
        BULK
    }

    /** Writes the message now and sends it at the end of the batch. The target may be this member, or evicted. */
    void send(long to, Lane lane, Writable message);

    /** As {@link #send}, for a message that ends in a huge buffer. That is not copied, so it must never change again. */
    default void sendHuge(long to, Lane lane, Writable start, Out rest) {
        send(to, lane, out -> {
            start.write(out);
            out.raw(rest.array(), 0, rest.size());
        });
    }

    /** What has been sent to the peer does not wait for the end of the batch, since it has a thread that others queue behind. */
    default void hurry(long peer) {}

    /**
     * Opens connections to the nodes that joined earlier, in the background, so that no call waits for a handshake. Runs the
     * task once it has tried them all, unless the incarnation ends first.
     */
    default void connectAhead(Runnable then) {
        then.run();
    }

    /**
     * The listener hears of each incarnation when either end first needs a link to the other, ahead of all that is sent there.
     * What it sends costs no connection of its own. The view may not have the peer yet.
     */
    default void onMeeting(LongConsumer listener) {}

    void handle(Lane lane, Handler handler);

    /** The messages that this incarnation has sent to others. */
    default long messagesSent() {
        return 0;
    }

    /** Bytes sent to the peer on that lane and not yet acknowledged. */
    long backlog(long peer, Lane lane);

    /**
     * Counts the answers that this member awaits from the peer. While that is above 0, or a message is unacknowledged,
     * silence is probed, and in the end complained of. A message that the peer's host does not take is probed for after
     * 250 ms. Other probes are limited to 4 a second, so among many silent peers each waits long for its turn.
     */
    void expect(long peer, int change);

    /** Takes one lane's messages. */
    interface Handler {
        /** The message's bytes are valid only during the call, unless they are {@linkplain dev.weft.wire.Bytes#HUGE huge}. */
        void receive(long from, In message);
    }
}
