package dev.weft.timers;

import dev.weft.model.Ref;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * A wake-up as it is stored: a key with an empty state, in its object's shard. All that it says is in the key, so listing
 * a shard's keys finds what is due, and no value is read.
 *
 * <pre>
 * key = "weft.wake-up" 0 version:u8(1) dueMillis:i64 thread:string id:i64 object:bytes
 * </pre>
 */
public record WakeUpKey(Ref object, WakeUp wakeUp) {
    /** No Java class can have this name. */
    private static final String TYPE = "weft.wake-up";

    private static final int VERSION = 1;

    /** The key that is only the prefix. A shard has it before any wake-up, and one that lacks it is never listed. */
    public static final Ref FLAG = Ref.of(TYPE, "");

    /** Whether the key is a wake-up's or the {@link #FLAG}, and so no object's. */
    public static boolean isOne(Ref key) {
        return key.startsWith(FLAG.bytes());
    }

    /** Reads any such key but the flag. */
    public static WakeUpKey of(Ref key) {
        In in = new In(key.bytes());
        in.skip(FLAG.bytes().length);
        int version = in.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException("a timer's wake-up has format " + version + ", and this Weft reads "
                    + VERSION + "; use the Weft that wrote it, or a later one");
        }
        WakeUp wakeUp = readWakeUp(in);
        return new WakeUpKey(Ref.read(in), wakeUp);
    }

    public Ref toRef() {
        Out out = new Out().raw(FLAG.bytes(), 0, FLAG.bytes().length).u8(VERSION);
        write(wakeUp, out);
        object.write(out);
        return new Ref(out.toBytes());
    }

    public static WakeUp readWakeUp(In in) {
        return new WakeUp(in.i64(), in.string(), in.i64());
    }

    public static void write(WakeUp wakeUp, Out out) {
        out.i64(wakeUp.dueMillis()).string(wakeUp.thread()).i64(wakeUp.id());
    }
}
