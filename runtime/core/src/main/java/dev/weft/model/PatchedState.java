package dev.weft.model;

import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A large state that has grown by patches, which are only appended. Each instance stays as it is, and the next shares its bytes, so to
 * append costs only the patch. Its readers may be any threads, but only one at a time may append.
 */
public final class PatchedState {
    /** The first byte of a state that has patches, in place of its graph's version. */
    public static final byte FORMAT = 4;

    /** A smaller state is written whole about as quickly, and so gets no patches. */
    public static final int LEAST_BYTES = 16 << 10;

    private final byte[] base;

    /** It may go on with later instances' patches. */
    private final Out shared;

    private final byte[] patches;
    private final int patchBytes;
    private volatile byte @Nullable [] joined;

    private PatchedState(byte[] base, Out shared) {
        this.base = base;
        this.shared = shared;
        patches = shared.array();
        patchBytes = shared.size();
    }

    /** That state, as it is. */
    public static PatchedState of(byte[] base) {
        return new PatchedState(base, Out.holding(Bytes.NONE));
    }

    public PatchedState with(byte[] patch) {
        if (patch.length == 0) {
            return this;
        }
        Out next = shared.size() == patchBytes ? shared : Out.holding(Arrays.copyOf(patches, patchBytes));
        return new PatchedState(base, next.raw(patch, 0, patch.length));
    }

    /** The state that was last written or read whole. */
    public byte[] base() {
        return base;
    }

    public int length() {
        return base.length + patchBytes;
    }

    /** The first byte once that patch is appended, which may be empty. */
    public byte firstByteWith(byte[] patch) {
        return patchBytes == 0 && patch.length == 0 ? base[0] : FORMAT;
    }

    /** What {@code with(patch).bytes()} would give. Any thread may call it. */
    public byte[] bytesWith(byte[] patch) {
        byte[] all = Arrays.copyOf(base, length() + patch.length);
        all[0] = firstByteWith(patch);
        System.arraycopy(patches, 0, all, base.length, patchBytes);
        System.arraycopy(patch, 0, all, length(), patch.length);
        return all;
    }

    /** All of it in one array, which takes a copy the first time. */
    public byte[] bytes() {
        byte[] all = patchBytes == 0 ? base : joined;
        if (all == null) {
            all = bytesWith(Bytes.NONE);
            joined = all;
        }
        return all;
    }
}
