package dev.weft.tests;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** Stores and locks that are reached through two layers of indirection. */
@OnCluster
class IndirectWritesTest {
    private static final Map<String, Object> LENT = new ConcurrentHashMap<>();

    interface Store {
        void run() throws Throwable;
    }

    enum Way {
        BOUND_VAR_HANDLE,
        HANDLE_OF_A_BOUND_VAR_HANDLE,
        REFLECTED_UPDATER,
        HANDLE_OF_AN_UPDATER,
        REFLECTED_FIELD;

        /** Gives what sets the target's {@code value} to 7. */
        <T> Store prepare(Class<T> type, T target) throws ReflectiveOperationException {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            Class<?> updaters = AtomicIntegerFieldUpdater.class;
            AtomicIntegerFieldUpdater<T> updater = AtomicIntegerFieldUpdater.newUpdater(type, "value");
            return switch (this) {
                case BOUND_VAR_HANDLE -> {
                    VarHandle bound = bound(type, target);
                    yield () -> bound.set(7);
                }
                case HANDLE_OF_A_BOUND_VAR_HANDLE -> {
                    MethodHandle set = bound(type, target).toMethodHandle(VarHandle.AccessMode.SET);
                    yield () -> set.invoke(7);
                }
                case REFLECTED_UPDATER ->
                    () -> updaters.getMethod("set", Object.class, int.class).invoke(updater, target, 7);
                case HANDLE_OF_AN_UPDATER -> {
                    MethodHandle set =
                            lookup.findVirtual(updaters, "set", methodType(void.class, Object.class, int.class));
                    yield () -> set.invoke(updater, target, 7);
                }
                case REFLECTED_FIELD -> {
                    Field field = type.getDeclaredField("value");
                    yield () -> Field.class
                            .getMethod("setInt", Object.class, int.class)
                            .invoke(field, target, 7);
                }
            };
        }

        private static VarHandle bound(Class<?> type, Object target) throws ReflectiveOperationException {
            return MethodHandles.insertCoordinates(
                    MethodHandles.lookup().findVarHandle(type, "value", int.class), 0, target);
        }
    }

    static final class Cell {
        volatile int value;
    }

    interface Guard {
        void lock();
    }

    @SuppressWarnings("serial")
    static final class Bolt extends ReentrantLock implements Guard {}

    abstract static class Barrier {
        public abstract void lock();

        public abstract void unlock();
    }

    /** It is made of no lock whose own calls would count. */
    static final class Turnstile extends Barrier implements Lock {
        private boolean isTaken;

        @Override
        public void lock() {
            isTaken = true;
        }

        @Override
        public void lockInterruptibly() {
            lock();
        }

        @Override
        public boolean tryLock() {
            boolean wasFree = !isTaken;
            isTaken = true;
            return wasFree;
        }

        @Override
        public boolean tryLock(long time, TimeUnit unit) {
            return tryLock();
        }

        @Override
        public void unlock() {
            isTaken = false;
        }

        @Override
        public Condition newCondition() {
            throw new UnsupportedOperationException();
        }
    }

    @Shared
    static class Gauge {
        volatile int value;
        final Cell cell = new Cell();
        private final Bolt bolt = new Bolt();
        private final Barrier barrier = new Turnstile();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void set(Way way, boolean inPart, Box other) throws Throwable {
            Store store = inPart ? way.prepare(Cell.class, cell) : way.prepare(Gauge.class, this);
            other.add(1);
            store.run();
        }

        void lend() {
            LENT.put(Weft.keyOf(this), cell);
        }

        /** The store stays only if leaving the lock has saved it. */
        @SuppressWarnings("LockNotBeforeTry")
        void setUnderALockAndSpoil() {
            barrier.lock();
            value = 7;
            barrier.unlock();
            spoiler = new StringBuilder().chars();
        }

        void lockByAHandle() throws Throwable {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            MethodHandle lock = lookup.findVirtual(Guard.class, "lock", methodType(void.class));
            assertThat(lookup.revealDirect(lock).getName()).isEqualTo("lock");
            Guard noLock = () -> value = 1;
            lock.invokeExact(noLock);
            lock.invokeExact((Guard) bolt);
        }

        int unlock() {
            bolt.unlock();
            return value;
        }

        synchronized void make() {}
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    private Gauge fresh() {
        Gauge gauge = Weft.get(Gauge.class, tag + UUID.randomUUID());
        gauge.make();
        return gauge;
    }

    private static int saved(Gauge gauge) {
        String key = Weft.keyOf(gauge);
        return Weft.scan(Gauge.class, it -> Weft.keyOf(it).equals(key), it -> it.value + it.cell.value)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aStoreAfterACallToAnotherObjectIsSaved() throws Throwable {
        List<String> lost = new ArrayList<>();
        for (Way way : Way.values()) {
            for (boolean inPart : new boolean[] {false, true}) {
                Gauge gauge = fresh();
                gauge.set(way, inPart, Box.fresh());
                if (saved(gauge) != 7) {
                    lost.add(way + (inPart ? " in a part" : ""));
                }
            }
        }
        assertThat(lost).isEmpty();
    }

    @Test
    void aStrangersStoreIsRefused() throws Exception {
        List<Way> admitted = new ArrayList<>();
        for (Way way : Way.values()) {
            Gauge gauge = fresh();
            String key = Weft.keyOf(gauge);
            gauge.lend();
            if (!Weft.get(Box.class, tag).call(() -> isRefused(way, (Cell) LENT.get(key)))) {
                admitted.add(way);
            }
        }
        assertThat(admitted).isEmpty();
    }

    @Test
    void leavingALockThroughAnAbstractClassSaves() {
        Gauge gauge = fresh();
        assertThat(catchThrowable(gauge::setUnderALockAndSpoil)).isInstanceOf(RefusedError.class);
        assertThat(saved(gauge)).isEqualTo(7);
    }

    @Test
    void aLockThatIsTakenByAHandleOfAnInterfaceIsHeldFromCallToCall() throws Throwable {
        Gauge gauge = fresh();
        gauge.lockByAHandle();
        assertThat(gauge.unlock()).isOne();
    }

    private static boolean isRefused(Way way, Cell cell) throws ReflectiveOperationException {
        return catchThrowable(way.prepare(Cell.class, cell)::run) instanceof RefusedError;
    }
}
