package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.FrameSaves;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentLocks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ResidentRefusal;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.UndoneReads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Takes fields of an object back to its last save. A thread fails if it may have an unsaved change in one of them, and
 * its other changes go too. So does one that may still refer to a part that is replaced. A living holder's fields stay.
 * Every way of putting state back comes here, and keeps the rule in {@code docs/internals/undoing.md}.
 *
 * <p>The <em>saver</em> is the one thread that may read or replace the whole state for the moment; see
 * {@link Snapshots}. An <em>undoer</em> is a thread of the runtime's that becomes the saver in place of a dead one.
 */
public final class Restorer {
    /** A relayed call that comes later than this many other such holds counts as an ordinary one. */
    private static final int MOST_REMEMBERED = 10_000;

    private record Hold(Ref ref, long token) {}

    /** The undone holds that had a fencing token, by which a task's call may yet name them. Under the lock. */
    private final LinkedHashSet<Hold> voided = new LinkedHashSet<>();

    public final DeadWrites deadWrites;
    public final LateChanges lateChanges;

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final Notifier notifier;

    /** Notifies one of an object's waiters, or all. Under the lock. */
    public interface Notifier {
        void signal(ResidentObject resident, boolean all);
    }

    public Restorer(LocalMember local, Application app, ResidentObjects residents, Notifier notifier) {
        this.local = local;
        this.app = app;
        this.residents = residents;
        this.notifier = notifier;
        lateChanges = new LateChanges(local.loop, app, residents);
        deadWrites = new DeadWrites(lateChanges);
    }

