package dev.weft.thread.causality;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker.Need;
import dev.weft.thread.change.History;
import dev.weft.thread.message.Deps;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ResidentRefusal;
import dev.weft.thread.state.ThreadSegment;
import java.util.function.Consumer;

/**
 * Lets threads go on past releases that are not saved yet, without the outside learning of them and without a write
 * outliving one that it saw. The rules and the argument are in {@code docs/internals/saves.md}.
 *
 * <p>A <em>dependency</em> is a record that is not yet known to be saved. A thread that runs in an object takes on the
 * object's dependencies, and gives the object its own. If such a record is lost in a failover, all that was built on it
 * is <em>void</em>: those threads fail, and those versions of objects are undone.
 *
 * <p>Invariant: {@code segment.deps} stands for every unsaved record that the thread has made, seen or followed, and
 * {@code resident.deps} for every one that the body or the monitor may reflect.
 */
public final class Causality {
    private static final int MAX_DEPS = 96;
    private static final long HANDLER_POLL_NANOS = 2 * Limits.MILLI;

    private final LocalMember local;
    private final SaveTracker saveTracker;
    private final SaveNotices notices;
    private final Consumer<ResidentObject> repair;
    private final RecentWrites recent = new RecentWrites();

    /** @param repair undoes what an object has built on a lost record */
    public Causality(LocalMember local, SaveTracker saveTracker, SaveNotices notices, Consumer<ResidentObject> repair) {
        this.local = local;
        this.saveTracker = saveTracker;
        this.notices = notices;
        this.repair = repair;
    }

    /**
     * Comes before a call leaves. On a quiet link, waiting for a save costs fewer messages than the notice that would
     * follow the call, and keeps the callee's object clear of other nodes' records. The thread takes on nothing new
     * meanwhile.
     */
    public void beforeCall(ThreadSegment segment, long callee) {
        if (!segment.deps().isEmpty()) {
            awaitIfCheaper(segment, callee);
        }
    }

    /** Whether {@link #beforeCall} would not wait. Under the lock. */
    public boolean mayCallAtOnce(ThreadSegment segment, long callee) {
        return segment.deps().isEmpty() || !canSpareAWait(segment, callee);
    }

    private void awaitIfCheaper(ThreadSegment segment, long callee) {
        try (var _ = local.loop.lock()) {
            if (!canSpareAWait(segment, callee)) {
                return;
            }
        }
        segment.block(() -> {
            segment.checkAlive();
            return allSaved(segment);
        });
    }

    /**
     * A step: done once the head may return to its caller. If all that is open was written here, and the caller holds
     * no monitor whose release could overlap with it, one wait here saves a notice at every hop of the way back.
     */
    public boolean mayReturn(ThreadSegment segment, long caller) {

        segment.setDeps(saveTracker.unsavedOf(segment.deps()));
        if (!segment.deps().isEmpty()
                && segment.frame() == null
                && (segment.saveWait() != null || canSpareAWait(segment, caller))
                && !segment.callChain().holdsAnyOn(caller)
                && !segment.deps().any((shard, _) -> !local.serves(shard))) {
            return allSaved(segment);
        }
        segment.endSaveWait();
        saveTracker.hurryOwn(segment.deps());
        return true;
    }

    /** Nobody waits by choice while others may queue behind it, or where a notice costs no packet of its own. */
    private boolean canSpareAWait(ThreadSegment segment, long peer) {
        return segment.monitors.contended() == 0 && segment.monitors.held() == null && notices.isQuiet(peer);
    }

    public boolean isHot(int shard, Ref ref) {
        return recent.isHot(shard, ref, local.loop.heldNanos());
    }

    /** A step: done once the frame's thread may go on in it. */
    public boolean mayResume(Frame frame) {
        ThreadSegment segment = frame.segment;
        ResidentObject resident = frame.resident;
        if (!isIndependent(frame)) {
            return exchangeDeps(segment, resident);
        }
        if (segment.activeIn() == resident) {
            resident.addRunningDeps(segment.deps());
        }
        return true;
    }

