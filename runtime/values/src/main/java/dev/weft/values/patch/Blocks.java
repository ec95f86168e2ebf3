package dev.weft.values.patch;

import dev.weft.values.codec.ArrayCodec;
import dev.weft.values.reflect.RawMemory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The blocks of an array of primitives that may have changed. Its elements are its head. */
final class Blocks extends Places {
    private static final int BLOCK_SHIFT = 8;
    private static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;
    private static final long FIRST_BYTE = RawMemory.firstElement(byte[].class);

    private final Shadow shadow;
    private final int length;
    private final int widthShift;
    private final long[] isDirty;
    private final IntArrayList dirty = new IntArrayList();

    private Blocks(Shadow shadow) {
        this.shadow = shadow;
        widthShift = Integer.numberOfTrailingZeros(((ArrayCodec) shadow.codec).width());
        length = shadow.headLength() >> widthShift;
        isDirty = new long[(shadow.headLength() >> BLOCK_SHIFT) / Long.SIZE + 1];
    }

    static @Nullable Blocks maybeOf(Shadow shadow) {
        return shadow.headLength() > 4 * BLOCK_BYTES ? new Blocks(shadow) : null;
    }

    @Override
    public void accept(int index) {
        if (index >= 0 && index < length) {
            mark(index << widthShift >> BLOCK_SHIFT);
        }
    }

    private void mark(int block) {
        if ((isDirty[block >> 6] & 1L << block) == 0) {
            isDirty[block >> 6] |= 1L << block;
            dirty.add(block);
        }
    }

    /** The receiver can only be an atomic array. */
    @Override
    boolean note(Change.Call call) {
        accept(call.index());
        return call.change() == Change.INDEX;
    }

    @Override
    void noteRange(int from, int to) {
        int end = Math.clamp(to, 0, length) << widthShift;
        for (int at = Math.clamp(from, 0, length) << widthShift; at < end; at = (at | (BLOCK_BYTES - 1)) + 1) {
            mark(at >> BLOCK_SHIFT);
        }
    }

    @Override
    boolean look(Findings findings) {
        byte[] live = new byte[BLOCK_BYTES];
        for (int i = 0; i < dirty.size(); i++) {
            compare(shadow, dirty.getInt(i) << BLOCK_SHIFT, live, findings);
        }
        return true;
    }

    static void lookAtAll(Shadow shadow, Findings findings) {
        byte[] live = new byte[Math.min(shadow.headLength(), 32 * BLOCK_BYTES)];
        for (int at = 0; at < shadow.headLength(); at += live.length) {
            compare(shadow, at, live, findings);
        }
    }

    private static void compare(Shadow shadow, int at, byte[] live, Findings findings) {
        int count = Math.min(live.length, shadow.headLength() - at);
        RawMemory.copy(shadow.value, RawMemory.firstElement(shadow.value.getClass()) + at, live, FIRST_BYTE, count);
        findings.head(shadow, at, count, live, 0, count);
    }

    @Override
    void adopt() {
        dirty.forEach(block -> isDirty[block >> 6] = 0);
        dirty.clear();
    }
}
