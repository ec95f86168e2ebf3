package dev.weft.values.format;

import dev.weft.RefusedError;
import org.jspecify.annotations.Nullable;

/**
 * Says why a value cannot be written or read, and what the user can do about it. The walk over the graph catches it, adds
 * the path to the value, and throws a {@link RefusedError} instead.
 */
public final class ValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ValueException(String reason) {
        this(reason, null);
    }

    public ValueException(String reason, @Nullable Throwable cause) {
        super(reason, cause, false, false);
    }

    public RefusedError refusal(String subject) {
        RefusedError error = new RefusedError(subject + ": " + getMessage());
        error.initCause(getCause());
        return error;
    }
}
