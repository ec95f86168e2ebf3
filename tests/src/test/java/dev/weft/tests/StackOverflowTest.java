package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A recursion overflows its stack, and its handlers enter a monitor. As in Java, it must end and others must go on. */
@Tag("long")
@OnCluster(nodes = 3)
class StackOverflowTest {
    private static final String BREAKS_THE_RUNTIME =
            "\\[the (search|next call) of round \\d+].*(TimeoutException|NullPointerException)";

    @Shared
    static class Router {
        int cleaned;

        synchronized String node() {
            return Weft.nodeName();
        }

        int search() {
            try {
                return descend(Integer.MAX_VALUE, new int[] {3});
            } catch (StackOverflowError e) {
                return 0;
            }
        }

        private int descend(int left, int[] cleanUps) {
            try {
                return left == 0 ? 0 : descend(left - 1, cleanUps) + 1;
            } finally {
                if (cleanUps[0] > 0) {
                    synchronized (this) {
                        cleaned++;
                        cleanUps[0]--;
                    }
                }
            }
        }
    }

    private static int descend(Router router, int left) {
        try {
            return left == 0 ? 0 : descend(router, left - 1) + 1;
        } catch (StackOverflowError e) {
            synchronized (router) {
                return 0;
            }
        }
    }

    /** The code gets an ordinary thread, so that the wait for it needs nothing of the runtime. */
    private static void assertEnds(String what, Runnable code) {
        FutureTask<Void> task = new FutureTask<>(code, null);
        Thread.ofPlatform().daemon().start(task);
        assertThatCode(() -> task.get(30, TimeUnit.SECONDS)).as(what).doesNotThrowAnyException();
    }

    /** Where the stack ends changes as the JVM compiles the code, so the search is repeated. */
    private static void assertHarmless(Router router, Runnable search) {
        for (int round = 0; round < 150; round++) {
            assertEnds("the search of round " + round, search);
            assertEnds("the next call of round " + round, router::node);
        }
    }

    @Test
    @KnownBug(value = "stack-overflow", failsWith = BREAKS_THE_RUNTIME, racy = true)
    void onANode() {
        Router router = Weft.get(Router.class, "node");
        String node = router.node();
        try {
            assertHarmless(router, router::search);
        } finally {
            Faults.kill(node); // The next test must not meet a node that hangs.
        }
    }

    @Test
    @KnownBug(value = "stack-overflow", failsWith = BREAKS_THE_RUNTIME, racy = true)
    void inAClient() {
        Router router = Weft.get(Router.class, "client");
        assertHarmless(router, () -> {
            router.node();
            descend(router, Integer.MAX_VALUE);
        });
    }
}
