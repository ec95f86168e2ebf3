package dev.weft.thread.state;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.thread.change.Decision;
import dev.weft.thread.message.CallChain;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a transaction, as a member knows it. This is a lazy part of a {@link ThreadSegment}, and is null for a thread that is in
 * none. It travels with the head, so it is current only where that is. The segment's own thread uses it without the lock.
 */
public final class Transaction {
    /** The most shared objects that one transaction may use. */
    public static final int MAX_OBJECTS = 10_000;

    /** The most that the states of the objects that it changes may take together. */
    public static final long MAX_BYTES = 64 << 20;

    public static final int NO_SHARD = -1;

    private static final String CUT_HOOK = "The transaction is undone, because a deadlock ended the @OnLoad hook of ";

    /** The order is part of the wire format. */
    private enum State {
        OPEN,
        /** It may go on, but will be undone. */
        DOOMED,
        /** It is the youngest in a cycle of waits, so it may use no more objects, and runs again. */
        RESTARTING,
        /** Its decision may have been written, so only that can say how it ends. */
        COMMITTING,
        /** A decisive call has thrown. Each object is undone as the thread leaves it, so it may use no more. */
        UNDOING
    }

    private static final State[] STATES = State.values();

    /** The first attempt's number. Numbers rise with the time, so of two transactions the younger has the greater. */
    public final long birth;

    public final long attempt;

    /** How many attempts came before. */
    public final int repeats;

    private State state = State.OPEN;

    /** Why it is doomed, or empty. */
    private String refusal = "";

    private boolean suspended;
    private int decisionShard = NO_SHARD;
    private int objects;
    private long bytes;

    /** The origin has chosen the decision's shard, since it expects a busy object there. */
    private boolean expectsBusyShard;

    /** The shard of its latest object, once it has found that or an earlier one busy. Deciding there frees them all soonest. */
    private int busyShard = NO_SHARD;

    /** The depth of a last call that is on its way to its object, or 0. */
    private int lastCallDepth;

    private boolean isLastCallDecisive;

    /** On the origin of one with an ID: gives that its intent, for a result. */
    private @Nullable Consumer<byte[]> idRecorder;

    /** Objects that have an intent. Returns and last calls take these along, so whoever can commit has them all. */
    private final List<Ref> changed = new ArrayList<>();

    private Transaction(long birth, long attempt, int repeats) {
        this.birth = birth;
        this.attempt = attempt;
        this.repeats = repeats;
    }

    // Beginning and ending, under the lock

    /** On the origin, whose call chain is empty. */
    public static Transaction begin(ThreadSegment segment, long attempt, @Nullable Transaction last) {
        Transaction begun = last == null
                ? new Transaction(attempt, attempt, 0)
                : new Transaction(last.birth, attempt, last.repeats + 1);
        segment.transaction = begun;
        segment.callChain().push(segment.member(), 0);
        segment.callChain().keep(1);
        return begun;
    }

    /** The segment's share in its transaction is over. */
    public static void leave(ThreadSegment segment) {
        segment.transaction = null;
        segment.contended = 0;
        segment.callChain().keep(0);
        segment.callChain().truncate(0);
    }

    // Travelling, under the lock

    /** A return takes the call chain along too, since the monitors that the call has taken stay in it. */
    public byte[] depart(ThreadSegment segment, boolean returning) {
        Out out = new Out(returning ? 384 : 32)
                .varint(birth)
                .varint(attempt - birth)
                .varint(repeats);
        out.u8(state.ordinal()).string(refusal).bool(suspended);
        out.varint(decisionShard + 1L)
                .varint(objects)
                .varint(bytes)
                .varint(segment.callChain().kept());
        out.bool(expectsBusyShard).varint(busyShard + 1L).varint(lastCallDepth).bool(isLastCallDecisive);
        if (returning) {
            segment.callChain().write(out);
        }
        if (returning || lastCallDepth != 0) {
            changed.forEach(ref -> ref.write(out));
            changed.clear();
        }
        return out.toBytes();
    }

