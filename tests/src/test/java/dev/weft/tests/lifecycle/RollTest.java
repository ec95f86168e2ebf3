package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.weft.Weft;
import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Command;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollTest {
    @TempDir
    Path folder;

    @Test
    void aRollUnderLoadFailsNoThreadAndAnUnfitClassStopsItFirst() throws Exception {
        Versions versions = new Versions(folder);
        Path first = versions.compile("first", "int balance;", "\"first \" + (balance += 7)");
        Path renamed = versions.compile("renamed", "int credit;", "\"renamed \" + credit");
        Path widened = versions.compile("widened", "long balance;", "\"widened \" + balance");
        Path second = versions.compile("second", "int balance; String unit = \"EUR\";", "unit + balance");
        Path reaching = versions.compile(
                "reaching",
                "int balance; final long bay = dev.weft.Weft.get(%s.class, \"bays\").add(1);"
                        .formatted(Box.class.getName()),
                "\"\"");
        weft(first, "cluster up", "--nodes", "3").awaitSuccess();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"))) {
            assertThat(weft(first, "run", "Account").awaitSuccess()).contains("[first 7]");
            List<Long> before = pids(cluster);
            Command load = weft(first, "run", Relay.Run.class.getName());
            load.awaitLine("running");

            assertStopped(weft(renamed, "cluster roll"), "the new code cannot take over Account[");
            assertStopped(weft(widened, "cluster roll"), "the running code could not read Account[");
            assertThat(pids(cluster)).isEqualTo(before);

            // The accounts' initialiser would add to the box.
            Command unchecked = weft(reaching, "check-app");
            assertThat(unchecked.awaitExit()).isOne();
            assertThat(unchecked.output()).contains("because 40 of ", "could not be checked, such as Account[");
            assertThat(weft(first, "run", Untouched.class.getName()).awaitExit())
                    .isZero();

            try (Command killed = weft(second, "cluster roll")) {
                killed.awaitLine("restarting controller");
                Command rival = weft(second, "cluster roll");
                assertThat(rival.awaitExit()).isEqualTo(1);
                assertThat(rival.output()).contains("another `weft cluster roll`");
                killed.awaitLine("draining ");
                while (draining(cluster).isEmpty()) {
                    Thread.sleep(1);
                }
            }
            for (LocalProcess process : cluster.processes()) {
                if (!process.alive()) {
                    cluster.start(process.name());
                }
            }
            assertThat(weft(second, "cluster roll").awaitSuccess())
                    .contains("taking back")
                    .doesNotContain("deadline");
            assertThat(draining(cluster)).isEmpty();
            load.send("stop");
            load.awaitSuccess();
            assertThat(pids(cluster)).doesNotContainAnyElementsOf(before);
            assertThat(weft(second, "run", "Account").awaitSuccess()).contains("[EUR7]");
        }
    }

    /** The outcome is the same wherever in the roll the two other commands come. */
    @Test
    void duringARollAnAddedNodeGetsTheNewCodeAndADrainedOneStaysDrained() throws Exception {
        Path version = new Versions(folder).compile("only", "int balance;", "\"\" + balance");
        weft(version, "cluster up", "--nodes", "3").awaitSuccess();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Admin admin = Admin.connect(cluster.config());
                Command roll = weft(version, "cluster roll")) {
            // The roll has listed the nodes by the time it first joins.
            while (admin.status(Command.PATIENCE).members().stream()
                    .noneMatch(member ->
                            member.profile().process().pid() == roll.process().pid())) {
                assertThat(roll.process().isAlive()).as(roll::output).isTrue();
            }
            String added = cluster.addNodes(1).getFirst().name();
            roll.awaitLine("restarting controller");
            cluster.awaitReady(Command.PATIENCE);
            Command.weft("drain", "node-3", "--dir", cluster.dir()).awaitSuccess();
            roll.awaitSuccess();

            String commandLine =
                    Files.readString(Path.of("/proc/" + cluster.process(added).pid() + "/cmdline"));
            assertAll(
                    () -> assertThat(commandLine).contains("weft-app/2/"),
                    () -> assertThat(draining(cluster))
                            .extracting(node -> node.profile().name())
                            .containsExactly("node-3"));
        }
    }

    private Command weft(Path version, String command, String... more) {
        List<Object> words = new ArrayList<>(List.of((Object[]) command.split(" ", -1)));
        words.addAll(List.of("--dir", folder.resolve("cluster")));
        Versions.app(version).forEach(jar -> words.addAll(List.of("--app", jar)));
        words.addAll(List.of(more));
        return Command.weft(words.toArray());
    }

    private static void assertStopped(Command roll, String why) throws InterruptedException {
        assertThat(roll.awaitExit()).isEqualTo(1);
        assertThat(roll.output()).contains("nothing was changed", why, "balance");
    }

    private static List<MemberInfo> draining(LocalCluster cluster) {
        try (Admin admin = Admin.connect(cluster.config())) {
            return admin.status(Command.PATIENCE).members().stream()
                    .filter(MemberInfo::draining)
                    .toList();
        }
    }

    static class Untouched {
        public static void main(String[] args) {
            assertThat(Weft.get(Box.class, "bays").count()).isZero();
        }
    }

    private static List<Long> pids(LocalCluster cluster) {
        return Stream.concat(cluster.processes().stream(), cluster.console().stream())
                .map(LocalProcess::pid)
                .toList();
    }
}
