package dev.weft.objects.shared;

import dev.weft.model.Ref;
import dev.weft.thread.state.Frame;

/** Notes in a frame which of its body's fields have been used. */
public final class FieldMarks {
    /** Stands in for a frame in plain objects. Its masks are full, so nobody writes to it. */
    public static final Frame PLAIN = new Frame(Ref.of("", ""));

    static {
        PLAIN.written = -1;
        PLAIN.reached = -1;
        PLAIN.filled = -1;
        PLAIN.glanced = -1;
        PLAIN.read = -1;
        PLAIN.hasRead = true;
        PLAIN.keepsPart = true;
    }

    private FieldMarks() {}

    /** The frame has read these fields, or with no mask has only met its object. */
    public static void looked(Frame frame, long mask) {
        if (!frame.hasRead) {
            frame.hasRead = true;
        }
        if ((frame.read & mask) != mask) {
            frame.read |= mask;
        }
    }
}
