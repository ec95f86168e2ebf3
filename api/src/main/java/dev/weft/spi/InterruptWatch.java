package dev.weft.spi;

import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.spi.AbstractSelectableChannel;
import java.nio.channels.spi.AbstractSelector;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hears each {@link Thread#interrupt} of the calling thread by another, even from the JDK's code, and even if the status is set already.
 *
 * <p>The JDK tells only a selector or a channel of that, if the thread says that it is blocked in one. So a watch poses as a selector.
 * A thread can name only one, and thus a watch hears nothing more once its thread has blocked in a real one, unless the runtime names it again.
 */
public final class InterruptWatch implements AutoCloseable {
    private static final ThreadLocal<@Nullable InterruptWatch> INNERMOST = new ThreadLocal<>();

    private final Thread thread = Thread.currentThread();
    private final @Nullable InterruptWatch outer = INNERMOST.get();
    private final Listener selector = new Listener();
    private final Runnable action;

    private volatile boolean isOpen = true;

    private InterruptWatch(Runnable action) {
        this.action = action;
    }

    /** The interrupter runs the action, just after it has set the status. The same thread must close the watch. */
    public static InterruptWatch open(Runnable action) {
        InterruptWatch watch = new InterruptWatch(action);
        INNERMOST.set(watch);
        watch.selector.listen();
        return watch;
    }

    /** What the thread must name. Null once the watch has begun to close, which is before it takes that name back. */
    public @Nullable AbstractSelector selector() {
        return isOpen ? selector : null;
    }

    void listenAgain() {
        if (isOpen && thread.equals(Thread.currentThread())) {
            selector.listen();
        }
    }

    @Override
    public void close() {
        isOpen = false;
        INNERMOST.set(outer);
        if (outer == null) {
            selector.stop();
        } else {
            outer.selector.listen();
        }
    }

    private final class Listener extends AbstractSelector {
        @SuppressWarnings("NullAway") // it opens no channel, and so needs no provider
        Listener() {
            super(null);
        }

        void listen() {
            begin();
        }

        void stop() {
            end();
        }

        /** {@link #begin} calls this too, if it finds the status set. */
        @Override
        public Selector wakeup() {
            if (!thread.equals(Thread.currentThread())) {
                for (InterruptWatch watch = InterruptWatch.this; watch != null; watch = watch.outer) {
                    watch.action.run();
                }
            }
            return this;
        }

        @Override
        protected void implCloseSelector() {}

        @Override
        protected SelectionKey register(AbstractSelectableChannel channel, int operations, Object attachment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<SelectionKey> keys() {
            return Set.of();
        }

        @Override
        public Set<SelectionKey> selectedKeys() {
            return Set.of();
        }

        @Override
        public int selectNow() {
            throw new UnsupportedOperationException();
        }

        @Override
        public int select(long timeout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int select() {
            throw new UnsupportedOperationException();
        }
    }
}
