package dev.weft.tests.submissions;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.util.UUID;
import java.util.concurrent.Callable;

/** A task that runs a test's code. */
record Job<V>(Box.Code<V> code) implements Callable<V> {
    static <V> LogicalThread<V> submit(Box.Code<V> code) {
        return Weft.submit(freshId(), new Job<>(code));
    }

    /** It begins on that box's node, whose key must be a tag. */
    static <V> LogicalThread<V> submitBeside(Box box, Box.Code<V> code) {
        return Weft.submit(Weft.keyOf(box) + freshId(), new Job<>(code));
    }

    static String freshId() {
        return "job " + UUID.randomUUID();
    }

    /** A box whose key is a tag, on another node than that one's. */
    static Box taggedApartFrom(Box other) {
        while (true) {
            Box box = Weft.get(Box.class, "{" + UUID.randomUUID() + "}");
            if (!box.node().equals(other.node())) {
                return box;
            }
        }
    }

    @Override
    public V call() throws Exception {
        return code.run();
    }
}
