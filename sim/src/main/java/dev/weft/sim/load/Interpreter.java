package dev.weft.sim.load;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.api.Line;
import dev.weft.thread.api.Threads;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.thread.state.FrameReports;
import dev.weft.wire.In;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs steps in one frame, calling the runtime where woven code would. */
final class Interpreter {
    private static final long SPIN_NANOS = 30 * Timeline.MILLI;
    private static final int SPINS = 20;

    private final Workload workload;
    private final Timeline timeline;
    private final Observer observer;
    private final Threads threads;
    private final Place place;
    private final @Nullable Frame frame;

    Interpreter(Workload workload, Stack stack, @Nullable Frame frame) {
        this.workload = workload;
        this.timeline = workload.timeline;
        this.observer = workload.observers;
        this.threads = stack.threads;
        this.place = new Place(stack, stack.membership.self());
        this.frame = frame;
    }

    /** One plan in three only logs, where it can. */
    private void reachOutside(Step step) {
        if (frame == null || step.plan.id % 3 != 2 || !frame.segment.mayPutOff()) {
            observer.exposing(step, place);
            threads.expose();
            if (frame != null && !frame.isDead() && !frame.resident.isExposed()) {
                timeline.fail(
                        "Causality",
                        step.plan + " reaches outside while others may bring unsaved writes to its object");
            }
            observer.exposed(step.plan);
            return;
        }
        Plan soFar = new Plan(step.plan.id, step.plan.ordinary);
        soFar.seen = step.plan.seen;
        threads.putOff(frame, new Line() {
            @Override
            public boolean isQuick() {
                return true;
            }

            @Override
            public void run() {
                observer.exposed(soFar);
            }
        });
    }

    /** What is inside the step's braces. It unwinds and rewinds as a woven method does. */
    void body(Step step) {
        int first = 0;
        if (frame != null && frame.isRewinding()) {
            first = frame.takeLocals().site();
        } else {
            observer.began(step, place);
        }
        try {
            if (step.hold == step && !isRewinding()) {
                observer.entered(step, place);
            }
            for (int child = first; child < step.children.size(); child++) {
                if (!isRewinding()) {
                    poll(step);
                }
                if (child == step.children.size() - 1 && !isRewinding() && leaves(step)) {
                    return;
                }
                run(step.children.get(child));
                if (frame != null && frame.isUnwinding()) {
                    frame.saveLocals(child, 0, 0, null, null);
                    return;
                }
            }
            poll(step);
            if (step.hold == step) {
                leaving(step);
            }
        } catch (ThreadFailedError e) {
            handle(step);
            throw e;
        } finally {
            if (!isUnwinding()) {
                observer.finished(step, place);
            }
        }
    }

    /** Whether the frame ends here, and goes with the step's last call. */
    private boolean leaves(Step step) {
        Step last = step.children.getLast();
        step.hasLeft = mayLeave(step) && frame != null && canUnwind(frame, last) && frame.canLeave();
        if (step.hasLeft) {
            beginEntering(last);
        }
        return step.hasLeft;
    }

    static boolean mayLeave(Step step) {
        Step last = step.children.getLast();
        return step.plan.travels
                && step.kind == Step.Kind.VISIT
                && step.handler == Step.Handler.NONE
                && (last.kind == Step.Kind.CALL || last.kind == Step.Kind.VISIT);
    }

    private boolean isUnwinding() {
        return frame != null && frame.isUnwinding();
    }

    private boolean isRewinding() {
        return frame != null && frame.isRewinding();
    }

    /** A third of the steps stand for code that the weaver cannot unwind, and a sixth in a plan that travels. */
    private static boolean canUnwind(Frame frame, Step step) {
        frame.offerPath(pathTo(frame, step), null);
        return frame.canUnwind();
    }

    static long pathTo(Frame frame, Step step) {
        boolean needsStack = !step.plan.alwaysTravels && (step.plan.id + step.id) % (step.plan.travels ? 6 : 3) == 0;
        long path = FramePath.FIRST_PATH | (needsStack ? FramePath.NEEDS_STACK : 0);
        return path
                | (step.plan.hasFinallyBlocks || hasHandler(frame, step)
                        ? FramePath.HAS_HANDLER | FramePath.IS_GUARDED
                        : 0);
    }

    /** Whether an error from the step meets a handler before it leaves the frame. */
    private static boolean hasHandler(Frame frame, Step step) {
        Step outer = Objects.requireNonNull(step.parent);
        return outer.handler != Step.Handler.NONE || (outer != frame.code() && hasHandler(frame, outer));
    }