    static Transaction arrive(ThreadSegment segment, In in, boolean returning) {
        long birth = in.varint();
        long attempt = birth + in.varint();
        int repeats = in.count();
        Transaction known = segment.transaction;
        Transaction part = known != null && known.attempt == attempt ? known : new Transaction(birth, attempt, repeats);
        part.state = STATES[in.u8()];
        part.refusal = in.string();
        part.suspended = in.bool();
        part.decisionShard = in.count() - 1;
        part.objects = in.count();
        part.bytes = in.varint();
        int kept = in.count();
        part.expectsBusyShard = in.bool();
        part.busyShard = in.count() - 1;
        part.lastCallDepth = in.count();
        part.isLastCallDecisive = in.bool();
        if (returning) {
            CallChain brought = CallChain.read(in);
            for (int i = segment.callChain().kept(); i < kept; i++) {
                segment.callChain().push(brought.member(i), brought.monitor(i));
            }
            if (part.isCommitting() || part.isUndoing()) {
                LongSet held = new LongOpenHashSet(brought.monitors());
                segment.callChain().dropHolds(monitor -> !held.contains(monitor));
            }
        }
        while (in.remaining() > 0) {
            part.changed.add(Ref.read(in));
        }
        segment.callChain().keep(kept);
        return part;
    }

    // What belongs to it

    /** The segment's transaction, unless the code that runs is a load's or a save's, which is no part of it. */
    public static @Nullable Transaction activeIn(@Nullable ThreadSegment segment) {
        Transaction part = segment == null || segment.isInsideLoad() ? null : segment.transaction;
        return part == null || part.suspended ? null : part;
    }

    /** Whether the thread is in a load that its transaction has led to, whose writes a restart would not undo. */
    public static boolean isSuspendedIn(ThreadSegment segment) {
        Transaction part = segment.transaction;
        return part != null && part.suspended;
    }

    /** Runs an object's load, with its hook, outside the transaction. */
    public <T> T reload(ResidentObject resident, Supplier<T> load) {
        boolean wasSuspended = suspended;
        KeptHold hold = resident.holder() == resident.maker() ? resident.kept() : null;
        suspended = true;
        if (hold != null) {
            hold.reloading = true;
        }
        try {
            return load.get();
        } finally {
            suspended = wasSuspended;
            if (hold != null) {
                hold.reloading = false;
            }
        }
    }

    /** Comes before it takes one more object's monitor. */
    public void countObject(Ref ref) {
        if (objects == MAX_OBJECTS) {
            throw refuse("A transaction may use at most " + MAX_OBJECTS + " shared objects, and " + ref
                    + " would be one more, so it is undone. Split the work into smaller transactions.");
        }
        objects++;
    }

    /** Comes before it writes an intent, by which its changed states grow that much. */
    public void countBytes(Ref ref, long more) {
        if (bytes + more > MAX_BYTES) {
            throw refuse(
                    "The objects that a transaction changes may take at most " + (MAX_BYTES >> 20) + " MB, and with "
                            + ref + " they take more, so it is undone. Split the work into smaller transactions.");
        }
        bytes += more;
    }

    /** The size of its states: those that it has changed, or all if each were like this one. */
    public long likelyBytes(int stateLength) {
        return Math.max(bytes, (long) objects * stateLength);
    }

    /** The object gets its first intent. */
    public void addChanged(ResidentObject resident) {
        preferToDecideIn(resident.shard);
        changed.add(resident.ref);
    }

    /** Intents name the decision's shard, so the first choice stands. */
    public void preferToDecideIn(int shard) {
        decisionShard = decisionShard == NO_SHARD ? shard : decisionShard;
    }

    /** On the origin, before the body. The shard may be {@link #NO_SHARD}. */
    public void expectBusy(int shard) {
        expectsBusyShard = shard != NO_SHARD;
        preferToDecideIn(shard);
    }

