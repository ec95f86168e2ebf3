package dev.weft.values.undo;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.reflect.FieldSlot;
import org.jspecify.annotations.Nullable;

/** A saved field of a shared class, with its bit in the masks that the thread runtime keeps. */
final class BodyField {
    final FieldSlot slot;
    final long bit;
    private volatile @Nullable Boolean fixed;

    BodyField(FieldSlot slot, int index) {
        this.slot = slot;
        this.bit = 1L << index;
    }

    boolean isIn(long mask) {
        return (mask & bit) != 0;
    }

    /** Whether it holds the same object for life. */
    boolean isFixed() {
        Boolean known = fixed;
        if (known == null) {
            known = ClassFiles.isEffectivelyFinal(slot.field());
            fixed = known;
        }
        return known;
    }
}
