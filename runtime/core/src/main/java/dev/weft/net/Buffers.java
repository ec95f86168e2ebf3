package dev.weft.net;

import io.netty.channel.unix.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The scratch space of all of a network's sockets. They are served one at a time, so a quiet connection holds no buffer,
 * and a message touches the same few cache lines whichever connection it takes.
 */
final class Buffers {
    static final int BYTES = 128 << 10;

    /** Holds any TLS record, with its header and padding. */
    static final int RECORD_BYTES = 20 << 10;

    /** What the kernel gives and takes. */
    final ByteBuffer input = ByteBuffer.allocateDirect(BYTES);

    final ByteBuffer output = ByteBuffer.allocateDirect(BYTES);
    final long inputAddress = Buffer.memoryAddress(input);
    final long outputAddress = Buffer.memoryAddress(output);

    /** One TLS record's content. */
    final ByteBuffer decrypted = ByteBuffer.allocateDirect(RECORD_BYTES);

    final ByteBuffer toEncrypt = ByteBuffer.allocateDirect(RECORD_BYTES);

    /** What was read, where protocol code can parse it. */
    final byte[] frames = new byte[BYTES];

    final ByteBuffer tcpInfo = ByteBuffer.allocateDirect(256).order(ByteOrder.nativeOrder());
}
