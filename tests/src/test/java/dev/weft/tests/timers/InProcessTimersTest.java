package dev.weft.tests.timers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.TestSession;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.local.Installation;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.transactions.Purse;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Timers, the hook, retries and planned failures, with no cluster. */
class InProcessTimersTest {
    @Test
    void underRunSingle() throws InterruptedException {
        assertThat(TestCluster.runSingle(Everywhere.class).awaitSuccess())
                .contains("all is well", "The timer throws of");
    }

    @Test
    @ResourceLock("the one session of this JVM")
    void withoutTheAgent() throws InterruptedException {
        try (TestSession session = Weft.runInProcess()) {
            timePasses(session);
            assertThatThrownBy(() -> session.failBefore(Box.class, "add")).hasMessageContaining("-javaagent");
            assertThatThrownBy(() -> Weft.atomically(() -> 1))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("-javaagent");
            assertThatThrownBy(() -> Weft.get(Purse.class, "plain")).hasMessageContainingAll("@Atomic", "-javaagent");
        }
    }

    @Test
    void withTheAgent() throws InterruptedException {
        String classPath = Stream.of(WithAgent.class, Weft.class, Assertions.class)
                .map(type -> TestCluster.locationOf(type).toString())
                .collect(Collectors.joining(File.pathSeparator));
        try (Command jvm = Command.start(new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + Installation.current().app("weft-agent"),
                "-cp",
                classPath,
                WithAgent.class.getName()))) {
            assertThat(jvm.awaitSuccess()).contains("all is well", "The timer \"throws\" of");
        }
    }

    private static void timePasses(TestSession session) throws InterruptedException {
        Alarm alarm = Alarm.fresh();
        LogicalThread<Long> thread = Weft.start(() -> Box.fresh().awaitCount(1));
        alarm.setOnEnd("ended", thread);
        alarm.set("hourly", Duration.ofHours(1));
        alarm.set("in a month", Duration.ofDays(30));
        session.advanceTimers(Duration.ofMinutes(190));
        assertThat(alarm.fired()).containsExactly("hourly", "hourly", "hourly");
        alarm.cancel("hourly");

        thread.interrupt();
        assertThatThrownBy(thread::join).hasCauseInstanceOf(InterruptedException.class);
        session.advanceTimers(Duration.ZERO);
        assertThat(alarm.fired()).endsWith("ended");

        session.advanceTimers(Duration.ofDays(29));
        assertThat(alarm.names()).containsExactly("in a month");
        session.advanceTimers(Duration.ofDays(1));
        assertThat(alarm.fired()).endsWith("in a month");
    }

    static final class WithAgent {
        private WithAgent() {}

        public static void main(String[] args) throws Exception {
            try (TestSession session = Weft.runInProcess()) {
                copiesAndRefuses();
                failsAndUndoes(session);
                transactionsAreUndoneAndTheirIdsExpire(session);
                aThreadThatFailsInAHookLeavesTheObjectToTheNext(session);
                timePasses(session);
                Everywhere.main(args);
            }
            TestSession vacuous = Weft.runInProcess();
            assertThatThrownBy(() -> vacuous.failBefore(Box.class, "ad")).hasMessageContaining("no instance method");
            vacuous.failBefore(Box.class, "add");
            assertThatThrownBy(vacuous::close).hasMessageContaining("never came");
        }

        @Shared
        static class Slow {
            private final List<String> loads = new ArrayList<>();

            @OnLoad
            synchronized void loaded() throws InterruptedException {
                loads.add("once");
                Box gate = Weft.get(Box.class, "gate");
                gate.add(1);
                gate.awaitCount(2);
                gate.count();
            }

            synchronized int loads() {
                return loads.size();
            }
        }

        /** The next thread's hook queues for the monitor, so the undoing must not wait for that hook. */
        private static void aThreadThatFailsInAHookLeavesTheObjectToTheNext(TestSession session) throws Exception {
            Slow slow = Weft.get(Slow.class, "slow");
            Box gate = Weft.get(Box.class, "gate");
            LogicalThread<Integer> first = Weft.start(slow::loads);
            gate.awaitCount(1);
            LogicalThread<Integer> next = Weft.start(slow::loads);
            assertThatThrownBy(() -> next.join(Duration.ofMillis(100))).isInstanceOf(TimeoutException.class);
            session.failBefore(Box.class, "count");
            gate.add(1);
            assertThatThrownBy(first::join).hasCauseInstanceOf(ThreadFailedError.class);
            assertThat(next.join(Duration.ofSeconds(20))).isEqualTo(1);
        }

        private static void transactionsAreUndoneAndTheirIdsExpire(TestSession session) throws InterruptedException {
            Purse purse = Weft.get(Purse.class, "purse");
            Box box = Box.fresh();
            Action<Long, RuntimeException> both = () -> purse.add(1) + box.add(1);
            session.failBefore(Box.class, "add");
            assertThatThrownBy(() -> Weft.atomically("both", both)).isInstanceOf(ThreadFailedError.class);
            assertThat(Weft.atomically("both", both)).isEqualTo(2);
            session.advanceTimers(Duration.ofHours(23));
            assertThat(Weft.atomically("both", both)).isEqualTo(2);
            session.advanceTimers(Duration.ofHours(2));
            assertThat(Weft.atomically("both", both)).isEqualTo(4);
        }

        private static void copiesAndRefuses() throws Exception {
            List<String> mine = new ArrayList<>();
            Box.fresh().call(() -> mine.add("to a copy"));
            assertThat(mine).isEmpty();
            assertThatThrownBy(() -> Box.fresh().call(Thread::new)).isInstanceOf(RefusedError.class);
            assertThatThrownBy(Box::new).isInstanceOf(RefusedError.class);
        }

        private static void failsAndUndoes(TestSession session) throws Exception {
            Alarm alarm = Alarm.fresh();
            Box box = Box.fresh();
            Box.Code<Long> work = () -> {
                alarm.set("try " + box.count(), Duration.ofDays(99));
                return box.add(1);
            };
            session.failBefore(Box.class, "add");
            assertThatThrownBy(() -> alarm.locked(work)).isInstanceOf(ThreadFailedError.class);
            assertThat(box.count()).isZero();
            assertThat(alarm.names()).isEmpty();

            // The inner release stays, and the outer hold is undone.
            session.failAfter(Box.class, "add");
            assertThat(Weft.start(Retry.DEFAULT, () -> alarm.locked(work)).join())
                    .isEqualTo(2);
            assertThat(alarm.names()).containsExactly("try 1");
        }
    }
}
