package dev.weft.tests.feeds;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Feed;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.local.ClusterSpec;
import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster whose data folders are all emptied keeps its ID, and counts its stamps from the start again. */
class EmptiedClusterFeedTest {
    @Shared
    static class Bin {
        private int items;

        synchronized void add() {
            items++;
        }

        synchronized int items() {
            return items;
        }
    }

    /** It fills so many bins while it follows them, and prints its cursor. It requires that a cursor which it is given is then refused. */
    static final class Main {
        private Main() {}

        public static void main(String[] args) throws InterruptedException {
            try (Mirror<Bin, Integer> mirror = new Mirror<>(Bin.class, Bin::items)) {
                mirror.pollForAWhile();
                IntStream.range(0, Integer.parseInt(args[0]))
                        .parallel()
                        .forEach(i -> Weft.get(Bin.class, "b" + i).add());
                mirror.awaitWhatAScanGives();
                IO.println("cursor " + mirror.cursor());
            }
            if (args.length > 1) {
                assertThatThrownBy(() -> follow(args[1])).isInstanceOf(RefusedError.class);
            }
        }

        private static void follow(String cursor) throws InterruptedException {
            try (Feed<Integer> feed = Weft.changes(Bin.class, Bin::items, cursor)) {
                for (long start = System.nanoTime(); since(start).compareTo(EVENTUALLY) < 0; ) {
                    var _ = feed.poll(Duration.ofMillis(100));
                }
            }
        }
    }

    @Test
    void aCursorOfTheEarlierDataIsRefusedAlsoOnceTheStampsHavePassedIt() throws Exception {
        List<Path> app = List.of(TestApps.of(Main.class));
        try (TestCluster cluster = TestCluster.start("EmptiedClusterFeedTest", ClusterSpec.of(1, app))) {
            String cursor;
            try (Command first = cluster.run(Main.class, "200")) {
                cursor = first.awaitLine("cursor w").substring("cursor ".length());
                first.awaitSuccess();
            }
            cluster.local().down();
            cluster.local().processes().forEach(process -> Folders.delete(process.dataDir()));
            cluster.restart(app);
            try (Command second = cluster.run(Main.class, "800", cursor)) {
                second.awaitSuccess();
            }
        }
    }
}
