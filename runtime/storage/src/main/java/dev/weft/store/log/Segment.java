package dev.weft.store.log;

import dev.weft.store.disk.Disk;
import java.io.IOException;

/** One file of the log. */
final class Segment {
    private static final String PREFIX = "log-";

    final long number;

    /** The file's length. */
    long size;

    /** Where its next frame goes. */
    long offset;

    /** The log position after its last durable frame. */
    long end;

    /** False if it has an old format, or once a write to it may have failed. */
    boolean reusable = true;

    Segment(long number, long size) {
        this.number = number;
        this.size = size;
    }

    String name() {
        return name(number);
    }

    static String name(long number) {
        String digits = Long.toString(number);
        return PREFIX + "0".repeat(Math.max(0, 10 - digits.length())) + digits;
    }

    /** The numbers of the folder's segments, ascending. */
    static long[] list(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(name -> name.startsWith(PREFIX) && name.length() > PREFIX.length() && name.length() < 22)
                .map(name -> name.substring(PREFIX.length()))
                .filter(digits -> digits.chars().allMatch(c -> c >= '0' && c <= '9'))
                .mapToLong(Long::parseLong)
                .sorted()
                .toArray();
    }
}
