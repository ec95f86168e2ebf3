package dev.weft.bench.load;

import java.util.function.Supplier;

/** The system under test, as a driver sees it. A plan that a fault ends throws {@link dev.weft.ThreadFailedError}. */
public interface Planner {
    /** Runs the task on a thread of its own, and returns a way to get that thread's ID. It may wait under overload. */
    Supplier<String> start(Runnable task);

    /** Returns the price, once every write is acknowledged and every lock released. */
    int plan(Trip trip) throws InterruptedException;

    /** A planner that makes each plan one transaction. A system whose plans always are one is its own. */
    default Planner atomic() {
        return this;
    }

    /** A planner that gives each plan a deadline, which no plan reaches. */
    default Planner withDeadlines() {
        throw new UnsupportedOperationException("no deadlines");
    }

    /** The object's counter. Makes the object if it does not exist. */
    long visits(Region region, int object);

    /** Makes the quote if it does not exist. */
    default void makeQuote(int quote) {
        throw new UnsupportedOperationException("no peak");
    }

    /** Leaves numbers for the drivers on other machines. */
    default void post(String key, long[] numbers) {
        throw new UnsupportedOperationException("no other machines");
    }

    /** Waits until a driver has posted under the key. */
    default long[] await(String key) throws InterruptedException {
        throw new UnsupportedOperationException("no other machines");
    }
}
