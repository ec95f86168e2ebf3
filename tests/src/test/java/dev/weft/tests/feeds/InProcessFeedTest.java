package dev.weft.tests.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.TestSession;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestApps;
import dev.weft.tests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** Feeds in a unit test, with no cluster. */
class InProcessFeedTest {
    @Shared
    static class Bin {
        private int items;

        synchronized int add() {
            return ++items;
        }

        synchronized int items() {
            return items;
        }
    }

    @Test
    void areRefusedWithoutTheAgent() throws InterruptedException {
        assertThat(run()).contains("RefusedError", "-javaagent");
    }

    @Test
    void workWithTheAgent() throws InterruptedException {
        assertThat(run(Programs.agent())).contains("all is well");
    }

    private static String run(String... options) throws InterruptedException {
        String classPath =
                Programs.classPath(TestApps.of(InProcessFeedTest.class), TestCluster.locationOf(Assertions.class));
        try (Command jvm = Programs.java(List.of(options), "-cp", classPath, Main.class.getName())) {
            jvm.awaitExit();
            return jvm.output();
        }
    }

    static final class Main {
        private Main() {}

        public static void main(String[] args) throws InterruptedException {
            Mirror<Bin, Integer> mirror;
            try (TestSession session = Weft.runInProcess()) {
                Weft.get(Bin.class, "a").add();
                Weft.get(Bin.class, "b").add();
                mirror = new Mirror<>(Bin.class, Bin::items);
                mirror.await(Map.of("a", 1, "b", 1));
                Weft.get(Bin.class, "a").add();
                Weft.delete(Bin.class, "b");
                mirror.resume();
                mirror.await(Map.of("a", 2));
                onlyACursorThatWasPolledOutlastsAWeek(session, mirror);
            }
            assertThatThrownBy(() -> mirror.poll(Promises.EVENTUALLY)).isInstanceOf(ThreadFailedError.class);
            try (TestSession _ = Weft.runInProcess()) {
                assertThatThrownBy(mirror::resume)
                        .isInstanceOf(RefusedError.class)
                        .hasMessageContaining("another cluster");
            }
            System.out.println("all is well");
        }

        private static void onlyACursorThatWasPolledOutlastsAWeek(TestSession session, Mirror<Bin, Integer> mirror)
                throws InterruptedException {
            String unused = mirror.cursor();
            for (int i = 0; i < 2; i++) {
                session.advanceTimers(Duration.ofDays(4));
                mirror.resume();
                for (String old = mirror.cursor(); mirror.cursor().equals(old); ) {
                    assertThat(mirror.poll(Duration.ofMillis(50))).isEmpty();
                }
            }
            Weft.get(Bin.class, "a").add();
            mirror.await(Map.of("a", 3));
            assertThatThrownBy(() -> Weft.changes(Bin.class, Bin::items, unused).poll(Promises.EVENTUALLY))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("7 days");
        }
    }
}
