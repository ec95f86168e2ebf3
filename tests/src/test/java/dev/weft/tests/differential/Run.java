package dev.weft.tests.differential;

import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;

/**
 * One program's view of one round. Place 0 is the node that will be killed, and places 1 and 2 are the other nodes.
 *
 * @param tags a placement tag for each place
 */
public record Run(String program, int round, List<String> tags) {
    /** Code whose outcome is what it throws. */
    public interface Action {
        void run() throws Exception;
    }

    /** The object that this program has in every round, at place 0. */
    public <T> T get(Class<T> type) {
        return get(type, 0);
    }

    /** The program's object of that number, in every round. The number, modulo 3, is its place. */
    public <T> T get(Class<T> type, int number) {
        return Weft.get(type, key(number));
    }

    public String key(int number) {
        return "{" + tags.get(number % tags.size()) + "}" + program + "/" + number;
    }

    /** As {@link #get}, but another object in each round. */
    public <T> T fresh(Class<T> type, int number) {
        return Weft.get(type, key(number) + "/" + round);
    }

    public Box box(int number) {
        return fresh(Box.class, number);
    }

    /** The simple name of what the action throws, or "returned". */
    public static String thrownBy(Action action) {
        try {
            action.run();
            return "returned";
        } catch (Exception | StackOverflowError e) {
            return e.getClass().getSimpleName();
        }
    }

    public static void until(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(2);
        }
    }

    /** Runs the action on that many logical threads at once, and waits for them. */
    public static void together(int threads, Action action) throws InterruptedException, ExecutionException {
        Promises.joinAll(Promises.startMany(threads, () -> {
            action.run();
            return null;
        }));
    }
}
