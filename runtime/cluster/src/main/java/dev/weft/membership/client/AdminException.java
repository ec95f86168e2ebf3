package dev.weft.membership.client;

/** An operator's request failed. The message names the cause and the fix. */
public final class AdminException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public AdminException(String message) {
        super(message);
    }
}
