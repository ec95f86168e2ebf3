package dev.weft.thread.jvm;

import dev.weft.thread.base.Limits;

/** Makes endless recursion overflow in the application's code, and not halfway through a change of protocol state. */
public final class StackLimits {
    /** About 16 KB in compiled code, which is more than any path through the runtime needs. */
    private static final int DEPTH = 256;

    @SuppressWarnings("unused") // keeps the compiler from dropping the probe
    private static long sink;

    private StackLimits() {}

    /** Throws {@link StackOverflowError} if little of the stack is left. */
    public static void probe() {
        sink = descend(DEPTH, 1, 2, 3, 4, 5);
    }

    /**
     * A virtual thread that parks moves its frames to the heap, where nothing else bounds them. Walking them is slow,
     * so this is for once in many steps.
     */
    public static void limit() {
        if (Thread.currentThread().isVirtual()
                && StackWalker.getInstance()
                        .walk(frames -> frames.skip(Limits.STACK_FRAMES).findAny())
                        .isPresent()) {
            throw new StackOverflowError("over " + Limits.STACK_FRAMES + " nested methods in one process");
        }
    }

    private static long descend(int depth, long a, long b, long c, long d, long e) {
        return depth == 0 ? a : descend(depth - 1, b, c, d, e, a + 1) + a + b + c + d + e;
    }
}
