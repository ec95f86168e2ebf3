package dev.weft.values;

import static dev.weft.values.JdkKind.headOnly;
import static dev.weft.values.JdkKind.mutable;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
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

    static @Nullable Kind maybeKind(String name) {
        return switch (name.substring("java.util.concurrent.".length())) {
            case "locks.ReentrantLock$FairSync" -> sync(name, ReentrantLock.class, () -> new ReentrantLock(true));
            case "locks.ReentrantLock$NonfairSync" -> sync(name, ReentrantLock.class, ReentrantLock::new);
            case "locks.ReentrantReadWriteLock$FairSync" ->
                sync(name, ReentrantReadWriteLock.class, () -> new ReentrantReadWriteLock(true));
            case "locks.ReentrantReadWriteLock$NonfairSync" ->
                sync(name, ReentrantReadWriteLock.class, ReentrantReadWriteLock::new);
            case "locks.StampedLock" -> stateless(name, StampedLock::new);
            case "Semaphore" -> semaphores(name);
            case "CountDownLatch" -> latches(name);
            case "CyclicBarrier" -> barriers(name);
            case "SynchronousQueue" -> {
                Slot fair = Slot.of(SynchronousQueue.class, "fair");
                yield JdkKind.object(
                        name,
                        Kind.REFILLABLE,
                        headOnly((v, w) -> w.out.bool(fair.bits(v) != 0)),
                        (head, parts, r) -> new SynchronousQueue<>(head.bool()),
                        (v, node) -> {});
            }
            case "atomic.LongAdder" ->
                mutable(name, LongAdder::new, (v, w) -> w.out.i64(v.sum()), (v, in) -> {
                    v.reset();
                    v.add(in.i64());
                });
            case "atomic.DoubleAdder" ->
                mutable(name, DoubleAdder::new, (v, w) -> w.out.i64(Primitive.bits(v.sum())), (v, in) -> {
                    v.reset();
                    v.add(Double.longBitsToDouble(in.i64()));
                });
            case "atomic.LongAccumulator" -> accumulators(name, LongAccumulator.class, LongAccumulator::get);
            case "atomic.DoubleAccumulator" -> accumulators(name, DoubleAccumulator.class, DoubleAccumulator::get);
            default -> null;
        };
    }

    private static Kind sync(String name, Class<?> lockType, Supplier<Object> locks) {
        Slot sync = Slot.of(lockType, "sync");
        return stateless(name, () -> sync.require(locks.get()));
    }

    private static Kind stateless(String name, Supplier<Object> fresh) {
        return mutable(name, fresh, (v, w) -> {}, (v, in) -> {});
    }

    private static Kind semaphores(String name) {
        return JdkKind.<Semaphore>object(
                name,
                Kind.REFILLABLE,
                headOnly((v, w) -> w.out.bool(v.isFair()).i32(v.availablePermits() + BorrowedPermits.of(v))),
                (head, parts, r) -> new Semaphore(0, head.bool()),
                (v, node) -> {
                    Counts.STATE.setBits(Counts.SEMAPHORE.require(v), node.head.i32() - BorrowedPermits.of(v));
                    // Wakes whoever can go on now.
                    v.release(0);
                });
    }

    private static Kind latches(String name) {
        return mutable(
                name,
                () -> new CountDownLatch(0),
                (v, w) -> w.out.i32((int) v.getCount()),
                (v, in) -> Counts.STATE.setBits(Counts.LATCH.require(v), in.i32()));
    }

    private static final class Counts {
        static final Slot SEMAPHORE = Slot.of(Semaphore.class, "sync");
        static final Slot LATCH = Slot.of(CountDownLatch.class, "sync");
        static final Slot STATE = Slot.of(java.util.concurrent.locks.AbstractQueuedSynchronizer.class, "state");
    }

    private static Kind barriers(String name) {
        Slot action = Slot.of(CyclicBarrier.class, "barrierCommand");
        return JdkKind.<CyclicBarrier>object(
                name,
                Kind.REFILLABLE,
                (v, w) -> {
                    w.out.i32(v.getParties());
                    return new Object[] {action.get(v)};
                },
                (head, parts, r) -> new CyclicBarrier(head.i32()),
                (v, node) -> action.set(v, node.parts[0]));
    }

    private static <T> Kind accumulators(String name, Class<T> type, Function<T, Object> total) {
        Supplier<Object> blanks = Internals.blanks(type);
        Slot function = Slot.of(type, "function");
        Slot identity = Slot.of(type, "identity");
        Slot base = Slot.of(type, "base");
        Slot cells = Slot.of(type, "cells");
        return JdkKind.<T>object(
                name,
                Kind.REFILLABLE,
                (v, w) -> {
                    w.out.i64(identity.bits(v)).i64(Primitive.bits(total.apply(v)));
                    return new Object[] {function.get(v)};
                },
                (head, parts, r) -> type.cast(blanks.get()),
                (v, node) -> {
                    function.set(v, node.parts[0]);
                    identity.setBits(v, node.head.i64());
                    base.setBits(v, node.head.i64());
                    cells.set(v, null);
                });
    }
}
