package dev.weft.tests;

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
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which forms of a {@code finally} or a resource have a running call's permit freed by a failover. */
@OnCluster(nodes = 1)
class ReleasingFinallysTest {
    enum Form {
        AFTER_A_BLOCK,
        AFTER_A_LOCK,
        AFTER_AN_ASSERTION,
        AFTER_A_LOOP,
        IN_BOTH_ARMS,
        UNCANCELLABLE,
        UNCANCELLABLE_IF_TAKEN,
        WRAPPER,
        WRAPPER_OF_A_FACTORY,
        WRAPPER_IN_A_FINALLY,
        TWO_IN_VARIABLES,
        TWICE_FOR_ONE_RELEASE,
        IN_A_RECURSION,
        IN_A_LATER_ROUND,
        TWO_WRAPPERS,
        WRAPPER_THAT_ACQUIRES,
        TWICE_IN_BOTH_ARMS,
        AFTER_ANOTHER_IN_ONE_ARM,
        HELPER_IF_TAKEN,
        HELPER_THAT_CHOOSES,
        HELPER_THAT_TESTS_FOR_NULL,
        HELPER_OF_A_FIELD_THAT_MAY_BE_NULL,
        HELPER_IN_BOTH_ARMS_OF_A_RECURSION,
        AFTER_A_BLOCK_UNLESS_HANDED_ON,
        IN_A_BLOCK_UNLESS_HANDED_ON,
        UNCANCELLABLE_UNLESS_HANDED_ON,
        UNCANCELLABLE_OF_ANOTHER_SEMAPHORE,
        WRAPPER_OF_ANOTHER_SEMAPHORE,
        WRAPPER_UNLESS_HANDED_ON,
        HELPER_UNLESS_HANDED_ON,
        HELPER_IF_NOT_HANDED_ON,
        HELPER_OF_A_FIELD_THAT_IS_CLEARED,
        UNLESS_THE_CALLER_HANDS_ON,
        UNDER_A_LIMIT_IN_A_VARIABLE,
        FROM_A_VARIABLE_UNDER_A_LIMIT,
        BESIDE_ITS_OWN_PERMIT,
        BESIDE_A_WRAPPER,
        FROM_A_VARIABLE_UNDER_A_WRAPPER,
        BESIDE_A_RELEASE_IN_BOTH_ARMS,
        BESIDE_A_CHOICE_OF_SEMAPHORES,
        SECOND_RELEASE_UNLESS_HANDED_ON,
        FLAG_AFTER_A_HELPER_THAT_HANDS_ON,
        BEFORE_A_LATER_FINALLY,
        BEFORE_A_LIMIT_IN_A_VARIABLE,
        FLAG_FOR_A_HELPER_THAT_RELEASES,
        RESULT_OF_A_HELPER_THAT_HANDS_ON,
        BEFORE_A_LIMIT_THAT_A_HELPER_RELEASES,
        AFTER_A_LIMIT_THAT_A_HELPER_RELEASES,
        BEFORE_A_LIMIT_IN_THE_TRY,
        BEFORE_A_LATER_WRAPPER,
        FLAG_RIGHT_AFTER_TAKING,
        FLAG_THAT_SAYS_TAKEN,
        RESULT_OF_A_HELPER_THAT_TAKES,
        COUNT_THAT_RISES_WITH_EACH,
        BOTH_AT_ONCE_FOR_TWO_RELEASES,
        NAMESAKE_IN_ANOTHER_PART,
        COUNT_THAT_FALLS_ONCE_HANDED_ON,
        BOTH_AT_ONCE_FOR_ONE_RELEASE
    }

    record Permit(Semaphore from) implements AutoCloseable {
        @Override
        public void close() {
            from.release();
        }
    }

    static final class Bank {
        final Semaphore slots;

        Bank(Semaphore slots) {
            this.slots = slots;
        }
    }

    static final class Lease implements AutoCloseable {
        private final Semaphore from;

        Lease(Semaphore from) throws InterruptedException {
            this.from = from;
            from.acquire();
        }

