package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.backup.Age;
import dev.weft.backup.BackupFile;
import dev.weft.local.Installation;
import dev.weft.local.Role;
import dev.weft.local.Signals;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.harness.TestCluster;
import dev.weft.timers.WakeUpKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
    /** Enough that a restore can be caught midway. */
    private static final int BOXES = 400_000;

    private static final int DELETED = 200;

    @TempDir
    Path folder;

    @Test
    void aStoppedRestoreServesNothingUntilTheSameFileIsFinishedAndNumbersNeverRepeat() throws Exception {
        Path small = folder.resolve("small");
        Path large = folder.resolve("large");
        List<Long> numbers;
        try (TestCluster source = TestCluster.start("restore-source", 1)) {
            source.run(Client.class, "fill").awaitSuccess();
            source.run(Hourglass.Write.class).awaitLine(Hourglass.Write.DONE);
            weft("backup", small, source).awaitSuccess();
            source.restart(List.of(TestCluster.APP));
            numbers = numbers(source);
        }
        multiplyBox(small, large);

        try (TestCluster target = TestCluster.start("restore-target", 1);
                Command stalled = stalledMidway(large, target)) {
            assertRefused(Command.weft("status", "--dir", target.dir()), "a backup is being restored");
            target.run(Client.class, "refused").awaitSuccess();
            assertRefused(weft("backup", folder.resolve("part"), target), "a backup is being restored");
            assertRefused(weft("restore", small, target), "another backup");
            target.restart(List.of(TestCluster.APP));
            assertThat(target.local().ready()).isFalse();
            try (TestCluster between = TestCluster.start("restore-between", 1)) {
                weft("restore", small, between).awaitSuccess();
                numbers = assertAbove(numbers, between);
            }

            assertThat(weft("restore", large, target).awaitSuccess()).contains("Restored " + (BOXES + 11));
            target.run(Hourglass.Check.class).awaitSuccess();
            target.run(Client.class, "delete").awaitSuccess();
            Signals.send("CONT", stalled.process().pid());
            assertRefused(stalled, "taken over");
            target.run(Client.class, "count").awaitSuccess();
            numbers = assertAbove(numbers, target);
        }
        try (TestCluster again = TestCluster.start("restore-again", 1)) {
            weft("restore", small, again).awaitSuccess();
            assertAbove(numbers, again);
        }
    }

    /** This backup counts as very old, so the terms that it allows for hardly grow in a minute. */
    @Test
    void aSecondRestoreOfAnOldBackupGivesHigherTokensThoughTheFirstHasChangedItsPrimaries() throws Exception {
        Path old = TestCluster.APP.resolve("fixtures/backup-0.1.0");
        List<Long> numbers;
        try (TestCluster first = TestCluster.start("restore-first", 1)) {
            weft("restore", old, first).awaitSuccess();
            numbers = numbers(first);
            for (int restarts = 0; restarts < 2; restarts++) {
                first.local().kill("node-1");
                first.local().start("node-1");
                first.local().awaitReady(Command.PATIENCE);
                numbers = assertAbove(numbers, first);
            }
        }
        try (TestCluster second = TestCluster.start("restore-second", 1)) {
            weft("restore", old, second).awaitSuccess();
            assertAbove(numbers, second);
        }
    }

    /** The old backup's tokens are far above the empty one's. */
    @Test
    void aRestoreOfNothingLeavesRoomForAnotherWhoseTokensAreHighEnough() throws Exception {
        Path old = TestCluster.APP.resolve("fixtures/backup-0.1.0");
        Path empty = folder.resolve("empty");
        try (TestCluster cluster = TestCluster.start("restore-nothing", 1);
                BackupFile backup = BackupFile.open(old)) {
            long least = backup.age().firstTokenAt(Instant.now());
            weft("backup", empty, cluster).awaitSuccess();
            weft("restore", empty, cluster).awaitSuccess();
            weft("restore", withStaleWakeUp(empty), cluster).awaitSuccess();
            weft("restore", old, cluster).awaitSuccess();
            assertThat(numbers(cluster).get(1)).isGreaterThanOrEqualTo(least);
            assertRefused(weft("restore", empty, cluster), "has objects");
        }
    }

    /** The command's heap has room for the copies of two of these states, but not for those of all. */
    @Test
    void largeObjectsAreRestoredWithASmallHeap() throws Exception {
        Path file = folder.resolve("file");
        Path again = folder.resolve("again");
        byte[] state = new byte[8 << 20];
        new Random(1).nextBytes(state);
        List<Ref> refs = IntStream.range(0, 16)
                .mapToObj(key -> Ref.of(Box.class.getName(), "" + key))
                .toList();
        BackupFile.write(file, new Age(0, 1), sink -> refs.forEach(ref -> sink.accept(new SavedState(ref, state))));
        try (TestCluster cluster = TestCluster.start("restore-large", 1)) {
            ProcessBuilder restore = Installation.current()
                    .command(Role.TOOL, List.of(), List.of("restore", file.toString(), "--dir=" + cluster.dir()));
            restore.environment().put("WEFT_OPTS", "-Xmx180m");
            Command.start(restore).awaitSuccess();
            weft("backup", again, cluster).awaitSuccess();
        }
        List<Ref> whole = new ArrayList<>();
        try (BackupFile backup = BackupFile.open(again)) {
            backup.forEach(object -> {
                if (Arrays.equals(object.state(), state)) {
                    whole.add(object.ref());
                }
            });
        }
        assertThat(whole).containsExactlyInAnyOrderElementsOf(refs);
    }

    /** Writes a backup that has only the wake-up of a deleted object. */
    private Path withStaleWakeUp(Path empty) throws IOException {
        Path stale = folder.resolve("stale");
        WakeUpKey key =
                new WakeUpKey(Ref.of(Hourglass.class.getName(), "deleted"), new WakeUp(Long.MAX_VALUE / 2, "", 1));
        try (BackupFile backup = BackupFile.open(empty)) {
            BackupFile.write(stale, backup.age(), sink -> sink.accept(new SavedState(key.toRef(), new byte[0])));
        }
        return stale;
    }

    /** Writes a backup that also has that many boxes like the first. */
    private static void multiplyBox(Path small, Path large) throws IOException {
        try (BackupFile backup = BackupFile.open(small)) {
            List<SavedState> objects = new ArrayList<>();
            backup.forEach(objects::add);
            String type = Box.class.getName();
            SavedState box = objects.stream()
                    .filter(object -> object.ref().equals(Ref.of(type, "first")))
                    .findFirst()
                    .orElseThrow();
            BackupFile.write(large, backup.age(), sink -> {
                objects.forEach(sink);
                IntStream.range(0, BOXES)
                        .forEach(key -> sink.accept(new SavedState(Ref.of(type, "" + key), box.state())));
            });
        }
    }

    private static Command stalledMidway(Path file, TestCluster cluster) throws Exception {
        long node = cluster.local().process("node-1").pid();
        long before = bytesWritten(node);
        Command restore = weft("restore", file, cluster);
        while (bytesWritten(node) - before < 2 << 20) {
            assertThat(restore.process().isAlive()).as(restore::output).isTrue();
            Thread.sleep(1);
        }
        Signals.send("STOP", restore.process().pid());
        return restore;
    }

    private static long bytesWritten(long pid) throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/" + pid + "/io")).get(1).replace("wchar: ", ""));
    }

    private static List<Long> assertAbove(List<Long> earlier, TestCluster cluster) throws InterruptedException {
        List<Long> numbers = numbers(cluster);
        assertThat(numbers.get(0)).as("the origin in a thread's ID").isGreaterThan(earlier.get(0));
        assertThat(numbers.get(1)).as("a fencing token").isGreaterThan(earlier.get(1));
        return numbers;
    }

    private static List<Long> numbers(TestCluster cluster) throws InterruptedException {
        String line = cluster.run(Client.class, "numbers").awaitLine("numbers ");
        return Arrays.stream(line.split(" ")).skip(1).map(Long::valueOf).toList();
    }

    private static Command weft(String command, Path file, TestCluster cluster) {
        return Command.weft(command, file, "--dir", cluster.dir());
    }

    private static void assertRefused(Command command, String why) throws InterruptedException {
        assertThat(command.awaitExit()).as(command::output).isEqualTo(1);
        assertThat(command.output()).contains(why);
    }

    static class Client {
        public static void main(String[] args) throws Exception {
            Box first = Weft.get(Box.class, "first");
            switch (args[0]) {
                case "fill" -> first.add(100);
                case "refused" ->
                    assertThatThrownBy(first::count)
                            .isInstanceOf(ThreadFailedError.class)
                            .hasMessageContaining("a backup is being restored");
                case "delete" -> {
                    // The stalled command had not got to the last ones.
                    for (int key = BOXES - DELETED; key < BOXES; key++) {
                        Box box = Weft.get(Box.class, "" + key);
                        assertThat(box.count()).isEqualTo(100);
                        Weft.delete(Box.class, "" + key);
                    }
                }
                case "count" -> assertThat(Weft.keys(Box.class)).hasSize(1 + BOXES - DELETED);
                default -> {
                    String token = Promises.retrying(() -> first.locked(() -> {
                        assertThat(Thread.currentThread().threadId()).isPositive();
                        return "" + Weft.fencingToken(first);
                    }));
                    System.out.println("numbers " + Weft.currentThread().id().replaceAll("-.*", " ") + token);
                }
            }
        }
    }
}
