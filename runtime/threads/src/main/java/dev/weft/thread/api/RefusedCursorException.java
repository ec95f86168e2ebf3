package dev.weft.thread.api;

/** No feed can go on from a cursor. The message is written for the user. */
public final class RefusedCursorException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RefusedCursorException(String cause) {
        super("The feed's cursor is refused, since " + cause
                + ". Discard all that the feed has given, and begin again with no cursor.");
    }
}
