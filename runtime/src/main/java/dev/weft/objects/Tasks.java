package dev.weft.objects;

import dev.weft.spi.SharedClasses;
import dev.weft.thread.Frame;
import dev.weft.values.Fields;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lambdas that one body has handed to other threads, and that may lead into its state without using {@code this}.
 *
 * <p>They run outside any frame, so that they neither hold the object in place nor save a monitor holder's unreleased
 * writes. If one outlasts the call that started it, the body is saved afterwards. That waits until none is running,
 * since a thread outside a frame cannot be stopped for a snapshot.
 */
final class Tasks {
    private final Identity identity;
    private final ReentrantLock lock = new ReentrantLock();
    private int running;

    /** The fields that ended tasks may have changed, and that no call will save. */
    private long unsaved;

    Tasks(Identity identity) {
        this.identity = identity;
    }

    /** Returns what to run in place of the task. */
    static @Nullable Object watch(@Nullable Object task) {
        Frame frame = ObjectSpace.frame();
        if (frame == null || task == null || !task.getClass().isHidden() || !capturesMutable(task)) {
            return task;
        }
        long fields = frame.lend();
        return fields == 0 ? task : Identity.require(frame.body()).tasks().new Watched(task, frame, fields);
    }

    private static boolean capturesMutable(Object lambda) {
        return Fields.of(lambda.getClass()).stream()
                .map(field -> Fields.read(field, lambda))
                .anyMatch(value -> value != null && !Immutables.isAtom(value));
    }

    private void begin() {
        lock.lock();
        try {
            running++;
        } finally {
            lock.unlock();
        }
    }

    private void end(Frame starter, long fields) {
        lock.lock();
        try {
            running--;
            if (starter.hasTakenBack()) {
                unsaved |= fields;
            }
            if (running == 0 && unsaved != 0 && identity.mayBeLive()) {
                ObjectSpace.current().calls.save(identity, unsaved);
                unsaved = 0;
            }
        } finally {
            lock.unlock();
        }
    }

    /** Whoever takes it calls only the method of the interface that the task itself has. */
    private final class Watched implements Runnable, Callable<Object>, Supplier<Object> {
        private final Object task;
        private final Frame starter;
        private final long fields;

        Watched(Object task, Frame starter, long fields) {
            this.task = task;
            this.starter = starter;
            this.fields = fields;
        }

        @Override
        public void run() {
            perform(() -> {
                ((Runnable) task).run();
                return task;
            });
        }

        @Override
        public Object call() {
            return perform((Callable<?>) task);
        }

        @Override
        public Object get() {
            return perform(((Supplier<?>) task)::get);
        }

        private Object perform(Callable<?> work) {
            begin();
            try (AutoCloseable _ = () -> end(starter, fields)) {
                return work.call();
            } catch (Exception e) {
                throw SharedClasses.rethrow(e);
            }
        }
    }
}
