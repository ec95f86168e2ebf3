package dev.weft.check.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A fault as the judge needs to know it. In a file it is one line, which people and scripts can write too:
 * {@code START END EFFECT NAME... # remark}, with times in milliseconds since 1970 and {@code *} for every process.
 *
 * @param start microseconds on the {@link Clock}, from just before it was injected
 * @param end just after it was taken away, or its processes were started again
 */
public record Fault(long start, long end, Effect effect, List<String> targets, String remark) {
    public static final String FILE = "faults.txt";
    public static final String EVERYONE = "*";

    /** Begins the remark of a line that is no fault. The IDs follow of the threads that a drain has failed, and named as unable to move. */
    public static final String STAYED = "could not move: ";

    /** What a fault does to its targets. */
    public enum Effect {
        KILLED,
        /** Killed with their whole machine, or by a power cut. */
        POWERED_OFF,
        /** Killed, and started again on a disk that is empty, old or damaged. */
        DISK_CHANGED,
        PAUSED,
        /** Unable to exchange messages with the controllers. */
        CUT_OFF,
        /** Anything else that may cost them their membership, such as a bad link or disk. */
        DISTURBED,
        /** Given only a part of their time. That may make a signal late, and excuses nothing else. */
        SLOWED,
        /** Something that should make no difference, such as a jump of the wall clock. */
        HARMLESS;

        public boolean kills() {
            return this == KILLED || this == POWERED_OFF || this == DISK_CHANGED;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public boolean hits(String process) {
        return targets.contains(process) || targets.contains(EVERYONE);
    }

    /** Whether its targets are a whole zone, which its remark says. */
    public boolean isOfAZone() {
        return remark.startsWith("zone");
    }

    /** Whether it has restarted that node after a drain, which its remark says. */
    public boolean rolls(String node, long time) {
        return remark.equals("roll") && hits(node) && start <= time && time <= end;
    }

    public String toLine() {
        return "%d %d %s %s # %s"
                .formatted(start / 1_000, Math.ceilDiv(end, 1_000), effect.word(), String.join(" ", targets), remark);
    }

    /** The faults in every {@link #FILE} under a folder. */
    public static List<Fault> under(Path folder) throws IOException {
        List<Fault> faults = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(path -> path.endsWith(FILE)).toList()) {
                for (String line :
                        Files.readString(file).replace("\uFEFF", "").lines().toList()) {
                    if (!line.isBlank() && !line.strip().startsWith("#")) {
                        faults.add(parse(line, file));
                    }
                }
            }
        }
        faults.sort(Comparator.comparingLong(Fault::start));
        return faults;
    }

    private static Fault parse(String line, Path file) throws IOException {
        String[] parts = line.split("#", 2);
        List<String> words = List.of(parts[0].strip().split("\\s+"));
        List<String> effects = Stream.of(Effect.values()).map(Effect::word).toList();
        if (words.size() < 4
                || !words.subList(0, 2).stream().allMatch(time -> time.matches("[0-9]{13}"))
                || words.get(0).compareTo(words.get(1)) > 0
                || !effects.contains(words.get(2))) {
            throw new IOException(file + ": cannot read \"" + line + "\". A fault is START END EFFECT NAME..., with"
                    + " times in milliseconds since 1970 and an effect out of " + effects);
        }
        return new Fault(
                Long.parseLong(words.get(0)) * 1_000,
                Long.parseLong(words.get(1)) * 1_000,
                Effect.values()[effects.indexOf(words.get(2))],
                words.subList(3, words.size()),
                parts.length > 1 ? parts[1].strip() : "");
    }
}
