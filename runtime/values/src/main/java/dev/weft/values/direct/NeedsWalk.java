package dev.weft.values.direct;

/** Ends an attempt at the short cut: the graph has something that only the general walk can handle. */
final class NeedsWalk extends RuntimeException {

    private static final long serialVersionUID = 1;

    NeedsWalk() {
        super(null, null, false, false);
    }

    static void unless(boolean condition) {
        if (!condition) {
            throw new NeedsWalk();
        }
    }
}
