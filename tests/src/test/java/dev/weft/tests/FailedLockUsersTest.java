package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a failed thread leaves of the permits, stamps, writes and notifications that it had in an object which lives on. */
@OnCluster(nodes = 1)
class FailedLockUsersTest {
    private static final ExecutorService POOL = Executors.newCachedThreadPool();

    private static final Semaphore LIBRARY = new Semaphore(0);

    /** Counts how far calls have come, outside all saved state. */
    private static final AtomicInteger STEPS = new AtomicInteger();

    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    private static void until(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    enum Handover {
        PLAIN,
        UNLESS_REJECTED,
        BY_WAY_OF_A_TASK,
        NOT_AT_ALL
    }

    enum Ready {
        THREAD,
        VIRTUAL_THREAD,
        FUTURE,
        THREAD_OF_A_FACTORY,
        ONE_OBJECT,
        FOR_AN_OWN_EXECUTOR
    }

    record Job(Runnable work) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    @Shared
    @SuppressWarnings("UnusedVariable")
    static class Cranes {
        private final Semaphore cranes = new Semaphore(2);
        private int returns;
        private @Nullable Object unsavable;

        int free() {
            return cranes.availablePermits();
        }

        boolean hasWaiter() {
            return cranes.hasQueuedThreads();
        }

        /** Waits for the third permit until it fails. */
        boolean lift(Handover way, Box gate) throws InterruptedException {
            while (true) {
                if (way == Handover.UNLESS_REJECTED) {
                    submit(gate);
                    continue;
                }
                cranes.acquire();
                switch (way) {
                    case PLAIN -> POOL.execute(() -> work(gate, true));
                    case BY_WAY_OF_A_TASK -> POOL.execute(() -> POOL.execute(() -> work(gate, true)));
                    default -> POOL.execute(() -> work(gate, false));
                }
            }
        }

        /** Takes both permits only after it has made their tasks, and then waits for a third. */
        boolean liftWithReadyTasks(Ready kind, Box gate) throws InterruptedException {
            Supplier<Runnable> make = () -> switch (kind) {
                case THREAD -> new Thread(() -> work(gate, true));
                case VIRTUAL_THREAD -> Thread.ofVirtual().unstarted(() -> work(gate, true));
                case FUTURE -> new FutureTask<>(() -> work(gate, true), 0);
                case THREAD_OF_A_FACTORY -> Executors.defaultThreadFactory().newThread(() -> work(gate, true));
                case ONE_OBJECT -> new Job(() -> work(gate, true));
                case FOR_AN_OWN_EXECUTOR -> () -> work(gate, true);
            };
            Executor executor = kind == Ready.FOR_AN_OWN_EXECUTOR ? task -> POOL.execute(new Job(task)) : POOL;
            Runnable first = make.get();
            for (Runnable task : List.of(first, kind == Ready.ONE_OBJECT ? first : make.get())) {
                cranes.acquire();
                if (task instanceof Thread thread) {
                    thread.start();
                } else {
                    executor.execute(task);
                }
            }
            cranes.acquire();
            return true;
        }

        /** Its task gives the permit back, and then it waits until it fails. */
        boolean liftOneWayOrAnother(boolean byTask, Box gate) throws InterruptedException {
            if (byTask) {
                cranes.acquire();
                POOL.execute(() -> work(gate, true));
            } else {
                cranes.acquire();
                try {
                    work(gate, false);
                } finally {
                    cranes.release();
                }
            }
            gate.awaitCount(3);
            return true;
        }

        /** Each box is for a worker that is running already. */
        long queue(Box boxes) throws InterruptedException {
            while (true) {
                cranes.acquire();
                boxes.add(1);
            }
        }

        void giveBack() {
            cranes.release();
        }

        synchronized void giveBackAndSpoil() {
            cranes.release();
            unsavable = Thread.currentThread();
        }

        synchronized void giveBackAndSpoilLater(Box gate) {
            cranes.release();
            returns++;
            pass(gate);
            unsavable = Thread.currentThread();
        }

        int countReturn() {
            return ++returns;
        }

        synchronized String show() {
            return free() + " free after " + returns;
        }

        long borrow(Box gate) throws InterruptedException {
            cranes.acquire();
            return gate.awaitCount(gate.add(1) + 1);
        }

        private void submit(Box gate) throws InterruptedException {
            cranes.acquire();
            try {
                POOL.execute(() -> work(gate, true));
            } catch (RejectedExecutionException e) {
                cranes.release();
                throw e;
            }
        }

        private void work(Box gate, boolean releases) {
            try {
                gate.awaitCount(1);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            if (releases) {
                cranes.release();
            }
            gate.add(1);
        }
    }

    @Test
    void aFailedCallersPermitsComeBackOnceAndOnlyAfterItsTasks() throws Exception {
        for (Handover way : EnumSet.complementOf(EnumSet.of(Handover.NOT_AT_ALL))) {
            Cranes cranes = fresh(Cranes.class);
            Box gate = Box.fresh();
            assertBothComeBackOnce(way, cranes, gate, Victim.start(() -> cranes.lift(way, gate)));
        }
    }

    @Test
    void aPermitThatNoCodeReleasesStaysTakenAsInJava() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box gate = Box.fresh();
        Victim caller = Victim.start(() -> cranes.lift(Handover.NOT_AT_ALL, gate));
        assertFreeAfterTheTasks(0, Handover.NOT_AT_ALL, cranes, gate, caller);
        cranes.giveBack();
        assertThat(cranes.free()).isOne();
    }

    private static void assertBothComeBackOnce(Enum<?> way, Cranes cranes, Box gate, Victim caller)
            throws InterruptedException {
        assertFreeAfterTheTasks(2, way, cranes, gate, caller);
    }

    private static void assertFreeAfterTheTasks(int free, Enum<?> way, Cranes cranes, Box gate, Victim caller)
            throws InterruptedException {
        until(cranes::hasWaiter);
        caller.kill();
        caller.awaitFailure();
        until(() -> !cranes.hasWaiter());
        for (int i = 0; i < 5; i++, Thread.sleep(20)) {
            assertThat(cranes.free()).as("%s, while the tasks run", way).isZero();
        }
        gate.add(1);
        gate.awaitCount(3);
        long deadline = System.nanoTime() + FAILURE_LIMIT.toNanos();
        until(() -> cranes.free() >= free || System.nanoTime() - deadline > 0);
        for (int i = 0; i < 5; i++, Thread.sleep(20)) {
            assertThat(cranes.free()).as("%s", way).isEqualTo(free);
        }
    }

    private static void assertBothComeBackOnce(Ready kind) throws InterruptedException {
        Cranes cranes = fresh(Cranes.class);
        Box gate = Box.fresh();
        assertBothComeBackOnce(kind, cranes, gate, Victim.start(() -> cranes.liftWithReadyTasks(kind, gate)));
    }

    @Test
    void alsoIfItMadeItsTasksBeforeItTookThePermits() throws Exception {
        assertBothComeBackOnce(Ready.THREAD);
        assertBothComeBackOnce(Ready.VIRTUAL_THREAD);
        assertBothComeBackOnce(Ready.FUTURE);
    }

    @Test
    void alsoIfAFactoryOfTheJdksMadeTheirThreads() throws Exception {
        assertBothComeBackOnce(Ready.THREAD_OF_A_FACTORY);
    }

    @Test
    void alsoIfAnotherBranchOfItsMethodReleasesInAFinally() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box gate = Box.fresh();
        gate.add(1);
        Victim caller = Victim.start(() -> cranes.liftOneWayOrAnother(true, gate));
        gate.awaitCount(2);
        caller.kill();
        caller.awaitFailure();
        for (int i = 0; i < 5; i++, Thread.sleep(20)) {
            assertThat(cranes.free()).isEqualTo(2);
        }
    }

