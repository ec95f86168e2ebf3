package dev.weft.tests.cancels;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import org.jspecify.annotations.Nullable;

/** Hands a thread's handle from one client to another. */
@Shared
class Desk {
    private @Nullable LogicalThread<?> thread;

    static Desk named(String name) {
        return Weft.get(Desk.class, name);
    }

    /** A counter by which those clients take turns. */
    Box gate() {
        return Weft.get(Box.class, Weft.keyOf(this));
    }

    synchronized void put(LogicalThread<?> given) {
        thread = given;
        notifyAll();
    }

    synchronized LogicalThread<?> await() throws InterruptedException {
        while (thread == null) {
            wait();
        }
        return thread;
    }
}
