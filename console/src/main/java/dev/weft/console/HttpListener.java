package dev.weft.console;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1. One thread does all reading and writing, and never waits for a caller or a handler. */
final class HttpListener implements AutoCloseable {
    private static final int BACKLOG = 1_024;

    /** What answers the requests. */
    interface Service {
        /** Whether the request has a valid token. Only then is its body kept. Must not block. */
        boolean trusts(HttpRequest head);

        /** Runs on a thread of its own, and throws nothing. */
        Response respond(HttpRequest head, byte[] body);
    }

    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Channel socket;

    /** Asks {@code tls} at each connection. Without it, serves plain HTTP. */
    HttpListener(InetSocketAddress address, @Nullable Supplier<SslContext> tls, HttpLimits limits, Service service)
            throws IOException {
        Crowd crowd = new Crowd(limits);
        ChannelFuture bound = new ServerBootstrap()
                .group(thread)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        setUp(
                                channel,
                                tls == null ? null : tls.get(),
                                new HttpConnection(channel, crowd, service),
                                limits);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        socket = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
    }

    private static void setUp(Channel channel, @Nullable SslContext tls, HttpConnection connection, HttpLimits limits) {
        channel.pipeline().addLast(connection.meter());
        if (tls != null) {
            SslHandler handler = tls.newHandler(channel.alloc(), Thread::startVirtualThread);
            handler.setHandshakeTimeoutMillis(limits.sending().toMillis());
            channel.pipeline().addLast(handler);
        }
        HttpDecoderConfig sizes = new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.MAX_HEAD_BYTES)
                .setMaxHeaderSize(HttpLimits.MAX_HEAD_BYTES);
        channel.pipeline().addLast(new HttpRequestDecoder(sizes), new HttpResponseEncoder(), connection);
    }

    int port() {
        return ((InetSocketAddress) socket.localAddress()).getPort();
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