    @Test
    void alsoIfItsTasksAreOneObject() throws Exception {
        assertBothComeBackOnce(Ready.ONE_OBJECT);
    }

    @Test
    void alsoIfItGaveThemToAnExecutorOfItsOwn() throws Exception {
        assertBothComeBackOnce(Ready.FOR_AN_OWN_EXECUTOR);
    }

    @Test
    void alsoIfItHasHandedThemOnWithNoTask() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box boxes = Box.fresh();
        Victim caller = Victim.start(() -> cranes.queue(boxes));
        until(cranes::hasWaiter);
        caller.kill();
        caller.awaitFailure();
        until(() -> !cranes.hasWaiter());
        for (long done = 0; done < boxes.count(); done++) {
            cranes.giveBack();
        }
        for (int i = 0; i < 25; i++, Thread.sleep(20)) {
            assertThat(cranes.free()).isEqualTo(2);
        }
    }

    @Shared
    static class Quay {
        private final Semaphore cranes = new Semaphore(2);
        private final List<Integer> ships = new ArrayList<>(List.of(2, 1));

        /** Saves wait for this. */
        boolean sort(Box gate) {
            // A view is sorted in place, which holds the saves of other calls up.
            ships.subList(0, ships.size()).sort((one, other) -> {
                pass(gate);
                return one - other;
            });
            return true;
        }

        boolean lift(Box gate) throws InterruptedException {
            cranes.acquire();
            POOL.execute(() -> {
                pass(gate);
                cranes.release();
                gate.add(1);
            });
            return true;
        }

        int free() {
            return cranes.availablePermits();
        }
    }

    private static void pass(Box gate) {
        try {
            gate.awaitCount(gate.add(1) + 1);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void alsoIfItFailsInTheSaveAfterItsReturn() throws Exception {
        Quay quay = fresh(Quay.class);
        Box sorting = Box.fresh();
        Box lifting = Box.fresh();
        LogicalThread<Boolean> sorter = Weft.start(() -> quay.sort(sorting));
        sorting.awaitCount(1);
        Victim caller = Victim.start(() -> quay.lift(lifting));
        lifting.awaitCount(1);
        caller.kill();
        caller.awaitFailure();
        sorting.add(1);
        sorter.join(EVENTUALLY);
        lifting.add(1);
        lifting.awaitCount(3);
        assertThat(quay.free()).isEqualTo(2);
    }

    @SuppressWarnings("serial")
    static class Turnstile extends Semaphore {
        Turnstile() {
            super(2);
        }

        void enter() throws InterruptedException {
            super.acquire();
        }

        void acquire(Passage way) {
            if (way == Passage.BY_AN_OVERLOAD) {
                acquireUninterruptibly();
            } else {
                super.acquireUninterruptibly();
            }
        }

        void leave() {
            super.release();
        }
    }

    @SuppressWarnings("serial")
    static final class Patient extends Semaphore {
        Patient() {
            super(2);
        }

        @Override
        public void acquire() throws InterruptedException {
            while (!tryAcquire(1, TimeUnit.SECONDS)) {
                STEPS.incrementAndGet();
            }
        }
    }

    @SuppressWarnings("serial")
    static final class Wrapping extends Turnstile {
        @Override
        public void acquire() throws InterruptedException {
            enter();
        }
    }

    enum Passage {
        BY_SUPER,
        BY_AN_OVERLOAD,
        BY_AN_OVERLOAD_THAT_CALLS_SUPER,
        OUT_BY_SUPER,
        BY_AN_OVERRIDE_THAT_CALLS_THIS,
        BY_AN_OVERRIDE_THAT_CALLS_SUPER,
        BY_SUPER_BESIDE_AN_OVERRIDE
    }

    @Shared
    @SuppressWarnings("UnusedVariable")
    static class Hall {
        private final Turnstile plain = new Turnstile();
        private final Semaphore patient = new Patient();
        private final Turnstile wrapping = new Wrapping();
        private transient int cache;
        private @Nullable Object unsavable;

        boolean visit(Passage way, Box gate) throws InterruptedException {
            enter(way);
            try {
                pass(gate);
                return true;
            } finally {
                exit(way);
            }
        }

        private void exit(Passage way) {
            switch (way) {
                case OUT_BY_SUPER -> {}
                case BY_AN_OVERRIDE_THAT_CALLS_THIS -> patient.release();
                case BY_AN_OVERRIDE_THAT_CALLS_SUPER, BY_SUPER_BESIDE_AN_OVERRIDE -> wrapping.leave();
                default -> plain.leave();
            }
        }

        private void enter(Passage way) throws InterruptedException {
            switch (way) {
                case BY_SUPER -> plain.enter();
                case BY_AN_OVERLOAD, BY_AN_OVERLOAD_THAT_CALLS_SUPER -> plain.acquire(way);
                case OUT_BY_SUPER -> {
                    plain.acquire();
                    plain.leave();
                }
                case BY_AN_OVERRIDE_THAT_CALLS_THIS -> patient.acquire();
                case BY_AN_OVERRIDE_THAT_CALLS_SUPER -> wrapping.acquire();
                case BY_SUPER_BESIDE_AN_OVERRIDE -> wrapping.enter();
            }
        }

        /** Whoever is behind the gate is to release the permit. */
        boolean handOn(Box gate) throws InterruptedException {
            plain.enter();
            pass(gate);
            return true;
        }

        void leave() {
            plain.release();
        }

        void reserve() throws InterruptedException {
            plain.acquire();
        }

        /** Its wait saves the object while it has the permit. */
        synchronized boolean waitInside(Box gate) throws InterruptedException {
            patient.acquire();
            try {
                gate.add(1);
                while (true) {
                    wait();
                }
            } finally {
                patient.release();
            }
        }

        /** The undoing loads the object afresh, as a failover would. */
        synchronized void reload() {
            unsavable = Thread.currentThread();
        }

        List<Integer> free() {
            return List.of(plain.availablePermits(), patient.availablePermits(), wrapping.availablePermits());
        }
    }

    private static List<Integer> savedDuring(Passage way) throws Exception {
        Hall hall = fresh(Hall.class);
        Box gate = Box.fresh();
        LogicalThread<Boolean> visitor = Weft.start(() -> hall.visit(way, gate));
        gate.awaitCount(1);
        failOver(hall, visitor);
        return hall.free();
    }

    private static void failOver(Hall hall, LogicalThread<?> inside) {
        assertThatThrownBy(hall::reload).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> inside.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
    }

    @Test
    void aPermitOfASubclassIsSavedAsFreeOnce() throws Exception {
        Map<Passage, List<Integer>> saved = new HashMap<>();
        for (Passage way : EnumSet.complementOf(EnumSet.of(Passage.BY_SUPER_BESIDE_AN_OVERRIDE))) {
            saved.put(way, savedDuring(way));
        }
        assertThat(saved).allSatisfy((_, free) -> assertThat(free).containsOnly(2));
    }

    @Test
    void alsoIfItIsTakenOnSuperBesideAnOverride() throws Exception {
        assertThat(savedDuring(Passage.BY_SUPER_BESIDE_AN_OVERRIDE)).containsOnly(2);
    }

    @Test
    void alsoIfAHolderTakesItThroughAnOverrideAndHasAFinally() throws Exception {
        Hall hall = fresh(Hall.class);
        Box gate = Box.fresh();
        LogicalThread<Boolean> waiter = Weft.start(() -> hall.waitInside(gate));
        gate.awaitCount(1);
        failOver(hall, waiter);
        assertThat(hall.free()).containsOnly(2);
    }

    @Test
    void anUndoneHoldsReleaseOfARunningCallsPermitIsUndoneToo() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box gate = Box.fresh();
        LogicalThread<Long> borrower = Weft.start(() -> cranes.borrow(gate));
        gate.awaitCount(1);
        assertThatThrownBy(cranes::giveBackAndSpoil).isInstanceOf(RefusedError.class);
        assertThat(cranes.free()).isOne();
        gate.add(1);
        borrower.join(EVENTUALLY);
        cranes.giveBack();
        assertThat(cranes.free()).isEqualTo(2);
    }

    @Test
    void butNotOnceACallHasSavedTheHoldSoFar() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box borrowing = Box.fresh();
        LogicalThread<Long> borrower = Weft.start(() -> cranes.borrow(borrowing));
        borrowing.awaitCount(1);
        duringAnUndoneRelease(cranes, cranes::countReturn);
        borrowing.add(1);
        borrower.join(EVENTUALLY);
        assertThat(cranes.show()).isEqualTo("2 free after 2");
    }

    @Test
    void ifTheBorrowerReturnsDuringThatHoldTheReleaseStaysOnlyWithTheRestOfIt() throws Exception {
        Cranes cranes = fresh(Cranes.class);
        Box borrowing = Box.fresh();
        LogicalThread<Long> borrower = Weft.start(() -> cranes.borrow(borrowing));
        borrowing.awaitCount(1);
        duringAnUndoneRelease(cranes, () -> borrowing.add(1) + borrower.join(EVENTUALLY));
        assertThat(cranes.show()).isIn("1 free after 0", "2 free after 1");
    }

    private static void duringAnUndoneRelease(Cranes cranes, Callable<?> action) throws Exception {
        Box holding = Box.fresh();
        LogicalThread<?> holder = Weft.start(() -> {
            cranes.giveBackAndSpoilLater(holding);
            return null;
        });
        holding.awaitCount(1);
        action.call();
        holding.add(1);
        assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
    }

    @Test
    void aFailoverDoesNotDoubleAPermitThatARunningCallHasHandedOn() throws Exception {
        Hall hall = fresh(Hall.class);
        Box receiver = Box.fresh();
        LogicalThread<Boolean> giver = Weft.start(() -> hall.handOn(receiver));
        receiver.awaitCount(1);
        failOver(hall, giver);
        hall.leave();
        assertThat(hall.free().getFirst()).as("the free permits").isEqualTo(2);
    }

    /** A finally and a stranger both release the one permit, which gives a permit too many in plain Java too. */
    @Test
    void aPermitThatIsReleasedTwiceCountsTheSameWithAndWithoutAFailover() throws Exception {
        Hall undisturbed = fresh(Hall.class);
        Box gate = Box.fresh();
        LogicalThread<Boolean> visitor = Weft.start(() -> undisturbed.visit(Passage.BY_SUPER, gate));
        gate.awaitCount(1);
        gate.add(1);
        visitor.join(EVENTUALLY);
        undisturbed.leave();

        Hall hall = fresh(Hall.class);
        Box receiver = Box.fresh();
        LogicalThread<Boolean> giver = Weft.start(() -> hall.visit(Passage.BY_SUPER, receiver));
        receiver.awaitCount(1);
        failOver(hall, giver);
        hall.leave();
        assertThat(hall.free()).isEqualTo(undisturbed.free());
    }

    enum Shape {
        FINALLY(2),
        FINALLY_IF_ACQUIRED(2),
        FINALLY_OF_A_TRIED_PERMIT(2),
        RESOURCE(2),
        CATCH(1),
        CATCH_OF_ALL(1),
        FINALLY_UNLESS_HANDED_ON(1),
        FINALLY_OF_ANOTHER_SEMAPHORE(1),
        FINALLY_OF_ANOTHER_BRANCH(1);

        final int freeAfterAFailover;

        Shape(int freeAfterAFailover) {
            this.freeAfterAFailover = freeAfterAFailover;
        }
    }

    @Shared
    @SuppressWarnings({"UnusedVariable", "try"})
    static class Ferry {
        private final Semaphore seats = new Semaphore(2);
        private final Semaphore ramp = new Semaphore(1);
        private transient int cache;
        private @Nullable Object unsavable;

        boolean board(Shape shape, Box gate) throws Exception {
            boolean flag = false;
            switch (shape) {
                case FINALLY_OF_ANOTHER_BRANCH -> {
                    seats.acquire();
                    pass(gate);
                }
                case FINALLY -> {
                    seats.acquire();
                    try {
                        pass(gate);
                    } finally {
                        seats.release();
                    }
                }
                case FINALLY_IF_ACQUIRED -> {
                    try {
                        seats.acquire();
                        flag = true;
                        pass(gate);
                    } finally {
                        if (flag) {
                            seats.release();
                        }
                    }
                }
                case FINALLY_OF_A_TRIED_PERMIT -> {
                    flag = seats.tryAcquire(Duration.ofSeconds(1).toMillis(), TimeUnit.MILLISECONDS);
                    try {
                        pass(gate);
                    } finally {
                        if (flag) {
                            seats.release();
                        }
                    }
                }
                case RESOURCE -> {
                    try (AutoCloseable seat = seat()) {
                        pass(gate);
                    }
                }
                case CATCH -> {
                    seats.acquire();
                    try {
                        pass(gate);
                    } catch (RejectedExecutionException e) {
                        seats.release();
                    }
                }
                case CATCH_OF_ALL -> {
                    seats.acquire();
                    try {
                        pass(gate);
                    } catch (Throwable e) {
                        seats.release();
                        throw e;
                    }
                }
                case FINALLY_UNLESS_HANDED_ON -> {
                    seats.acquire();
                    try {
                        pass(gate);
                        flag = true;
                    } finally {
                        if (!flag) {
                            seats.release();
                        }
                    }
                }
                case FINALLY_OF_ANOTHER_SEMAPHORE -> {
                    seats.acquire();
                    ramp.acquire();
                    try {
                        pass(gate);
                    } finally {
                        ramp.release();
                    }
                }
            }
            return true;
        }

        private AutoCloseable seat() throws InterruptedException {
            seats.acquire();
            return seats::release;
        }

        /** The undoing loads the object afresh, as a failover would. */
        synchronized void reload() {
            unsavable = Thread.currentThread();
        }

        List<Integer> free() {
            return List.of(seats.availablePermits(), ramp.availablePermits());
        }
    }

    @Test
    void aFailoverFreesOnlyThePermitsThatAFinallyIsSureToRelease() throws Exception {
        for (Shape shape : Shape.values()) {
            Ferry ferry = fresh(Ferry.class);
            Box gate = Box.fresh();
            LogicalThread<Boolean> passenger = Weft.start(() -> ferry.board(shape, gate));
            gate.awaitCount(1);
            assertThatThrownBy(ferry::reload).isInstanceOf(RefusedError.class);
            assertThat(outcomeOf(passenger)).isInstanceOf(ThreadFailedError.class);
            assertThat(ferry.free()).as("%s", shape).containsExactly(shape.freeAfterAFailover, 1);
        }
    }

    @Test
    void norOneThatItsCallHasReturnedWith() throws Exception {
        Hall hall = fresh(Hall.class);
        hall.reserve();
        assertThatThrownBy(hall::reload).isInstanceOf(RefusedError.class);
        assertThat(hall.free().getFirst()).isOne();

        // The state still says that a permit is kept, so the release ends no loan.
        Box gate = Box.fresh();
        LogicalThread<Boolean> borrower = Weft.start(() -> hall.visit(Passage.BY_SUPER, gate));
        gate.awaitCount(1);
        hall.leave();
        failOver(hall, borrower);
        assertThat(hall.free()).containsOnly(2);
    }

    enum Stamp {
        WRITE,
        READ,
        READ_IF_TAKEN,
        THROUGH_A_HELPER
    }

    @Shared
    static class Tariff {
        private final StampedLock lock = new StampedLock();

        boolean isFree() {
            return !lock.isWriteLocked() && !lock.isReadLocked();
        }

        boolean use(Stamp way, Box gate) throws InterruptedException {
            long stamp = way == Stamp.WRITE ? lock.writeLock() : lock.readLock();
            switch (way) {
                case WRITE -> {
                    try {
                        return cleanUpSlowly(gate);
                    } finally {
                        lock.unlockWrite(stamp);
                    }
                }
                case READ -> {
                    try {
                        return cleanUpSlowly(gate);
                    } finally {
                        lock.unlockRead(stamp);
                    }
                }
                case READ_IF_TAKEN -> {
                    try {
                        return cleanUpSlowly(gate);
                    } finally {
                        if (StampedLock.isReadLockStamp(stamp)) {
                            lock.unlockRead(stamp);
                        }
                    }
                }
                default -> {
                    try {
                        return cleanUpSlowly(gate);
                    } finally {
                        leave(stamp);
                    }
                }
            }
        }

        private void leave(long stamp) {
            lock.unlock(stamp);
        }

        /** It takes so long that the handlers further out are skipped. */
        private static boolean cleanUpSlowly(Box gate) throws InterruptedException {
            try {
                return gate.awaitCount(gate.add(1) + 1) > 0;
            } finally {
                Thread.sleep(400);
            }
        }
    }

    private static boolean isFreeAfterAFailure(Stamp way) throws InterruptedException {
        Tariff tariff = fresh(Tariff.class);
        Box gate = Box.fresh();
        Victim user = Victim.start(() -> tariff.use(way, gate));
        gate.awaitCount(1);
        user.kill();
        user.awaitFailure();
        long deadline = System.nanoTime() + FAILURE_LIMIT.toNanos();
        until(() -> tariff.isFree() || System.nanoTime() - deadline > 0);
        return tariff.isFree();
    }

    @Test
    void aSkippedFinallyStillGivesBackItsStamp() throws Exception {
        assertThat(isFreeAfterAFailure(Stamp.WRITE)).isTrue();
        assertThat(isFreeAfterAFailure(Stamp.READ)).isTrue();
        assertThat(isFreeAfterAFailure(Stamp.READ_IF_TAKEN)).isTrue();
    }

    @Test
    void alsoIfAHelperWouldHaveDoneThat() throws Exception {
        assertThat(isFreeAfterAFailure(Stamp.THROUGH_A_HELPER)).isTrue();
    }

    @Shared
    static class Truck {
        private final Object monitor = new Object();
        private final transient ReentrantLock lock = new ReentrantLock();
        private final Set<String> booked = new HashSet<>();
        private boolean sealed;

        boolean seal() throws InterruptedException {
            lock.lock();
            try {
                sealed = true;
                STEPS.incrementAndGet();
                Thread.sleep(Duration.ofHours(1));
                return true;
            } finally {
                lock.unlock();
            }
        }

        synchronized boolean confirmSeal(Box go) throws InterruptedException {
            go.awaitCount(go.add(1) + 1);
            lock.lock();
            try {
                return sealed;
            } finally {
                lock.unlock();
            }
        }

        boolean isSealed() {
            return sealed;
        }

        synchronized int report() throws InterruptedException {
            int letters = 0;
            for (String id : booked) {
                letters += id.length();
            }
            STEPS.incrementAndGet();
            Thread.sleep(Duration.ofHours(1));
            return letters;
        }

        int steps() {
            return STEPS.get();
        }

        boolean isQueuedFor() {
            return lock.hasQueuedThreads();
        }

        int size() {
            return booked.size();
        }

        boolean book(String id) throws InterruptedException {
            lock.lock();
            try {
                return booked.contains(id) || addAndStay(id);
            } finally {
                lock.unlock();
            }
        }

        boolean bookUnderMonitor(String id) throws InterruptedException {
            synchronized (monitor) {
                return addAndStay(id);
            }
        }

        private boolean addAndStay(String id) throws InterruptedException {
            booked.add(id);
            STEPS.incrementAndGet();
            Thread.sleep(Duration.ofHours(1));
            return true;
        }

        List<Integer> lookTwice() throws InterruptedException {
            STEPS.incrementAndGet();
            synchronized (monitor) {
                int first = booked.size();
                Thread.sleep(1_000); // an undoing would have come by now
                return List.of(first, booked.size());
            }
        }
    }

    /** The dead thread's handler keeps its fence off until the second call has its answer. */
    @Test
    void aDeadCallsWriteStaysOnceTheNextHolderOfItsLockHasToldOfIt() throws Exception {
        Truck truck = fresh(Truck.class);
        Box stuck = Box.fresh();
        int before = truck.steps();
        Victim first = Victim.start(() -> {
            try {
                return truck.book("S-17");
            } finally {
                LIBRARY.acquireUninterruptibly();
            }
        });
        until(() -> truck.steps() > before);
        LogicalThread<Boolean> second = Weft.start(() -> truck.book("S-17"));
        until(truck::isQueuedFor);
        first.kill();
        try {
            assertThat(second.join(EVENTUALLY)).isTrue();
        } finally {
            stuck.call(() -> {
                LIBRARY.release();
                return 0;
            });
        }
        first.awaitFailure();
        Thread.sleep(500); // an undoing would have come by now
        assertThat(truck.size()).isOne();
    }

    @Test
    void alsoIfThatIsASynchronizedMethodWhichReadsAPlainValue() throws Exception {
        Truck truck = fresh(Truck.class);
        Box go = Box.fresh();
        LogicalThread<Boolean> second = Weft.start(() -> truck.confirmSeal(go));
        go.awaitCount(1);
        int before = truck.steps();
        Victim first = Victim.start(truck::seal);
        until(() -> truck.steps() > before);
        go.add(1);
        until(truck::isQueuedFor);
        first.kill();
        boolean told = second.join(EVENTUALLY);
        first.awaitFailure();
        Thread.sleep(500); // an undoing would have come by now
        assertThat(truck.isSealed()).isEqualTo(told);
    }

    @Test
    void alsoIfAHolderThatHasOnlyReadTheFieldFailsToo() throws Exception {
        Truck truck = fresh(Truck.class);
        int before = truck.steps();
        Victim holder = Victim.start(truck::report);
        until(() -> truck.steps() > before);
        Victim first = Victim.start(() -> {
            try {
                return truck.book("S-17");
            } finally {
                LIBRARY.acquireUninterruptibly();
            }
        });
        until(() -> truck.steps() > before + 1);
        LogicalThread<Boolean> second = Weft.start(() -> truck.book("S-17"));
        until(truck::isQueuedFor);
        first.kill();
        try {
            assertThat(second.join(EVENTUALLY)).isTrue();
            holder.kill();
            holder.awaitFailure();
        } finally {
            Box.fresh().call(() -> {
                LIBRARY.release();
                return 0;
            });
        }
        first.awaitFailure();
        Thread.sleep(500); // an undoing would have come by now
        assertThat(truck.size()).isOne();
    }

    @Test
    void norIsItUndoneUnderThatHolder() throws Exception {
        Truck truck = fresh(Truck.class);
        int before = truck.steps();
        Victim first = Victim.start(() -> truck.bookUnderMonitor("S-17"));
        until(() -> truck.steps() > before);
        LogicalThread<List<Integer>> second = Weft.start(truck::lookTwice);
        until(() -> truck.steps() > before + 1);
        first.kill();
        List<Integer> sizes = second.join(EVENTUALLY);
        assertThat(sizes).containsOnly(truck.size());
    }

    enum Wait {
        MONITOR,
        CONDITION,
        UNINTERRUPTIBLY,
        TIMED,
        NANOS,
        UNTIL
    }

    @Shared
    static class Shelf {
        private final Object monitor = new Object();
        private final ReentrantLock lock = new ReentrantLock();
        private final Condition filled = lock.newCondition();
        private int items;

        int steps() {
            return STEPS.get();
        }

        @SuppressWarnings("JavaUtilDate") // the method takes one
        int take(Wait way) throws InterruptedException {
            if (way == Wait.MONITOR) {
                synchronized (monitor) {
                    STEPS.incrementAndGet();
                    while (items == 0) {
                        monitor.wait();
                    }
                    return items--;
                }
            }
            lock.lock();
            try {
                STEPS.incrementAndGet();
                while (items == 0) {
                    switch (way) {
                        case CONDITION -> filled.await();
                        case UNINTERRUPTIBLY -> filled.awaitUninterruptibly();
                        case TIMED -> filled.await(1, TimeUnit.HOURS);
                        case NANOS -> filled.awaitNanos(TimeUnit.HOURS.toNanos(1));
                        default -> filled.awaitUntil(new Date(System.currentTimeMillis() + 3_600_000));
                    }
                }
                return items--;
            } finally {
                lock.unlock();
            }
        }

        /** Keeps the lock from the notification until the gate opens. */
        long put(Wait way, Box gate) throws InterruptedException {
            if (way == Wait.MONITOR) {
                synchronized (monitor) {
                    items++;
                    monitor.notify();
                    return gate.awaitCount(gate.add(1) + 1);
                }
            }
            lock.lock();
            try {
                items++;
                filled.signal();
                return gate.awaitCount(gate.add(1) + 1);
            } finally {
                lock.unlock();
            }
        }
    }

    @Test
    void aWaiterThatFailsAfterItsNotificationPassesItOn() throws Exception {
        for (Wait way : Wait.values()) {
            Shelf shelf = fresh(Shelf.class);
            Box gate = Box.fresh();
            int before = shelf.steps();
            Victim first = Victim.start(() -> shelf.take(way));
            until(() -> shelf.steps() == before + 1);
            LogicalThread<Integer> second = Weft.start(() -> shelf.take(way));
            until(() -> shelf.steps() == before + 2);
            LogicalThread<Long> put = Weft.start(() -> shelf.put(way, gate));
            gate.awaitCount(1);
            first.kill();
            gate.add(1);
            put.join(EVENTUALLY);
            first.awaitFailure();
            assertThat(second.join(FAILURE_LIMIT)).as("%s", way).isOne();
        }
    }
}
