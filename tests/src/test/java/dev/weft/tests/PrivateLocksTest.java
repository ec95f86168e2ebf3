package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Private locks through undoings, deletes and interrupts. A refused release is what undoes here. */
@OnCluster(nodes = 1)
class PrivateLocksTest {
    private static final Semaphore LIBRARY = new Semaphore(0);

    @Shared
    @SuppressWarnings({"LockNotBeforeTry", "UnusedVariable"})
    static class Table implements IntSupplier {
        private final Map<String, ReentrantLock> locks = new HashMap<>(Map.of("dock", new ReentrantLock()));
        private final Map<String, Object> monitors = new HashMap<>(Map.of("dock", new Object()));
        private final ReentrantLock fair = new ReentrantLock(true);
        private final Condition never = fair.newCondition();
        private final List<String> order = new ArrayList<>();
        private @Nullable Object unsavable;

        static Table fresh() {
            return Weft.get(Table.class, UUID.randomUUID().toString());
        }

        private ReentrantLock dock() {
            return Objects.requireNonNull(locks.get("dock"));
        }

        boolean tryLock() {
            return dock().tryLock();
        }

        boolean print(boolean underMonitor, boolean slow) {
            if (underMonitor) {
                synchronized (Objects.requireNonNull(monitors.get("dock"))) {
                    return useLibrary(slow);
                }
            }
            ReentrantLock lock = dock();
            lock.lock();
            try {
                return useLibrary(slow);
            } finally {
                lock.unlock();
            }
        }

        synchronized void spoil() {
            locks.put("other", new ReentrantLock());
            monitors.put("other", new Object());
            unsavable = Thread.currentThread();
        }

        boolean isInLibrary() {
            return LIBRARY.hasQueuedThreads();
        }

        void leaveLibrary() {
            LIBRARY.release();
        }

        void hold() {
            fair.lock();
        }

        void use(String name, int way) throws Throwable {
            MethodType type = MethodType.methodType(void.class);
            Method method = ReentrantLock.class.getMethod(name);
            switch (way) {
                case 0 -> method.invoke(fair);
                case 1 -> MethodHandles.lookup().unreflect(method).invoke(fair);
                case 2 ->
                    MethodHandles.lookup().findVirtual(Lock.class, name, type).invoke(fair);
                default -> MethodHandles.lookup().bind(fair, name, type).invoke();
            }
        }

        void letGo() {
            fair.unlock();
        }

        boolean pass(String name) {
            fair.lock();
            try {
                order.add(name);
                return Thread.interrupted();
            } finally {
                fair.unlock();
            }
        }

        void awaitForEver() {
            fair.lock();
            try {
                order.add("waiter");
                while (true) {
                    never.awaitUninterruptibly();
                }
            } finally {
                fair.unlock();
            }
        }

        @SuppressWarnings("WaitNotInLoop") // a loop would hide an early return
        boolean awaitSignal() {
            fair.lock();
            try {
                order.add("waiter");
                never.awaitUninterruptibly();
                order.add("woken");
                return Thread.interrupted();
            } finally {
                fair.unlock();
            }
        }

        void signal() {
            fair.lock();
            try {
                order.add("signal");
                never.signal();
            } finally {
                fair.unlock();
            }
        }

        List<String> order() {
            fair.lock();
            try {
                return List.copyOf(order);
            } finally {
                fair.unlock();
            }
        }

        @Override
        public int getAsInt() {
            return fair.getQueueLength();
        }
    }

    private static boolean useLibrary(boolean slow) {
        if (slow) {
            LIBRARY.acquireUninterruptibly();
        }
        return true;
    }

    private static LogicalThread<Boolean> holdBetweenCalls(Table table) throws InterruptedException {
        CountDownLatch holding = new CountDownLatch(1);
        LogicalThread<Boolean> holder = Weft.start(() -> {
            boolean locked = table.tryLock();
            holding.countDown();
            Thread.sleep(EVENTUALLY);
            return locked;
        });
        holding.await();
        return holder;
    }

