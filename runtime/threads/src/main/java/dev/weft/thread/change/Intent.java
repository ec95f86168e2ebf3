package dev.weft.thread.change;

import dev.weft.model.Draft;
import dev.weft.model.PatchedState;
import dev.weft.store.delta.Delta;
import dev.weft.store.delta.Patch;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's change to one object, which counts only if its {@link Decision} is stored. Until the transaction is over, the object's
 * key holds this together with the last committed state.
 *
 * <pre>
 * intent = 0xFF before[1..] version:u8(1) before[0]? decision patch? length-of-before:i32
 * </pre>
 *
 * No state begins with that byte. The rest of the old state stays where it was, so the log's record of the change is small. The patch
 * makes the new state from the old one.
 */
public final class Intent {
    public static final byte FIRST_BYTE = (byte) 0xFF;
    private static final int VERSION = 1;

    private final Decision decision;
    private final byte @Nullable [] whole;

    // For a large state, which is then not copied.
    private final @Nullable PatchedState before;
    private final @Nullable Draft patch;

    /** @param after the object's new state, or null if it is deleted */
    public Intent(Decision decision, byte @Nullable [] after) {
        this(decision, after, null, null);
    }

    /** The new state is the committed one with that patch appended. */
    public Intent(Decision decision, PatchedState before, Draft patch) {
        this(decision, null, before, patch);
    }

    private Intent(Decision decision, byte @Nullable [] whole, @Nullable PatchedState before, @Nullable Draft patch) {
        this.decision = decision;
        this.whole = whole;
        this.before = before;
        this.patch = patch;
    }

    public Decision decision() {
        return decision;
    }

    /** The object's new state, or null if it is deleted. With a patch, this takes a copy. */
    public byte @Nullable [] after() {
        return before != null && patch != null ? before.bytesWith(patch.state()) : whole;
    }

    public boolean deletes() {
        return whole == null && patch == null;
    }

    /** Null if it has the new state whole. */
    public @Nullable Draft patch() {
        return patch;
    }

    /** The bytes that it keeps in the heap. */
    public int weight() {
        return patch != null ? patch.state().length : whole == null ? 0 : whole.length;
    }

    /** For one with a patch: what follows the old state in its stored form. */
    public byte[] endAfterState() {
        PatchedState old = Objects.requireNonNull(before);
        byte[] appended = Objects.requireNonNull(patch).state();
        Out out = new Out(appended.length + 128).u8(VERSION).u8(old.firstByteWith(Bytes.NONE));
        decision.write(out);
        byte[] steps = Patch.ofEnds(old.firstByteWith(appended), old.length(), appended);
        return out.raw(steps, 0, steps.length).i32(old.length()).toBytes();
    }

    public static boolean isOne(byte[] stored) {
        return stored.length > Integer.BYTES && stored[0] == FIRST_BYTE;
    }

    /** Whether an object's stored value with that first byte is an intent. */
    public static boolean beginsWith(int firstByte) {
        return firstByte == (FIRST_BYTE & 0xFF);
    }

    /** Whether the stored value that is about to be read is an intent. It reads nothing. */
    public static boolean isNext(In value) {
        return value.remaining() > 2 * Integer.BYTES && value.array()[value.position()] == FIRST_BYTE;
    }

    /** Its stored form, with the last committed state. That is null if the object does not exist. */
    public byte[] toBytes(byte @Nullable [] before) {
        byte[] old = before == null ? Bytes.NONE : before;
        Out out = new Out(old.length + 128).u8(FIRST_BYTE);
        if (before == null) {
            out.u8(VERSION);
        } else {
            out.raw(old, 1, old.length - 1).u8(VERSION).raw(old, 0, 1);
        }
        decision.write(out);
        byte[] after = after();
        if (after != null) {
            var _ = new Delta().write(old, 0, old.length, after, out.varint(after.length), Integer.MAX_VALUE);
        }
        return out.i32(old.length).toBytes();
    }

    /** The last committed state in a stored intent, or null if the object did not exist. */
    public static byte @Nullable [] before(byte[] stored) {
        int length = lengthBefore(stored);
        if (length == 0) {
            return null;
        }
        byte[] before = Arrays.copyOf(stored, length);
        before[0] = stored[length + 1];
        return before;
    }

    public static Intent read(byte[] stored) {
        In in = new In(stored, 0, stored.length - Integer.BYTES);
        in.skip(Math.max(1, lengthBefore(stored)));
        TransactionKeys.requireVersion(in, VERSION);
        byte[] before = before(stored);
        in.skip(before == null ? 0 : 1);
        Decision decision = Decision.read(in);
        return new Intent(
                decision,
                in.remaining() == 0 ? null : Patch.apply(before == null ? Bytes.NONE : before, in.raw(in.remaining())));
    }

    private static int lengthBefore(byte[] stored) {
        return Bytes.i32(stored, stored.length - Integer.BYTES);
    }
}
