package dev.weft.sim.load;

import dev.weft.ThreadFailedError;
import dev.weft.model.Draft;
import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.sim.cluster.Stack;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.api.Invoking;
import dev.weft.thread.api.Lifecycle;
import dev.weft.thread.api.Moving;
import dev.weft.thread.api.Tails;
import dev.weft.thread.api.Undoing;
import dev.weft.thread.base.Retention;
import dev.weft.thread.call.Resumption;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The runtime's view of the application. A request names a step, and a reply is empty or names what was thrown. */
final class FakeApplication implements Invoking, Lifecycle, Encoding, Undoing {
    private final Workload workload;
    private final Stack stack;
    private final FakeTails tails;

    FakeApplication(Workload workload, Stack stack) {
        this.workload = workload;
        this.stack = stack;
        this.tails = new FakeTails(workload, stack);
    }

    static byte[] request(Step step) {
        return new Out(8).varint(step.plan.id).varint(step.id).toBytes();
    }

    private Step step(byte[] request) {
        In in = new In(request);
        return workload.plans.get(in.count()).steps.get(in.count());
    }

    @Override
    public Object construct(Frame frame) {
        Body body = new Body(Integer.parseInt(frame.ref().key()));
        frame.bind(body);
        return ofKind(frame.ref(), body);
    }

    @Override
    public Object load(Ref ref, byte[] state, Consumer<Object> bind) {
        return ofKind(ref, Body.read(state));
    }

    static Body bodyOf(Ref ref, byte[] state) {
        return ofKind(ref, Body.read(state));
    }

    @Override
    public @Nullable BriefCall maybeBrief(Ref ref, byte[] request) {
        return !Resumption.isOne(request) && FakeAttempts.suits(step(request))
                ? new FakeAttempts(workload, stack, tails, step(request))
                : null;
    }

    private static Body ofKind(Ref ref, Body body) {
        body.endsExposure = ref.key().hashCode() % 2 == 0;
        return body;
    }

    @Override
    public boolean keepsPartsToItself(Object body) {
        return ((Body) body).endsExposure;
    }

    @Override
    public @Nullable Object maybeLoadAhead(Ref ref, byte[] state, Consumer<Object> bind) {
        return takesShortWay(state) ? ofKind(ref, Body.read(state)) : null;
    }

    /** Real states take either way, so both must be tried. */
    private static boolean takesShortWay(byte[] state) {
        return Bytes.checksum(state) % 4 != 0;
    }

    @Override
    public @Nullable Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room) {
        byte[] saved = save(body);
        byte[] state = room != null && room.length == saved.length ? room : saved;
        System.arraycopy(saved, 0, state, 0, saved.length);
        return takesShortWay(state) ? () -> state : null;
    }

    @Override
    public byte[] invoke(Frame frame, byte[] request) {
        if (!frame.isRewinding()) {
            frame.setCode(step(request));
        }
        Step step = (Step) Objects.requireNonNull(frame.code());
        new Interpreter(workload, stack, frame).body(step);
        if (step.hasLeft) {
            Step last = step.children.getLast();
            frame.leave(Planner.ref(last.object), request(last), tails.pack(step, frame.segment.member()));
            return Reply.LEFT.payload();
        }
        if (frame.isUnwinding()) {
            frame.endUnwinding();
            return Reply.UNWOUND.payload();
        }
        return new byte[0];
    }

    @Override
    public Tails tails() {
        return tails;
    }

    @Override
    public Moving moving() {
        return new FakeMoving(workload, stack);
    }

    @Override
    public boolean isSynchronized(Ref ref, byte[] request) {
        return !Resumption.isOne(request) && step(request).kind == Step.Kind.CALL;
    }

    @Override
    public byte[] failure(Throwable thrown) {
        if (!(thrown instanceof ThreadFailedError)) {
            workload.timeline.crashed(thrown);
        }
        return new Out().string(thrown.toString()).toBytes();
    }

    @Override
    public byte[] save(Object body) {
        return ((Body) body).toBytes();
    }

    @Override
    public StateDiff compare(Object body, byte[] state) {
        return new StateDiff() {
            @Override
            public long differing(long fields) {
                return LongStream.of(Body.GUARDED, Body.UNGUARDED)
                        .filter(field -> !Arrays.equals(state, save(field & fields, Map.of())))
                        .sum();
            }

            @Override
            public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
                return Body.read(state).take((Body) body, fields).toBytes();
            }
        };
    }

    @Override
    public Replaced restore(Object body, byte[] state, long keep) {
        ((Body) body).take(Body.read(state), ~keep);
        return Replaced.NOTHING;
    }

    @Override
    public Retention retention(Object body) {
        return Retention.NOT_AT_ALL;
    }
}
