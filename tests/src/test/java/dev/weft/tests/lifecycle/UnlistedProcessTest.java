package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.local.ClusterSpec;
import dev.weft.local.Lifetime;
import dev.weft.local.LocalCluster;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnlistedProcessTest {
    /** A folder in the way of the roster's draft stops the starter where the kill did. */
    @Test
    void aProcessWhosePidWasNotNotedNeverRuns(@TempDir Path folder) {
        Path dir = folder.resolve("cluster");
        Path ran = folder.resolve("ran");
        ClusterSpec spec = ClusterSpec.of(1, List.of(TestCluster.APP)).withLaunchHook((_, command) -> {
            command.command("touch", ran.toString());
            assertThat(dir.resolve("local.json.new/full").toFile().mkdirs()).isTrue();
        });

        assertThatThrownBy(() -> LocalCluster.up(dir, spec, Lifetime.DETACHED, _ -> {}))
                .hasMessageContaining("cannot write in");

        ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(ran.toString()))
                .forEach(child -> assertThat(child.onExit()).succeedsWithin(Command.PATIENCE));
        assertThat(ran).doesNotExist();
    }

    @Test
    void underSshdAProcessKeepsItsEnvironment(@TempDir Path folder) throws IOException {
        Path seen = folder.resolve("seen");
        Files.writeString(folder.resolve(".bashrc"), "export WEFT_OPTS=replaced\n");
        ClusterSpec spec = ClusterSpec.of(1, List.of(TestCluster.APP)).withLaunchHook((_, command) -> {
            command.command("sh", "-c", "echo $WEFT_OPTS >>\"$0\"", seen.toString());
            command.environment()
                    .putAll(Map.of("HOME", folder.toString(), "SSH_CLIENT", "any", "SHLVL", "0", "WEFT_OPTS", "given"));
        });

        assertThatThrownBy(() -> LocalCluster.up(folder.resolve("cluster"), spec, Lifetime.DETACHED, _ -> {}))
                .hasMessageContaining("stopped while starting");

        assertThat(Files.readAllLines(seen)).containsOnly("given");
    }
}
