package dev.weft.local.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.Signals;
import dev.weft.local.os.ProcessStat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SupervisorTest {
    private final BlockingQueue<String> log = new LinkedBlockingQueue<>();

    private long awaitPid() throws InterruptedException {
        while (true) {
            String line = Objects.requireNonNull(log.poll(1, TimeUnit.MINUTES));
            if (line.startsWith("[sleeper] ")) {
                return Long.parseLong(line.substring("[sleeper] ".length()));
            }
        }
    }

    @Test
    void aDeadProcessIsStartedAgainUntilTheSupervisorCloses() throws InterruptedException {
        long second;
        try (Supervisor supervisor = new Supervisor(log::add)) {
            supervisor.add("sleeper", new ProcessBuilder("sh", "-c", "echo $$; exec sleep 600"));
            long first = awaitPid();
            assertThat(Signals.send("KILL", first)).isTrue();
            second = awaitPid();
            assertThat(second).isNotEqualTo(first);
        }
        assertThat(ProcessStat.of(second)).isEmpty();
    }

    @Test
    void aDeadProcessIsStartedAgainWhileAProgramOfItsOwnHasItsOutput() throws InterruptedException {
        List<Long> helpers = new ArrayList<>();
        try (Supervisor supervisor = new Supervisor(log::add)) {
            supervisor.add("sleeper", new ProcessBuilder("sh", "-c", "sleep 100 & echo $!; echo $$; exec sleep 600"));
            helpers.add(awaitPid());
            long first = awaitPid();
            assertThat(Signals.send("KILL", first)).isTrue();
            helpers.add(awaitPid());
            assertThat(awaitPid()).isNotEqualTo(first);
        } finally {
            helpers.forEach(pid -> Signals.send("KILL", pid));
        }
    }
}
