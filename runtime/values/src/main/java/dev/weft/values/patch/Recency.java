package dev.weft.values.patch;

import dev.weft.jdk.JdkField;
import dev.weft.values.reflect.FieldSlot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The maps that are kept in order of use. A mere look-up changes one, even from inside the JDK, so each save asks for its count of changes. */
final class Recency {
    private static final FieldSlot IS_BY_USE = FieldSlot.of(JdkField.LINKED_MAP_ACCESS_ORDER);
    private static final FieldSlot CHANGES = FieldSlot.of(JdkField.HASH_MAP_MOD_COUNT);

    private final Shadows shadows;
    private final List<Counts> maps = new ArrayList<>();

    /** Those of the maps that the last patch has added. */
    private final List<Counts> added = new ArrayList<>();

    private static final class Counts {
        final Shadow shadow;
        int stored;
        int prepared;

        Counts(Shadow shadow) {
            this.shadow = shadow;
            stored = (int) CHANGES.bits(shadow.value);
            prepared = stored;
        }
    }

    Recency(Shadows shadows) {
        this.shadows = shadows;
    }

    private static boolean isByUse(Shadow shadow) {
        return IS_BY_USE.isOf(shadow.value) && IS_BY_USE.bits(shadow.value) != 0;
    }

    /** Such a map gets its rows when it is written, since no report comes before its next change. */
    @Nullable
    Rows maybeRows(Shadow shadow, @Nullable Object[] live) {
        return isByUse(shadow) ? Rows.maybeOf(shadow, live, shadows.codecs) : null;
    }

    /** The object has just been written for the first time. */
    void written(Shadow shadow) {
        if (isByUse(shadow)) {
            shadow.setParts(shadow.parts, maybeRows(shadow, shadow.parts));
            added.add(new Counts(shadow));
        }
    }

    void touchReordered() {
        added.clear();
        for (Counts map : maps) {
            map.prepared = (int) CHANGES.bits(map.shadow.value);
            int moves = map.prepared - map.stored;
            if (moves > 0 && map.shadow.places instanceof LinkedRows rows) {
                shadows.touch(map.shadow);
                rows.noteMovesToEnd(moves);
            } else if (moves != 0) {
                shadows.touchWhole(map.shadow);
            }
        }
    }

    void adopt() {
        maps.forEach(map -> map.stored = map.prepared);
        maps.addAll(added);
        added.clear();
    }
}