    private byte[] call(Step step) {
        byte[] reply;
        if (frame != null && frame.isRewinding()) {
            frame.endRewinding();
            reply = threads.resumeCall(frame);
        } else if (frame != null && canUnwind(frame, step)) {
            reply = threads.callOrUnwind(ref(step), FakeApplication.request(step));
        } else {
            return threads.call(ref(step), FakeApplication.request(step));
        }
        if (Reply.isUnwound(reply)) {
            frame.beginUnwinding(List::of);
        }
        return reply;
    }

    /** False if the frame is to unwind. */
    private boolean await(Frame waiter, Step step) throws InterruptedException {
        if (waiter.isRewinding()) {
            waiter.endRewinding();
            return switch (threads.resumeWait(waiter)) {
                case GOES_ON -> false;
                case OVER -> true;
                case INTERRUPTED -> throw new InterruptedException();
            };
        }
        if (canUnwind(waiter, step)) {
            return threads.awaitOrUnwind(ref(step), step.nanos);
        }
        threads.await(ref(step), step.nanos);
        return true;
    }

    private void run(Step step) {
        switch (step.kind) {
            case CALL, VISIT, BLOCK -> enter(step);
            case TRY -> body(step);
            case COMPUTE -> {
                park(step.nanos, false);
                observer.running(step, place);
            }
            case SLEEP -> sleep(step);
            case EXPOSE -> reachOutside(step);
            case TOKEN -> {
                observer.exposing(step, place);
                observer.token(hold(step), place, threads.fencingToken(ref(step)));
                observer.exposed(step.plan);
            }
            case INTERRUPT -> interrupt(step.plan, Objects.requireNonNull(step.plan.target));
            case ASK -> ask(Objects.requireNonNull(step.plan.target));
            case LOCK -> threads.pin(1);
            case UNLOCK -> threads.pin(-1);
            case WRITE -> write(step, 0);
            case WAKE_UP -> threads.keepWakeUp(Workload.wakeUpOf(ref(step)));
            case MARK -> mark(step);
            case READ -> {
                read(step);
                observer.read(step, place, workload.writes.get(state().unguarded));
            }
            case TAKE -> {
                if (!isRewinding()) {
                    observer.began(step, place);
                }
                try {
                    take(step);
                } finally {
                    if (!isUnwinding()) {
                        observer.finished(step, place);
                    }
                }
            }
            case GIVE -> give(step);
            case ROOT -> throw new IllegalStateException("a root inside a plan");
        }
    }

    private void enter(Step step) {
        if (!isRewinding()) {
            beginEntering(step);
        }
        if (step.kind == Step.Kind.BLOCK) {
            try {
                body(step);
            } finally {
                if (!isUnwinding()) {
                    threads.exit(ref(step));
                }
            }
        } else {
            byte[] reply = call(step);
            if (reply.length > 0) {
                throw new ThreadFailedError(new In(reply).string());
            }
        }
        if (!isUnwinding()) {
            returned(step);
        }
    }

    /** A tail tells nobody anything, so the calls that have travelled return only here, with the base's. */
    void returned(Step step) {
        if (step.hasLeft) {
            if (!step.isFinished) {
                timeline.fail("Travel", step + " has returned, and the rest of its frame has not run");
            }
            returned(step.children.getLast());
        }
        released(step);
        observer.returned(step, place);
    }

    private void beginEntering(Step step) {
        if (threads.holds(ref(step)) != (step.hold != null && step.hold != step)) {
            timeline.fail("P2", "holdsLock is wrong before " + step);
        }
        observer.calling(step, place);
        if (step.kind == Step.Kind.BLOCK) {
            threads.enter(ref(step));
        }
    }

    void leaving(Step hold) {
        hold.writes.forEach(write -> write.released = true);
        observer.leaving(hold, place);
    }

    static void released(Step step) {
        step.writes.forEach(step.plan::see);
        step.writes.clear();
    }

    private Write read(Step step) {
        Write value = workload.writes.get(state().guarded);
        observer.read(step, place, value);
        if (value.released) {
            step.plan.see(value);
        }
        return value;
    }

