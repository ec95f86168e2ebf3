package dev.weft.net;

import dev.weft.model.Address;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.function.Function;

/**
 * Authenticated connections that carry frames in order, real or simulated. A connection may break at any time and lose
 * its last frames. Every method and callback runs under the loop lock.
 */
public interface Network {
    /** The reason for a close when the host answered that nothing listens at the address. */
    String REFUSED = "connection refused";

    /** How the reason for a close starts when the other end is not a process of this cluster and wire version. */
    String MISMATCH = "handshake failed: ";

    /** Returns at once. Frames sent before the connection is up wait for it; a failure arrives as {@code closed}. */
    Connection connect(Address address, Receiver receiver);

    /** Sets who gets the connections that arrive at this process's address. */
    void accept(Function<Connection, Receiver> acceptor);

    /** One end of a connection. */
    interface Connection {
        /** Copies the frame, which leaves at the end of the batch. Does nothing once closed. */
        void send(byte[] frame, int offset, int length);

        default void send(Writable message) {
            Out out = new Out();
            message.write(out);
            send(out.array(), 0, out.size());
        }

        /** Whether the other host is known to have taken all that was sent. Its process may not have read it. Only for timers. */
        default boolean isDelivered() {
            return false;
        }

        /** A count that rises when the other host takes more bytes. It shows a working link on which some are always under way. */
        default long deliveries() {
            return 0;
        }

        /** The receiver hears nothing more. */
        void close();
    }

    /** Hears one connection. Never called from inside a call to the network. */
    interface Receiver {
        /** The other host has accepted a dial, and the handshake starts. Its process may not be running. */
        default void reached() {}

        /** The handshake has succeeded. Only the end that dialled hears this. */
        default void opened() {}

        /** The frame's bytes are valid only during the call. */
        void received(In frame);

        void closed(String reason);
    }
}
