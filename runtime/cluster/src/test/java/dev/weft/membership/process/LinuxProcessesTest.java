package dev.weft.membership.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LinuxProcessesTest {
    private final Processes processes = new LinuxProcesses();
    private final ProcessId self = LinuxProcesses.self();

    @Test
    void aRunningProcessIsNotGoneButAnEarlierUserOfItsPidIs() {
        assertThat(processes.isGone(self)).isFalse();
        assertThat(processes.isGone(new ProcessId(self.host(), self.pid(), self.started() - 1)))
                .isTrue();
    }

    @Test
    void anEndedProcessIsGoneOnlyToItsOwnHost() throws Exception {
        Process child = new ProcessBuilder("sleep", "60").start();
        ProcessId id = identify(child.pid());
        assertThat(processes.isGone(id)).isFalse();
        child.destroyForcibly().waitFor();

        assertThat(processes.isGone(id)).isTrue();
        assertThat(processes.isGone(new ProcessId("another host", id.pid(), id.started())))
                .isFalse();
        assertThat(processes.isGone(new ProcessId("", id.pid(), id.started()))).isFalse();
    }

    @Test
    void aProcessThatTheTableHidesIsGoneOnlyOnceItHasEnded(@TempDir Path emptyTable) throws Exception {
        Processes hiding = new LinuxProcesses(emptyTable);
        Process child = new ProcessBuilder("sleep", "60").start();
        ProcessId id = identify(child.pid());
        boolean goneWhileRunning = hiding.isGone(id);
        child.destroyForcibly().waitFor();

        assertThat(goneWhileRunning).isFalse();
        assertThat(hiding.isGone(id)).isTrue();
    }

    @Test
    void aZombieIsGone() throws Exception {
        // The shell becomes a sleep, which never collects the child. The child lives until the shell has done that.
        Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec sleep 60").start();
        try (BufferedReader output = parent.inputReader()) {
            ProcessId id = identify(Long.parseLong(output.readLine()));
            while (!Files.readString(Path.of("/proc/" + parent.pid() + "/comm")).startsWith("sleep")) {
                Thread.sleep(5);
            }
            ProcessHandle.of(id.pid()).orElseThrow().destroyForcibly();
            while (!processes.isGone(id)) {
                Thread.sleep(5);
            }
            assertThat(LinuxProcesses.Stat.of(id.pid()).zombie()).isTrue();
        } finally {
            parent.destroyForcibly();
        }
    }

    private ProcessId identify(long pid) throws IOException {
        return new ProcessId(self.host(), pid, LinuxProcesses.Stat.of(pid).started());
    }
}
