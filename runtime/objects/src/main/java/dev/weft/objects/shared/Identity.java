package dev.weft.objects.shared;

import dev.weft.loop.SpinLock;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.SharedClasses;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.ResidentObject;
import dev.weft.values.codec.DeferredOrders;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.object.Reachable;
import dev.weft.values.patch.LargeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which shared object a Java instance stands for. Many instances may stand for one: any number of <em>handles</em>,
 * whose fields are blank, and on its owner the <em>body</em>, which has its state. A body that the runtime has dropped
 * acts as a handle.
 */
public final class Identity {
    /** One for all bodies, since it is held only for a moment, and most have no locks. */
    private static final SpinLock HOLDS = new SpinLock();

    private static final AtomicReferenceFieldUpdater<Identity, PartOwner> OWNER =
            AtomicReferenceFieldUpdater.newUpdater(Identity.class, PartOwner.class, "owner");

    private static final AtomicReferenceFieldUpdater<Identity, Rare> RARE =
            AtomicReferenceFieldUpdater.newUpdater(Identity.class, Rare.class, "rare");

    /** What the write barrier keeps for a body. Only the barrier looks inside. */
    public interface PartOwner {}

    public final SharedType type;
    public final Ref ref;

    /** Whether this handle is the receiver in a copy of a reference such as {@code this::method}. */
    private boolean isBoundToOwnMethod;

    /** Whether a thread has lent values from this body. Only that thread needs to see it. */
    private boolean hasLent;

    /** The instance itself if it was made as a body; null in a handle. */
    private @Nullable Object body;

    /** Whether its constructor is running. The first save follows it, and other threads cannot enter till then. */
    private volatile boolean constructing;

    /** Whether its load has given defaults to fields that the state lacked. */
    private boolean hasAddedFields;

    /** Whether the runtime has said that this body is no longer the live one. */
    private volatile boolean dropped;

    /** Whether code in this body has started a thread or a task. */
    private volatile boolean spawned;

    /** Whether a load gives its own transient fields values, so that it would not bring back a null, zero or false either. */
    private volatile boolean startsWithTransients;

    /** Some frame in this body. Threads race to set it, and each trusts it only if it is running there itself. */
    private @Nullable Frame cached;

    /** The state that the body was last written as or read from, and its objects in that. For the object's saver. */
    private byte @Nullable [] tableState;

    private @Nullable ObjectTable table;

    /** The table of the state that a transaction would go back to. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Committed(byte[] state, @Nullable ObjectTable table) {}

    /** The objects of a table, by identity. */
    private record Listed(ObjectTable table, Set<Object> objects) {}

    /** Null until the body's code has reached outside it. */
    private volatile @Nullable PartOwner owner;

    /** One hold of a {@link Lock}. */
    public record Hold(Lock lock, @Nullable ThreadId holder, Thread thread) {
        /** It runs none of the lock's own code. */
        boolean isLike(Hold other) {
            return lock == other.lock && thread == other.thread;
        }
    }

    /** Null unless it is a body that is plain. Once it is null in a body, it stays so. */
    private volatile @Nullable Admission admission;

    /** The object that relies on this body's being plain. Set under the loop lock. */
    private @Nullable ResidentObject plainIn;

    /** What few instances have. Each call makes a handle and most load a body, so those are kept small. */
    private static final class Rare {
        /** For reading only. */
        static final Rare NONE = new Rare();

        /** The class of the callback whose copy was read with this handle for its {@code this}; null for none. */
        @Nullable
        Class<?> callback;

        /** Null unless a method that still runs in it has deleted its object. */
        @Nullable
        Deletion deletion;

        /** Null unless the body has been read only to be looked at, and so is never the live one. */
        @Nullable
        ScratchCopy scratch;

        /** What its load has left to its first ordinary call; null for nothing. */
        volatile @Nullable DeferredOrders deferredOrders;

        /** Null until this body's code has used a cache of a plain object. */
        volatile @Nullable UsedCaches usedCaches;

        /** The thread that is loading this body, if it may run its methods meanwhile. It does so as on a plain object. */
        @Nullable
        Thread loader;

        @Nullable
        Committed committed;

        /** Null unless it is a plain body that has been saved with a large state. */
        @Nullable
        LargeState largeState;

