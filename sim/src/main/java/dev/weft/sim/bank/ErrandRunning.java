package dev.weft.sim.bank;

import dev.weft.ThreadFailedError;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.TaskRunning;
import dev.weft.thread.state.Outcome;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** Runs {@link Errand}s on one node, and checks each attempt against all the others. */
final class ErrandRunning implements TaskRunning {
    private final Errands errands;
    private final Bank bank;
    private final Timeline timeline;
    private final Stack stack;

    ErrandRunning(Errands errands, Bank bank, Timeline timeline, Stack stack) {
        this.errands = errands;
        this.bank = bank;
        this.timeline = timeline;
        this.stack = stack;
    }

    @Override
    public Object run(Attempt attempt) {
        Errand errand = errands.named(attempt.id());
        try {
            if (errand.isNew && !errands.hasNewCode(stack)) {
                attempt.cannotRead("it has the old code");
            } else {
                attempt.end(runSteps(errand, attempt));
            }
        } catch (InterruptedException | CancellationException _) {
            errands.require(++errand.cancelsSeen <= errand.cancelsSent, errand, "has seen a cancel that nobody sent");
            attempt.end(Ending.of(Ending.Kind.INTERRUPTED, "cancelled"));
        } catch (RuntimeException e) {
            timeline.crashed(e);
        }
        return true;
    }

    private Ending runSteps(Errand errand, Attempt attempt) throws InterruptedException {
        List<LogEntry> log = new ArrayList<>();
        attempt.log().forEachRemaining(log::add);
        attempt.loaded();
        int number = ++errand.attempts;
        timeline.trace(() -> errand.id + " begins attempt " + number);
        errands.require(number <= errand.mostAttempts, errand, "begins an attempt after its cancel");
        errands.require(errand.outcome == null, errand, "begins an attempt after its end");
        errands.require(log.size() > errand.finished.size(), errand, "has lost a finished step");
        for (int step = 0; step < Errand.STEPS; step++) {
            attempt.beforeStep("step " + step);
            byte[] result =
                    step + 1 < log.size() ? log.get(step + 1).ending().bytes() : runStep(errand, attempt, number, step);
            if (step == errand.finished.size()) {
                errand.finished.add(result);
            }
            errands.require(
                    Arrays.equals(result, errand.finished.get(step)), errand, "has another result for step " + step);
            if (number == 1 && step == errand.failsAfter) {
                throw new ThreadFailedError("planned");
            }
        }
        return Ending.of(Ending.Kind.RETURNED, "returned by attempt " + number);
    }

    private byte[] runStep(Errand errand, Attempt attempt, int number, int step) throws InterruptedException {
        long origin = stack.membership.self();
        long nanos = timeline.chance(0.5) ? 0 : timeline.between(0, 3 * Timeline.SECOND);
        if (step == 0) {
            var _ = bank.call(stack, errand.account, (there, _, _) -> stayIn(there, nanos, errand, number));
        } else if (step == 1) {
            stayIn(stack, nanos, errand, number);
        } else {
            sleep(errand.awaitsCancel ? 10_000 * Timeline.SECOND : nanos);
        }
        errands.require(!isLeased(stack, origin) || number == errand.attempts, errand, "runs two attempts at once");
        byte[] result = Arrays.copyOf(new Out().i32(number).i32(step).toBytes(), errand.resultBytes);
        attempt.save(new LogEntry("step " + step, new Ending(Ending.Kind.RETURNED, result)));
        return result;
    }

    /** Library code, which nothing stops. Only a node's lease says when it may be given up. */
    private void stayIn(Stack node, long nanos, Errand errand, int number) {
        long incarnation = node.membership.self();
        boolean wasInterrupted = false;
        for (long until = wakeAfter(node, nanos); node.process.nanoTime() - until < 0; LockSupport.park()) {
            wasInterrupted |= Thread.interrupted();
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
        errands.require(
                !isLeased(node, incarnation) || number == errand.attempts,
                errand,
                "has begun an attempt while the last was still running on " + node);
    }

    private static boolean isLeased(Stack node, long incarnation) {
        return node.membership.self() == incarnation && node.membership.leased();
    }

    private void sleep(long nanos) throws InterruptedException {
        for (long until = wakeAfter(stack, nanos); ; LockSupport.park()) {
            boolean isInterrupted = Thread.interrupted();
            stack.threads.poll();
            if (isInterrupted) {
                throw new InterruptedException();
            }
            if (stack.process.nanoTime() - until >= 0) {
                return;
            }
        }
    }

    private static long wakeAfter(Stack node, long nanos) {
        Thread thread = Thread.currentThread();
        try (var _ = node.process.lock()) {
            node.process.schedule(nanos + Timeline.MILLI, () -> LockSupport.unpark(thread));
            return node.process.nanoTime() + nanos;
        }
    }

    @Override
    public byte[] encode(Outcome outcome) {
        return Bytes.NONE;
    }
}
