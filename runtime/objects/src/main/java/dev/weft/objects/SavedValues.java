package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.Ending.Kind;
import dev.weft.values.Values;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Saves the task, the steps and the outcome of a submission by the rules of state, so that they outlast edits of their classes. */
final class SavedValues {
    private final Values values;

    SavedValues(Values values) {
        this.values = values;
    }

    /** @param what names the value in a refusal */
    byte[] save(@Nullable Object value, String what) {
        if (value == null) {
            return Bytes.NONE;
        }
        Saved holder = new Saved();
        holder.value = Borrowed.unwrap(value);
        try {
            return values.save(holder);
        } catch (RefusedError e) {
            throw named(e, what);
        }
    }

    @Nullable
    Object load(byte[] state, String what) {
        Saved holder = new Saved();
        try {
            var _ = state.length > 0 && values.load(holder, state);
        } catch (RefusedError e) {
            throw named(e, what);
        }
        return holder.value;
    }

    private static RefusedError named(RefusedError refusal, String what) {
        String holder = Saved.class.getName();
        String message = String.valueOf(refusal.getMessage());
        RefusedError named = new RefusedError(
                message.contains(holder + ".value")
                        ? message.replace(holder + ".value", what)
                        : message.replace(holder, what));
        named.setStackTrace(refusal.getStackTrace());
        return named;
    }

    /** What cannot be saved becomes a refusal. */
    Ending returned(@Nullable Object result, String what) {
        try {
            return new Ending(Kind.RETURNED, save(result, what));
        } catch (RefusedError refusal) {
            return Ending.of(Kind.REFUSED, String.valueOf(refusal.getMessage()));
        }
    }

    Ending threw(Throwable thrown) {
        try {
            return new Ending(
                    Kind.THREW,
                    save(thrown, "the exception " + thrown.getClass().getName()));
        } catch (RefusedError refusal) {
            return Ending.of(Kind.REFUSED, refusal.getMessage() + " It was: " + thrown);
        }
    }

    /** A copy of what was returned or, for any other kind, thrown. */
    @Nullable
    Object open(Ending ending, String what) {
        return switch (ending.kind()) {
            case RETURNED, THREW -> load(ending.bytes(), what);
            case FAILED -> new ThreadFailedError(ending.message());
            case INTERRUPTED -> new InterruptedException(ending.message());
            case REFUSED -> new RefusedError(ending.message());
        };
    }
}
