package dev.weft.tests.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Atomic;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.TestSession;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestApps;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link Weft#runInProcess} beside the agent, as a user's suite of unit tests has it. */
class TestSessionsTest {
    @Shared
    static class Account {
        private int charges;

        @Atomic
        int chargeAtomically() {
            return ++charges;
        }

        synchronized int charge() {
            return ++charges;
        }
    }

    @Shared
    static class Dock {
        private final List<String> lanes = SameFixture.lanes;

        synchronized int open(String lane) {
            lanes.add(lane);
            return lanes.size();
        }
    }

    static final class SameFixture {
        static List<String> lanes = new ArrayList<>();

        private SameFixture() {}

        public static void main(String[] args) {
            for (int test = 1; test <= 2; test++) {
                try (Session _ = Weft.runInProcess()) {
                    lanes.clear();
                    System.out.println("test " + test + " has "
                            + Weft.get(Dock.class, "dock-" + test).open("a"));
                } catch (RefusedError e) {
                    System.out.println("test " + test + " is refused: " + e.getMessage());
                }
            }
        }
    }

    static final class FailureAfterACommit {
        private FailureAfterACommit() {}

        public static void main(String[] args) throws Exception {
            try (TestSession session = Weft.runInProcess()) {
                Account account = Weft.get(Account.class, "a");
                session.failAfter(Account.class, "chargeAtomically");
                System.out.println("charges: "
                        + Weft.start(Retry.DEFAULT, account::chargeAtomically).join());
            }
        }
    }

    static final class WritesAtOnce {
        private WritesAtOnce() {}

        public static void main(String[] args) {
            int charges = 0;
            for (int test = 0; test < 500; test++) {
                try (Session _ = Weft.runInProcess()) {
                    charges += Weft.get(Account.class, "a").charge();
                }
            }
            System.out.println("charges: " + charges);
        }
    }

    @Test
    void aNewSessionServesAWriteAtOnce() throws Exception {
        assertThat(run(WritesAtOnce.class)).contains("charges: 500").doesNotContain("NullPointerException");
    }

    @Test
    @KnownBug(value = "closed-sessions-parts", failsWith = "two equal tests.*test 2 is refused: [^\n]*dock-1")
    void aClosedSessionsObjectsOwnNothing() throws Exception {
        assertThat(run(SameFixture.class)).as("two equal tests").contains("test 1 has 1", "test 2 has 1");
    }

    @Test
    void failAfterLetsAnAtomicMethodCommit() throws Exception {
        assertThat(run(FailureAfterACommit.class)).as("a commit and its repeat").contains("charges: 2");
    }

    private static String run(Class<?> main) throws InterruptedException {
        return Programs.runEmbedded(TestApps.of(TestSessionsTest.class), main.getName());
    }
}
