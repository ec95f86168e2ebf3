package dev.weft.thread.message;

import org.jspecify.annotations.Nullable;

/** What each one-byte tag of the wire stands for. A tag that is taken twice, or not at all, is a bug and throws. */
public final class TagTable<T> {
    private final @Nullable Object[] byTag = new Object[256];
    private final String kind;

    /** @param kind what the errors call the things that have these tags */
    public TagTable(String kind) {
        this.kind = kind;
    }

    public void put(int tag, T entry) {
        if (byTag[tag] != null) {
            throw new IllegalStateException(kind + " " + tag + " is registered twice");
        }
        byTag[tag] = entry;
    }

    @SuppressWarnings("unchecked") // only put fills the array
    public T get(int tag) {
        Object entry = byTag[tag];
        if (entry == null) {
            throw new IllegalArgumentException("unknown " + kind + " " + tag);
        }
        return (T) entry;
    }
}
