package dev.weft.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Opens one TCP connection. The kernel waits a second before it repeats a lost SYN, so fresh attempts notice a healed
 * network sooner. They overlap, since an answer may be slow rather than lost, and the first to end decides.
 */
@SuppressWarnings("FutureReturnValueIgnored") // nobody waits for a losing attempt to close
final class Dial {
    private static final int[] RETRY_AT_MILLIS = {250, 500, 750, 1_250, 2_000};
    private static final int LIMIT_MILLIS = 4_000;

    private final EventLoop loop;
    private final InetSocketAddress remote;
    private final BooleanSupplier unwanted;
    private final Promise<Channel> outcome;
    private final List<Future<?>> retries = new ArrayList<>();
    private final List<ChannelFuture> attempts = new ArrayList<>();

    private Dial(EventLoop loop, InetSocketAddress remote, BooleanSupplier unwanted) {
        this.loop = loop;
        this.remote = remote;
        this.unwanted = unwanted;
        this.outcome = loop.newPromise();
    }

    /** Only on the loop's thread, where the result's listeners run too. It is cancelled if it is found unwanted. */
    static Future<Channel> start(EventLoop loop, InetSocketAddress remote, BooleanSupplier unwanted) {
        Dial dial = new Dial(loop, remote, unwanted);
        for (int millis : RETRY_AT_MILLIS) {
            dial.retries.add(loop.schedule(dial::attempt, millis, TimeUnit.MILLISECONDS));
        }
        dial.attempt();
        return dial.outcome.addListener(_ -> dial.end());
    }

    private void attempt() {
        if (unwanted.getAsBoolean()) {
            outcome.cancel(false);
            return;
        }
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, LIMIT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(remote);
        attempts.add(attempt);
        attempt.addListener(_ -> {
            if (!attempt.isSuccess()) {
                outcome.tryFailure(attempt.cause());
            } else if (!outcome.trySuccess(attempt.channel())) {
                attempt.channel().close();
            }
        });
    }

    private void end() {
        retries.forEach(retry -> retry.cancel(false));
        attempts.stream()
                .filter(attempt -> !attempt.isDone())
                .forEach(attempt -> attempt.channel().close());
    }
}
