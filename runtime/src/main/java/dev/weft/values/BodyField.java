package dev.weft.values;

import org.jspecify.annotations.Nullable;

/** A saved field of a shared class, with its bit in the masks that the thread runtime keeps. */
final class BodyField {
    final Slot slot;
    final long bit;
    private volatile @Nullable Boolean fixed;

    BodyField(Slot slot, int index) {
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
            known = ClassFiles.isEffectivelyFinal(slot.field);
            fixed = known;
        }
        return known;
    }
}
