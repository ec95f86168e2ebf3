package dev.weft.thread.change;

import dev.weft.model.Ref;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The keys that transactions store beside the objects, and their states.
 *
 * <pre>
 * "weft.transaction-key" 0                       the flag; empty
 * "weft.transaction-key" 0 "d" decision          version:u8(1) ref*                 the objects that the transaction changed
 * "weft.transaction-key" 0 "i" id                version:u8(1) millis:i64 result    when it committed, and what it returned
 *                                                version:u8(2) millis:i64 submission:string acceptedMillis:i64 result
 * </pre>
 */
public final class TransactionKeys {
    /** No Java class can have this name. */
    private static final String TYPE = "weft.transaction-key";

    /** A shard has this before any decision or ID, and one that lacks it is never searched for them. */
    public static final Ref FLAG = Ref.of(TYPE, "");

    private static final byte[] DECISIONS = Ref.of(TYPE, "d").bytes();
    private static final byte[] IDS = Ref.of(TYPE, "i").bytes();
    private static final int VERSION = 1;
    private static final int KEPT_VERSION = 2;
    private static final long ID_MILLIS = TimeUnit.HOURS.toMillis(24);

    private TransactionKeys() {}

    public static boolean isOne(Ref key) {
        return key.startsWith(FLAG.bytes());
    }

    // Decisions

    public static Ref keyOf(Decision decision) {
        Out out = new Out().raw(DECISIONS, 0, DECISIONS.length);
        decision.write(out);
        return new Ref(out.toBytes());
    }

    public static boolean isDecision(Ref key) {
        return key.startsWith(DECISIONS);
    }

    public static Decision decisionOf(Ref key) {
        return Decision.read(new In(key.bytes(), DECISIONS.length, key.bytes().length - DECISIONS.length));
    }

    public static byte[] decisionState(List<Ref> changed) {
        Out out = new Out().u8(VERSION);
        changed.forEach(ref -> ref.write(out));
        return out.toBytes();
    }

    public static List<Ref> changedObjects(byte[] decisionState) {
        In in = requireVersion(new In(decisionState), VERSION);
        List<Ref> changed = new ArrayList<>();
        while (in.remaining() > 0) {
            changed.add(Ref.read(in));
        }
        return changed;
    }

    // IDs

    /** The ID has the limits of an object's key. */
    public static Ref keyOf(String id) {
        return Ref.of(IDS, id);
    }

    public static boolean isId(Ref key) {
        return key.startsWith(IDS);
    }

    public static byte[] idState(long nowMillis, @Nullable IdKeeper keeper, byte[] result) {
        Out out = new Out().u8(keeper == null ? VERSION : KEPT_VERSION).i64(nowMillis);
        if (keeper != null) {
            keeper.write(out);
        }
        return out.raw(result, 0, result.length).toBytes();
    }

    /**
     * What an ID's state has before its result.
     *
     * @param keeper it counts past its time for as long as this one is known
     */
    public record Commit(long millis, @Nullable IdKeeper keeper) {
        public static Commit read(In idState) {
            boolean isKept = idState.array()[idState.position()] == KEPT_VERSION;
            long millis =
                    requireVersion(idState, isKept ? KEPT_VERSION : VERSION).i64();
            return new Commit(millis, isKept ? IdKeeper.read(idState) : null);
        }

        public boolean isOld(long nowMillis) {
            return nowMillis - millis > ID_MILLIS;
        }
    }

    static In requireVersion(In in, int known) {
        int version = in.u8();
        if (version != known) {
            throw new IllegalArgumentException("a transaction's record has format " + version + ", and this Weft reads "
                    + known + "; use the Weft that wrote it, or a later one");
        }
        return in;
    }
}