    /**
     * For a thread of the runtime's own. The fields are asked for once no other thread runs in the object.
     * If the undoer has the monitor, they are those of that hold.
     */
    public void rollBack(ThreadSegment undoer, ResidentObject resident, LongSupplier fields) {
        undoer.await(() -> {
            if (resident.holder() == undoer && resident.isDeletedInHold()) {
                failUsersOfNewBody(undoer, resident); // a maker may be queueing for the monitor
            }
            return resident.maker() != null ? resident.sleep(undoer) : Snapshots.claim(undoer, resident);
        });
        try {
            if (resident.holder() == undoer) {
                undoHold(undoer, resident);
            } else {
                restore(undoer, resident, changes -> changes.diff.sharing(fields.getAsLong()));
            }
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** For the holder, which is the object's saver and is spared. */
    void undoHold(ThreadSegment saver, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            resident.beginUndoingHold(saver);
            voiding(resident);
        }
        boolean deleted = resident.isDeletedInHold() || (resident.kept() != null && !resident.hasState());
        if (!deleted && !hasUndoneTouched(saver, resident)) {
            restore(saver, resident, UnsavedChanges::toUndoWithHold);
            readyForPatches(resident);
        }
        try (var _ = local.loop.lock()) {
            stopTasks(resident);
            if (deleted) {
                failUsersOfNewBody(saver, resident);
                resident.settleDeletion(false);
                resident.dropBody(); // the next use loads the last save
            }
            if (resident.holder() == saver) {
                resident.holdUndone();
                if (resident.takeNotification()) {
                    notifier.signal(resident, false);
                }
            }
        }
    }

    /** The short way for a large plain object. Nobody else has changes there, and no object is replaced, so no thread is affected. */
    private boolean hasUndoneTouched(ThreadSegment saver, ResidentObject resident) {
        Object body = resident.body();
        if (body == null || !Patches.mayServe(resident)) {
            return false;
        }
        Snapshots.freeze(saver, resident);
        boolean anyHoldsParts = framesOf(resident).stream().anyMatch(frame -> frame.held() != 0);
        return resident.isPlain()
                && ContainerUpdates.of(resident).isEmpty()
                && app.undoing().tryToUndoTouched(body, resident.patchedState(), !anyHoldsParts);
    }

    /** Only a whole save makes a body ready for patches, and transactions that are all undone would make none of the committed state. */
    private void readyForPatches(ResidentObject resident) {
        Object body = resident.body();
        if (body != null
                && resident.kept() != null
                && !resident.isDiscarded()
                && Patches.mayServe(resident)
                && resident.patchedState().base().length == resident.stateLength()) {
            try {
                var _ = app.encoding().save(body); // it counts only if it has the bytes that are stored
            } catch (RefusedError _) {
                // The next release is refused in the same way, and tells its caller.
            }
        }
    }

    private static void failUsersOfNewBody(ThreadSegment saver, ResidentObject resident) {
        List<ThreadSegment> users = new ArrayList<>();
        resident.frames.all().forEach(frame -> users.add(frame.segment));
        if (resident.maker() != null) {
            users.add(resident.maker());
        }
        for (ThreadSegment user : users) {
            if (user != saver) {
                user.kill("it was inside " + resident.ref + " when its deletion was undone");
            }
        }
    }

    /** Under the lock: the object's hold will not be released. */
    public void voiding(ResidentObject resident) {
        if (resident.token() != 0
                && voided.add(new Hold(resident.ref, resident.token()))
                && voided.size() > MOST_REMEMBERED) {
            voided.removeFirst();
        }
    }

    public boolean wasUndone(ResidentObject resident, long token) {
        return voided.contains(new Hold(resident.ref, token));
    }

    /** For a call whose save was refused. It is the object's saver, and is spared. */
    void undoCall(Frame frame) {
        long[] undone = {0};
        restore(
                frame.segment,
                frame.resident,
                changes -> undone[0] = changes.diff.sharing(changes.of(frame).all()));
        lateChanges.refused.note(frame, undone[0]);
    }

    private void restore(ThreadSegment saver, ResidentObject resident, ToLongFunction<UnsavedChanges> fields) {
        Object body = resident.body();
        byte[] state = resident.state();
        if (body == null || state == null) {
            return;
        }
        try {
            while (!tryToRestore(saver, resident, body, state, fields)) {
                Snapshots.thaw(resident);
                saver.pause(Limits.MILLI);
            }
        } catch (Throwable e) {
            try (var _ = local.loop.lock()) {
                residents.discard(resident, "the saved state of " + resident.ref + " could not be put back: " + e);
            }
        }
    }

    /** False if threads that it has failed must first leave their updates. */
    private boolean tryToRestore(
            ThreadSegment saver,
            ResidentObject resident,
            Object body,
            byte[] state,
            ToLongFunction<UnsavedChanges> fields) {
        Snapshots.freeze(saver, resident);
        if (ContainerUpdates.anyLocksItsContainer(resident)) {
            return !failAll(saver, ContainerUpdates.of(resident));
        }
        UnsavedChanges changes = new UnsavedChanges(resident, app.encoding().compare(body, state));
        boolean holdGoes = resident.holder() == saver;
        boolean holdStays = !holdGoes
                && !resident.holdIsVoid()
                && resident.holder() != null
                && resident.holder().death() == null;
        // A transaction may have committed, whatever has become of its thread.
        boolean mayCommit = !holdGoes && resident.kept() != null;
        long kept = holdStays || mayCommit ? changes.ofHolder() : 0;
        List<Frame> losers = new ArrayList<>();
        long lent = holdGoes ? changes.lentBy(frame -> FrameTasks.stemsFrom(frame, resident.tasks())) : 0;
        long undone = withLosers(saver, changes, (fields.applyAsLong(changes) | lent) & ~kept, kept, losers);
        List<Frame> updaters = ContainerUpdates.of(resident).stream()
                .filter(frame ->
                        (changes.diff.fieldsWith(ContainerUpdates.containers(frame, false), 0, Frame.ALL_FIELDS)
                                        & undone)
                                != 0)
                .toList();
        losers.forEach(loser -> FrameTasks.lose(loser, "it was undone with those of another thread"));
        failAll(saver, losers);
        noteHalfUndone(saver, changes, losers, undone);
        if (failAll(saver, updaters)) {
            return false;
        }
        long leftToWorkers = 0;
        if (holdGoes) {
            try (var _ = local.loop.lock()) {
                stopTasks(resident);
                leftToWorkers = resident.leftToWorkers();
            }
        }
        if (anyMayGoOnWithStalePart(resident, saver)) {
            app.undoing().outliving(body, state);
        }
        changes.diff.detach((leftToWorkers | changes.lentBy(Frame::isDead)) & undone);
        long differing = changes.diff.differing(undone);
        boolean differs = differing != 0;
        Replaced replaced;
        try (var _ = StuckUndoing.maybeWatch(saver, () -> letOthersOut(resident, saver))) {
            replaced = app.undoing().restore(body, state, ~undone);
        }
        KeptHold hold = resident.kept();
        if (holdGoes && hold != null && hold.mayBeLeftLocked()) {
            restartTransients(resident, saver, true); // the next body has a free lock
            return true;
        }
        // Caches are looked for only now, since a part that has come back may have one.
        if ((differs || (holdGoes && mayHaveUsedCaches(saver, resident)))
                && app.undoing().hasCaches(body)) {
            restartTransients(resident, saver, holdGoes);
            return true;
        }
        List<Frame> lockers = StaleFrames.underLostLocks(framesOf(resident), replaced);
        // The saver does not fail, and nothing makes a newcomer wait for the old holder of a permit or a stamp.
        if (lockers.stream()
                        .anyMatch(
                                frame -> frame.segment == saver || frame.locks().mayHavePermitsOrStamps())
                || (saver.locks().hasPinned() && replaced.losesHeldLock().getAsBoolean())) {
            giveUp(resident, saver, "with a private lock that a thread held");
            return true;
        }
        StaleFrames.markLostEntries(framesOf(resident), saver, undone, replaced);
        Set<Frame> stale = new HashSet<>(lockers);
        stale.addAll(StaleFrames.among(framesOf(resident), replaced));
        try (var _ = local.loop.lock()) {
            stale.addAll(UndoneReads.strandedBy(resident, saver, differs ? differing | replaced.toChanged() : 0));
            List<Frame> users = resident.frames.all().stream()
                    .filter(frame -> frame.segment != saver && stale.contains(frame))
                    .toList();
            failAll(saver, users);
            // A private lock that has been replaced is free, whoever had it.
            ResidentLocks.addHoldersOfOldLocks(
                    resident, users.stream().map(frame -> frame.segment).toList());
            if (resident.locks().isPinnedBeside(saver, StaleFrames.fieldsOfOldLocks(replaced))) {
                giveUp(resident, saver, "with a private lock that a thread held between its calls");
            }
            // The monitor's waiters have seen nothing of the hold, but may have seen anything else.
            if (differs && (!holdGoes || !losers.isEmpty())) {
                notifier.signal(resident, true);
            }
        }
        return true;
    }

    /** A transaction is undone without any fault, so only its body goes, and those who queue for its monitor load the next. */
    private void restartTransients(ResidentObject resident, ThreadSegment saver, boolean holdGoes) {
        try (var _ = local.loop.lock()) {
            if (holdGoes
                    && resident.kept() != null
                    && resident.maker() == null
                    && !resident.locks().isPinnedBeside(saver, Frame.ALL_FIELDS)) {
                failAll(saver, resident.frames.all());
                // The next body's private locks are free, so whoever asks for one waits until these threads have left
                // theirs.
                ResidentLocks.addHoldersOfOldLocks(
                        resident,
                        resident.frames.all().stream()
                                .filter(frame -> frame.segment != saver && FrameLocks.mayHoldPrivateLock(frame))
                                .map(frame -> frame.segment)
                                .toList());
                resident.dropBody();
                return;
            }
        }
        giveUp(resident, saver, "and its transient fields start again");
    }

    /** They give up their private locks as they fail. The saver then goes on to fill a body that nobody will use. */
    private void letOthersOut(ResidentObject resident, ThreadSegment saver) {
        giveUp(resident, saver, "which needed a private lock that was held");
        Snapshots.letDeadOut(resident);
    }

    /** A change to such a part must be refused. Only an unwound frame shows all that it holds, and the saver's go on in any case. */
    private boolean anyMayGoOnWithStalePart(ResidentObject resident, ThreadSegment saver) {
        return framesOf(resident).stream()
                .anyMatch(frame ->
                        !frame.isDead() && frame.held() != 0 && (frame.segment == saver || !frame.isUnwound()));
    }

    /** A call that had failed before the undoing can lose its unsaved changes too. */
    private void noteHalfUndone(ThreadSegment saver, UnsavedChanges changes, List<Frame> losers, long undone) {
        List<Frame> dead = changes.calls().stream()
                .filter(frame -> frame.segment != saver && frame.isDead())
                .toList();
        long differing = dead.isEmpty() ? 0 : changes.diff.differing(undone);
        for (Frame frame : dead) {
            long unsaved = losers.contains(frame) ? Frame.ALL_FIELDS : FrameFailure.leftUnsaved(frame);
            if ((unsaved & differing) != 0 && (changes.of(frame).all() & differing) != 0) {
                try (var _ = local.loop.lock()) {
                    lateChanges.undone(frame);
                }
            }
        }
    }

    /** No comparison shows a change to a transient field, so it counts whether the hold's code could get at one. */
    private boolean mayHaveUsedCaches(ThreadSegment holder, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            return resident.holdIsExposed()
                    || resident.unreleased() != 0
                    || resident.frames.all().stream()
                            .anyMatch(frame -> frame.isExposed()
                                    && (frame.segment == holder || frame.tasks().isUndone()));
        }
    }

