package dev.weft.sim.load;

import dev.weft.inspect.MethodName;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FramePath;
import dev.weft.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the stretches that need no thread as attempts, step for step as the {@link Interpreter} would. One that is thrown away must leave no
 * trace, so the observers hear of a stretch only once its attempt is kept, and then as if all of it ran at that moment.
 */
final class FakeAttempts extends BriefCall {
    private static final long LONGEST_NANOS = 50 * Timeline.MILLI;

    private final Workload workload;
    private final Stack stack;
    private final FakeTails tails;
    private final Step top;

    /** Each call has its own, so no lost attempt keeps another call from being tried. */
    FakeAttempts(Workload workload, Stack stack, FakeTails tails, Step top) {
        super(new MethodName("Thing", "visit"));
        this.workload = workload;
        this.stack = stack;
        this.tails = tails;
        this.top = top;
    }

    /** One in eight of them gets a thread at once. */
    static boolean suits(Step step) {
        return (step.plan.id + step.id) % 8 != 0;
    }

    /** Has the event happen if the attempt is kept. */
    static void whenKept(Attempt attempt, Runnable event) {
        ((Stretch) Objects.requireNonNull(attempt.partial())).events.add(event);
    }

    @Override
    public void run(Attempt attempt) {
        Stretch stretch = new Stretch(attempt);
        attempt.setPartial(stretch);
        stretch.run();
    }

    @Override
    public void kept(Attempt attempt) {
        super.kept(attempt);
        workload.timeline.trace(() -> top + (attempt.resumed() == null ? " begins" : " goes on") + " with no thread on "
                + stack + ": " + attempt.ending());
        ((Stretch) Objects.requireNonNull(attempt.partial())).events.forEach(Runnable::run);
    }

    private final class Stretch {
        final List<Runnable> events = new ArrayList<>();
        private final Attempt attempt;
        private final Frame frame;
        private final Observer observer = workload.observers;
        private final Place place = new Place(stack, stack.membership.self());
        private final Interpreter ordinary = new Interpreter(workload, stack, null);
        private long nanos;
        private boolean leaves;

        Stretch(Attempt attempt) {
            this.attempt = attempt;
            frame = attempt.frame;
        }

        void run() {
            begin();
            Write.Seen seenBefore = top.plan.seen;
            try {
                body(top);
            } finally {
                top.plan.seen = seenBefore;
            }
            pause();
            attempt.poll();
            if (leaves) {
                attempt.left(tails.pack(top, stack.membership.self()));
            } else if (frame.isUnwinding()) {
                frame.endUnwinding();
                attempt.unwound(true);
            } else {
                attempt.returned(Bytes.NONE);
                attempt.exitMethod();
                attempt.finishTails();
            }
        }

        private void begin() {
            if (!frame.hasBody()) {
                frame.bind(FakeApplication.bodyOf(attempt.ref(), attempt.state()));
            }
            Attempt.Resumed from = attempt.resumed();
            if (from != null) {
                frame.beginAsUnwound(top, from.path(), from.site(), from.locals());
                frame.beginRewinding();
                return;
            }
            frame.setCode(top);
            if (top.locks()) {
                attempt.enterMethod();
            }
        }

        private void body(Step step) {
            int first = 0;
            if (frame.isRewinding()) {
                first = frame.takeLocals().site();
            } else {
                events.add(() -> observer.began(step, place));
                if (step.hold == step) {
                    events.add(() -> observer.entered(step, place));
                }
            }
            for (int child = first; child < step.children.size() && !leaves; child++) {
                if (!frame.isRewinding()) {
                    events.add(() -> observer.running(step, place));
                }
                run(step.children.get(child));
                if (frame.isUnwinding()) {
                    frame.saveLocals(child, 0, 0, null, null);
                    return;
                }
            }
            if (!leaves) {
                events.add(() -> observer.running(step, place));
                if (step.hold == step) {
                    events.add(() -> ordinary.leaving(step));
                }
            }
            events.add(() -> observer.finished(step, place));
        }

        private void run(Step step) {
            switch (step.kind) {
                case CALL, VISIT -> call(step);
                case BLOCK -> block(step);
                case TRY -> body(step);
                case COMPUTE -> take(step.nanos);
                case WRITE -> write(step, 0);
                case MARK -> mark(step);
                case READ -> {
                    read(step);
                    Write unguarded = workload.writes.get(state().unguarded);
                    events.add(() -> observer.read(step, place, unguarded));
                }
                case TAKE -> awaitPermit(step);
                case GIVE -> give(step);
                default -> throw attempt.giveUp();
            }
        }

