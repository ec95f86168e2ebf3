package dev.weft;

/** The logical thread was declared dead. The message names the node and the reason. */
public final class ThreadFailedError extends Error {
    private static final long serialVersionUID = 1;

    /** Creates the error with a message that names the node and the reason. */
    public ThreadFailedError(String message) {
        super(message);
    }

    /** The runtime leaves out the trace of an error that no code of the application can see. */
    @SuppressWarnings("unused")
    private ThreadFailedError(String message, boolean hasTrace) {
        super(message, null, true, hasTrace);
    }
}
