package dev.weft.thread.state;

import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import dev.weft.model.ThreadId;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread from start to end, as its origin sees it. The thread is <em>started</em> if the runtime made it, as for
 * {@code Weft.start}, and <em>ordinary</em> if it is a Java thread of the application's that has made a call. An
 * instance may also hold just the end of another process's thread.
 */
public final class Lifetime implements Outcome {
    /** A join from another process, or from this one by ID. */
    public record Joiner(long member, long query, boolean wantsResult) {}

    /** Refers to an ended thread softly, until that is named. */
    public static final class Remains extends SoftReference<Lifetime> {
        private volatile @Nullable Lifetime pinned;

        private Remains(Lifetime lifetime) {
            super(lifetime);
        }

        /** Null once the collector has taken it. */
        public @Nullable Lifetime lifetime() {
            return pinned != null ? pinned : get();
        }
    }

    private static final AtomicReferenceFieldUpdater<Lifetime, CountDownLatch> DONE =
            AtomicReferenceFieldUpdater.newUpdater(Lifetime.class, CountDownLatch.class, "done");

    private final ThreadId thread;
    /** Null until somebody waits. Most threads are never joined, and each object of a parked one costs every collection. */
    private volatile @Nullable CountDownLatch done;

    /** Whether it is a Java thread of the application's own, which outlives its failure. */
    public final boolean ordinary;

    public final @Nullable String name;

    /** The calls that the thread is bound to; see {@link StreamStep}. */
    List<Frame> boundTo = List.of();

    public final long startNanos;

    /** How long its start waited for room. */
    private long queuedNanos;

    private List<Joiner> joiners = List.of();

    /** Whether the task of a started thread has come to its end. */
    private boolean exited;

    /** The thread that gets this one's interrupts too; see {@code Threads.startStandIn}. */
    @Nullable
    ThreadSegment standIn;

    /** Completes once the latest of those interrupts has been raised there. */
    private @Nullable CompletableFuture<Void> passedOn;

    private @Nullable Runnable whenEnded;

    private volatile @Nullable Consumer<Lifetime> whenNamed;
    private volatile boolean ended;
    private volatile boolean named;
    private volatile @Nullable Remains remains;
    private boolean auxiliary;
    private boolean awaitsStart;

    /** A thread that the loop does not schedule has waited for the end. It only steers. */
    private volatile boolean joinedFromOutside;

    private @Nullable Object value;
    private @Nullable Throwable thrown;
    private byte @Nullable [] encoded;

    public Lifetime(ThreadId thread, boolean ordinary, @Nullable String name, long startNanos) {
        this.thread = thread;
        this.ordinary = ordinary;
        this.name = name;
        this.startNanos = startNanos;
    }

    public static Lifetime ended(
            ThreadId thread, @Nullable Object value, @Nullable Throwable thrown, byte @Nullable [] encoded) {
        Lifetime lifetime = new Lifetime(thread, false, null, 0);
        lifetime.encoded = encoded;
        lifetime.end(value, thrown);
        return lifetime;
    }

    public void setQueuedNanos(long nanos) {
        queuedNanos = nanos;
    }

    public long queuedNanos() {
        return queuedNanos;
    }

    /** Whether a started thread's Java thread is still going. */
    public boolean runsOn() {
        return !ordinary && !exited;
    }

    /** A started thread's task has come to its end. The thread may have been reported as failed before. */
    public void exit() {
        exited = true;
    }

    /** The application has the thread's ID, or a handle that goes by it, and so may ask for the result. Needs no lock. */
    @Override
    public void markNamed() {
        boolean isNew = !named;
        named = true;
        pinIfNamed();
        Consumer<Lifetime> action = whenNamed;
        if (isNew && action != null) {
            action.accept(this);
        }
    }

    /** Runs the action now if the thread is named, and otherwise once it is. In a race it may run twice. */
    public void whenNamed(Consumer<Lifetime> action) {
        whenNamed = action;
        if (named) {
            action.accept(this);
        }
    }

