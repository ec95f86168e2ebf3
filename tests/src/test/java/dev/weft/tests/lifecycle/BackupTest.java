package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.backup.Age;
import dev.weft.backup.BackupFile;
import dev.weft.claims.Claim;
import dev.weft.local.Ports;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import dev.weft.tests.transactions.Payroll;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    private static final int OBJECTS = 105 + Payroll.OBJECTS;

    @TempDir
    Path folder;

    @Test
    void aBackupUnderLoadIsOneMomentAndRestoresIntoAClusterOfAnotherSize() throws Exception {
        Path file = folder.resolve("relay.backup");
        try (TestCluster source = TestCluster.start("backup-source", 3)) {
            source.run(Keepsake.class, "keep").awaitSuccess();
            Command load = source.run(Relay.Run.class);
            Command payroll = source.run(Payroll.class);
            load.awaitLine("running");
            payroll.awaitLine("running");
            assertThat(weft("backup", file, source.dir()).awaitSuccess()).contains("Backed up " + OBJECTS + " objects");
            assertRefused(weft("backup", file, source.dir()), "exists");
            assertRefused(weft("restore", file, source.dir()), "has objects");
            load.send("stop");
            payroll.send("stop");
            load.awaitSuccess();
            payroll.awaitSuccess();
        }
        Path target = folder.resolve("target");
        try (Ports ports = new Ports();
                Command _ = startOneNodeWithSevenShards(target, ports)) {
            Command.weft("status", "--dir", target, "--wait", Command.PATIENCE.toSeconds())
                    .awaitSuccess();
            byte[] whole = Files.readAllBytes(file);
            Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(whole, whole.length / 2));
            assertRefused(weft("restore", cut, target), "cut short or damaged");
            Path renamed = folder.resolve("renamed");
            BackupFile.write(
                    renamed,
                    new Age(1, 1),
                    sink -> Stream.of("com.acme.OldName", Claim.CLASS)
                            .forEach(type -> sink.accept(new SavedState(Ref.of(type, "north"), new byte[] {1}))));
            assertRefused(weft("restore", renamed, target), "objects of com.acme.OldName, and");

            assertThat(weft("restore", file, target).awaitSuccess()).contains("Restored " + OBJECTS + " objects");
            Command.weft("run", "--dir", target, "--app", TestCluster.APP, Payroll.class.getName(), "check")
                    .awaitSuccess();
            Command.weft("run", "--dir", target, "--app", TestCluster.APP, Relay.Inspect.class.getName())
                    .awaitSuccess();
            Command.weft("run", "--dir", target, "--app", TestCluster.APP, Keepsake.class.getName(), "check")
                    .awaitSuccess();
        }
    }

    private static Command startOneNodeWithSevenShards(Path dir, Ports ports) throws InterruptedException {
        String controllers = Stream.generate(() -> "127.0.0.1:" + ports.reserveAny())
                .limit(3)
                .collect(Collectors.joining(","));
        Command.weft("init", "--dir", dir, "--controllers", controllers, "--nodes", 1, "--shards", 7)
                .awaitSuccess();
        return Command.weft(
                "machine", "--dir", dir, "--app", TestCluster.APP, "--nodes", 1, "--port", ports.reserveAny());
    }

    private static Command weft(String command, Path file, Path dir) {
        return Command.weft(command, file, "--dir", dir);
    }

    private static void assertRefused(Command command, String why) throws InterruptedException {
        assertThat(command.awaitExit()).isEqualTo(1);
        assertThat(command.output()).contains(why);
    }
}
