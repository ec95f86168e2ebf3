package dev.weft.local;

import java.util.function.Supplier;

/** A failure that the user can mend. The message names the cause and the fix, and is shown without a stack trace. */
public final class UserError extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }

    /** Runs a step that checks the user's input, and whose IllegalArgumentException is written for the user. */
    public static <T> T ifRefused(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
