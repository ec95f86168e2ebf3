package dev.weft.spi;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.Shared;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Submissions in one plain JVM. Each is one thread, and nothing is saved. */
final class PlainSubmissions {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private record Ended(String id, long millis) {}

    private record Handle<V>(String id, Class<?> type, LogicalThread<V> thread) implements LogicalThread<V> {
        @Override
        public void interrupt() {
            thread.interrupt();
        }

        @Override
        public void cancel() {
            thread.cancel();
        }

        @Override
        public boolean isAlive() {
            return thread.isAlive();
        }

        @Override
        public V join() throws InterruptedException, ExecutionException {
            return thread.join();
        }

        @Override
        public V join(Duration limit) throws InterruptedException, ExecutionException, TimeoutException {
            return thread.join(limit);
        }

        @Override
        public String toString() {
            return "LogicalThread[" + id + "]";
        }
    }

    private final PlainThreads threads;
    private final TimerClock clock;
    private final Map<Thread, StepNames> running = new ConcurrentHashMap<>();

    // This object's monitor guards these.
    private final Map<String, Handle<?>> byId = new HashMap<>();
    private final Queue<Ended> ended = new ArrayDeque<>();

    PlainSubmissions(PlainThreads threads, TimerClock clock) {
        this.threads = threads;
        this.clock = clock;
    }

    @SuppressWarnings("unchecked") // tasks of one class have one type of result
    synchronized <V> LogicalThread<V> submit(String id, Callable<V> task) {
        SubmissionRules.requireSubmittable(id, task);
        forgetOld();
        Handle<?> handle = byId.computeIfAbsent(
                id, _ -> new Handle<>(id, task.getClass(), threads.start(id, () -> run(id, task))));
        if (handle.type != task.getClass()) {
            throw SubmissionRules.takenBy(
                    id, handle.type.getName(), task.getClass().getName());
        }
        return (LogicalThread<V>) handle;
    }

    private <V> V run(String id, Callable<V> task) throws Exception {
        running.put(Thread.currentThread(), new StepNames());
        try {
            return task.call();
        } finally {
            running.remove(Thread.currentThread());
            synchronized (this) {
                ended.add(new Ended(id, clock.nowMillis()));
            }
        }
    }

    synchronized Optional<LogicalThread<?>> find(String id) {
        forgetOld();
        return Optional.ofNullable(byId.get(id));
    }

    private void forgetOld() {
        long before = clock.nowMillis() - SubmissionRules.KEPT_FOR.toMillis();
        while (!ended.isEmpty() && ended.element().millis < before) {
            byId.remove(ended.remove().id);
        }
    }

    <V extends @Nullable Object, X extends Exception> V step(
            String name, Action<V, X> body, BooleanSupplier holdsAMonitor) throws X {
        StepNames names = running.get(Thread.currentThread());
        if (names == null) {
            throw StepNames.outsideSubmission(name);
        }
        if (threads.signals().isWithin()) {
            throw StepNames.refusal(name, "in Weft.within");
        }
        if (isInSharedCall() || holdsAMonitor.getAsBoolean()) {
            throw StepNames.refusal(name, "in a shared call or monitor");
        }
        names.begin(name);
        try {
            return body.run();
        } finally {
            names.end();
        }
    }

    private static boolean isInSharedCall() {
        return STACK.walk(
                frames -> frames.anyMatch(frame -> frame.getDeclaringClass().isAnnotationPresent(Shared.class)
                        && !frame.getMethodName().startsWith("lambda$")
                        && !isStatic(frame)));
    }

    private static boolean isStatic(StackWalker.StackFrame frame) {
        try {
            Class<?>[] parameters = frame.getMethodType().parameterArray();
            return Modifier.isStatic(frame.getDeclaringClass()
                    .getDeclaredMethod(frame.getMethodName(), parameters)
                    .getModifiers());
        } catch (NoSuchMethodException _) {
            return false; // a constructor or an initialiser
        }
    }
}
