package dev.weft.link;

import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * The frames of a link. Numbers are varints unless a width is given.
 *
 * <pre>
 * of a trunk:                     FROM (1 byte), host, port: where its dialler listens
 *                             or  ON (1 byte), channel: the frames that follow are that channel's. A new number opens one
 *                             or  OFF (1 byte), channel
 * first of a channel:             HELLO (4 bytes), from, to, its opener's epoch
 * every later frame, both ways:   entries, or none: that answers a probe, and acknowledgements follow
 * entry:                          DATA + lane (1 byte), offset, length, bytes
 *                             or  ACK + lane (1 byte), offset
 *                             or  PROBE (1 byte)
 * </pre>
 *
 * Each lane is a stream of bytes that outlives connections, and offsets count from its start. A message in it is its
 * length (4 bytes), then that many bytes: the sender's epoch and the content. DATA cuts the stream anywhere.
 */
final class Wire {
    static final int HELLO = 0x4B4E494C;

    static final int DATA = 0x00;
    static final int ACK = 0x10;
    static final int PROBE = 0x20;
    static final int FROM = 0x30;
    static final int ON = 0x31;
    static final int OFF = 0x32;
    static final int LANE_MASK = 0x0F;

    static final int MAX_MESSAGE_BYTES = 256 << 20;

    /** The most that one DATA entry carries, and the size at which a frame is ended. */
    static final int FRAGMENT_BYTES = 32 << 10;

    /** The most that a lane has in flight, and so the most that it can put in the way of another. */
    static final int WINDOW_BYTES = 256 << 10;

    private Wire() {}

    /** Appends a message but for its last {@code restBytes} to a stream, or nothing if that throws. */
    static void writeMessage(Out stream, long epoch, Writable message, int restBytes) {
        int start = stream.size();
        try {
            int content = stream.i32(0).varint(epoch).size();
            message.write(stream);
            long length = (long) stream.size() - content + restBytes;
            if (length > MAX_MESSAGE_BYTES) {
                throw new IllegalArgumentException(
                        "a message takes at most " + MAX_MESSAGE_BYTES + " bytes, not " + length);
            }
        } catch (RuntimeException | Error e) {
            stream.truncate(start);
            throw e;
        }
        stream.setI32(start, stream.size() - start - Integer.BYTES + restBytes);
    }
}