        /** Made when a call beside a holder first asks. */
        @Nullable
        Listed listed;

        /** Those that were taken in this body's frames; null for none. Changed under {@link #HOLDS}. */
        volatile @Nullable List<Hold> holds;

        /** Those that this body's code has used, wherever they lie; null for none. A stamp has no owner, and is not saved. */
        volatile @Nullable Set<StampedLock> stampedLocks;

        volatile @Nullable Consumer<Identity> atEndOfPlain;
    }

    private volatile @Nullable Rare rare;

    public Identity(SharedType type, Ref ref) {
        this.type = type;
        this.ref = ref;
    }

    private Rare rareOrNone() {
        Rare parts = rare;
        return parts == null ? Rare.NONE : parts;
    }

    private Rare rare() {
        if (rare == null) {
            RARE.compareAndSet(this, null, new Rare());
        }
        return Objects.requireNonNull(rare);
    }

    public @Nullable DeferredOrders deferredOrders() {
        return rareOrNone().deferredOrders;
    }

    public void setDeferredOrders(@Nullable DeferredOrders orders) {
        if (orders != null || rare != null) {
            rare().deferredOrders = orders;
        }
    }

    /** Whether it is a body of a plain class, and has met nothing that the proof does not cover. */
    public boolean isPlain() {
        return admission != null;
    }

    /** As {@link #isPlain}. If it is, the code runs when that ends, before any unproved code does. */
    public boolean isPlainUntil(Consumer<Identity> atItsEnd) {
        rare().atEndOfPlain = atItsEnd;
        return isPlain();
    }

    @Nullable
    Admission admission() {
        return admission;
    }

    /** It is to be a live body. Call this before its constructor or its load, without the loop's lock. */
    public void beginPlain() {
        admission = type.maybeAdmission();
    }

    /** The body is finished, and no other thread has been in it. Returns whether it is plain. */
    public boolean keepPlain(ResidentObject resident) {
        plainIn = resident;
        return isPlain();
    }

    /** Code that is not proved is about to run in it. Other threads may be in it, and have so far kept to the rules. */
    void endPlain() {
        ResidentObject resident = plainIn;
        if (resident != null && resident.body() == body && resident.isPlain()) {
            FrameReports.endingPlain(resident);
        }
        admission = null;
        setLargeState(null);
        Consumer<Identity> owed = rareOrNone().atEndOfPlain;
        if (owed != null) {
            owed.accept(this);
        }
    }

    /** Null unless the value is a shared object. */
    public static @Nullable Identity of(@Nullable Object value) {
        return value instanceof SharedObject shared ? shared.weft$identity() : null;
    }

    public static Identity require(Object value) {
        Identity identity = of(value);
        if (identity == null) {
            throw SharedClasses.notShared(value);
        }
        return identity;
    }

    /** The instance itself if it was made as a body; null in a handle. */
    public @Nullable Object body() {
        return body;
    }

    public void bind(Object instance) {
        body = instance;
    }

    /** Whether it is no body, and no callback has it for its own object. */
    public boolean isMereHandle() {
        return body == null && rareOrNone().scratch == null && rareOrNone().callback == null && !isBoundToOwnMethod;
    }

    public boolean isBoundToOwnMethod() {
        return isBoundToOwnMethod;
    }

    public void markBoundToOwnMethod() {
        isBoundToOwnMethod = true;
    }

    public @Nullable Class<?> maybeCallback() {
        return rareOrNone().callback;
    }

    public void markAsThisOf(Class<?> callbackType) {
        rare().callback = callbackType;
    }

    public boolean hasLent() {
        return hasLent;
    }

    public void markHasLent() {
        endPlain(); // the borrower's changes come back as stores that no proof has seen
        hasLent = true;
    }

    public boolean isConstructing() {
        return constructing;
    }

    public void setConstructing(boolean running) {
        constructing = running;
    }

    public @Nullable Deletion deletion() {
        return rareOrNone().deletion;
    }

    public void setDeletion(Deletion deletion) {
        rare().deletion = deletion;
    }

    /** Null unless this is a scratch copy that the calling code may use as a plain object. */
    public @Nullable ScratchCopy scratchHere() {
        ScratchCopy scratch = rareOrNone().scratch;
        return scratch != null && scratch.isPlainHere() ? scratch : null;
    }

