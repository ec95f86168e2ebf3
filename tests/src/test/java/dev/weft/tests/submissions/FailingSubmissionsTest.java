package dev.weft.tests.submissions;

import static dev.weft.tests.harness.Watch.eventually;
import static dev.weft.tests.harness.Watch.outcomeOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Which failures count, and what a failed attempt leaves. Attempts note their steps in files, which no fault of the cluster touches. */
@Tag("long")
@OnCluster(minutes = 8)
class FailingSubmissionsTest {
    /** Returns how many lines the file has then. */
    private static int note(Path file, String line) throws IOException {
        Files.writeString(file, line + "\n", StandardOpenOption.APPEND);
        return Files.readAllLines(file).size();
    }

    private static Path file() throws IOException {
        Path file = Files.createTempFile("weft-attempts-", "");
        file.toFile().deleteOnExit();
        return file;
    }

    private static void awaitLines(Path file, int count) throws Exception {
        while (Files.readAllLines(file).size() < count) {
            Thread.sleep(20);
        }
    }

    private static void drain(String node, int deadline) {
        Faults.weft("drain " + node + " --deadline " + deadline);
        Faults.weft("drain " + node + " --cancel");
    }

    @Test
    void onlyTheTasksOwnFailuresCountTowardsTwenty() throws Exception {
        Path attempts = file();
        Path orders = file();
        Path held = file();
        List<Box> boxes = Stream.generate(Box::fresh).limit(60).toList();
        LogicalThread<Object> plan = Job.submit(() -> {
            int attempt = note(attempts, Weft.nodeName());
            if (attempt == 20) {
                Thread.sleep(Long.MAX_VALUE);
            } else if (attempt == 21) {
                awaitLines(orders, 1);
                String here = Weft.nodeName();
                Box other = boxes.stream()
                        .filter(box -> !box.node().equals(here))
                        .findFirst()
                        .orElseThrow();
                other.call(() -> {
                    note(held, Weft.nodeName());
                    Thread.sleep(Long.MAX_VALUE);
                    return null;
                });
            } else if (attempt >= 22) {
                awaitLines(orders, 2);
                boxes.forEach(Box::count);
            }
            throw new ThreadFailedError("planned failure " + attempt);
        });
        Path progress = file();
        LogicalThread<Integer> progressing = Job.submit(() -> {
            int attempt = note(progress, "");
            Weft.step("step " + attempt, () -> attempt);
            if (attempt < 30) {
                throw new ThreadFailedError("planned");
            }
            return attempt;
        });
        assertThat(progressing.join()).isEqualTo(30);

        awaitLines(attempts, 20);
        drain(Files.readAllLines(attempts).getLast(), 200);
        awaitLines(attempts, 21);
        Faults.awaitBalance();
        note(orders, "go and sleep on another node");
        awaitLines(held, 1);
        drain(Files.readAllLines(held).getFirst(), 1);
        awaitLines(attempts, 22);

        Faults.awaitBalance();
        String runner = Files.readAllLines(attempts).getLast();
        List<String> lost = Stream.of("node-1", "node-2", "node-3", "node-4")
                .filter(node -> !node.equals(runner))
                .toList();
        lost.forEach(Faults::kill);
        Thread.sleep(5_000);
        note(orders, "call the shards that are not served");
        Thread.sleep(6_000);
        lost.forEach(Faults::start);

        assertThat((Throwable) outcomeOf(plan)).isInstanceOf(ThreadFailedError.class);
        int count = Files.readAllLines(attempts).size();
        assertThat(count).isGreaterThanOrEqualTo(23);
        assertThatThrownBy(plan::join).hasMessageEndingWith("planned failure " + count);
    }

    @Test
    void anOldDrainThatEachAttemptMeetsAgainIsItsOwnFailure() throws Exception {
        Box box = Box.fresh();
        Path held = file();
        LogicalThread<Object> sleeper = Weft.start(() -> box.call(() -> {
            note(held, Weft.nodeName());
            Thread.sleep(Long.MAX_VALUE);
            return null;
        }));
        awaitLines(held, 1);
        drain(Files.readAllLines(held).getFirst(), 1);
        assertThatThrownBy(sleeper::join).hasMessageContaining("reached its deadline");

        Path attempts = file();
        LogicalThread<Object> plan = Job.submit(() -> {
            note(attempts, "");
            return sleeper.join();
        });
        while (plan.isAlive() && Files.readAllLines(attempts).size() <= 21) {
            Thread.sleep(100);
        }
        plan.cancel();
        assertThat((Throwable) outcomeOf(plan)).isInstanceOf(ThreadFailedError.class);
        assertThat(Files.readAllLines(attempts))
                .as("the first meeting is excused")
                .hasSize(21);
    }

    @Test
    void theNextAttemptAwaitsTheFenceAndFindsTheHoldUndone() throws Exception {
        Box held = Box.fresh();
        Box home = Job.taggedApartFrom(held);
        Path log = file();
        LogicalThread<Long> plan = Job.submitBeside(home, () -> {
            if (note(log, "began") > 1) {
                return held.count();
            }
            synchronized (held) {
                held.add(1);
                while (true) {
                    note(log, "first");
                    Thread.sleep(20);
                }
            }
        });
        awaitLines(log, 3);
        String node = home.node();
        Faults.pause(node);
        assertThat(plan.join()).isZero();
        Faults.resume(node);
        Faults.awaitReady();
        List<String> lines = Files.readAllLines(log);
        assertThat(lines.subList(lines.lastIndexOf("began") + 1, lines.size()))
                .as("only a write that the pause has caught may follow")
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void aCancelReachesItsForksButNoSubmissionOfItsOwnAndADrainEndsIt() throws Exception {
        Box gate = Box.fresh();
        Box home = Job.taggedApartFrom(gate);
        Path log = file();
        String childId = Job.freshId();
        LogicalThread<Object> plan = Job.submitBeside(home, () -> {
            var _ = Weft.submit(childId, new Job<>(() -> gate.awaitCount(1)));
            var _ = Weft.fork(() -> {
                try {
                    note(log, "began");
                    Thread.sleep(Long.MAX_VALUE);
                } catch (InterruptedException _) {
                    note(log, "the fork was cancelled");
                }
                return null;
            });
            try {
                Thread.sleep(Long.MAX_VALUE);
            } catch (InterruptedException _) {
                Thread.sleep(Long.MAX_VALUE);
            }
            return null;
        });
        awaitLines(log, 1);
        plan.cancel();
        awaitLines(log, 2);
        assertThat(plan.isAlive()).isTrue();

        drain(home.node(), 200);
        assertThat(outcomeOf(plan)).isInstanceOf(InterruptedException.class);
        eventually(() -> Weft.thread(childId).isAlive());
        gate.add(1);
        assertThat(Weft.thread(childId).join()).isEqualTo(1L);
        assertThat(Files.readAllLines(log)).containsExactly("began", "the fork was cancelled");
    }
}
