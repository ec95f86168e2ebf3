package dev.weft.values;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where one thread has written in one object. No comparison finds a write that repeats another thread's. */
public final class Writes {
    final Set<String> fields = new HashSet<>();
    final BitSet indices = new BitSet();

    /** The keys of a map or set, or what was to be removed from a list or queue. */
    final List<@Nullable Object> keys = new ArrayList<>();

    /** Nothing is left of what the object held before. */
    boolean everywhere;

    public void field(String name) {
        fields.add(name);
    }

    /** Bounds that no state can have are about to fail the write. */
    public void range(int from, int to) {
        if (from >= 0 && from <= to && to <= ValueCodec.MAX_STATE_BYTES) {
            indices.set(from, to);
        }
    }

    public void key(@Nullable Object key) {
        keys.add(key);
    }

    public void everywhere() {
        everywhere = true;
    }
}
