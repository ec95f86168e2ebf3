package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.local.ClusterSpec;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskWarningsTest {
    @Shared
    static class Route {
        private final List<Integer> legs = new ArrayList<>();

        synchronized void extendInATask() {
            CompletableFuture.runAsync(() -> legs.add(1)).join();
        }

        synchronized void storeATasksResult() {
            legs.add(CompletableFuture.supplyAsync(legs::size).join());
        }
    }

    @Test
    void checkAppNamesAHolderWhoseTaskWritesAndStillSucceeds() throws InterruptedException {
        Path app = TestApps.of(TaskWarningsTest.class);
        try (TestCluster cluster = TestCluster.start("task-warnings", ClusterSpec.of(1, List.of(app)))) {
            assertThat(Command.weft("check-app", "--dir", cluster.dir(), "--app", app)
                            .awaitSuccess())
                    .contains("Route.extendInATask holds a monitor, and starts a task that calls List.add")
                    .contains("have the tasks return results that the holder stores")
                    .doesNotContain("storeATasksResult");
        }
    }
}
