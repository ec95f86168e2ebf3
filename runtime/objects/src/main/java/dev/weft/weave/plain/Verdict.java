package dev.weft.weave.plain;

import java.util.List;

/** What the proof says of one shared class. It is plain if nothing stands in the way. */
public record Verdict(String name, List<Reason> reasons) {
    /** A line that stands in the way, and what to write instead. The line is 0 if the class file does not tell it. */
    public record Reason(String file, int line, String why) {}

    public boolean isPlain() {
        return reasons.isEmpty();
    }
}
