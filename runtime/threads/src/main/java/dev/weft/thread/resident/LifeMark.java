package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.change.StoredValue;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * A key beside an object that has moved while threads were in calls from it. It says that the object has not been deleted since the loan of some
 * term. It is in no backup, since no thread outlives a restore.
 *
 * <pre>
 * key   = "weft.life-mark" 0 object:bytes
 * state = version:u8(1) term:n
 * </pre>
 */
public final class LifeMark {
    /** No Java class can have this name. */
    private static final byte[] PREFIX = Ref.prefix("weft.life-mark");

    private static final int VERSION = 1;

    private LifeMark() {}

    public static boolean isOne(Ref key) {
        return key.startsWith(PREFIX);
    }

    public static Ref keyOf(Ref object) {
        Out key = new Out().raw(PREFIX, 0, PREFIX.length);
        object.write(key);
        return new Ref(key.toBytes());
    }

    public static byte[] stored(int term) {
        return StoredValue.of(new Out().u8(VERSION).varint(term).toBytes());
    }

    public static int termIn(In stored) {
        int version = stored.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException(
                    "a life mark has format " + version + ", but this Weft reads " + VERSION);
        }
        return stored.count();
    }
}
