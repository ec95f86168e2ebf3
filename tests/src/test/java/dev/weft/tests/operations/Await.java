package dev.weft.tests.operations;

import dev.weft.tests.harness.Promises;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits on conditions. */
final class Await {
    private Await() {}

    /** The first value that passes. */
    static <T> T until(Callable<T> source, Predicate<T> test) throws Exception {
        for (long start = System.nanoTime(); ; Thread.sleep(50)) {
            T value = source.call();
            if (test.test(value)) {
                return value;
            }
            if (Promises.since(start).compareTo(Promises.EVENTUALLY) > 0) {
                throw new AssertionError("it never came to pass; the last was " + value);
            }
        }
    }
}
