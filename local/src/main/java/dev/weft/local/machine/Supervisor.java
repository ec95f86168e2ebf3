package dev.weft.local.machine;

import dev.weft.local.Lifetime;
import dev.weft.local.UserError;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Keeps processes running: starts each again when it dies, and passes on its output under its name. */
public final class Supervisor implements AutoCloseable {
    private static final Duration FIRST_DELAY = Duration.ofMillis(100);
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(10);
    private static final Duration LAST_WORDS_LIMIT = Duration.ofMillis(100);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(10);

    private final Consumer<String> log;

    // Both are guarded by this.
    private final Map<String, Process> running = new LinkedHashMap<>();
    private boolean closed;

    public Supervisor(Consumer<String> log) {
        this.log = log;
    }

    public void add(String name, ProcessBuilder command) {
        command.redirectErrorStream(true).redirectInput(new File("/dev/null"));
        Thread.ofPlatform().name(name).daemon().start(() -> supervise(name, command));
    }

    private void supervise(String name, ProcessBuilder command) {
        Duration delay = FIRST_DELAY;
        try {
            while (true) {
                long started = System.nanoTime();
                String outcome = runOnce(name, command);
                if (isClosed()) {
                    return;
                }
                if (System.nanoTime() - started > LONGEST_DELAY.toNanos()) {
                    delay = FIRST_DELAY;
                }
                log.accept(name + " " + outcome + "; starting it again in " + delay.toMillis() + " ms");
                Thread.sleep(delay);
                delay = Collections.min(List.of(delay.multipliedBy(2), LONGEST_DELAY));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns how it ended. */
    private String runOnce(String name, ProcessBuilder command) throws InterruptedException {
        Process process;
        synchronized (this) {
            if (closed) {
                return "was not started";
            }
            try {
                process = Lifetime.OWNED.start(command);
            } catch (UserError e) {
                return "could not be started: " + e.getMessage();
            }
            running.put(name, process);
        }
        log.accept(name + " started as pid " + process.pid());
        // A program that it has started may keep the output open for long after its end.
        Thread copier = Thread.ofPlatform().name(name + " output").daemon().start(() -> copyOutput(name, process));
        int code = process.waitFor();
        copier.join(LAST_WORDS_LIMIT);
        return "exited with code " + code;
    }

    private void copyOutput(String name, Process process) {
        try (BufferedReader output = process.inputReader()) {
            for (String line; (line = output.readLine()) != null; ) {
                log.accept("[" + name + "] " + line);
            }
        } catch (IOException e) {
            log.accept("cannot read the output of " + name + ": " + e.getMessage());
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    /** Asks every process to stop, and kills those that do not. */
    @Override
    public void close() {
        List<Process> processes;
        synchronized (this) {
            closed = true;
            processes = List.copyOf(running.values());
        }
        // Through the handle, because Process.destroy would also close the output.
        processes.forEach(process -> process.toHandle().destroy());
        CompletableFuture.allOf(processes.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, STOP_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
