package dev.weft;

/**
 * Weft refused code or a value that would not behave as in one process. The message gives the cause and the fix.
 *
 * <p>A refused release, or a refused result of a {@code synchronized} method, undoes that hold. What the call had
 * released before, as by leaving a {@code synchronized} block, stays saved.
 */
public final class RefusedError extends Error {
    private static final long serialVersionUID = 1;

    /** Creates the error with a message that gives the class, the cause and the fix. */
    public RefusedError(String message) {
        super(message);
    }
}
