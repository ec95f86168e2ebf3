package dev.weft.controller.ratis;

import dev.weft.net.Descriptors;
import java.util.ArrayDeque;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcHttp2ConnectionHandler;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalProtocolNegotiators;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandler;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslHandler;
import org.apache.ratis.thirdparty.io.netty.util.AsciiString;

/**
 * gRPC's own TLS for the log's port, with a bound on the connections that have yet to show a certificate. The oldest
 * gives way, so those that never finish cannot keep a controller out.
 */
final class BoundedHandshakes implements ProtocolNegotiator {
    /** Each takes a descriptor and about 100 KB. */
    private static final int MOST_UNPROVEN = Descriptors.forHandshakes(256);

    private final ProtocolNegotiator tls;

    /** Oldest first. */
    private final ArrayDeque<Channel> unproven = new ArrayDeque<>();

    BoundedHandshakes(SslContext context) {
        tls = InternalProtocolNegotiators.serverTls(context);
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler connection) {
        return new ChannelHandlerAdapter() {
            @Override
            public void handlerAdded(ChannelHandlerContext context) {
                context.pipeline().replace(this, null, tls.newHandler(connection));
                admit(context.channel());
            }
        };
    }

    private synchronized void admit(Channel channel) {
        unproven.removeIf(BoundedHandshakes::isSettled);
        if (unproven.size() >= MOST_UNPROVEN) {
            var _ = unproven.remove().close();
        }
        unproven.add(channel);
    }

    private static boolean isSettled(Channel channel) {
        SslHandler handshake = channel.pipeline().get(SslHandler.class);
        return !channel.isOpen()
                || (handshake != null && handshake.handshakeFuture().isSuccess());
    }

    @Override
    public AsciiString scheme() {
        return tls.scheme();
    }

    @Override
    public void close() {
        tls.close();
    }
}
