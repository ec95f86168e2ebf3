package dev.weft.wire;

import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lends a buffer in which to make an array of unknown size. Any thread may use it: one that finds the buffer taken gets
 * a new one, and so does the next after one that never finishes.
 */
public final class Scratch {
    private static final int FIRST_BYTES = 512;
    private static final int SMALL_BYTES = 16 << 10;

    private final AtomicReference<@Nullable Out> small = new AtomicReference<>();

    /** Saves growing it again, until the collector wants the memory. */
    private final AtomicReference<@Nullable SoftReference<Out>> large = new AtomicReference<>();

    /** An empty buffer. */
    public Out take() {
        Out out = small.getAndSet(null);
        if (out == null) {
            SoftReference<Out> kept = large.getAndSet(null);
            out = kept == null ? null : kept.get();
        }
        return out == null ? new Out(FIRST_BYTES) : out;
    }

    /** Returns what was written, and takes the buffer back. */
    public byte[] finish(Out out) {
        byte[] bytes = out.toBytes();
        giveBack(out);
        return bytes;
    }

    public void giveBack(Out out) {
        out.truncate(0);
        if (out.array().length <= SMALL_BYTES) {
            small.setRelease(out);
        } else {
            large.set(new SoftReference<>(out));
        }
    }
}
