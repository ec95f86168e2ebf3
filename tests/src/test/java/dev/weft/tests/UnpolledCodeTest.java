package dev.weft.tests;

import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** An operator kills a holder that is deep in a recursion, which has no loop. */
class UnpolledCodeTest {
    @Test
    void aRecursionThroughTwoClassesIsStopped() throws Exception {
        try (TestCluster cluster = TestCluster.start("unpolled-code", 1)) {
            Command client = cluster.run(Search.class);
            String id = client.awaitLine("deep ").substring("deep ".length());
            try (Command kill = Command.weft("kill", id, "--dir", cluster.dir())) {
                kill.awaitExit();
                client.send("killed");
                assertThat(client.awaitSuccess()).as(kill::output).contains("the lock is free");
            }
        }
    }

    static class Search {
        private static volatile boolean begun;

        static long even(int depth) {
            begun = true;
            return depth == 0 ? 1 : Other.odd(depth - 1) + Other.odd(depth - 1);
        }

        public static void main(String[] args) throws Exception {
            Box box = Box.fresh();
            LogicalThread<Long> holder = Weft.start(() -> box.locked(() -> even(100)));
            while (!box.call(() -> begun)) {
                Thread.sleep(10);
            }
            System.out.println("deep " + holder.id());
            IO.readln();
            try {
                Weft.start(box::count).join(FAILURE_LIMIT);
                System.out.println("the lock is free");
            } catch (TimeoutException _) {
                System.out.println("the lock is held");
            }
        }
    }

    static class Other {
        static long odd(int depth) {
            return Search.even(depth - 1);
        }
    }
}
