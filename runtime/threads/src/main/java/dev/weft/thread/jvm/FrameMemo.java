package dev.weft.thread.jvm;

import dev.weft.loop.ThreadMemo;

/**
 * What threads have found out about their innermost frames, so that a library's inner loops need not look the frame up. A thread's
 * notes are forgotten whenever it gets another innermost frame, or becomes a logical thread.
 */
public final class FrameMemo {
    private static final ThreadMemo EXPOSED = new ThreadMemo();
    private static final ThreadMemo IN_NO_FRAME = new ThreadMemo();

    private FrameMemo() {}

    /** True only if the calling thread has no frame, or an exposed one. */
    public static boolean isExposed() {
        return EXPOSED.has(0);
    }

    /** True only if the calling thread has no frame. */
    public static boolean isInNoFrame() {
        return IN_NO_FRAME.has(0);
    }

    public static void note(boolean isExposed, boolean isInNoFrame) {
        if (isExposed) {
            EXPOSED.note(0);
        }
        if (isInNoFrame) {
            IN_NO_FRAME.note(0);
        }
    }

    public static void forget(Thread thread) {
        EXPOSED.forget(thread);
        IN_NO_FRAME.forget(thread);
    }
}
