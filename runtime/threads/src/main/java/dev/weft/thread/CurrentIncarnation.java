package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.HiddenInterrupts;
import dev.weft.loop.Loop;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The parts of this process's present incarnation. Between an expulsion and the next joining there are none, and
 * threads wait.
 */
final class CurrentIncarnation {
    private static final String LEFT = "this process has left the cluster";

    private final Loop loop;
    private final List<Thread> awaitingJoin = new ArrayList<>();
    private @Nullable Wiring wiring;
    private volatile boolean closed;

    /** The last incarnation's, until the next has begun. */
    private @Nullable ThreadParts last;

    /** Dead threads that may still run, and that no present incarnation need list. */
    private final List<ThreadSegment> leftOver = new ArrayList<>();

    private String lastExpulsion = "this process has not joined the cluster";

    CurrentIncarnation(Loop loop) {
        this.loop = loop;
    }

    void begin(Wiring joined) {
        wiring = joined;
        if (last != null) {
            ThreadParts next = joined.threadParts();
            next.origin().succeed(last.origin());
            next.fencing().succeed(last.fencing());
            next.interrupts()
                    .succeed(
                            last.interrupts(),
                            thread -> next.joins().ask(thread, true).reply());
            last = null;
        }
        awaitingJoin.forEach(LockSupport::unpark);
    }

    void end(String reason) {
        lastExpulsion = reason;
        ifPresent(ended -> {
            last = ended.threadParts();
            leftOver.addAll(ended.segments());
            ended.memberEvents().expel(reason);
        });
        leftOver.removeIf(segment -> !ThreadSegments.runs(segment));
        wiring = null;
    }

    /** Fails every thread, and lets no other begin. The member goes on answering for them. */
    void failThreads(Predicate<ThreadSegment> chosen) {
        closed = true;
        lastExpulsion = LEFT;
        ifPresent(present -> {
            leftOver.addAll(present.segments()); // one that is fenced may still be cleaning up
            present.segments().stream().filter(chosen).forEach(segment -> segment.kill(LEFT));
        });
        awaitingJoin.forEach(LockSupport::unpark);
    }

    /** Of this incarnation or an earlier one. */
    boolean anyThread(Predicate<ThreadSegment> test) {
        return leftOver.stream().anyMatch(test)
                || (wiring != null && wiring.segments().stream().anyMatch(test));
    }

    boolean holdsCancelsBack() {
        return wiring != null && wiring.threadParts().interrupts().holdsCancelsBack();
    }

    boolean isCancelling() {
        ThreadParts parts = wiring != null ? wiring.threadParts() : last;
        return parts != null && parts.interrupts().isCancelling();
    }

    /** There will be no next incarnation, and no timer to end a wait for one. */
    void close() {
        closed = true;
        end(LEFT);
        awaitingJoin.forEach(LockSupport::unpark);
    }

    /** Needs no lock. */
    boolean isClosed() {
        return closed;
    }

    @Nullable
    Wiring get() {
        return wiring;
    }

    void ifPresent(Consumer<Wiring> action) {
        if (wiring != null) {
            action.accept(wiring);
        }
    }

    /** As {@link #await}. */
    <T> T awaitThreadParts(Function<ThreadParts, T> action) {
        return await(Wiring::threadParts, action);
    }

    /** Runs the action under the lock, waiting for the member to rejoin if it has to. Call without the lock. */
    <T> T await(Function<Wiring, T> action) {
        return await(Function.identity(), action);
    }

    private <P, T> T await(Function<Wiring, P> parts, Function<P, T> action) {
        try (var _ = loop.lock()) {
            if (wiring != null && !closed) {
                return action.apply(parts.apply(wiring));
            }
        }
        Thread thread = Thread.currentThread();
        long deadline = loop.nanoTime() + Limits.REJOIN_NANOS;
        boolean interrupted = false;
        try (var _ = loop.lock()) {
            awaitingJoin.add(thread);
            loop.schedule(Limits.REJOIN_NANOS, () -> LockSupport.unpark(thread));
        }
        try {
            while (true) {
                try (var _ = loop.lock()) {
                    if (wiring != null && !closed) {
                        return action.apply(parts.apply(wiring));
                    }
                    if (closed || loop.nanoTime() - deadline >= 0) {
                        killIfAlive(thread);
                        throw new ThreadFailedError("the cluster cannot be reached: " + lastExpulsion);
                    }
                }
                LockSupport.park(this);
                interrupted |= HiddenInterrupts.hide();
            }
        } finally {
            try (var _ = loop.lock()) {
                awaitingJoin.remove(thread);
            }
            if (interrupted) {
                HiddenInterrupts.restore();
            }
        }
    }

    /** A process that is leaving still serves for a moment. A thread that lived on with the error would save half a hold. */
    private void killIfAlive(Thread thread) {
        ThreadSegment segment = ThreadSegments.of(thread);
        if (segment != null && segment.loop() == loop) {
            segment.kill(lastExpulsion);
        }
    }
}
