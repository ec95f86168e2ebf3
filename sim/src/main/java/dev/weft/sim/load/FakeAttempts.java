package dev.weft.sim.load;

import dev.weft.inspect.MethodName;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.state.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps that need no thread as attempts. One that is thrown away must leave no trace, so the observers hear of a step only once
 * its attempt is kept, and then as if all of it ran at that moment.
 */
final class FakeAttempts extends BriefCall {
    private static final long LONGEST_NANOS = 50 * Timeline.MILLI;

    private final Workload workload;
    private final Stack stack;
    private final FakeTails tails;
    private final Function<byte[], Step> steps;

    FakeAttempts(Workload workload, Stack stack, FakeTails tails, Function<byte[], Step> steps) {
        super(new MethodName("Thing", "visit"));
        this.workload = workload;
        this.stack = stack;
        this.tails = tails;
        this.steps = steps;
    }

    /** One in eight of them gets a thread all the same. */
    static boolean suits(Step step) {
        return (step.plan.id + step.id) % 8 != 0
                && (step.hold == null || step.hold == step)
                && step.children.stream().allMatch(child -> isBrief(child) || child == maybeLastCall(step));
    }

    private static boolean isBrief(Step step) {
        return switch (step.kind) {
            case WRITE, READ, MARK, COMPUTE, GIVE -> step.nanos <= LONGEST_NANOS;
            default -> false;
        };
    }

    private static @Nullable Step maybeLastCall(Step step) {
        return !step.children.isEmpty() && Interpreter.mayLeave(step) ? step.children.getLast() : null;
    }

    @Override
    public void run(Attempt attempt) {
        Step step = steps.apply(attempt.request);
        if (!attempt.frame.hasBody()) {
            attempt.frame.bind(FakeApplication.bodyOf(attempt.ref, attempt.state));
        }
        Step last = maybeLastCall(step);
        List<Runnable> events = new ArrayList<>();
        attempt.frame.setCode(events);
        if (step.locks()) {
            attempt.enter();
        }
        Write.Seen seenBefore = step.plan.seen;
        try {
            for (Step child : step.children) {
                if (child != last) {
                    run(attempt, step, child, events);
                }
            }
            Write.Seen seen = step.plan.seen;
            events.add(() -> step.plan.seen = seen);
        } finally {
            step.plan.seen = seenBefore;
        }
        pause(step.children.stream()
                .filter(child -> child != last)
                .mapToLong(child -> child.nanos)
                .sum());
        attempt.poll();
        if (step.locks()) {
            attempt.exit();
        } else {
            attempt.released(FakeApplication.draftOf((Body) attempt.frame.body()));
        }
        if (last == null) {
            attempt.returned(new byte[0]);
        } else if (attempt.mayLeave()) {
            byte[] rest = tails.pack(step, stack.membership.self());
            attempt.left(Planner.ref(last.object), FakeApplication.request(last), rest);
        }
    }

    private void run(Attempt attempt, Step step, Step child, List<Runnable> events) {
        if (child.kind == Step.Kind.COMPUTE) {
            return;
        }
        Body body = (Body) attempt.frame.body();
        boolean isGuarded = child.kind != Step.Kind.MARK;
        Write old = workload.writes.get(isGuarded ? body.guarded : body.unguarded);
        events.add(() -> workload.observers.read(child, place(), old));
        if (isGuarded && old.released) {
            step.plan.see(old);
        }
        if (child.kind == Step.Kind.READ) {
            if (!step.locks()) {
                throw attempt.giveUp();
            }
            Write unguarded = workload.writes.get(body.unguarded);
            events.add(() -> workload.observers.read(child, place(), unguarded));
            return;
        }
        if (child.kind == Step.Kind.GIVE) {
            if (body.permits > 0) {
                events.add(() -> workload.observers.sparePermit(child));
                return;
            }
            body.permits++;
            attempt.signal(workload.timeline.chance(0.2));
        }
        Write write = workload.newWrite(old, step.plan);
        events.add(() -> {
            write.released = true;
            step.writes.add(write);
        });
        attempt.frame.written |= isGuarded ? Body.GUARDED : Body.UNGUARDED;
        if (isGuarded) {
            body.guarded = write.id;
            body.noiseBytes = workload.noiseBytes();
        } else {
            body.unguarded = write.id;
        }
    }

    /** Other threads come and go meanwhile, and so do faults. */
    private void pause(long nanos) {
        if (nanos > 0) {
            Thread thread = Thread.currentThread();
            boolean[] over = {false};
            stack.process.schedule(nanos, () -> {
                over[0] = true;
                LockSupport.unpark(thread);
            });
            while (!over[0]) {
                LockSupport.park();
            }
        }
    }

    @Override
    public void kept(Attempt attempt) {
        super.kept(attempt);
        Step step = steps.apply(attempt.request);
        Observer observer = workload.observers;
        Place place = place();
        workload.timeline.trace(() -> step + " needed no thread on " + stack);
        observer.began(step, place);
        if (step.locks()) {
            observer.entered(step, place);
        }
        observer.running(step, place);
        ((List<?>) Objects.requireNonNull(attempt.frame.code())).forEach(event -> ((Runnable) event).run());
        if (step.locks()) {
            observer.leaving(step, place);
        }
        if (attempt.hasLeft()) {
            step.hasLeft = true;
            observer.calling(step.children.getLast(), place);
        }
        observer.finished(step, place);
    }

    private Place place() {
        return new Place(stack, stack.membership.self());
    }
}
