package dev.weft.check.workload;

import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import dev.weft.check.record.Load;
import dev.weft.check.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/** What all the operations of one client process share: its record, and the threads that it waits for at the end. */
final class Session implements AutoCloseable {
    /** How long operations get to end, once there are no more faults. */
    private static final Duration DRAIN = Duration.ofSeconds(60);

    final Load load;
    final Keys keys;
    private final Recorder recorder;
    private final AtomicLongArray recorded = new AtomicLongArray(Keys.CELLS);
    private final AtomicInteger sequence = new AtomicInteger();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopping;

    /** The body of an operation, or of a thread that helps one. */
    interface Task {
        void run() throws InterruptedException, ExecutionException;
    }

    Session(Load load) throws IOException {
        this.load = load;
        keys = new Keys(load.seed(), load.hasPlain());
        recorder = new Recorder(load.record(), Weft.nodeName(), event -> {
            if (event instanceof Event.Saw saw) {
                long last = saw.first() + saw.journal().length / Event.Saw.ENTRY - 1;
                recorded.accumulateAndGet(saw.cell(), last, Math::max);
            }
        });
    }

    long now() {
        return load.clock().now();
    }

    void record(Event event) {
        recorder.add(event);
    }

    void record(long op, Cell.View view) {
        record(new Event.Saw(op, view.cell(), view.version(), view.write(), view.own(), view.first(), view.journal()));
        if (keys.isLarge(view.cell())) {
            record(new Event.Hashed(op, view.cell(), view.isWhole()));
        }
        if (view.clash() != 0) {
            record(new Event.Clashed(op, "cell " + view.cell(), view.clash()));
        }
    }

    Route.Stop stopAt(int cell, long write, boolean held) {
        return new Route.Stop(cell, write, held, recorded.get(cell));
    }

    long begin(Event.Kind kind, String detail) {
        long op = Ids.operation(load.client(), sequence.incrementAndGet());
        record(new Event.Began(op, kind, now(), detail));
        return op;
    }

    /** Names all the objects that an operation may call, in the order of its frames. */
    void calls(long op, List<?>... objects) {
        long[] ids = Stream.of(objects)
                .flatMap(List::stream)
                .mapToLong(object -> Ids.object(object.getClass(), Weft.keyOf(object)))
                .toArray();
        record(new Event.Calls(op, ids));
    }

    /** Says where the operation's thread found its objects, in the order in which {@link #calls} named them. */
    void visited(long op, List<String> nodes) {
        record(new Event.Visited(op, now(), nodes));
    }

    /** Runs the task and says how it ended. The caller records that, after the operation's other events. */
    Event.Ended attempt(long op, Task task) {
        try {
            task.run();
            return new Event.Ended(op, now(), Event.Outcome.RETURNED, "");
        } catch (Throwable thrown) {
            boolean wrapped = thrown instanceof ExecutionException || thrown instanceof CompletionException;
            Throwable cause = wrapped && thrown.getCause() != null ? thrown.getCause() : thrown;
            if (cause instanceof ThreadFailedError) {
                return new Event.Ended(op, now(), Event.Outcome.FAILED, String.valueOf(cause.getMessage()));
            }
            String where = Stream.of(cause.getStackTrace()).limit(6).toList().toString();
            return new Event.Ended(op, now(), Event.Outcome.THREW, cause + " at " + where);
        }
    }

    /** Runs an operation's helper on a thread of its own. */
    Helper help(Task task) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                task.run();
                done.complete(true);
            } catch (Throwable thrown) {
                done.completeExceptionally(thrown);
            }
        });
        return done::join;
    }

    /** A running helper. */
    interface Helper {
        void await();
    }

    /** How the operation ended, once its helper has too. If the helper threw, so did the operation. */
    Event.Ended after(Helper helper, Event.Ended ended) {
        Event.Ended helped = attempt(ended.op(), helper::await);
        return helped.outcome() == Event.Outcome.RETURNED ? ended : helped;
    }

    void spawn(Runnable work) {
        threads.execute(work);
    }

    boolean isStopping() {
        return stopping;
    }

    /** Asks the operations to wind up. */
    void stop() {
        stopping = true;
    }

    /** Sleeps, but not beyond the event. */
    static void pause(long millis, CompletableFuture<?> event) {
        event.<Boolean>thenApply(_ -> true)
                .completeOnTimeout(false, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Lets no further operation begin, and waits once for those that run. Returns whether all have ended. */
    boolean awaitOperations() {
        if (!threads.isShutdown()) {
            threads.shutdown();
            pause(DRAIN.toMillis(), CompletableFuture.runAsync(threads::close, Thread::startVirtualThread));
        }
        return threads.isTerminated();
    }

    @Override
    public void close() {
        var _ = awaitOperations();
        recorder.close();
    }
}
