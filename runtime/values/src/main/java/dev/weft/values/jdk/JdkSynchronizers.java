package dev.weft.values.jdk;

import static dev.weft.values.codec.FunctionCodec.headOnly;
import static dev.weft.values.codec.FunctionCodec.mutable;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Locks, counters and latches. Who holds or waits for one is not state: a lock is read unlocked, and a barrier with
 * nobody at it. A lock, its conditions and its read and write halves are ordinary objects that share one "sync".
 */
final class JdkSynchronizers {
    private JdkSynchronizers() {}

    static @Nullable TypeCodec maybeCodec(String name) {
        return switch (name.substring("java.util.concurrent.".length())) {
            case "locks.StampedLock" -> stateless(name, StampedLock::new);
            case "Semaphore" -> semaphores(name);
            case "CountDownLatch" -> latches(name);
            case "CyclicBarrier" -> barriers(name);
            case "SynchronousQueue" -> {
                FieldSlot fair = FieldSlot.of(JdkField.SYNCHRONOUS_QUEUE_FAIR);
                yield FunctionCodec.object(
                        name,
                        TypeCodec.REFILLABLE,
                        headOnly((v, w) -> w.out().bool(fair.bits(v) != 0)),
                        (head, parts, r) -> new SynchronousQueue<>(head.bool()),
                        (v, node) -> {});
            }
            case "atomic.LongAdder" ->
                mutable(name, LongAdder::new, (v, w) -> w.out().i64(v.sum()), (v, in) -> v.add(in.i64() - v.sum()));
            case "atomic.DoubleAdder" ->
                mutable(name, DoubleAdder::new, (v, w) -> w.out().i64(Primitive.bits(v.sum())), (v, in) -> {
                    v.reset();
                    v.add(Double.longBitsToDouble(in.i64()));
                });
            case "atomic.LongAccumulator" ->
                accumulators(
                        name,
                        LongAccumulator.class,
                        JdkField.LONG_ACCUMULATOR_FUNCTION,
                        JdkField.LONG_ACCUMULATOR_IDENTITY,
                        LongAccumulator::get);
            case "atomic.DoubleAccumulator" ->
                accumulators(
                        name,
                        DoubleAccumulator.class,
                        JdkField.DOUBLE_ACCUMULATOR_FUNCTION,
                        JdkField.DOUBLE_ACCUMULATOR_IDENTITY,
                        DoubleAccumulator::get);
            default -> null;
        };
    }

    static TypeCodec sync(String name, JdkField field, Supplier<Object> locks) {
        FieldSlot sync = FieldSlot.of(field);
        return stateless(name, () -> sync.require(locks.get()));
    }

    private static TypeCodec stateless(String name, Supplier<Object> fresh) {
        return mutable(name, fresh, (v, w) -> {}, (v, in) -> {});
    }

    /** The head ends with the number of kept permits, unless that is 0. Formats 1 and 2 never have it. */
    private static TypeCodec semaphores(String name) {
        return FunctionCodec.<Semaphore>object(
                name,
                TypeCodec.REFILLABLE,
                headOnly((v, w) -> {
                    BorrowedPermits.Saved saved = BorrowedPermits.save(v);
                    w.out().bool(v.isFair()).i32(saved.free());
                    if (saved.kept() != 0) {
                        w.out().i32(saved.kept());
                    }
                }),
                (head, parts, r) -> new Semaphore(0, head.bool()),
                (v, node) -> {
                    int free = node.head().i32();
                    int kept = node.head().remaining() == 0 ? 0 : node.head().i32();
                    Object sync = Counts.SEMAPHORE.require(v);
                    BorrowedPermits.of(v)
                            .restore(new BorrowedPermits.Saved(free, kept), count -> Counts.STATE.setBits(sync, count));
                    // Wakes whoever can go on now.
                    v.release(0);
                });
    }

    private static TypeCodec latches(String name) {
        return mutable(
                name,
                () -> new CountDownLatch(0),
                (v, w) -> w.out().i32((int) v.getCount()),
                (v, in) -> Counts.STATE.setBits(Counts.LATCH.require(v), in.i32()));
    }

    private static final class Counts {
        static final FieldSlot SEMAPHORE = FieldSlot.of(JdkField.SEMAPHORE_SYNC);
        static final FieldSlot LATCH = FieldSlot.of(JdkField.LATCH_SYNC);
        static final FieldSlot STATE = FieldSlot.of(JdkField.SYNC_STATE);
    }

    /** The head has the number of parties, negated if the barrier is broken. Its lock is not taken, since a stopped thread may have it. */
    private static TypeCodec barriers(String name) {
        FieldSlot action = FieldSlot.of(JdkField.BARRIER_ACTION);
        FieldSlot generation = FieldSlot.of(JdkField.BARRIER_GENERATION);
        FieldSlot broken = FieldSlot.of(JdkField.BARRIER_BROKEN);
        return FunctionCodec.<CyclicBarrier>object(
                name,
                TypeCodec.REFILLABLE,
                (v, w) -> {
                    w.out().i32(broken.bits(generation.require(v)) == 0 ? v.getParties() : -v.getParties());
                    return new Object[] {action.get(v)};
                },
                (head, parts, r) -> {
                    int parties = head.i32();
                    CyclicBarrier barrier = new CyclicBarrier(Math.abs(parties));
                    broken.setBits(generation.require(barrier), parties < 0 ? 1 : 0);
                    return barrier;
                },
                (v, node) -> action.set(v, node.parts()[0]));
    }

    private static <T> TypeCodec accumulators(
            String name, Class<T> type, JdkField functionField, JdkField identityField, Function<T, Object> total) {
        FieldSlot function = FieldSlot.of(functionField);
        FieldSlot identity = FieldSlot.of(identityField);
        FieldSlot base = FieldSlot.of(JdkField.ACCUMULATOR_BASE);
        FieldSlot cells = FieldSlot.of(JdkField.ACCUMULATOR_CELLS);
        return FunctionCodec.<T>object(
                name,
                TypeCodec.REFILLABLE,
                (v, w) -> {
                    w.out().i64(identity.bits(v)).i64(Primitive.bits(total.apply(v)));
                    return new Object[] {function.get(v)};
                },
                (head, parts, r) -> type.cast(RawMemory.blank(type)),
                (v, node) -> {
                    function.set(v, node.parts()[0]);
                    identity.setBits(v, node.head().i64());
                    base.setBits(v, node.head().i64());
                    cells.set(v, null);
                });
    }
}
