package dev.weft.cli.admin;

import com.google.gson.Gson;
import dev.weft.cli.common.Console;
import dev.weft.config.SealedText;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** How far {@code weft roll} has come. Each step is noted in the cluster's folder before it is taken, so that another run can go on from there. */
final class RollNotes {
    private static final String FILE = "roll.notes";
    private static final SealedText FORMAT = new SealedText(1, _ -> false);

    /** A run that comes later than this is taken for another deploy. To roll a machine twice only costs time. */
    private static final Duration KEPT = Duration.ofHours(1);

    /**
     * @param atMillis the time of the last step
     * @param away for each machine that the roll is at, the nodes that it is to take back. An operator has drained the others
     */
    private record Stored(String command, long atMillis, Set<String> done, Map<String, List<String>> away) {}

    private final Path dir;
    private final Path file;
    private final String command;
    private final InstantSource clock;
    private final Set<String> done = new TreeSet<>();
    private final Map<String, List<String>> away = new TreeMap<>();

    RollNotes(Path dir, String command, InstantSource clock) {
        this.command = command;
        this.clock = clock;
        this.dir = dir;
        file = dir.resolve(FILE);
        try {
            Stored stored = new Gson().fromJson(FORMAT.read(file), Stored.class);
            boolean isRecent =
                    Duration.ofMillis(clock.millis() - stored.atMillis).abs().compareTo(KEPT) < 0;
            if (isRecent && command.equals(stored.command)) {
                done.addAll(stored.done);
            } else if (!stored.done.isEmpty()) {
                Console.say("every machine is rolled, since the unfinished roll "
                        + (isRecent ? "had another command" : "is over an hour old"));
            }
            away.putAll(stored.away);
        } catch (NoSuchFileException _) {
            // No roll is under way.
        } catch (IOException e) {
            throw new UserError(
                    "cannot read " + file + " (" + e.getMessage() + "); delete it to roll every machine", e);
        }
    }

    Set<String> done() {
        return Set.copyOf(done);
    }

    Map<String, List<String>> away() {
        return new TreeMap<>(away);
    }

    /** The machines that an earlier run has left drained stay noted. */
    void beginAnew() {
        done.clear();
        save();
    }

    void leaves(String machine, List<String> nodes) {
        away.put(machine, nodes);
        save();
    }

    /** It has been taken back without its restart. */
    void stays(String machine) {
        away.remove(machine);
        save();
    }

    void isBack(String machine) {
        away.remove(machine);
        done.add(machine);
        save();
    }

    void end() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw RollTurn.unwritable(dir, e);
        }
    }

    private void save() {
        try {
            FORMAT.write(file, new Gson().toJson(new Stored(command, clock.millis(), done, away)));
        } catch (IOException e) {
            throw RollTurn.unwritable(dir, e);
        }
    }
}