    /** Null unless this is a scratch copy that its lambdas and inner objects may use as a plain object on any thread. */
    public @Nullable ScratchCopy scratchForOwnLambdas() {
        ScratchCopy scratch = rareOrNone().scratch;
        return scratch != null && scratch.admitsOwnLambdas() ? scratch : null;
    }

    /** Comes before this leads a thread to the real object. */
    public void usingAsHandle() {
        ScratchCopy scratch = rareOrNone().scratch;
        if (scratch != null) {
            scratch.awaitEnd();
        }
    }

    void markScratch(ScratchCopy copy) {
        rare().scratch = copy;
        dropped = true;
    }

    public boolean hasAddedFields() {
        return hasAddedFields;
    }

    public void setHasAddedFields(boolean any) {
        hasAddedFields = any;
    }

    public void setLoader(@Nullable Thread thread) {
        rare().loader = thread;
    }

    public void markDropped() {
        dropped = true;
    }

    public void markSpawned() {
        spawned = true;
    }

    /** Null until the body's code has reached outside it. */
    public @Nullable PartOwner owner() {
        return owner;
    }

    public void setOwner(@Nullable PartOwner next) {
        owner = next;
    }

    public void setOwnerIfNone(PartOwner first) {
        OWNER.compareAndSet(this, null, first);
    }

    /** The body has been written as that state, or read from it, with these objects. */
    public void putTable(byte[] state, @Nullable ObjectTable objects) {
        tableState = state;
        table = objects;
        Rare parts = rare;
        if (parts != null) {
            parts.committed = null;
            parts.listed = null;
            UsedCaches used = parts.usedCaches;
            if (used != null) {
                used.saved(objects);
            }
        }
    }

    /** The length of the state that the body was last written as whole, or read from. */
    public int lengthOfLastWhole() {
        return tableState == null ? 0 : tableState.length;
    }

    /** Whether it is plain, and its constructor or its load has ended. */
    public boolean isPlainAndMade() {
        ResidentObject resident = plainIn;
        return isPlain() && resident != null && resident.body() == body && resident.isPlain();
    }

    public @Nullable LargeState largeState() {
        return rareOrNone().largeState;
    }

    public void setLargeState(@Nullable LargeState large) {
        if (large != null || rare != null) {
            rare().largeState = large;
        }
    }

    /** Runs a transaction's save, after which the table of the committed state is still known. */
    public byte[] keepingTableOf(byte[] state, Supplier<byte[]> save) {
        Committed kept = new Committed(state, maybeTable(state));
        try {
            return save.get();
        } finally {
            rare().committed = kept;
        }
    }

    /** Null unless the last table, or the one that was kept, was for this state. */
    public @Nullable ObjectTable maybeTable(byte[] state) {
        if (Arrays.equals(tableState, state)) {
            return table;
        }
        Committed kept = rareOrNone().committed;
        return kept != null && Arrays.equals(kept.state, state) ? kept.table : null;
    }

    /** Whether the object was in the body when it was last written as that state, or read from it. */
    public boolean wasPart(byte[] state, Object object) {
        Listed known = rareOrNone().listed;
        if (known == null || known.table() != this.table || rareOrNone().committed != null) {
            ObjectTable table = maybeTable(state);
            if (table == null) {
                return false;
            }
            // With what lies inside the JDK's collections, which is what an iterator changes.
            Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
            Reachable.walk(
                    table.objects().stream().skip(1).toArray(),
                    value -> !Immutables.isAtom(value) && objects.add(value));
            known = new Listed(table, objects);
            rare().listed = known;
        }
        return known.objects().contains(object);
    }

    /** The calling thread's innermost frame, if that is in this very body. */
    public @Nullable Frame frame() {
        Frame frame = cached;
        return frame != null && frame.running == Thread.currentThread() ? frame : findFrame();
    }

    private @Nullable Frame findFrame() {
        if (rareOrNone().loader == Thread.currentThread()) {
            return FieldMarks.PLAIN;
        }
        ScratchCopy copy = scratchHere();
        if (copy != null) {
            return copy.marks();
        }
        Frame frame = body == null ? null : CurrentThreads.frame();
        if (frame == null || !frame.ref().equals(ref) || frame.body() != body) {
            return null;
        }
        cached = frame;
        return frame;
    }

