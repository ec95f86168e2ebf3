package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectingTurnsTest {
    private static final int PATIENCE = 3;

    /** Keeps the first turn until its input ends. */
    static final class Holder {
        private Holder() {}

        public static void main(String[] args) {
            new CollectingTurns(Path.of(args[0]), 0, 1).run(Holder::hold, () -> true);
        }

        private static void hold() {
            System.out.println("holding");
            try {
                var _ = System.in.read();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Returns how often it found no turn before its one cycle. */
    private static int refusals(CollectingTurns turns) {
        AtomicInteger refusals = new AtomicInteger();
        AtomicInteger cycles = new AtomicInteger();
        turns.run(cycles::incrementAndGet, () -> refusals.incrementAndGet() < PATIENCE);
        assertThat(cycles.get()).isEqualTo(1);
        return refusals.get();
    }

    @Test
    void aTurnHoldsUpOnlyItsOwnCoresAndEndsWithItsProcess(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("turns");
        Process holder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Holder.class.getName(),
                        file.toString())
                .start();
        try {
            assertThat(holder.inputReader().readLine()).isEqualTo("holding");
            assertThat(refusals(new CollectingTurns(file, 0, 1))).isEqualTo(PATIENCE);
            assertThat(refusals(new CollectingTurns(file, 0, 2))).isEqualTo(0);
            assertThat(refusals(new CollectingTurns(file, 100, 1))).isEqualTo(0);
        } finally {
            holder.destroyForcibly().waitFor();
        }
        assertThat(refusals(new CollectingTurns(file, 0, 1))).isEqualTo(0);
    }

    @Test
    void aLinkInPlaceOfTheFileIsNotFollowedAndStopsNoCycle(@TempDir Path folder) throws IOException {
        Path target = folder.resolve("target");
        Path link = Files.createSymbolicLink(folder.resolve("turns"), target);
        assertThat(refusals(new CollectingTurns(link, 0, 1))).isEqualTo(0);
        assertThat(target).doesNotExist();
    }
}
