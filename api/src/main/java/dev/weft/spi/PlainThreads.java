package dev.weft.spi;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Logical threads in one plain JVM. They are platform threads, so that a busy one starves no other. */
final class PlainThreads {
    private static final int REMEMBERED = 100_000;

    @SuppressWarnings("ThreadLocalUsage") // each session numbers threads anew
    private final ThreadLocal<Plain<?>> current = new ThreadLocal<>();

    private final Map<String, Plain<?>> byId = new ConcurrentHashMap<>();
    private final Queue<String> ended = new ArrayDeque<>();
    private final AtomicLong numbers = new AtomicLong();
    private final Predicate<String> isSharedClass;

    /** @param isSharedClass is given a class's name */
    PlainThreads(Predicate<String> isSharedClass) {
        this.isSharedClass = isSharedClass;
    }

    <V> LogicalThread<V> start(@Nullable String name, Callable<V> task) {
        Objects.requireNonNull(task, "task");
        Plain<V> plain = register();
        plain.thread =
                new SignalledThread(name == null ? "weft-" + plain.id : name, plain.signals, () -> run(plain, task));
        plain.thread.start();
        return plain;
    }

    private <V> void run(Plain<V> plain, Callable<V> task) {
        current.set(plain);
        plain.isStarted = true;
        try {
            plain.value = task.call();
        } catch (Throwable thrown) {
            plain.thrown = thrown;
        }
        plain.signals.endAll();
        try {
            plain.signals.requireNoneMissed();
        } catch (RefusedError refusal) {
            plain.thrown = refusal;
        }
        synchronized (ended) {
            plain.isOver = true;
            if (plain.isNamed) {
                remember(plain);
            } else {
                byId.remove(plain.id);
            }
        }
    }

    /** A result may be of any size, so it is kept only if the application has the ID to ask for it. */
    private void name(Plain<?> plain) {
        synchronized (ended) {
            if (plain.isOver && !plain.isNamed) {
                remember(plain);
            }
            plain.isNamed = true;
        }
    }

    private void remember(Plain<?> plain) {
        byId.put(plain.id, plain);
        ended.add(plain.id);
        if (ended.size() > REMEMBERED) {
            byId.remove(ended.remove());
        }
    }

    <V> LogicalThread<V> fork(Callable<V> task) {
        Plain<?> parent = (Plain<?>) current();
        if (!parent.isStarted) {
            parent.signals.requireScopeToFork();
        }
        Plain<V> child = (Plain<V>) start(null, task);
        parent.signals.adopt(1, child.number);
        return child;
    }

    Signals signals() {
        return ((Plain<?>) current()).signals;
    }

    private @Nullable PlainSignals signalsOfLiving(long number) {
        Plain<?> plain = byId.get(idOf(number));
        return plain != null && plain.isAlive() ? plain.signals : null;
    }

    private static String idOf(long number) {
        return "1-" + number;
    }

    String describeCurrent() {
        return ((Plain<?>) current()).id;
    }

    LogicalThread<?> current() {
        Plain<?> plain = current.get();
        if (plain == null) {
            plain = register();
            current.set(plain);
        }
        return plain;
    }

    LogicalThread<?> find(String id) {
        Plain<?> plain = byId.get(id);
        if (plain == null) {
            throw new IllegalArgumentException("no thread has the ID \"" + id + "\", or it ended too long ago");
        }
        return plain;
    }

    /** False for an ID that no thread has. */
    boolean isAlive(String id) {
        Plain<?> plain = byId.get(id);
        return plain != null && plain.isAlive();
    }

    /** See {@link Backend#startStandIn}. */
    <V> LogicalThread<V> startStandIn(String name, Callable<V> task) {
        Plain<?> caller = (Plain<?>) current();
        synchronized (caller) {
            LogicalThread<V> started = start(name, caller.wasInterrupted ? Attempts.cancelled() : task);
            caller.standIn = started;
            return started;
        }
    }

    private <V> Plain<V> register() {
        Plain<V> plain = new Plain<>(numbers.incrementAndGet());
        byId.put(plain.id, plain);
        return plain;
    }

    /** The outcome is read only after the thread has been joined. */
    private final class Plain<V> implements LogicalThread<V> {
        final String id;
        volatile Thread thread = Thread.currentThread();
        final long number;
        final PlainSignals signals = new PlainSignals(() -> thread, PlainThreads.this::signalsOfLiving, isSharedClass);
        boolean isStarted;

        @Nullable
        V value;

        @Nullable
        Throwable thrown;

        private @Nullable LogicalThread<?> standIn;
        private boolean wasInterrupted;

        // Guarded by the queue of ended threads.
        private boolean isNamed;
        private boolean isOver;

        Plain(long number) {
            this.number = number;
            this.id = idOf(number);
        }

        @Override
        public String id() {
            name(this);
            return id;
        }

        @Override
        public synchronized void interrupt() {
            wasInterrupted = true;
            if (thread.equals(Thread.currentThread())) {
                signals.interruptSelf();
            } else {
                signals.interrupt();
            }
            if (standIn != null) {
                standIn.interrupt();
            }
        }

        @Override
        public synchronized void cancel() {
            wasInterrupted = true;
            Runnable requireEffect = signals.cancelAndWatch();
            if (standIn != null) {
                standIn.cancel();
            }
            requireEffect.run();
        }

        @Override
        public boolean isAlive() {
            return thread.isAlive();
        }

        @Override
        public V join() throws InterruptedException, ExecutionException {
            thread.join();
            return outcome();
        }

        @Override
        public V join(Duration limit) throws InterruptedException, ExecutionException, TimeoutException {
            if (!thread.join(limit)) {
                throw new TimeoutException("thread " + id + " is still running");
            }
            return outcome();
        }

        @SuppressWarnings("NullAway") // a task may return null
        private V outcome() throws ExecutionException {
            if (thrown != null) {
                throw new ExecutionException(thrown);
            }
            return value;
        }

        @Override
        public String toString() {
            return "LogicalThread[" + id() + "]";
        }
    }
}
