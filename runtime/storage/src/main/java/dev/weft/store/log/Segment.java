package dev.weft.store.log;

import dev.weft.store.disk.Disk;
import java.io.IOException;
import java.util.regex.Pattern;

/** One file of the log. */
final class Segment {
    private static final String PREFIX = "log-";

    /** Exactly the names that {@link #name(long)} gives. Any other file is not the log's. */
    private static final Pattern NAME = Pattern.compile(PREFIX + "([1-9][0-9]{0,6})?[0-9]{10}");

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
                .filter(NAME.asMatchPredicate())
                .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
                .sorted()
                .toArray();
    }
}
