package dev.weft.sim.load;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Stack;
import dev.weft.thread.api.Moving;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.SavedLocals;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one process that move with their objects. One begins as a {@linkplain FakeTails tail} does, with its plan, its step and its
 * version. One step in four stands for a method that differs between versions.
 */
final class FakeMoving implements Moving {
    private final Workload workload;
    private final Stack stack;

    FakeMoving(Workload workload, Stack stack) {
        this.workload = workload;
        this.stack = stack;
    }

    static boolean isEdited(Step step) {
        return (step.plan.id + step.id) % 4 == 0;
    }

    private long version() {
        return stack.membership.self() % workload.versions;
    }

    private Step readStep(In in) {
        return workload.plans.get(in.count()).steps.get(in.count());
    }

    @Override
    public Packed pack(List<Frame> frames, Predicate<Frame> waits) throws Unmovable {
        List<PackedFrame> packed = new ArrayList<>();
        for (Frame frame : frames) {
            packed.add(pack(frame, waits.test(frame)));
        }
        return new Packed(packed, Bytes.NONE);
    }

    @Override
    public Packed packHeld(ResidentObject held, List<Frame> frames, Predicate<Frame> waits, @Nullable Berth earlier)
            throws Unmovable {
        workload.timeline.trace(() -> held.ref + " is packed with its hold on " + stack);
        return new Packed(pack(frames, waits).frames(), ((Body) Objects.requireNonNull(held.body())).toBytes());
    }

    @Override
    public Held landHeld(Ref object, byte[] shared, Consumer<Object> bind) {
        if (workload.heldLoadNanos > 0) {
            Interpreter.park(stack.process, workload.heldLoadNanos, false);
        }
        return new Held(FakeApplication.bodyOf(object, shared), () -> {});
    }

    private PackedFrame pack(Frame frame, boolean waits) throws Unmovable {
        Step own = (Step) Objects.requireNonNull(frame.code());
        Out out = new Out().varint(own.plan.id).varint(own.id).varint(version()).i64(frame.path());
        int blocks = 0;
        Step at = own;
        for (SavedLocals locals = frame.savedLocals(); locals != null; locals = locals.next()) {
            out.varint(locals.site());
            at.packedIn = frame;
            at = at.children.get(locals.site());
            if (at.kind == Step.Kind.BLOCK && at.object != own.object) {
                throw new Unmovable(frame, "it is in a block on another object");
            }
            blocks += at.kind == Step.Kind.BLOCK ? 1 : 0;
        }
        if ((at.kind == Step.Kind.TAKE) != waits) {
            workload.timeline.fail("Move", at + " is packed as if it " + (waits ? "waited" : "were in a call"));
        }
        own.plan.hasBeenPacked = true;
        workload.observers.packed(own, new Place(stack, frame.segment.member()));
        return new PackedFrame(out.toBytes(), blocks);
    }

    @Override
    public long placeOf(byte[] frame) {
        In in = new In(frame);
        return (isEdited(readStep(in)) ? 1 : 0) + 2 * in.varint();
    }

    @Override
    public boolean canResume(Ref object, byte[] frame) {
        In in = new In(frame);
        return !isEdited(readStep(in)) || in.varint() == version();
    }

    @Override
    public Berth expect(Ref object, byte[] shared) {
        throw new IllegalStateException("a step has no variables");
    }

    @Override
    public void unpack(Frame frame, byte[] bytes, @Nullable Ref callee, @Nullable Berth berth) {
        In in = new In(bytes);
        Step own = readStep(in);
        in.varint();
        long path = in.i64();
        List<Integer> sites = new ArrayList<>();
        while (in.remaining() > 0) {
            sites.add(in.count());
        }
        SavedLocals locals = null;
        for (int site : sites.reversed()) {
            locals = new SavedLocals(site, 0, 0, null, null, locals);
        }
        frame.beginAsUnwound(own, path, List::of, Objects.requireNonNull(locals));
        Place place = new Place(stack, stack.membership.self());
        Step at = own;
        workload.observers.moved(at, place);
        for (int site : sites) {
            at = at.children.get(site);
            if (at.kind != Step.Kind.CALL && at.kind != Step.Kind.VISIT) {
                workload.observers.moved(at, place);
            }
        }
    }
}
