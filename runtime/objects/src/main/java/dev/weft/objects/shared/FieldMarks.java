package dev.weft.objects.shared;

import dev.weft.model.Ref;
import dev.weft.thread.state.Frame;

/** Notes in a frame which of its body's fields have been used. */
public final class FieldMarks {
    /** Stands in for a frame in plain objects. Its masks are full, so nobody writes to it. */
    public static final Frame PLAIN = notingOnlyStores();

    static {
        PLAIN.written = -1;
    }

    private FieldMarks() {}

    /** As {@link #PLAIN}, but woven code marks in it the fields that it assigns. */
    static Frame notingOnlyStores() {
        Frame frame = new Frame(Ref.of("", ""));
        frame.reached = -1;
        frame.filled = -1;
        frame.readOnly = -1;
        frame.read = -1;
        frame.hasRead = true;
        frame.hasReadUnmarked = true;
        frame.keepsPart = true;
        frame.keepsValue = true;
        return frame;
    }

    /** A method begins to run in the frame. */
    static void met(Frame frame) {
        if (!frame.hasRead) {
            frame.hasRead = true;
        }
    }

    /** The frame has read a field that can change. The mask is 0 in code that takes a monitor. */
    public static void looked(Frame frame, long mask) {
        met(frame);
        if (mask == 0 && !frame.hasReadUnmarked) {
            frame.hasReadUnmarked = true;
        }
        if ((frame.read & mask) != mask) {
            frame.read |= mask;
        }
    }
}