    /** An attempt's frame begins in this body. It could not be found by its thread. */
    public void entered(Frame frame) {
        cached = frame;
    }

    /** A frame in this body has ended. */
    public void left() {
        cached = null;
    }

    public boolean mayBeLive() {
        return body != null && !dropped;
    }

    /** A task may refer to the body's objects, and its own transient fields may hold resources. */
    public Retention retention() {
        Object own = Objects.requireNonNull(body);
        if (type.hasUnsavedState(own) || stampsOut() > 0) {
            return Retention.ALWAYS;
        }
        UsedCaches used = rareOrNone().usedCaches;
        return spawned || startsWithTransients || (used != null && used.anyIn(own))
                ? Retention.WHILE_THERE_IS_ROOM
                : Retention.NOT_AT_ALL;
    }

    /** The body's constructor, its load or its load hook has ended. */
    public void noteFirstValues() {
        if (type.hasTransientValues(Objects.requireNonNull(body))) {
            startsWithTransients = true;
        }
    }

    /** This body's code is about to read or assign a transient field of a plain object, which may be a part. */
    public void usingTransient(Object owner, @Nullable String field, boolean assigns) {
        UsedCaches used = rareOrNone().usedCaches;
        if ((used == null || !used.covers(owner.getClass())) && Caches.isUse(owner, field, assigns)) {
            usedCaches().add(owner.getClass());
        }
    }

    private synchronized UsedCaches usedCaches() {
        UsedCaches used = Objects.requireNonNullElseGet(rareOrNone().usedCaches, UsedCaches::new);
        rare().usedCaches = used;
        return used;
    }

    public synchronized void using(StampedLock lock) {
        Set<StampedLock> all = Objects.requireNonNullElseGet(
                rareOrNone().stampedLocks, () -> Collections.newSetFromMap(new WeakHashMap<>()));
        all.add(lock);
        rare().stampedLocks = all;
    }

    public int stampsOut() {
        Set<StampedLock> all = rareOrNone().stampedLocks;
        if (all == null) {
            return 0;
        }
        synchronized (this) {
            return all.stream()
                    .mapToInt(lock -> lock.isWriteLocked() ? 1 : lock.getReadLockCount())
                    .sum();
        }
    }

    public void locked(Hold hold) {
        try (var _ = HOLDS.lock()) {
            List<Hold> all = Objects.requireNonNullElseGet(rareOrNone().holds, ArrayList::new);
            all.add(hold);
            rare().holds = all;
        }
    }

    /** A lock that has no owner may be unlocked by any thread, and a read view may be a new object each time. */
    public void unlocked(Hold hold) {
        try (var _ = HOLDS.lock()) {
            remove(hold);
        }
    }

    private void remove(Hold hold) {
        List<Hold> all = rareOrNone().holds;
        if (all != null) {
            int index = all.size() - 1;
            while (index >= 0 && !all.get(index).isLike(hold)) {
                index--;
            }
            all.remove(index < 0 ? all.size() - 1 : index);
            rare().holds = all.isEmpty() ? null : all;
        }
    }

    public boolean isLockedBy(Thread thread) {
        try (var _ = HOLDS.lock()) {
            List<Hold> all = rareOrNone().holds;
            return all != null && all.stream().anyMatch(hold -> hold.thread == thread);
        }
    }

    public boolean holdsLocks() {
        return rareOrNone().holds != null;
    }

    /** The oldest comes first. */
    public List<Hold> holdsOf(ThreadId holder) {
        try (var _ = HOLDS.lock()) {
            return ownHolds(holder);
        }
    }

    private List<Hold> ownHolds(ThreadId holder) {
        List<Hold> all = Objects.requireNonNullElse(rareOrNone().holds, List.of());
        return all.stream().filter(hold -> holder.equals(hold.holder)).toList();
    }

    /** Forgets the thread's holds, and returns them. */
    public List<Hold> takeHolds(ThreadId holder) {
        try (var _ = HOLDS.lock()) {
            List<Hold> own = ownHolds(holder);
            own.forEach(this::remove);
            return own;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Identity identity && ref.equals(identity.ref);
    }

    @Override
    public int hashCode() {
        return ref.hashCode() & Integer.MAX_VALUE;
    }
}
