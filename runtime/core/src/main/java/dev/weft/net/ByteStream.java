package dev.weft.net;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The bytes of one connection, in TLS or plain. Used in the loop's turn only. */
interface ByteStream {
    /** Takes what the stream has read. */
    interface Reader {
        /** The stream can be written to from now on. */
        void ready() throws IOException;

        /** The bytes are valid only during the call. */
        void content(ByteBuffer bytes) throws IOException;

        /** It has failed outside any call to it. */
        void ended(Exception cause);
    }

    void start() throws IOException;

    /** Takes bytes from the socket. */
    void read(ByteBuffer bytes) throws IOException;

    void write(byte[] bytes, int length) throws IOException;

    /** Whether this end has spent work on a handshake of the stream's own. */
    default boolean hasBegunHandshake() {
        return false;
    }

    /** Frees what it holds. The socket is left to its owner. */
    default void close() {}

    /** For loopback. */
    record Plain(TcpSocket socket, Buffers buffers, Reader reader) implements ByteStream {
        @Override
        public void start() throws IOException {
            reader.ready();
        }

        @Override
        public void read(ByteBuffer bytes) throws IOException {
            reader.content(bytes);
        }

        @Override
        public void write(byte[] bytes, int length) throws IOException {
            for (int from = 0; from < length; from += Buffers.BYTES) {
                int part = Math.min(Buffers.BYTES, length - from);
                buffers.output.clear().put(0, bytes, from, part);
                socket.write(part);
            }
        }
    }
}
