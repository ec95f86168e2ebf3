package dev.weft.tests.manual;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;

/** One run of a recipe under some locks of its caller's. It stands at one point while a node is killed. */
record Trial(String name, Stop stop, Callable<Object> step, LogicalThread<Object> thread) {
    enum Point {
        BEFORE_CALL,
        BEFORE_DEPOSIT,
        IN_DEPOSIT,
        AFTER_DEPOSIT,
        AFTER_CALL,
        AFTER_INNER_RELEASE,
        AFTER_RELEASES
    }

    /** Holds every thread that comes to the point, until the gate is opened. */
    record Stop(Point point, Box gate) {
        private static final long OPEN = 1_000_000;

        void at(Point here) {
            if (here == point) {
                gate.add(1);
                try {
                    gate.awaitCount(OPEN);
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            }
        }
    }

    /** Starts the call on the caller's node, under the locks. The first lock is the outermost. */
    static Trial start(String name, Box caller, List<?> locks, Stop stop, Box.Code<Object> call) {
        Callable<Object> step = () -> caller.call(() -> {
            Object result = under(locks, stop, call);
            stop.at(Point.AFTER_RELEASES);
            return result;
        });
        return new Trial(name + ", killed at " + stop.point(), stop, step, Weft.start(step));
    }

    private static Object under(List<?> locks, Stop stop, Box.Code<Object> call) throws Exception {
        Object result;
        if (locks.isEmpty()) {
            stop.at(Point.BEFORE_CALL);
            result = call.run();
            stop.at(Point.AFTER_CALL);
        } else {
            synchronized (locks.getFirst()) {
                result = under(locks.subList(1, locks.size()), stop, call);
            }
            stop.at(Point.AFTER_INNER_RELEASE);
        }
        return result;
    }

    void awaitStop() throws Exception {
        retrying(() -> stop.gate().awaitCount(1));
    }

    /** Lets the thread go on, if it has survived, and waits for its end. */
    void finish() throws Exception {
        retrying(() -> stop.gate().add(Stop.OPEN));
        try {
            thread.join(EVENTUALLY);
        } catch (ExecutionException e) {
            assertThat(e).as(name).hasCauseInstanceOf(ThreadFailedError.class);
        }
    }

    /** Repeats the call under the same locks, as the manual prescribes after an error. */
    Object repeat() throws Exception {
        return retrying(step);
    }

    void assertBecomes(Object expected, Callable<Object> actual) throws Exception {
        long start = System.nanoTime();
        Object seen = retrying(actual);
        while (!expected.equals(seen) && since(start).compareTo(EVENTUALLY) < 0) {
            Thread.sleep(20);
            seen = retrying(actual);
        }
        assertThat(seen).as(name).isEqualTo(expected);
    }
}
