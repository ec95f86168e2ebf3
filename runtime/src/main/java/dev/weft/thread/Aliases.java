package dev.weft.thread;

import java.util.ArrayList;
import java.util.List;

/** The values that a call has picked up without the monitor after a save, and that may lead into its object's state. */
final class Aliases {
    private static final int MOST = 4_096;

    /** A loop picks up the same few values again and again. */
    private static final int RECENT = 8;

    final List<Object> values = new ArrayList<>();

    /** False if there are too many to keep. */
    boolean add(Object value) {
        for (int i = Math.max(0, values.size() - RECENT); i < values.size(); i++) {
            if (values.get(i) == value) {
                return true;
            }
        }
        return values.size() < MOST && values.add(value);
    }
}
