package dev.weft.values.tracking;

/** A {@link StateIndex} cannot follow a change, and is of no further use. The state must be saved whole. */
final class StaleIndexException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StaleIndexException() {
        super(null, null, false, false);
    }

    /** Throws one unless the condition holds. */
    static void require(boolean condition) {
        if (!condition) {
            throw new StaleIndexException();
        }
    }
}
