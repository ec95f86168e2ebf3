package dev.weft.sim.load;

import dev.weft.inspect.MethodName;
import dev.weft.model.Ref;
import dev.weft.sim.cluster.Stack;
import dev.weft.thread.api.Tails;
import dev.weft.thread.head.Journey;
import dev.weft.thread.message.Tail;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The frames of one process that leave with their calls. The rest of such a frame does nothing, but check that it runs once, in its turn,
 * and on its own version of the application. An incarnation's number gives its version.
 */
final class FakeTails implements Tails {
    private static final MethodName METHOD = new MethodName("Thing", "visit");

    private final Workload workload;
    private final Stack stack;

    FakeTails(Workload workload, Stack stack) {
        this.workload = workload;
        this.stack = stack;
    }

    private long versionOf(long member) {
        return member % workload.versions;
    }

    byte[] pack(Step step, long member) {
        workload.timeline.trace(() -> step + " leaves " + stack);
        return new Out()
                .varint(step.plan.id)
                .varint(step.id)
                .varint(versionOf(member))
                .toBytes();
    }

    @Override
    public boolean canFinishOn(long member) {
        return versionOf(member) == versionOf(stack.membership.self());
    }

    @Override
    public Ending answer(ThreadSegment segment, byte[] reply) {
        return ending(reply, (object, frame) -> finish(object, frame, segment.member(), wasKept(segment, frame)));
    }

    @Override
    public Ending maybeAnswer(Attempt attempt, byte[] reply) {
        long member = stack.membership.self();
        return ending(
                reply, (object, frame) -> FakeAttempts.whenKept(attempt, () -> finish(object, frame, member, false)));
    }

    private static Ending ending(byte[] reply, BiConsumer<Ref, byte[]> finisher) {
        return new Ending() {
            @Override
            public MethodName finish(Ref object, byte[] frame) {
                finisher.accept(object, frame);
                return METHOD;
            }

            @Override
            public byte[] reply() {
                return reply;
            }
        };
    }

    private void finish(Ref object, byte[] frame, long member, boolean wasKept) {
        In in = new In(frame);
        Step step = workload.plans.get(in.count()).steps.get(in.count());
        Step callee = step.children.getLast();
        if (step.isFinished || (callee.hasLeft && !callee.isFinished) || !object.equals(Planner.ref(step.object))) {
            workload.timeline.fail("Travel", "the rest of " + step + " runs out of turn");
        }
        if (in.varint() != versionOf(member) && !wasKept && (FakeMoving.isEdited(step) || !step.plan.hasBeenPacked)) {
            workload.timeline.fail("Travel", "the rest of " + step + " runs on another version, on " + stack);
        }
        step.isFinished = true;
    }

    /** Whether the tail has come from a keeper. The node that had accepted it may have been replaced since, and the product then fails its thread. */
    private static boolean wasKept(ThreadSegment segment, byte[] frame) {
        Journey journey = segment.journey();
        return journey == null
                || Tail.readAll(journey.tails()).stream().noneMatch(tail -> Arrays.equals(tail.frame(), frame));
    }

    @Override
    public List<StackTraceElement> stackOf(byte[] frame) {
        return List.of();
    }
}