        @Override
        public void close() {
            from.release();
        }
    }

    static final class Ticket implements AutoCloseable {
        private final Semaphore from;
        private boolean handedOn;

        Ticket(Semaphore from) {
            this.from = from;
        }

        @Override
        public void close() {
            if (!handedOn) {
                from.release();
            }
        }
    }

    @Shared
    @SuppressWarnings({"UnusedVariable", "try"})
    static class Ferry {
        private final Semaphore seats = new Semaphore(2);
        private final Semaphore ramp = new Semaphore(1);
        private final Bank near = new Bank(seats);
        private final Bank far = new Bank(ramp);
        private final Object monitor = new Object();
        private final ReentrantLock lock = new ReentrantLock();
        private transient @Nullable Semaphore owed;
        private int active;
        private transient int cache;
        private @Nullable Object unsavable;

        boolean board(Form form, Box gate) throws InterruptedException {
            switch (form) {
                case AFTER_A_BLOCK -> afterABlock(gate);
                case AFTER_A_LOCK -> afterALock(gate);
                case AFTER_AN_ASSERTION -> afterAnAssertion(gate);
                case AFTER_A_LOOP -> afterALoop(gate);
                case IN_BOTH_ARMS -> inBothArms(gate);
                case UNCANCELLABLE -> uncancellable(gate);
                case UNCANCELLABLE_IF_TAKEN -> uncancellableIfTaken(gate);
                case WRAPPER -> wrapper(gate);
                case WRAPPER_OF_A_FACTORY -> wrapperOfAFactory(gate);
                case WRAPPER_IN_A_FINALLY -> wrapperInAFinally(gate);
                case AFTER_A_BLOCK_UNLESS_HANDED_ON -> afterABlockUnlessHandedOn(gate);
                case IN_A_BLOCK_UNLESS_HANDED_ON -> inABlockUnlessHandedOn(gate);
                case UNCANCELLABLE_UNLESS_HANDED_ON -> uncancellableUnlessHandedOn(gate);
                case UNCANCELLABLE_OF_ANOTHER_SEMAPHORE -> uncancellableOfAnotherSemaphore(gate);
                case WRAPPER_OF_ANOTHER_SEMAPHORE -> wrapperOfAnotherSemaphore(gate);
                case WRAPPER_UNLESS_HANDED_ON -> wrapperUnlessHandedOn(gate);
                case HELPER_UNLESS_HANDED_ON -> helperUnlessHandedOn(gate);
                case TWO_IN_VARIABLES -> twoInVariables(gate);
                case TWICE_FOR_ONE_RELEASE -> twiceForOneRelease(gate);
                case IN_A_RECURSION -> inARecursion(gate);
                case IN_A_LATER_ROUND -> inALaterRound(gate);
                case UNDER_A_LIMIT_IN_A_VARIABLE -> underALimitInAVariable(gate);
                case FROM_A_VARIABLE_UNDER_A_LIMIT -> fromAVariableUnderALimit(gate);
                case BESIDE_ITS_OWN_PERMIT -> besideItsOwnPermit(gate);
                case BEFORE_A_LIMIT_IN_A_VARIABLE -> beforeALimitInAVariable(gate);
                case TWO_WRAPPERS -> twoWrappers(gate);
                case WRAPPER_THAT_ACQUIRES -> wrapperThatAcquires(gate);
                case TWICE_IN_BOTH_ARMS -> twiceInBothArms(gate);
                case AFTER_ANOTHER_IN_ONE_ARM -> afterAnotherInOneArm(gate);
                case BESIDE_A_WRAPPER -> besideAWrapper(gate);
                case FROM_A_VARIABLE_UNDER_A_WRAPPER -> fromAVariableUnderAWrapper(gate);
                case BESIDE_A_RELEASE_IN_BOTH_ARMS -> besideAReleaseInBothArms(gate);
                case BESIDE_A_CHOICE_OF_SEMAPHORES -> besideAChoiceOfSemaphores(gate);
                case SECOND_RELEASE_UNLESS_HANDED_ON -> secondReleaseUnlessHandedOn(gate);
                case BEFORE_A_LATER_FINALLY -> beforeALaterFinally(gate);
                case FLAG_AFTER_A_HELPER_THAT_HANDS_ON -> flagAfterAHelperThatHandsOn(gate);
                case FLAG_FOR_A_HELPER_THAT_RELEASES -> flagForAHelperThatReleases(gate);
                case RESULT_OF_A_HELPER_THAT_HANDS_ON -> resultOfAHelperThatHandsOn(gate);
                case BEFORE_A_LIMIT_THAT_A_HELPER_RELEASES -> beforeALimitThatAHelperReleases(gate);
                case AFTER_A_LIMIT_THAT_A_HELPER_RELEASES -> afterALimitThatAHelperReleases(gate);
                case BEFORE_A_LIMIT_IN_THE_TRY -> beforeALimitInTheTry(gate);
                case BEFORE_A_LATER_WRAPPER -> beforeALaterWrapper(gate);
                case FLAG_RIGHT_AFTER_TAKING -> flagRightAfterTaking(gate);
                case FLAG_THAT_SAYS_TAKEN -> flagThatSaysTaken(gate);
                case RESULT_OF_A_HELPER_THAT_TAKES -> resultOfAHelperThatTakes(gate);
                case COUNT_THAT_RISES_WITH_EACH -> countThatRisesWithEach(gate);
                case BOTH_AT_ONCE_FOR_TWO_RELEASES -> bothAtOnceForTwoReleases(gate);
                case NAMESAKE_IN_ANOTHER_PART -> namesakeInAnotherPart(gate);
                case COUNT_THAT_FALLS_ONCE_HANDED_ON -> countThatFallsOnceHandedOn(gate);
                case BOTH_AT_ONCE_FOR_ONE_RELEASE -> bothAtOnceForOneRelease(gate);
                case HELPER_IF_TAKEN -> helperIfTaken(gate);
                case HELPER_THAT_CHOOSES -> helperThatChooses(gate, false);
                case HELPER_THAT_TESTS_FOR_NULL -> helperThatTestsForNull(gate);
                case HELPER_OF_A_FIELD_THAT_MAY_BE_NULL -> helperOfAFieldThatMayBeNull(gate);
                case HELPER_IN_BOTH_ARMS_OF_A_RECURSION -> helperInBothArmsOfARecursion(gate);
                case HELPER_IF_NOT_HANDED_ON -> helperIfNotHandedOn(gate);
                case HELPER_OF_A_FIELD_THAT_IS_CLEARED -> helperOfAFieldThatIsCleared(gate);
                case UNLESS_THE_CALLER_HANDS_ON -> unlessTheCallerHandsOn(gate, true);
            }
            return true;
        }

