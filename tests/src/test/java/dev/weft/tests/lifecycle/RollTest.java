package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.LocalCluster;
import dev.weft.local.LocalProcess;
import dev.weft.tests.harness.Command;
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
        weft(first, "cluster up", "--nodes", "3").awaitSuccess();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"))) {
            assertThat(weft(first, "run", "Account").awaitSuccess()).contains("[first 7]");
            List<Long> before = pids(cluster);
            Command load = weft(first, "run", Relay.Run.class.getName());
            load.awaitLine("running");

            assertStopped(weft(renamed, "cluster roll"), "the new code cannot take over Account[");
            assertStopped(weft(widened, "cluster roll"), "the running code could not read Account[");
            assertThat(pids(cluster)).isEqualTo(before);

            assertThat(weft(second, "cluster roll").awaitSuccess()).doesNotContain("deadline");
            load.send("stop");
            load.awaitSuccess();
            assertThat(pids(cluster)).doesNotContainAnyElementsOf(before);
            assertThat(weft(second, "run", "Account").awaitSuccess()).contains("[EUR7]");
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

    private static List<Long> pids(LocalCluster cluster) {
        return Stream.concat(cluster.processes().stream(), cluster.console().stream())
                .map(LocalProcess::pid)
                .toList();
    }
}
