package dev.weft.values.codec;

/** Tells a key that cannot be hashed from a call that has failed. */
public final class KeyFaults {
    private KeyFaults() {}

    /**
     * Throws it again unless the key is to blame, as one is that has come to hold itself. Only the runtime's own overflow, of
     * nested calls, has a message.
     */
    public static void requireOwn(Throwable thrown) {
        if (thrown instanceof StackOverflowError nested && nested.getMessage() != null) {
            throw nested;
        }
    }
}
