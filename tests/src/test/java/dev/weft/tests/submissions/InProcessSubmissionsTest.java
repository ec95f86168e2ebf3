package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Exposed;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.TestSession;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.spi.ExposedCall;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Submissions with no cluster, where a test can also move the clock. */
class InProcessSubmissionsTest {
    @Test
    @ResourceLock("the one session of this JVM")
    void withoutTheAgent() throws Exception {
        try (TestSession session = Weft.runInProcess()) {
            Everywhere.check();
            anIdIsKeptForADayAfterTheEnd(session);
        }
    }

    @Test
    void withTheAgent() throws InterruptedException {
        String classPath = Programs.classPath(TestCluster.APP, TestCluster.locationOf(Assertions.class));
        try (Command jvm = Programs.java(List.of(Programs.agent(), "-cp", classPath), WithAgent.class.getName())) {
            jvm.awaitSuccess();
        }
    }

    private static void anIdIsKeptForADayAfterTheEnd(TestSession session) throws Exception {
        Box runs = Box.fresh();
        Job<Long> job = new Job<>(() -> runs.add(1) + runs.awaitCount(2));
        LogicalThread<Long> plan = Weft.submit("daily", job);
        runs.awaitCount(1);
        session.advanceTimers(Duration.ofDays(3));
        runs.add(1);
        assertThat(plan.join()).isEqualTo(3);

        session.advanceTimers(Duration.ofHours(23));
        assertThat(Weft.submit("daily", job).join()).isEqualTo(3);
        session.advanceTimers(Duration.ofHours(2));
        assertThat(Weft.submitted("daily")).isEmpty();
        assertThat(Weft.submit("daily", job).join()).isEqualTo(6);
    }

    static final class WithAgent {
        private WithAgent() {}

        public static void main(String[] args) throws Exception {
            try (TestSession session = Weft.runInProcess()) {
                Everywhere.check();
                anIdIsKeptForADayAfterTheEnd(session);
                aFailedThreadSavesNoStep(session);
                aDurableCallsTimeCountsFromItsAcceptance(session);
                transactionsIdsAreKeptAsLongAsTheSubmissions(session);
                anIdThatItHasOnlyRepeatedIsKeptToo(session);
            }
        }

        private static void aFailedThreadSavesNoStep(TestSession session) throws Exception {
            Box box = Box.fresh();
            session.failBefore(Box.class, "add");
            LogicalThread<String> plan = Job.submit(() -> Weft.step("swallows its error", () -> {
                try {
                    return "added " + box.add(1);
                } catch (Error _) {
                    return "failed";
                }
            }));
            assertThat(plan.join()).isEqualTo("added 1");
        }

        @Shared
        public static class Flaky {
            private int calls;

            @Exposed
            public synchronized int failOnceWhen(Box gate) throws InterruptedException {
                if (++calls == 1) {
                    gate.add(1);
                    gate.awaitCount(2);
                    throw new ThreadFailedError("planned");
                }
                return calls;
            }
        }

        private static void aDurableCallsTimeCountsFromItsAcceptance(TestSession session) throws Exception {
            Box gate = Box.fresh();
            Object[] arguments = {gate};
            long hour = Duration.ofHours(1).toMillis();
            LogicalThread<?> call = Weft.submit(
                    "limited",
                    new ExposedCall(
                            "call",
                            Weft.get(Flaky.class, "flaky"),
                            "failOnceWhen",
                            new Class<?>[] {Box.class},
                            arguments,
                            hour,
                            false));
            gate.awaitCount(1);
            session.advanceTimers(Duration.ofHours(2));
            gate.add(1);
            assertThatThrownBy(call::join).hasCauseInstanceOf(TimeoutException.class);
        }

        private static void anIdThatItHasOnlyRepeatedIsKeptToo(TestSession session) throws Exception {
            Box charges = Box.fresh();
            Box attempts = Box.fresh();
            Box gate = Box.fresh();
            Weft.atomically("front end's charge", () -> charges.add(1));
            Job.submit(() -> Weft.atomically("earlier plan's charge", () -> charges.add(1)))
                    .join();
            LogicalThread<Long> plan = Job.submit(() -> {
                Weft.atomically("front end's charge", () -> charges.add(1));
                Weft.atomically("earlier plan's charge", () -> charges.add(1));
                if (attempts.add(1) == 1) {
                    gate.awaitCount(1);
                    throw new ThreadFailedError("planned");
                }
                return charges.count();
            });
            attempts.awaitCount(1);
            session.advanceTimers(Duration.ofDays(2));
            gate.add(1);
            assertThat(plan.join()).as("charges").isEqualTo(2);
        }

        private static void transactionsIdsAreKeptAsLongAsTheSubmissions(TestSession session) throws Exception {
            Box charges = Box.fresh();
            Box gate = Box.fresh();
            Job<Long> job = new Job<>(() -> Weft.step("charge and wait", () -> {
                Weft.atomically("own charge", () -> charges.add(1));
                Weft.fork(() -> Weft.atomically("child's charge", () -> charges.add(1)))
                        .join();
                return gate.awaitCount(1);
            }));
            LogicalThread<Long> plan = Weft.submit("slow", job);
            eventually(() -> charges.count() == 2);
            session.advanceTimers(Duration.ofDays(10));
            assertThat(Weft.<Long, RuntimeException>atomically("child's charge", () -> charges.add(1)))
                    .isEqualTo(2);

            gate.add(1);
            plan.join();
            session.advanceTimers(Duration.ofHours(23));
            assertThat(Weft.<Long, RuntimeException>atomically("own charge", () -> charges.add(1)))
                    .isEqualTo(1);

            session.advanceTimers(Duration.ofHours(2));
            assertThatThrownBy(plan::join).isInstanceOf(RefusedError.class);
            Weft.submit("slow", job).join();
            assertThat(charges.count())
                    .as("the next submission with that ID charges anew")
                    .isEqualTo(4);
        }
    }
}
