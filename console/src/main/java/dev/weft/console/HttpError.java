package dev.weft.console;

/** Ends a request with this status. The message names the cause and the fix, and goes to the caller. */
final class HttpError extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int status;

    HttpError(int status, String message) {
        super(message);
        this.status = status;
    }

    HttpError(int status, String message, Throwable cause) {
        super(message, cause);
        this.status = status;
    }
}
