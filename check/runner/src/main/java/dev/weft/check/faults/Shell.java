package dev.weft.check.faults;

import dev.weft.local.Lifetime;
import dev.weft.local.UserError;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Runs the system tools that faults are made with. */
final class Shell {
    private Shell() {}

    /** Throws with the tool's output unless it succeeds. */
    static void run(Object... words) {
        List<String> command = Stream.of(words).map(String::valueOf).toList();
        Process process = Lifetime.DETACHED.start(new ProcessBuilder(command).redirectErrorStream(true));
        try (InputStream output = process.getInputStream()) {
            String text = new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
            if (process.onExit().join().exitValue() != 0) {
                throw new UserError("`" + String.join(" ", command) + "` failed: " + text + "\nFaults with --root need"
                        + " root, and Debian's packages iproute2, nftables, e2fsprogs, xfsprogs and libfaketime");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