    /** Others get to run between the read and the write, and the process may be paused there. */
    private void write(Step step, int permits) {
        Write old = read(step);
        if (step.kind == Step.Kind.WRITE && step.nanos > 0) {
            park(step.nanos, false);
            observer.running(step, place);
        }
        Write write = workload.newWrite(old, step.plan);
        hold(step).writes.add(write);
        FrameReports.assigning(Objects.requireNonNull(frame), Body.GUARDED);
        state().guarded = write.id;
        state().permits += permits;
        state().noiseBytes = workload.noiseBytes();
    }

    private void mark(Step step) {
        Write old = workload.writes.get(state().unguarded);
        observer.read(step, place, old);
        Write write = workload.newWrite(old, step.plan);
        write.released = true;
        Objects.requireNonNull(step.parent).writes.add(write);
        FrameReports.assigning(Objects.requireNonNull(frame), Body.UNGUARDED);
        state().unguarded = write.id;
    }

    /** A permit that is there already has had its notification, so one that is lost leaves its waiters for ever. */
    private void give(Step step) {
        read(step);
        if (state().permits == 0) {
            write(step, 1);
            threads.signal(ref(step), timeline.chance(0.2));
        } else {
            observer.sparePermit(step);
        }
    }

    private void take(Step step) {
        Step hold = hold(step);
        Frame waiter = Objects.requireNonNull(frame);
        if (!isRewinding()) {
            read(step);
        }
        while (isRewinding() || state().permits == 0) {
            if (!isRewinding()) {
                // An interrupt that is already here makes wait throw without releasing.
                poll(step);
                leaving(hold);
                hold.waiting = true;
            }
            try {
                if (!await(waiter, step)) {
                    waiter.beginUnwinding(List::of);
                    return;
                }
                released(hold);
            } catch (InterruptedException e) {
                foundInterrupt(step.plan);
            }
            hold.waiting = false;
            observer.entered(hold, place);
            read(step);
        }
        write(step, -1);
    }

    private void sleep(Step step) {
        observer.began(step, place);
        park(step.nanos, true);
        observer.finished(step, place);
    }

    private void interrupt(Plan sender, Plan target) {
        if (target.thread != null) {
            target.offered = sender.causes();
            observer.interrupting(target, place);
            threads.interrupt(target.thread);
            observer.interrupted(target);
        }
    }

    private void ask(Plan target) {
        if (target.thread != null && !threads.isAlive(target.thread)) {
            observer.notAlive(target);
        }
    }

    void foundInterrupt(Plan plan) {
        plan.foundInterrupt = true;
        observer.raised(plan);
    }

    /** A dead thread is woken by an interrupt too, so the status counts only if the poll lets the thread go on. */
    private void poll(Step step) {
        threads.poll();
        observer.running(step, place);
        if (Thread.interrupted()) {
            foundInterrupt(step.plan);
        }
    }

    private void handle(Step step) {
        if (step.handler == Step.Handler.NONE) {
            return;
        }
        threads.pollInHandler();
        observer.handling(step, place);
        if (step.hold != null && step.hold.waiting) {
            step.hold.waiting = false;
            step.hold.regainedWhenDead = true;
            observer.entered(step.hold, place);
        }
        observer.running(step, place);
        if (step.handler == Step.Handler.WRITE) {
            write(step, 0);
        } else if (step.handler == Step.Handler.STUCK) {
            park(step.nanos > 0 ? step.nanos : timeline.between(Timeline.SECOND / 2, 6 * Timeline.SECOND), false);
        } else {
            for (int i = 0; i < SPINS; i++) {
                park(SPIN_NANOS, false);
                observer.running(step, place);
                threads.poll();
            }
        }
        observer.running(step, place);
    }

    /** Leaves the interrupt status as it would be after sleeping, or computing, that long. */
    private void park(long nanos, boolean interruptible) {
        park(place.stack().process, nanos, interruptible);
    }

    static void park(Loop loop, long nanos, boolean interruptible) {
        Thread thread = Thread.currentThread();
        boolean[] over = {false};
        Loop.Timer timer = loop.schedule(nanos, () -> {
            over[0] = true;
            LockSupport.unpark(thread);
        });
        boolean interrupted = Thread.interrupted();
        while (!over[0] && !(interrupted && interruptible)) {
            LockSupport.park();
            interrupted |= Thread.interrupted();
        }
        timer.cancel();
        if (interrupted) {
            thread.interrupt();
        }
    }

    private Body state() {
        Objects.requireNonNull(frame).hasRead = true;
        return (Body) frame.body();
    }

    private static Step hold(Step step) {
        return Objects.requireNonNull(step.hold);
    }

    private static Ref ref(Step step) {
        return Planner.ref(step.object);
    }
}