    public boolean isNamed() {
        return named;
    }

    public Remains leaveRemains() {
        Remains left = new Remains(this);
        remains = left;
        pinIfNamed();
        return left;
    }

    private void pinIfNamed() {
        Remains left = remains;
        if (named && left != null) {
            left.pinned = this;
        }
    }

    /** The runtime has started the thread for its own ends, and gives the application no handle of it. */
    public void markAuxiliary() {
        auxiliary = true;
    }

    public boolean isAuxiliary() {
        return auxiliary;
    }

    /** Whether the thread waits here for room to start another. */
    public boolean awaitsStart() {
        return awaitsStart;
    }

    public void setAwaitsStart(boolean waits) {
        awaitsStart = waits;
    }

    public void addJoiner(Joiner joiner) {
        if (joiners.isEmpty()) {
            joiners = new ArrayList<>(1);
        }
        joiners.add(joiner);
    }

    public void removeJoiner(long member, long query) {
        if (!joiners.isEmpty()) {
            joiners.removeIf(joiner -> joiner.member == member && joiner.query == query);
        }
    }

    public List<Joiner> takeJoiners() {
        List<Joiner> taken = joiners;
        joiners = List.of();
        return taken;
    }

    public void setStandIn(@Nullable ThreadSegment attempt) {
        standIn = attempt;
    }

    /** An interrupt of this thread is on its way to the stand-in. */
    public void passingOn(CompletableFuture<Void> raised) {
        passedOn = raised;
    }

    public @Nullable CompletableFuture<Void> passedOn() {
        return passedOn;
    }

    public void end(@Nullable Object result, @Nullable Throwable failure) {
        value = result;
        thrown = failure;
        ended = true;
        if (whenEnded != null) {
            whenEnded.run();
            whenEnded = null;
        }
    }

    /** There can be one such action. It runs under the lock. */
    public void whenEnded(Runnable action) {
        whenEnded = action;
    }

    /** Comes after {@link #end}. A stand-in that is still at work fails. */
    public void dismissStandIn() {
        if (standIn != null && !Objects.requireNonNull(standIn.lifetime).isDone()) {
            standIn.kill("thread " + thread + ", whose attempt it was, has failed");
        }
        standIn = null;
    }

    /** Comes after {@link #end}, under the lock. The loop's own threads go on in the same batch. */
    public void wakeJoiners(Loop loop) {
        CountDownLatch latch = done;
        if (latch == null) {
            return;
        }
        if (joinedFromOutside) {
            loop.wakeOutsiders(latch::countDown);
        } else {
            latch.countDown();
        }
    }

    @Override
    public ThreadId thread() {
        return thread;
    }

    @Override
    public boolean isDone() {
        return ended;
    }

    @Override
    public void await(long nanos) throws InterruptedException, TimeoutException {
        if (isDone()) {
            return;
        }
        if (VirtualThreads.gateOf(Thread.currentThread()) == null) {
            joinedFromOutside = true;
        }
        if (done == null) {
            DONE.compareAndSet(this, null, new CountDownLatch(1));
        }
        CountDownLatch latch = Objects.requireNonNull(done);
        if (isDone()) {
            return; // its end may have found no latch
        }
        if (nanos == Long.MAX_VALUE) {
            ThreadSegments.joining(thread);
            try {
                latch.await();
            } finally {
                ThreadSegments.joining(null);
            }
        } else if (!latch.await(nanos, TimeUnit.NANOSECONDS) && !ended) {
            throw new TimeoutException("thread " + thread + " has not ended");
        }
    }

    @Override
    public @Nullable Object value() {
        return value;
    }

    @Override
    public @Nullable Throwable thrown() {
        return thrown;
    }

    @Override
    public byte @Nullable [] encoded() {
        return encoded;
    }

    public @Nullable ThreadSegment standIn() {
        return standIn;
    }
}
