package dev.weft.local;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;

/**
 * A process that has its pid, but runs its command only once its starter has noted that. If the starter fails or is
 * killed first, the pipe between them closes, and the process ends.
 */
final class HeldProcess implements AutoCloseable {
    /** Under sshd, {@code bash -c} would read {@code ~/.bashrc}, which may change the environment. */
    private static final List<String> GATE =
            List.of("bash", "--norc", "-c", "read -r && exec \"$@\" </dev/null", "weft");

    private final Process process;

    HeldProcess(Lifetime lifetime, ProcessBuilder builder) {
        builder.command(Stream.concat(GATE.stream(), builder.command().stream()).toList());
        process = lifetime.start(builder.redirectInput(ProcessBuilder.Redirect.PIPE));
    }

    long pid() {
        return process.pid();
    }

    void letRun() {
        try (OutputStream pipe = process.getOutputStream()) {
            pipe.write('\n');
        } catch (IOException e) {
            // It has died, which whoever awaits its start reports with its log.
        }
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
    }
}
