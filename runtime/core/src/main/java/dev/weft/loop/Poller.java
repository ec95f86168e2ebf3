package dev.weft.loop;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Netty's epoll, driven by whichever carrier leads. Only {@link #wake} may be called outside the loop's turn. */
public final class Poller {
    private final Wait wait = new Wait();
    private final BooleanSupplier maySleep;
    private final IoHandler epoll;
    private volatile @Nullable Thread owner;
    private long sleepNanos;

    /** {@code maySleep} is asked again after the wake-up has been armed, so work that arrives in between is seen. */
    Poller(BooleanSupplier maySleep) {
        if (!Epoll.isAvailable()) {
            throw new IllegalStateException(
                    "Weft needs Linux on x86-64, and a java.io.tmpdir from which it may load Netty's epoll library",
                    Epoll.unavailabilityCause());
        }
        this.maySleep = maySleep;
        this.epoll = EpollIoHandler.newFactory().newHandler(wait);
    }

    /** The socket is closed with the loop, unless its registration has been cancelled. */
    public IoRegistration register(EpollIoHandle socket) throws IOException {
        try {
            return epoll.register(socket);
        } catch (IOException | RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IOException(e);
        }
    }

    /** The calling thread takes the loop's turns from now on. */
    void own() {
        if (!isOwner()) {
            owner = Thread.currentThread();
        }
    }

    boolean isOwner() {
        return owner == Thread.currentThread();
    }

    /** Serves the sockets that are ready, and returns about how many. If none is, it sleeps for at most that long. */
    int poll(long limitNanos) {
        sleepNanos = limitNanos;
        return epoll.run(wait);
    }

    void wake() {
        epoll.wakeup();
    }

    void close() {
        epoll.prepareToDestroy();
        epoll.destroy();
    }

    private final class Wait implements IoHandlerContext, ThreadAwareExecutor {
        @Override
        public boolean canBlock() {
            return sleepNanos > 0 && maySleep.getAsBoolean();
        }

        @Override
        public long delayNanos(long now) {
            return sleepNanos;
        }

        @Override
        public long deadlineNanos() {
            return System.nanoTime() + sleepNanos;
        }

        @Override
        public boolean isExecutorThread(Thread thread) {
            return thread == owner;
        }

        @Override
        public void execute(Runnable task) {
            throw new IllegalStateException("a socket was used outside the loop's turn");
        }
    }
}