    /**
     * Whether nothing can have passed between the frame and its object since they last exchanged dependencies, as when
     * a method only hands on another object's result. Every way to read or change the state leaves a mark that ends
     * this.
     */
    public static boolean isIndependent(Frame frame) {
        ResidentObject resident = frame.resident;
        ThreadSegment segment = frame.segment;
        return !(frame.hasRead || frame.keepsPart || frame.touched() != 0)
                && !(resident.isExposed()
                        || resident.loan().isBorrowed()
                        || resident.isRepairing()
                        || resident.isDiscarded())
                && !(resident.holder() == segment || resident.maker() == segment || resident.saver() == segment);
    }

    /** Undoes what the object has built on a lost record. */
    void repair(ResidentObject resident) {
        repair.accept(resident);
    }

    /** A step: done once the segment may run in the object, each having taken on the other's dependencies. */
    public boolean exchangeDeps(ThreadSegment segment, ResidentObject resident) {
        if (resident.isDiscarded() && !resident.refusal().wasDiscardedBy(segment)) {
            segment.kill(ResidentRefusal.whyDiscarded(resident));
            segment.checkAlive();
        }
        if (resident.isExposed()
                && resident.loan().unstamped() != null
                && !resident.loan().unstamped().isStamped(segment)) {
            return false;
        }
        Deps there = resident.deps().union(resident.runningDeps());
        if (segment.deps() == there
                && there == resident.deps()
                && !resident.isRepairing()
                && (!resident.isExposed() || there.isEmpty())) {
            return true;
        }

        boolean busyWithIt = resident.saver() == segment || resident.maker() == segment;
        Deps both = saveTracker.unsavedOf(segment.deps()).union(saveTracker.unsavedOf(there));
        if (segment.activeIn() == resident || busyWithIt) {
            share(segment, resident, both);
        }
        Deps doubtful = saveTracker.doubtfulOf(both);
        if (doubtful.any(saveTracker.lost)) {
            repair.accept(resident);
            failIfVoid(segment);
        }
        if (resident.isRepairing() && !busyWithIt) {
            return resident.sleep(segment);
        }
        Deps awaited = resident.isExposed() || both.size() > MAX_DEPS ? both : doubtful;
        if (!saveTracker.decided(segment, awaited, resident.isExposed() ? Need.URGENT : Need.PATIENT)) {
            return false;
        }
        share(segment, resident, both);
        return true;
    }

    /** A thread that has neither the monitor nor any mark has left nothing in the object, but may yet while it runs. */
    private static void share(ThreadSegment segment, ResidentObject resident, Deps both) {
        segment.setDeps(both);
        if (both.isEmpty()
                || resident.holder() == segment
                || resident.maker() == segment
                || resident.saver() == segment
                || resident.touchedBy(segment) != 0) {
            resident.setDeps(both);
        }
        if (segment.activeIn() == resident) {
            resident.setRunningDeps(both);
        }
    }

    /** As {@link #exchangeDeps}, for a segment that is on its way out. */
    public static void exchangeDepsOnExit(ThreadSegment segment, ResidentObject resident) {
        share(segment, resident, seenIn(segment, resident));
    }

    /** A step: done once everything that the segment has seen is saved. */
    public boolean allSaved(ThreadSegment segment) {
        segment.setDeps(saveTracker.unsavedOf(segment.deps()));
        failIfVoid(segment);
        return saveTracker.decided(segment, segment.deps());
    }

    /**
     * Begins the wait of {@link #allSaved} for a segment that is still parked. If true, the save tracker will wake it.
     */
    public boolean beginsSaveWait(ThreadSegment segment) {
        segment.setDeps(saveTracker.unsavedOf(segment.deps()));
        return !segment.deps().any(saveTracker.lost) && !saveTracker.decided(segment, segment.deps());
    }

