package dev.weft.thread;

/** Makes endless recursion overflow in the application's code, and not halfway through a change of protocol state. */
final class Stacks {
    /** About 16 KB in compiled code, which is more than any path through the runtime needs. */
    private static final int DEPTH = 256;

    @SuppressWarnings("unused") // keeps the compiler from dropping the probe
    private static long sink;

    private Stacks() {}

    /** Throws {@link StackOverflowError} if little of the stack is left. */
    static void probe() {
        sink = descend(DEPTH, 1, 2, 3, 4, 5);
    }

    private static long descend(int depth, long a, long b, long c, long d, long e) {
        return depth == 0 ? a : descend(depth - 1, b, c, d, e, a + 1) + a + b + c + d + e;
    }
}