        private void afterABlock(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                synchronized (monitor) {
                    active--;
                }
                seats.release();
            }
        }

        private void afterALock(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                lock.lock();
                try {
                    active--;
                } finally {
                    lock.unlock();
                }
                seats.release();
            }
        }

        private void afterAnAssertion(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                assert active >= 0 : "below " + active;
                seats.release();
            }
        }

        private void afterALoop(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                while (active > 0) {
                    active--;
                }
                seats.release();
            }
        }

        private void inBothArms(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                if (active > 0) {
                    active--;
                    seats.release();
                } else {
                    seats.release(1);
                }
            }
        }

        private void uncancellable(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                Weft.uncancellable(() -> {
                    seats.release();
                    return 0;
                });
            }
        }

        private void uncancellableIfTaken(Box gate) throws InterruptedException {
            boolean taken = seats.tryAcquire();
            try {
                pass(gate);
            } finally {
                Weft.uncancellable(() -> {
                    if (taken) {
                        seats.release();
                    }
                    return 0;
                });
            }
        }

        private void wrapper(Box gate) throws InterruptedException {
            seats.acquire();
            try (Permit permit = new Permit(seats)) {
                pass(gate);
            }
        }

        private void wrapperOfAFactory(Box gate) throws InterruptedException {
            seats.acquire();
            try (Permit permit = seat()) {
                pass(gate);
            }
        }

        private void wrapperInAFinally(Box gate) throws InterruptedException {
            seats.acquire();
            Permit permit = new Permit(seats);
            try {
                pass(gate);
            } finally {
                permit.close();
            }
        }

        private void afterABlockUnlessHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                pass(gate);
                handedOn = true;
            } finally {
                synchronized (monitor) {
                    active--;
                }
                if (!handedOn) {
                    seats.release();
                }
            }
        }

        private void inABlockUnlessHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                pass(gate);
                handedOn = true;
            } finally {
                synchronized (monitor) {
                    if (!handedOn) {
                        seats.release();
                    }
                }
            }
        }

        private void uncancellableUnlessHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                pass(gate);
                handedOn = true;
            } finally {
                boolean keeps = !handedOn;
                Weft.uncancellable(() -> {
                    if (keeps) {
                        seats.release();
                    }
                    return 0;
                });
            }
        }

        private void uncancellableOfAnotherSemaphore(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                Weft.uncancellable(() -> {
                    ramp.release();
                    return 0;
                });
            }
        }

        private void wrapperOfAnotherSemaphore(Box gate) throws InterruptedException {
            seats.acquire();
            try (Permit permit = new Permit(ramp)) {
                pass(gate);
            }
        }

        private void wrapperUnlessHandedOn(Box gate) throws InterruptedException {
            seats.acquire();
            try (Ticket ticket = new Ticket(seats)) {
                pass(gate);
                ticket.handedOn = true;
            }
        }

        private void helperUnlessHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                pass(gate);
                handedOn = true;
            } finally {
                releaseUnless(handedOn);
            }
        }

        private void helperIfTaken(Box gate) throws InterruptedException {
            boolean taken = seats.tryAcquire();
            long began = System.nanoTime();
            try {
                pass(gate);
            } finally {
                leave(began, taken, "ferry");
            }
        }

        private void helperThatChooses(Box gate, boolean byCar) throws InterruptedException {
            if (byCar) {
                ramp.acquire();
            } else {
                seats.acquire();
            }
            try {
                pass(gate);
            } finally {
                releaseOne(byCar);
            }
        }

        private void helperThatTestsForNull(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                releaseIfAny(seats);
            }
        }

        private void helperOfAFieldThatMayBeNull(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                releaseASeatIfAny();
            }
        }

        private void helperInBothArmsOfARecursion(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                countDown(2);
            }
        }

        private void helperIfNotHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                pass(gate);
                handedOn = true;
            } finally {
                leave(0, !handedOn, "ferry");
            }
        }

        private void helperOfAFieldThatIsCleared(Box gate) throws InterruptedException {
            seats.acquire();
            owed = seats;
            try {
                pass(gate);
                owed = null;
            } finally {
                releaseWhatIsOwed();
            }
        }

        private void unlessTheCallerHandsOn(Box gate, boolean handsOn) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                if (!handsOn) {
                    seats.release();
                }
            }
        }

        private void leave(long began, boolean hasSeat, String name) {
            if (hasSeat) {
                seats.release();
            }
        }

        private void releaseOne(boolean byCar) {
            if (byCar) {
                ramp.release();
            } else {
                seats.release();
            }
        }

        private static void releaseIfAny(@Nullable Semaphore semaphore) {
            if (semaphore != null) {
                semaphore.release();
            }
        }

        private void releaseASeatIfAny() {
            if (seats != null) {
                seats.release();
            }
        }

        private void releaseWhatIsOwed() {
            releaseIfAny(owed);
        }

        private void countDown(int left) {
            if (left > 0) {
                skip(left);
                releaseIfAny(seats);
            } else {
                releaseIfAny(seats);
            }
        }

        private void skip(int left) {
            if (left > 0) {
                skip(left - 1);
            }
        }

        private void twoInVariables(Box gate) throws InterruptedException {
            Semaphore left = ramp;
            Semaphore right = seats;
            left.acquire();
            right.acquire();
            try {
                pass(gate);
            } finally {
                left.release();
                right.release();
            }
        }

        private void twiceForOneRelease(Box gate) throws InterruptedException {
            seats.acquire();
            seats.acquire();
            try {
                pass(gate);
            } finally {
                seats.release(2);
            }
        }

        private void inARecursion(Box gate) throws InterruptedException {
            recurse(gate, 2);
        }

        private void inALaterRound(Box gate) throws InterruptedException {
            for (int round = 0; round < 3; round++) {
                if (!seats.tryAcquire()) {
                    seats.acquire();
                }
                try {
                    if (round == 2) {
                        pass(gate);
                    }
                } finally {
                    seats.release();
                }
            }
        }

        private void underALimitInAVariable(Box gate) throws InterruptedException {
            Semaphore limit = ramp;
            limit.acquire();
            try {
                handOn(gate);
            } finally {
                limit.release();
            }
        }

        private void fromAVariableUnderALimit(Box gate) throws InterruptedException {
            Semaphore some = seats;
            ramp.acquire();
            try {
                some.acquire();
                pass(gate);
            } finally {
                ramp.release();
            }
        }

        private void besideItsOwnPermit(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                handOn(gate);
            } finally {
                seats.release();
            }
        }

        private void beforeALimitInAVariable(Box gate) throws InterruptedException {
            Semaphore limit = ramp;
            seats.acquire();
            limit.acquire();
            try {
                pass(gate);
            } finally {
                limit.release();
            }
        }

        private void twoWrappers(Box gate) throws InterruptedException {
            ramp.acquire();
            seats.acquire();
            try (Permit first = new Permit(ramp);
                    Permit second = new Permit(seats)) {
                pass(gate);
            }
        }

        private void wrapperThatAcquires(Box gate) throws InterruptedException {
            try (Lease lease = new Lease(seats)) {
                pass(gate);
            }
        }

        private void twiceInBothArms(Box gate) throws InterruptedException {
            seats.acquire();
            seats.acquire();
            try {
                pass(gate);
            } finally {
                if (active > 0) {
                    active--;
                    seats.release();
                    seats.release();
                } else {
                    seats.release();
                    seats.release();
                }
            }
        }

        private void afterAnotherInOneArm(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                pass(gate);
            } finally {
                if (active > 0) {
                    ramp.release();
                    seats.release();
                } else {
                    seats.release();
                }
            }
        }

        private void besideAWrapper(Box gate) throws InterruptedException {
            try (Lease lease = new Lease(seats)) {
                handOn(gate);
            }
        }

        private void fromAVariableUnderAWrapper(Box gate) throws InterruptedException {
            Semaphore some = seats;
            try (Lease lease = new Lease(ramp)) {
                some.acquire();
                pass(gate);
            }
        }

        private void besideAReleaseInBothArms(Box gate) throws InterruptedException {
            seats.acquire();
            try {
                handOn(gate);
            } finally {
                if (active > 0) {
                    active--;
                    seats.release();
                } else {
                    seats.release(1);
                }
            }
        }

        private void besideAChoiceOfSemaphores(Box gate) throws InterruptedException {
            boolean byCar = active == 0;
            if (byCar) {
                ramp.acquire();
            } else {
                seats.acquire();
            }
            try {
                handOn(gate);
            } finally {
                releaseOne(byCar);
            }
        }

        private void secondReleaseUnlessHandedOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            seats.acquire();
            try {
                seats.acquire();
                pass(gate);
                handedOn = true;
            } finally {
                if (!handedOn) {
                    seats.release();
                }
                seats.release();
            }
        }

        private void flagAfterAHelperThatHandsOn(Box gate) throws InterruptedException {
            boolean handedOn = false;
            try {
                handOn(gate);
                handedOn = true;
            } finally {
                if (!handedOn) {
                    seats.release();
                }
            }
        }

        private void beforeALaterFinally(Box gate) throws InterruptedException {
            seats.acquire();
            pass(gate);
            seats.acquire();
            try {
                pass(gate);
            } finally {
                seats.release();
            }
        }

        private void flagForAHelperThatReleases(Box gate) throws InterruptedException {
            boolean handedOn = false;
            try {
                handOn(gate);
                handedOn = true;
            } finally {
                releaseUnless(handedOn);
            }
        }

        private void resultOfAHelperThatHandsOn(Box gate) throws InterruptedException {
            boolean keeps = keepsAfterHandingOn(gate);
            try {
                active++;
            } finally {
                if (keeps) {
                    seats.release();
                }
            }
        }

        private void beforeALimitThatAHelperReleases(Box gate) throws InterruptedException {
            Semaphore limit = ramp;
            seats.acquire();
            limit.acquire();
            try {
                pass(gate);
            } finally {
                releaseIfAny(limit);
            }
        }

        private void afterALimitThatAHelperReleases(Box gate) throws InterruptedException {
            Semaphore limit = ramp;
            limit.acquire();
            seats.acquire();
            try {
                pass(gate);
            } finally {
                releaseIfAny(limit);
            }
        }

        private void beforeALimitInTheTry(Box gate) throws InterruptedException {
            Semaphore limit = ramp;
            seats.acquire();
            try {
                limit.acquire();
                pass(gate);
            } finally {
                limit.release();
            }
        }

        private void beforeALaterWrapper(Box gate) throws InterruptedException {
            handOn(gate);
            try (Lease lease = new Lease(seats)) {
                active++;
            }
        }

        private void flagRightAfterTaking(Box gate) throws InterruptedException {
            boolean handedOn = false;
            try {
                seats.acquire();
                handedOn = true;
                pass(gate);
            } finally {
                if (!handedOn) {
                    seats.release();
                }
            }
        }

        private void flagThatSaysTaken(Box gate) throws InterruptedException {
            boolean taken = false;
            try {
                seats.acquire();
                taken = true;
                pass(gate);
            } finally {
                leave(0, taken, "ferry");
            }
        }

        private void resultOfAHelperThatTakes(Box gate) throws InterruptedException {
            boolean taken = trySeat();
            try {
                pass(gate);
            } finally {
                if (taken) {
                    seats.release();
                }
            }
        }

        private void countThatRisesWithEach(Box gate) throws InterruptedException {
            int taken = 0;
            try {
                while (taken < 2) {
                    seats.acquire();
                    taken++;
                }
                pass(gate);
            } finally {
                seats.release(taken);
            }
        }

        private void bothAtOnceForTwoReleases(Box gate) throws InterruptedException {
            seats.acquire(2);
            try {
                pass(gate);
            } finally {
                seats.release();
                seats.release();
            }
        }

        private void bothAtOnceForOneRelease(Box gate) throws InterruptedException {
            seats.acquire(2);
            try {
                pass(gate);
            } finally {
                seats.release();
            }
        }

        private void namesakeInAnotherPart(Box gate) throws InterruptedException {
            near.slots.acquire();
            try {
                pass(gate);
            } finally {
                far.slots.release();
            }
        }

        private void countThatFallsOnceHandedOn(Box gate) throws InterruptedException {
            int own = 1;
            seats.acquire();
            try {
                pass(gate);
                own--;
            } finally {
                seats.release(own);
            }
        }

        private boolean trySeat() {
            return seats.tryAcquire();
        }

        private boolean keepsAfterHandingOn(Box gate) throws InterruptedException {
            handOn(gate);
            return false;
        }

        private void handOn(Box gate) throws InterruptedException {
            seats.acquire();
            pass(gate);
        }

        private void recurse(Box gate, int depth) throws InterruptedException {
            seats.acquire();
            try {
                if (depth > 1) {
                    recurse(gate, depth - 1);
                } else {
                    pass(gate);
                }
            } finally {
                seats.release();
            }
        }

        private Permit seat() {
            return new Permit(seats);
        }

        private void releaseUnless(boolean handedOn) {
            if (!handedOn) {
                seats.release();
            }
        }

        private static void pass(Box gate) throws InterruptedException {
            gate.awaitCount(gate.add(1) + 1);
        }

        /** The undoing loads the object afresh, as a failover would. */
        synchronized void reload() {
            unsavable = Thread.currentThread();
        }

        int free() {
            return seats.availablePermits();
        }
    }

    private static int freeAfterAFailover(Form form) throws Exception {
        Ferry ferry = Weft.get(Ferry.class, UUID.randomUUID().toString());
        Box gate = Box.fresh();
        LogicalThread<Boolean> passenger = Weft.start(() -> ferry.board(form, gate));
        gate.awaitCount(1);
        assertThatThrownBy(ferry::reload).isInstanceOf(RefusedError.class);
        assertThat(outcomeOf(passenger)).isInstanceOf(ThreadFailedError.class);
        return ferry.free();
    }

    private static void assertFree(int expected, Set<Form> forms) throws Exception {
        Map<Form, Integer> free = new EnumMap<>(Form.class);
        for (Form form : forms) {
            free.put(form, freeAfterAFailover(form));
        }
        assertThat(free.values()).as("%s", free).containsOnly(expected);
    }

    @Test
    void aPermitThatIsSureToBeReleasedIsFreed() throws Exception {
        assertFree(2, EnumSet.range(Form.AFTER_A_BLOCK, Form.HELPER_IN_BOTH_ARMS_OF_A_RECURSION));
    }

    @Test
    void oneThatMayBeHandedOnStaysTaken() throws Exception {
        assertFree(1, EnumSet.range(Form.AFTER_A_BLOCK_UNLESS_HANDED_ON, Form.WRAPPER_UNLESS_HANDED_ON));
    }

    @Test
    void alsoIfTheConditionIsInAHelperOrAParameter() throws Exception {
        assertFree(1, EnumSet.range(Form.HELPER_UNLESS_HANDED_ON, Form.UNLESS_THE_CALLER_HANDS_ON));
    }

    @Test
    void andIfTheReleaseIsForAnEarlierPermit() throws Exception {
        assertFree(1, EnumSet.range(Form.UNDER_A_LIMIT_IN_A_VARIABLE, Form.BESIDE_ITS_OWN_PERMIT));
    }

    @Test
    void oneReleaseFreesOnlyOnePermit() throws Exception {
        assertFree(1, EnumSet.range(Form.BESIDE_A_WRAPPER, Form.SECOND_RELEASE_UNLESS_HANDED_ON));
    }

    @Test
    void aPermitThatAHelperMayHaveHandedOnStaysTaken() throws Exception {
        assertFree(1, EnumSet.of(Form.FLAG_AFTER_A_HELPER_THAT_HANDS_ON));
    }

    @Test
    void aLaterFinallyDoesNotFreeAPermitThatWasHandedOn() throws Exception {
        assertFree(1, EnumSet.of(Form.BEFORE_A_LATER_FINALLY));
    }

    @Test
    void orForALaterOne() throws Exception {
        assertFree(1, EnumSet.of(Form.BEFORE_A_LIMIT_IN_A_VARIABLE));
    }

    @Test
    void norDoOtherFlagsOrOtherLaterPermits() throws Exception {
        assertFree(1, EnumSet.range(Form.FLAG_FOR_A_HELPER_THAT_RELEASES, Form.FLAG_RIGHT_AFTER_TAKING));
    }

    @Test
    void aFlagThatSaysThatThePermitWasTakenFreesIt() throws Exception {
        assertFree(2, EnumSet.range(Form.FLAG_THAT_SAYS_TAKEN, Form.BOTH_AT_ONCE_FOR_TWO_RELEASES));
    }

    @Test
    void aReleaseOfAnotherSemaphoreOrOfFewerPermitsFreesNone() throws Exception {
        assertFree(1, EnumSet.of(Form.NAMESAKE_IN_ANOTHER_PART, Form.COUNT_THAT_FALLS_ONCE_HANDED_ON));
    }

    @Test
    void oneReleaseDoesNotFreeTwoPermitsThatWereTakenAtOnce() throws Exception {
        assertThat(freeAfterAFailover(Form.BOTH_AT_ONCE_FOR_ONE_RELEASE)).isLessThan(2);
    }
}