    private List<Frame> framesOf(ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            return resident.frames.all();
        }
    }

    /** Adds the calls that have a change in those fields to the list, and returns the fields with their other ones. */
    private static long withLosers(
            ThreadSegment saver, UnsavedChanges changes, long fields, long kept, List<Frame> losers) {
        List<Frame> calls = changes.calls().stream()
                .filter(frame -> frame.segment != saver && frame.segment.death() == null)
                .toList();
        long[] unsaved = calls.stream()
                .mapToLong(frame -> changes.diff.sharing(changes.of(frame).all() | changes.underWay(frame)))
                .toArray();
        long undone = fields;
        for (int i = 0; i < unsaved.length; i++) {
            if ((unsaved[i] & undone) != 0) {
                losers.add(calls.get(i));
                undone |= unsaved[i] & ~kept;
                unsaved[i] = 0;
                i = -1;
            }
        }
        return undone;
    }

    /** Returns whether any of the frames is another thread's. */
    private boolean failAll(ThreadSegment saver, List<Frame> frames) {
        boolean any = false;
        try (var _ = local.loop.lock()) {
            for (Frame frame : frames) {
                if (frame.segment != saver) {
                    any = true;
                    frame.segment.kill("it was inside " + frame.resident.ref + " when writes there were undone");
                }
            }
        }
        return any;
    }

    /** Under the lock. A task that runs on meets the write barrier, which refuses its changes. */
    private void stopTasks(ResidentObject resident) {
        TaskGroup group = resident.tasks();
        if (group != null) {
            TaskGroup.end(resident, TaskGroup.State.UNDONE);
            for (Frame frame : resident.frames.all()) {
                if (frame.tasks().group() == group) {
                    FrameSaves.watch(frame);
                }
                if (FrameTasks.stemsFrom(frame, group)) {
                    frame.segment.kill("it was started by a hold of " + resident.ref + " that was undone");
                }
            }
        }
    }

    /** The object is loaded afresh, as after a failover. The saver has an error of its own to throw. */
    private void giveUp(ResidentObject resident, ThreadSegment saver, String detail) {
        try (var _ = local.loop.lock()) {
            ResidentRefusal.discardBy(resident, saver);
            // A saver that swallows its error and stays would keep the object out of service.
            local.loop.schedule(Limits.STUCK_NANOS, () -> {
                if (resident.occupants().contains(saver)) {
                    saver.kill(ResidentRefusal.whyDiscarded(resident));
                }
            });
            for (ThreadSegment occupant : resident.occupants()) {
                if (occupant != saver) {
                    occupant.kill("writes to " + resident.ref + " were undone, " + detail);
                }
            }
        }
    }
}