    /** The frame's code is about to reach outside its object. Waits until all that it has seen is saved. */
    public void expose(Frame frame) {
        ThreadSegment segment = frame.segment;
        try (var _ = local.loop.lock()) {
            frame.resident.markExposed();
            segment.nameJavaThread();
        }
        if (segment.death() != null) {
            segment.death().forgetError();
        }
        // A dead thread's handlers may still speak, but not of what could be lost.
        if (segment.death() == null || !hasNothingOpen(segment, frame.resident)) {
            segment.await(() -> true);
        }
        frame.markExposed();
    }

    /**
     * Whether a dead thread's handler can see nothing that could still be lost. In an exposed frame nothing stands between
     * it and the outside, so it waits for the saves, for half of its grace at most.
     */
    public boolean mayRunHandler(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame == null || !frame.isExposed()) {
            return true;
        }
        long deadline = local.loop.nanoTime() + Limits.GRACE_NANOS / 2;
        boolean[] safe = {false};
        segment.block(() -> {
            long now = local.loop.nanoTime();
            Deps open = seenIn(segment, frame.resident).filter(saveTracker.unsaved);
            safe[0] = hasNothingOpen(segment, frame.resident);
            if (safe[0] || now - deadline > 0 || open.any(saveTracker.lost) || local.expelled() != null) {
                return true;
            }
            saveTracker.askUnlessExpected(open, now);
            saveTracker.hurryOwn(open);
            local.loop.schedule(HANDLER_POLL_NANOS, segment::wake);
            return false;
        });
        return safe[0];
    }

    private static Deps seenIn(ThreadSegment segment, ResidentObject resident) {
        return segment.deps().union(resident.deps()).union(resident.runningDeps());
    }

    private boolean hasNothingOpen(ThreadSegment segment, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            return resident.loan().unstamped() == null
                    && !seenIn(segment, resident).any(saveTracker.unsaved);
        }
    }

    private void failIfVoid(ThreadSegment segment) {
        killIfVoid(segment);
        segment.checkAlive();
    }

    /** Kills the thread if it has made or seen a record that is lost. */
    public void killIfVoid(ThreadSegment segment) {
        killFor(segment, segment.deps());
    }

    /** Kills the thread if one of these records is lost. */
    void killFor(ThreadSegment segment, Deps records) {
        Deps lost = records.filter(saveTracker.lost);
        if (!lost.isEmpty()) {
            segment.kill(
                    "a write that it had made or seen was lost when the node of shard " + lost.shard(0) + " failed");
        }
    }

    /** The history that the object has once it writes this state. */
    public History nextHistory(ResidentObject resident, byte[] state) {
        History history = resident.history();
        if (history == null) {
            return History.of(state);
        }
        // A log survives as a prefix, so a record need not name the earlier ones of its own.
        int term = resident.loan().isBorrowed() ? -1 : local.shards().term(resident.shard);
        Deps deps = resident.deps().without(resident.shard, term);
        return history.then(state, deps, saveTracker.unsaved);
    }

    /** The object reflects this record from now on. */
    public void saw(ResidentObject resident, long stamp) {
        resident.setDeps(resident.deps().with(resident.shard, stamp));
    }

    /** This node has written a record of the object. */
    public void wrote(int shard, Ref ref, long stamp) {
        recent.wrote(shard, ref, stamp, local.loop.heldNanos());
    }

    /**
     * An idle object passes nothing on but its stored value. That names its dependencies, but not its own record, which
     * may not be saved yet either.
     */
    public void opened(ResidentObject resident) {
        long stamp = recent.stamp(resident.shard, resident.ref);
        if (stamp != 0 && saveTracker.unsaved.keeps(resident.shard, stamp)) {
            saw(resident, stamp);
        }
    }

    public void serving(int shard) {
        recent.forget(shard);
    }
}