        private void call(Step step) {
            if (frame.isRewinding()) {
                frame.endRewinding();
                require(Objects.requireNonNull(attempt.resumed()).reply().length == 0);
                events.add(() -> ordinary.returned(step));
                return;
            }
            offerPath(step);
            attempt.calls(Planner.ref(step.object), FakeApplication.request(step));
            leaves = step == top.children.getLast() && Interpreter.mayLeave(top) && attempt.mayLeave();
            if (leaves) {
                events.add(() -> top.hasLeft = true);
            } else {
                unwind();
            }
            events.add(() -> observer.calling(step, place));
        }

        private void offerPath(Step step) {
            long path = Interpreter.pathTo(frame, step);
            require((path & FramePath.NEEDS_STACK) == 0);
            frame.offerPath(path, null);
        }

        private void unwind() {
            require(state().endsExposure);
            frame.beginUnwinding(List::of);
        }

        private void block(Step step) {
            require(step.object == top.object);
            if (!frame.isRewinding()) {
                events.add(() -> observer.calling(step, place));
                attempt.enter();
            }
            body(step);
            if (!frame.isUnwinding()) {
                attempt.exit();
                events.add(() -> ordinary.returned(step));
            }
        }

        private Write read(Step step) {
            require(attempt.holdsMonitor());
            Write value = workload.writes.get(state().guarded);
            events.add(() -> observer.read(step, place, value));
            if (value.released) {
                step.plan.see(value);
                events.add(() -> step.plan.see(value));
            }
            return value;
        }

        private void write(Step step, int permits) {
            Write write = workload.newWrite(read(step), step.plan);
            take(step.kind == Step.Kind.WRITE ? step.nanos : 0);
            events.add(() -> Objects.requireNonNull(step.hold).writes.add(write));
            frame.written |= Body.GUARDED;
            state().guarded = write.id;
            state().permits += permits;
            state().noiseBytes = workload.noiseBytes();
        }

        /** No plain class has such a write. Without the monitor it stands for a hold of its own. */
        private void mark(Step step) {
            Write old = workload.writes.get(state().unguarded);
            Write write = workload.newWrite(old, step.plan);
            events.add(() -> {
                observer.read(step, place, old);
                write.released = true;
                Objects.requireNonNull(step.parent).writes.add(write);
            });
            attempt.enter();
            frame.written |= Body.UNGUARDED;
            state().unguarded = write.id;
            attempt.exit();
        }

        private void give(Step step) {
            read(step);
            if (state().permits == 0) {
                write(step, 1);
                attempt.signal(workload.timeline.chance(0.2));
            } else {
                events.add(() -> observer.sparePermit(step));
            }
        }

        private void awaitPermit(Step step) {
            Step hold = Objects.requireNonNull(step.hold);
            if (frame.isRewinding()) {
                frame.endRewinding();
                boolean isInterrupted =
                        Objects.requireNonNull(attempt.resumed()).isInterrupted();
                events.add(() -> {
                    if (isInterrupted) {
                        ordinary.foundInterrupt(step.plan);
                    } else {
                        Interpreter.released(hold);
                    }
                    hold.waiting = false;
                    observer.entered(hold, place);
                });
            } else {
                events.add(() -> observer.began(step, place));
            }
            read(step);
            if (state().permits > 0) {
                write(step, -1);
                events.add(() -> observer.finished(step, place));
                return;
            }
            events.add(() -> {
                observer.running(step, place);
                ordinary.leaving(hold);
                hold.waiting = true;
            });
            offerPath(step);
            attempt.waits(step.nanos);
            unwind();
        }

        private void take(long more) {
            require(more <= LONGEST_NANOS);
            nanos += more;
        }

        private void require(boolean needsNoThread) {
            if (!needsNoThread) {
                throw attempt.giveUp();
            }
        }

        private Body state() {
            frame.hasRead = true;
            return (Body) frame.body();
        }

        /** Other threads come and go meanwhile, and so do faults. A stretch that goes on from a call or a wait mostly has no work, and takes a moment. */
        private void pause() {
            if (nanos == 0 && attempt.resumed() != null && workload.timeline.chance(0.3)) {
                nanos = workload.timeline.between(0, 2 * Timeline.MILLI);
            }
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
    }
}
