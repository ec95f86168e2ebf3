package dev.weft.values;

import dev.weft.RefusedError;
import org.jspecify.annotations.Nullable;

/** Why a value cannot be written or read, and the fix. The walk adds the path and makes it a refusal. */
final class Unfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unfit(String reason) {
        this(reason, null);
    }

    Unfit(String reason, @Nullable Throwable cause) {
        super(reason, cause, false, false);
    }

    RefusedError refusal(String subject) {
        RefusedError error = new RefusedError(subject + ": " + getMessage());
        error.initCause(getCause());
        return error;
    }
}