    /** It is about to take the monitor. Where the decision is, even a busy object is mostly free. */
    public void taking(ResidentObject resident) {
        if (busyShard != NO_SHARD || resident.holder != null || (expectsBusyShard && resident.shard == decisionShard)) {
            busyShard = resident.shard;
        }
    }

    public void recordIdBy(Consumer<byte[]> recorder) {
        idRecorder = recorder;
    }

    public @Nullable Consumer<byte[]> idRecorder() {
        return idRecorder;
    }

    public int busyShard() {
        return busyShard;
    }

    /** The method call of that depth, which is about to be made, is of this kind. */
    public void announce(int depth, CallKind kind) {
        lastCallDepth = kind == CallKind.ORDINARY ? 0 : depth;
        isLastCallDecisive = kind == CallKind.DECISIVE;
    }

    /** The kind of the method call of that depth, which has come to its object. It says so once. */
    public CallKind takeKind(int depth) {
        if (depth != lastCallDepth) {
            return CallKind.ORDINARY;
        }
        lastCallDepth = 0;
        return isLastCallDecisive ? CallKind.DECISIVE : CallKind.LAST;
    }

    /** Complete only in the body itself or in a last call, while that has no call open. */
    public List<Ref> changed() {
        return changed;
    }

    /** Of a transaction that has changed something. */
    public Decision decision(ThreadSegment segment) {
        return new Decision(decisionShard, segment.id.origin(), attempt);
    }

    // How it will end

    /** It is undone whatever its body does. If that returns, the caller gets a refusal with the first such message. */
    public void doom(String why) {
        if (state == State.OPEN) {
            state = State.DOOMED;
            refusal = why;
        }
    }

    /** Its own writes cannot be undone alone. */
    public void innerThrew(Throwable thrown) {
        doom("The transaction is undone, because a " + thrown.getClass().getName()
                + " left a transaction inside it. Let that exception pass, or catch it in the inner one.");
    }

    /** The error for code that is in a shared call or monitor, but in no transaction. */
    public static RefusedError cannotBegin() {
        return new RefusedError(
                "A transaction cannot begin inside a call on a shared object or under its monitor, since that could not be undone with it. Put Weft.atomically around the outermost call, or give that method @Atomic.");
    }

    /** Dooms it, and returns the error to throw. */
    public RefusedError refuse(String why) {
        doom(why);
        return new RefusedError(why);
    }

    /** Under the lock, while the thread waits. */
    public void restart() {
        state = State.RESTARTING;
    }

    /** A load hook has ended. If a restart has made its calls throw, what it did before stays, so the caller must hear of that. */
    public void hookEnded(Ref ref) {
        if (isRestarting()) {
            refusal = CUT_HOOK + ref + ", and every other transaction in it was in a hook too. What the hook had done"
                    + " stays, as after any exception. Use that object once before the transaction, or let its hook take no other monitor.";
        }
    }

    /** Comes before it runs again. */
    public void refuseIfHookWasCut() {
        if (refusal.startsWith(CUT_HOOK)) {
            throw new RefusedError(refusal);
        }
    }

    public boolean isRestarting() {
        return state == State.RESTARTING;
    }

    public void refuseIfRestarting() {
        if (isRestarting()) {
            throw new RefusedError("This transaction was in a cycle of threads that wait for each other's monitors."
                    + " It is undone, and runs again once its body has ended.");
        }
    }

    public boolean isOpen() {
        return state == State.OPEN;
    }

    /** Throws if it must be undone. */
    public void requireSound() {
        refuseIfRestarting();
        if (state == State.DOOMED || state == State.UNDOING) {
            throw new RefusedError(refusal);
        }
    }

    public void beginUndoing() {
        state = State.UNDOING;
        refusal = "The transaction is undone already, because its last call has thrown.";
    }

    public boolean isUndoing() {
        return state == State.UNDOING;
    }

    public void beginCommit() {
        state = State.COMMITTING;
    }

    public boolean isCommitting() {
        return state == State.COMMITTING;
    }
}
