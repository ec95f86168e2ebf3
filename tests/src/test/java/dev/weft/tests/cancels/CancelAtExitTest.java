package dev.weft.tests.cancels;

import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Watch.endsWithin;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A user's own JVM, with the agent, cancels another client's plan and exits. */
@Tag("long")
class CancelAtExitTest {
    static final class Planner {
        private Planner() {}

        public static void main(String[] args) throws Exception {
            Box dock = Box.fresh();
            LogicalThread<Long> plan;
            synchronized (dock) {
                plan = Weft.start(() -> dock.add(1));
                System.out.println("plan=" + plan.id());
                IO.readln();
                endsWithin(FAILURE_LIMIT, plan);
            }
            outcomeOf(plan);
            assertThat(dock.count()).as("bookings of the cancelled plan").isZero();
        }
    }

    static final class Canceller {
        private Canceller() {}

        public static void main(String[] args) {
            var _ = Weft.connect(Path.of(args[0]));
            Weft.thread(args[1]).cancel();
        }
    }

    @Test
    void theCancelArrivesThoughTheSessionIsNotClosed() throws InterruptedException {
        Path app = TestApps.of(CancelAtExitTest.class);
        try (TestCluster cluster = TestCluster.start("CancelAtExitTest", ClusterSpec.of(3, List.of(app)))) {
            for (int round = 0; round < 4; round++) {
                Command planner = cluster.run(Planner.class);
                String plan = planner.awaitLine("plan=").substring("plan=".length());
                Programs.runEmbedded(
                        app, Canceller.class.getName(), cluster.dir().toString(), plan);
                planner.send("the canceller has exited");
                planner.awaitSuccess();
            }
        }
    }
}