    @Test
    void anUndoingThatReplacesALockFailsTheThreadThatHoldsItBetweenCalls() throws Exception {
        Table table = Table.fresh();
        LogicalThread<Boolean> holder = holdBetweenCalls(table);
        assertThatThrownBy(table::spoil).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> holder.join(FAILURE_LIMIT)).hasCauseInstanceOf(ThreadFailedError.class);
        assertThat(retrying(() -> table.print(false, false))).isTrue();
    }

    @Test
    void anObjectIsNotDeletedUnderTheHolderOfAPrivateLock() throws Exception {
        Table table = Table.fresh();
        LogicalThread<Boolean> holder = holdBetweenCalls(table);
        assertThatThrownBy(() -> Weft.delete(Table.class, Weft.keyOf(table))).isInstanceOf(RefusedError.class);
        assertThat(table.tryLock()).isFalse();
        holder.interrupt();
    }

    @Test
    void theCopyOfALockIsNotGivenOutWhileItsFailedHolderIsInALibrary() throws Exception {
        for (boolean underMonitor : new boolean[] {false, true}) {
            Table table = Table.fresh();
            LogicalThread<Boolean> holder = Weft.start(() -> table.print(underMonitor, true));
            while (!table.isInLibrary()) {
                Thread.sleep(10);
            }
            assertThatThrownBy(table::spoil).isInstanceOf(RefusedError.class);
            LogicalThread<Boolean> rival = Weft.start(() -> table.print(underMonitor, false));
            Thread.sleep(1_000);
            boolean waited = rival.isAlive();
            table.leaveLibrary();
            assertThat(waited).as("the rival waited").isTrue();
            assertThat(rival.join(EVENTUALLY)).isTrue();
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
        }
    }

    @Test
    void anInterruptedThreadKeepsItsPlaceInAFairLocksQueue() throws Exception {
        Table table = Table.fresh();
        table.hold();
        LogicalThread<Boolean> first = Weft.start(() -> table.pass("first"));
        while (table.getAsInt() < 1) {
            Thread.sleep(10);
        }
        LogicalThread<Boolean> second = Weft.start(() -> table.pass("second"));
        while (table.getAsInt() < 2) {
            Thread.sleep(10);
        }
        first.interrupt();
        Thread.sleep(100); // it would have lost its place by now
        table.letGo();
        assertThat(List.of(first.join(), second.join())).as("interrupted").containsExactly(true, false);
        assertThat(table.order()).containsExactly("first", "second");
    }

    @Test
    void aLockThatIsTakenByReflectionIsHeldFromCallToCall() throws Throwable {
        for (int way = 0; way < 4; way++) {
            Table table = Table.fresh();
            table.use("lock", way);
            LogicalThread<Boolean> rival = Weft.start(() -> table.pass("rival"));
            while (table.getAsInt() < 1 && rival.isAlive()) {
                Thread.sleep(10);
            }
            table.pass("holder");
            table.use("unlock", way);
            rival.join(EVENTUALLY);
            assertThat(table.order()).containsExactly("holder", "rival");
        }
    }

    /** It uses its superclass's methods directly. */
    @SuppressWarnings({"serial", "LockNotBeforeTry"})
    static class AutoLock extends ReentrantLock {
        void open(int way) throws InterruptedException {
            switch (way) {
                case 0 -> super.lock();
                case 1 -> super.lockInterruptibly();
                case 2 -> assertThat(super.tryLock()).isTrue();
                case 3 -> assertThat(super.tryLock(1, TimeUnit.SECONDS)).isTrue();
                default -> lock();
            }
        }

        void close(boolean onSuper) {
            if (onSuper) {
                super.unlock();
            } else {
                unlock();
            }
        }
    }

    /** Its overrides lead to other methods of the lock. */
    @SuppressWarnings("serial")
    static class EagerLock extends AutoLock {
        @Override
        @SuppressWarnings("LockNotBeforeTry")
        public void lock() {
            if (!tryLock()) {
                super.lock();
            }
        }

        @Override
        public void unlock() {
            close(true);
        }
    }

    @Shared
    static class Dock {
        private final List<AutoLock> locks = List.of(new AutoLock(), new EagerLock());

        void enter(int lock, int way) throws InterruptedException {
            locks.get(lock).open(way);
        }

        void leave(int lock, boolean onSuper) {
            locks.get(lock).close(onSuper);
        }

        boolean isLocked(int lock) {
            return locks.get(lock).isLocked();
        }
    }

    /** A delete is refused exactly while a hold is counted. */
    @Test
    void aSubclassOfALockHasEachHoldCountedOnce() throws Exception {
        for (int lock = 0; lock < 2; lock++) {
            for (int way = 0; way < 5; way++) {
                for (boolean onSuper : new boolean[] {false, true}) {
                    String key = UUID.randomUUID().toString();
                    Dock dock = Weft.get(Dock.class, key);
                    dock.enter(lock, way);
                    assertThat(dock.isLocked(lock)).isTrue();
                    assertThatThrownBy(() -> deleteElsewhere(key)).hasCauseInstanceOf(RefusedError.class);
                    dock.leave(lock, onSuper);
                    assertThat(dock.isLocked(lock)).isFalse();
                    deleteElsewhere(key);
                }
            }
        }
    }

    private static void deleteElsewhere(String key) throws Exception {
        Weft.start(() -> {
                    Weft.delete(Dock.class, key);
                    return true;
                })
                .join(EVENTUALLY);
    }

    @Test
    void anInterruptDoesNotEndAnUninterruptibleWait() throws Exception {
        Table table = Table.fresh();
        LogicalThread<Boolean> waiter = Weft.start(table::awaitSignal);
        while (table.order().isEmpty()) {
            Thread.sleep(10);
        }
        waiter.interrupt();
        Thread.sleep(100); // it would have woken by now
        table.signal();
        assertThat(waiter.join(EVENTUALLY)).as("interrupted").isTrue();
        assertThat(table.order()).containsExactly("waiter", "signal", "woken");
    }

    @Test
    void anUninterruptibleWaiterDoesNotKeepADeadHoldersObjectOutOfService() throws Exception {
        Table table = Table.fresh();
        Weft.start(() -> {
            table.awaitForEver();
            return 0;
        });
        while (table.order().isEmpty()) {
            Thread.sleep(10);
        }
        Weft.start(() -> {
                    table.hold();
                    return 0;
                })
                .join();
        Thread.sleep(1_000);
        assertThat(Weft.start(table::order).join(FAILURE_LIMIT)).containsExactly("waiter");
    }

    @Test
    void lockingAnInterfaceProxyOfASharedObjectIsRefused() {
        Table table = Table.fresh();
        IntSupplier plain = () -> 7;
        assertThatThrownBy(() -> lockProxyOf(table))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("proxy");
        assertThat(lockProxyOf(plain)).isEqualTo(7);
    }

    private static int lockProxyOf(IntSupplier target) {
        IntSupplier proxy = (IntSupplier) Proxy.newProxyInstance(
                Table.class.getClassLoader(),
                new Class<?>[] {IntSupplier.class},
                (_, method, arguments) -> method.invoke(target, arguments));
        synchronized (proxy) {
            return proxy.getAsInt();
        }
    }
}
