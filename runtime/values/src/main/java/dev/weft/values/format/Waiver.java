package dev.weft.values.format;

import java.util.function.Supplier;

/**
 * Lets a value be written that earlier releases saved and this one refuses. Such bytes are only compared, to tell whether an
 * object of theirs has changed. They are never stored.
 */
public final class Waiver {
    private static final ScopedValue<Waiver> CURRENT = ScopedValue.newInstance();

    private boolean used;

    /** For a writer that is about to refuse such a value: whether it must write it instead. */
    public static boolean waives() {
        if (CURRENT.isBound()) {
            CURRENT.get().used = true;
        }
        return CURRENT.isBound();
    }

    public <T> T during(Supplier<T> write) {
        return ScopedValue.where(CURRENT, this).call(write::get);
    }

    public boolean wasUsed() {
        return used;
    }
}
