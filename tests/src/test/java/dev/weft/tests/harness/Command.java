package dev.weft.tests.harness;

import dev.weft.local.Installation;
import dev.weft.local.Lifetime;
import dev.weft.local.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** A running process whose output, both streams together, a test reads. Closing it kills it. */
public final class Command implements AutoCloseable {
    /** No test waits this long for anything that works. */
    public static final Duration PATIENCE = Duration.ofMinutes(4);

    private final Process process;
    private final List<String> lines = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> drained;

    /** {@code onLine} runs on the reader's thread. */
    Command(ProcessBuilder builder, BiConsumer<Command, String> onLine) {
        process = Lifetime.OWNED.start(builder.redirectErrorStream(true));
        drained = CompletableFuture.runAsync(
                () -> process.inputReader().lines().forEach(line -> {
                    lines.add(line);
                    onLine.accept(this, line);
                }),
                Thread.ofPlatform().daemon()::start);
    }

    public static Command start(ProcessBuilder builder) {
        return new Command(builder, (_, _) -> {});
    }

    /** Starts {@code weft ARGS}. */
    public static Command weft(Object... args) {
        List<String> words = Stream.of(args).map(String::valueOf).toList();
        return start(Installation.current().command(Role.TOOL, List.of(), words));
    }

    public Process process() {
        return process;
    }

    public String output() {
        return String.join("\n", lines);
    }

    public void send(String line) {
        try {
            process.outputWriter().append(line).append('\n').flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first line that contains the text, once there is one. */
    public String awaitLine(String text) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            boolean over = drained.isDone() || System.nanoTime() > deadline;
            Optional<String> found =
                    lines.stream().filter(line -> line.contains(text)).findFirst();
            if (found.isPresent() || over) {
                return found.orElseThrow(() -> new AssertionError("no line has \"" + text + "\" in:\n" + output()));
            }
            Thread.sleep(10);
        }
    }

    public int awaitExit(Duration limit) throws InterruptedException {
        if (!process.waitFor(limit)) {
            close();
            throw new AssertionError("the command did not end within " + limit + ":\n" + output());
        }
        drained.join();
        return process.exitValue();
    }

    public int awaitExit() throws InterruptedException {
        return awaitExit(PATIENCE);
    }

    /** The output, once it has exited with 0. */
    public String awaitSuccess(Duration limit) throws InterruptedException {
        if (awaitExit(limit) != 0) {
            throw new AssertionError("the command exited with " + process.exitValue() + ":\n" + output());
        }
        return output();
    }

    public String awaitSuccess() throws InterruptedException {
        return awaitSuccess(PATIENCE);
    }

    @Override
    public void close() {
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }

    public static Optional<Path> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(":"))
                .map(dir -> Path.of(dir, program))
                .filter(Files::isExecutable)
                .findFirst();
    }
}
