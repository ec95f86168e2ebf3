package dev.weft.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Cuts an authenticated stream into frames: a little-endian length of four bytes, then that many. */
final class FrameReader extends ByteToMessageDecoder {
    static final int MAX_FRAME_BYTES = 64 << 20;

    private final NettyConnection connection;

    FrameReader(NettyConnection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        while (in.readableBytes() >= Integer.BYTES) {
            int length = in.getIntLE(in.readerIndex());
            if (length < 0 || length > MAX_FRAME_BYTES) {
                in.skipBytes(in.readableBytes());
                connection.broke("the other end sent a frame of " + length + " bytes");
                return;
            }
            if (in.readableBytes() - Integer.BYTES < length) {
                return;
            }
            connection.deliver(in.skipBytes(Integer.BYTES), length);
        }
    }
}
