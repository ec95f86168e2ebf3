package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.ChangeLog;
import dev.weft.thread.change.SharedHold;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameSaves;
import dev.weft.thread.state.FrameTasks;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves what a call writes without the object's monitor: before it returns, uses another object or leaves a private
 * lock. The rule and its argument are in {@code docs/internals/unlocked-writes.md}.
 *
 * <p>Invariant: when a holder begins to run, the changes that calls made before are saved, or those calls are not
 * watched, so that their marks count.
 */
public final class UnlockedWrites {
    private final LocalMember local;
    private final Application app;
    private final Saves saves;
    private final Restorer restorer;
    private final KeptWrites kept;
    private final Meters meters;

    public UnlockedWrites(
            LocalMember local, Application app, Saves saves, Restorer restorer, KeptWrites kept, Meters meters) {
        this.local = local;
        this.app = app;
        this.saves = saves;
        this.restorer = restorer;
        this.kept = kept;
        this.meters = meters;
    }

    /** Whether the object is plain and no call has failed in it. No hook here then has anything to save or to watch. */
    private boolean hasNoCalls(ResidentObject resident) {
        return resident.isPlain()
                && resident.laterChanges() == null
                && !resident.frames.anyWatchedOrUnsaved()
                && !restorer.deadWrites.mayBeIn(resident);
    }

    private boolean needsNoHooks(Frame frame) {
        return frame.isOrdinary() && hasNoCalls(frame.resident);
    }

    /** The frame begins, or goes on after a pause or a release. */
    public void entered(Frame frame) {
        ResidentObject resident = frame.resident;
        ThreadSegment holder = resident.holder();
        if (holder == null || (frame.isInHold() ? resident.sharedHold() == null : frame.touched() == 0)) {
            return;
        }
        try (var _ = local.loop.lock()) {
            boolean exact =
                    resident.sharedHold() != null && resident.sharedHold().log() != null;
            if (frame.isInHold()
                    ? exact
                    : resident.holder() != null && !frame.saves().isUnsaved()) {
                FrameSaves.watch(frame);
            }
        }
        FrameReports.watchParts(frame, frame.reachable());
    }

    /** The segment has taken the monitor, and has run no code under it yet. */
    public void holding(ThreadSegment holder, ResidentObject resident) {
        if (!mayHaveCalls(holder, resident)) {
            return;
        }
        if (hasOtherCalls(holder, resident) && resident.maySave(holder)) {
            try {
                saves.save(holder, resident, new BeforeHold());
            } catch (RefusedError | RuntimeException e) {
                // Whoever made the state unsavable may put it right, or else is refused. The calls stay unwatched.
            }
        }
        kept.saveBeforeHold(holder, resident);
    }

    public boolean mayHaveCalls(ThreadSegment holder, ResidentObject resident) {
        ThreadSegment first = resident.frames.active();
        return resident.frames.unsavedFrames() > 0
                || restorer.deadWrites.mayBeIn(resident)
                || (first != null && (first != holder || holder.nextActive() != null) && !hasNoCalls(resident));
    }

    private boolean hasOtherCalls(ThreadSegment holder, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            for (Frame frame : resident.frames.unsettled()) {
                if (isCall(frame, holder) && mayHaveChanges(frame)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** A frame of the new holder's counts too, if it has left its save to the next holder. */
    private static boolean isCall(Frame frame, ThreadSegment holder) {
        return frame.segment != holder || frame.saves().isUnsaved();
    }

    private static boolean mayHaveChanges(Frame frame) {
        return frame.saves().isUnsaved() || (!frame.isPaused() && !isSurelyClean(frame) && frame.touched() != 0);
    }

    /** A frame that has got at a part, such as a list, may have changed it without a report. Only a comparison would show that. */
    private static boolean isSurelyClean(Frame frame) {
        return isClean(frame) && frame.reachable() == 0;
    }

    /** Whether the frame is watched, and has reported nothing. */
    private static boolean isClean(Frame frame) {
        ChangeLog log = frame.saves().log();
        return log != null
                && log.isEmpty()
                && (frame.saves().owed() | frame.saves().saving()) == 0;
    }

    /** Saves the changes of the calls that are under way, so that a watch of them can begin. */
    private final class BeforeHold implements Saves.Kind {
        @Override
        public byte[] encode(ThreadSegment holder, ResidentObject resident) {
            Snapshots.freeze(holder, resident);
            List<Frame> calls;
            try (var _ = local.loop.lock()) {
                calls = resident.frames.unsettled().stream()
                        .filter(frame -> isCall(frame, holder))
                        .toList();
            }
            boolean changed = calls.stream().anyMatch(UnlockedWrites::mayHaveChanges);
            byte[] state = changed ? saves.whole(holder, resident) : Objects.requireNonNull(resident.state());
            cover(resident, changed ? calls : List.of());
            ChangeWatcher.watchCalls(app, resident, calls);
            return state;
        }

        @Override
        public void refused(ThreadSegment holder, ResidentObject resident) {}
    }

    /** The thread is about to use another object. That is no release, but a failure there must not undo a write. */
    public void calling(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame == null || frame.isPaused()) {
            return;
        }
        if (needsNoHooks(frame)) {
            frame.pause();
        } else {
            kept.saveIfSeenBy(frame);
            saveSignalled(frame);
            saveIfStranger(frame);
            pause(frame);
        }
    }

    /** A frame with only old marks has seldom changed anything, so it leaves its save to the next holder, if any. */
    private void pause(Frame frame) {
        ResidentObject resident = frame.resident;
        if (frame.saves().log() == null
                && frame.updates().innermost() == null
                && (resident.holder() == frame.segment || frame.touched() == 0)) {
            frame.pause();
            return;
        }
        boolean saved = frame.isInHold();
        boolean mayHaveChanged = frame.fresh() != 0 || frame.hasSignalled(); // a signal's save ages its marks
        if (!saved && !ContainerUpdates.isMidway(frame) && (mayHaveChanged || resident.holder() != null)) {
            save(frame);
            saved = true;
        }
        try (var _ = local.loop.lock()) {
            boolean clean = frame.saves().log() != null
                    ? (saved ? isClean(frame) : isSurelyClean(frame))
                    : saved || frame.touched() == 0;
            if (!frame.tasks().isUndone()) {
                FrameSaves.unwatch(frame);
            }
            FrameSaves.setUnsaved(
                    frame, !frame.isInHold() && (!clean || frame.saves().owed() != 0));
            frame.pause();
        }
    }

    /** The innermost frame has left its own object's monitor. */
    public void released(ThreadSegment segment) {
        entered(Objects.requireNonNull(segment.frame()));
    }

    /** Follows {@link #calling}. */
    public void resumed(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame == null) {
            return;
        }
        frame.unpause();
        entered(frame);
        segment.awaitSaver();
    }

    /** Saves what the innermost frame has written without the monitor, so that a failure further on keeps it. */
    public void checkpoint(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame == null) {
            return;
        }
        kept.saveIfSeenBy(frame);
        if (ContainerUpdates.isMidway(frame) && !putsOffCheckpoint(frame)) {
            FrameSaves.rationed(frame, () -> saveAtCheckpoint(segment, frame));
        } else {
            saveAtCheckpoint(segment, frame);
        }
    }

    private void saveAtCheckpoint(ThreadSegment segment, Frame frame) {
        saveIfStranger(frame);
        if (!putsOffCheckpoint(frame) && !frame.isInHold() && !leavesSaveToCaller(frame)) {
            try {
                if (!saveOrOwe(frame)) {
                    saveSignalled(frame);
                }
            } catch (ThreadFailedError failure) {
                throw lost(frame, failure);
            }
            if (frame.saves().isUnsaved() && segment.death() == null) {
                try (var _ = local.loop.lock()) {
                    FrameSaves.setUnsaved(frame, frame.saves().owed() != 0);
                }
            }
            entered(frame);
        }
    }

    /** A task may signal from an update's callback, so it saves there if it has something new and the container is whole. */
    private static boolean putsOffCheckpoint(Frame frame) {
        return ContainerUpdates.isMidway(frame)
                && (!frame.tasks().isVisiting() || ContainerUpdates.isTorn(frame) || !frame.hasSeenChanges());
    }

    /** The call is about to signal outside its object. */
    public void signalling(Frame call, boolean savesOwn) {
        if (call.isPaused()) {
            return;
        }
        saveSignalled(call);
        if (!savesOwn) {
            return;
        }
        saveIfStranger(call);
        if (call.savesForItself() && needsSave(call) && new ForCall(call).tryBy(call.segment)) {
            call.markSavedForSignal();
            entered(call);
        }
    }

    public void returning(Frame frame) {
        if (needsNoHooks(frame)) {
            return;
        }
        kept.saveIfSeenBy(frame);
        if (frame.tasks().hasForked()) {
            try (var _ = local.loop.lock()) {
                FrameTasks.refuseSteps(frame);
            }
        }
        if (!frame.isInHold() && !leavesSaveToCaller(frame)) {
            boolean wasWhole = save(frame);
            boolean mustSaveTasks =
                    frame.resident.frames.anyPublished() && (hasRead(frame) || isAwaitingPutOffTask(frame));
            if (!wasWhole) {
                saveSignalled(frame, !mustSaveTasks);
            }
            if (mustSaveTasks) {
                savePublished(frame);
            }
        } else if (frame.isInHold()) {
            saveSignalled(frame);
            if (saveIfStranger(frame)) {
                FrameTasks.endStranger(frame);
            }
        }
    }

    /** A holder may run another thread's code, such as a future's stage. Its writes must outlast an undoing, so they are saved now. True if none is left. */
    private boolean saveIfStranger(Frame frame) {
        ResidentObject resident = frame.resident;
        if (!frame.tasks().isStranger()
                || resident.holder() != frame.segment
                || frame.isDead()
                || resident.isDeletedInHold()
                || isInStrangersUpdate(frame)
                || !resident.maySave(frame)) {
            return false;
        }
        if (frame.mayHaveChanged() != 0 || frame.tasks().hasForked()) {
            saves.save(frame.segment, resident, new ForStranger(frame));
            frame.markSaved();
        }
        return true;
    }

    /** A stranger saves once its own update is over. It cannot wait for the holder's, since its future completes when it ends. */
    private static boolean isInStrangersUpdate(Frame stranger) {
        for (Frame frame = stranger; frame != null; frame = frame.outer) {
            if (frame.resident == stranger.resident && frame.tasks().isStranger() && ContainerUpdates.isTorn(frame)) {
                return true;
            }
        }
        return ContainerUpdates.isMidway(stranger) && !stranger.hasSeenChanges();
    }

    /** The rule's cases 2 and 3, with the marks of the holder's own frames for its changes. A refusal leaves the writes to the hold. */
    private final class ForStranger implements Saves.Kind {
        private final Frame frame;

        ForStranger(Frame frame) {
            this.frame = frame;
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            Snapshots.freeze(saver, resident);
            ContainerUpdates.requireReadable(resident);
            StateDiff diff = app.encoding().compare(frame.body(), Objects.requireNonNull(resident.state()));
            // The steps of its parallel streams have left their marks to the hold.
            long fields = frame.tasks().hasForked() ? diff.differing(Frame.ALL_FIELDS) : 0;
            fields = diff.sharing(fields | frame.mayHaveChanged());
            long holders;
            try (var _ = local.loop.lock()) {
                holders = resident.unreleasedWithoutStrangers();
                Objects.requireNonNull(resident.shareHold()).forget(fields); // a call's earlier value must not return
            }
            UnsavedChanges changes = new UnsavedChanges(resident, diff);
            var own = changes.withNeighbours(new UnsavedChanges.Unsaved(List.of(), fields, Map.of(), false));
            return encodeOwn(saver, resident, changes, own, holders);
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {}
    }

    private static boolean hasRead(Frame frame) {
        return (frame.read | frame.readOnly | frame.reachable()) != 0;
    }

    /** The frame may tell of what it has read, and so of the writes of running calls and tasks that have signalled. */
    private void saveSignalled(Frame reader) {
        saveSignalled(reader, true);
    }

    private void saveSignalled(Frame reader, boolean withTasks) {
        ResidentObject resident = reader.resident;
        if (!resident.frames.anyPublished()
                || !(hasRead(reader) || reader.hasReadUnmarked)
                || KeptWrites.isInUpdate(reader)) {
            return;
        }
        List<Frame> calls;
        try (var _ = local.loop.lock()) {
            calls = resident.frames.unsettled();
            calls.removeIf(call -> !(call.hasSignalled() || (withTasks && hasPublished(call)))
                    || call.segment == reader.segment
                    || call.segment == FrameTasks.callOf(reader).segment
                    || !call.savesForItself()
                    || !mayHaveChanges(call));
        }
        for (Frame call : calls) {
            ForCall save = new ForCall(call);
            if (!reader.isDead() && resident.maySave(reader) && save.tryBy(reader.segment)) {
                try (var _ = local.loop.lock()) {
                    Causality.exchangeDepsOnExit(reader.segment, resident);
                }
                if (save.rule.wasWhole) {
                    return;
                }
            }
        }
    }

    /** Saves a running call's or task's changes. It may yet put right what cannot be saved, so nobody is refused for that, and nobody waits for it. */
    private final class ForCall extends ForTask {
        ForCall(Frame call) {
            super(call);
            rule.maySaveHold = false;
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            if (saver != rule.frame.segment || !rule.frame.saves().isSending()) {
                Snapshots.freezeOrGiveUp(saver, resident);
            }
            return super.encode(saver, resident);
        }

        boolean tryBy(ThreadSegment saver) {
            try {
                saves.saveOrGiveUp(saver, rule.frame.resident, this);
                return true;
            } catch (RefusedError | RuntimeException _) {
                return false;
            }
        }
    }

    private boolean isAwaitingPutOffTask(Frame call) {
        try (var _ = local.loop.lock()) {
            return call.resident.kept() != null
                    && call.resident.frames.unsettled().stream()
                            .anyMatch(task -> task.tasks().isPutOffFor(call));
        }
    }

    /** The call may have seen a task's change, which the task might not save for as long as it runs. */
    private void savePublished(Frame reader) {
        ResidentObject resident = reader.resident;
        List<Frame> tasks;
        try (var _ = local.loop.lock()) {
            tasks = resident.frames.unsettled();
            tasks.removeIf(task -> !hasPublished(task));
        }
        for (Frame task : tasks) {
            if (!reader.isDead() && resident.maySave(reader)) {
                saves.save(reader.segment, resident, new ForTask(task));
                try (var _ = local.loop.lock()) {
                    Causality.exchangeDepsOnExit(reader.segment, resident);
                }
            }
        }
    }

    private static boolean hasPublished(Frame task) {
        return task.tasks().hasPublished()
                && !task.isInHold()
                && !task.isDead()
                && task.tasks().parent() == null;
    }

    /** Saves the changes of a task outside any hold, in its stead. */
    private class ForTask implements Saves.Kind {
        private final Frame task;
        final WithoutMonitor rule;

        ForTask(Frame task) {
            this.rule = new WithoutMonitor(task, true);
            this.task = task;
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            Snapshots.freeze(saver, resident);
            try (var _ = local.loop.lock()) {
                if (!resident.frames.contains(task) || task.isDead()) {
                    return Objects.requireNonNull(resident.state());
                }
            }
            return rule.byTheRule(saver, resident);
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {}
    }

    /** A step of a parallel stream, or a callback from an update, ends before the frame that it runs for. */
    private boolean leavesSaveToCaller(Frame frame) {
        Frame caller = frame.saves().log() == null ? frame.tasks().parent() : null;
        boolean isStep = caller != null;
        for (Frame outer = frame.outer; outer != null && caller == null; outer = outer.outer) {
            caller = outer.resident == frame.resident && savesFor(outer, frame) ? outer : null;
        }
        if (caller == null) {
            return false;
        }
        try (var _ = local.loop.lock()) {
            if (isStep && !caller.tasks().hasForked()) {
                return false;
            }
            FrameSaves.owe(
                    caller,
                    isSurelyClean(frame) ? 0 : frame.touched() | frame.saves().saving());
            return true;
        }
    }

    /** A stage that a callback runs completes its future when it ends, so it saves for itself if the container is whole. */
    private static boolean savesFor(Frame updater, Frame inner) {
        boolean isStage = inner.tasks().isVisiting() && inner.outer != null && inner.outer.resident == inner.resident;
        return isStage ? ContainerUpdates.isTorn(updater) : ContainerUpdates.isMidway(updater);
    }

    /** A call tells of its write by returning, so it leaves this save until then. A task may tell by leaving the lock, so it waits if it can. True if it has saved the whole object. */
    private boolean saveOrOwe(Frame frame) {
        while (true) {
            try {
                return save(frame, false);
            } catch (Uncommitted uncommitted) {
                if (!frame.tasks().isVisiting() || !uncommitted.awaitUnlessInTheWay(frame)) {
                    break;
                }
            }
        }
        try (var _ = local.loop.lock()) {
            FrameSaves.owe(frame, frame.touched());
            if (frame.tasks().isVisiting()) {
                FrameTasks.putOff(frame);
            }
        }
        return false;
    }

    /** True if it has saved the whole object. */
    private boolean save(Frame frame) {
        return save(frame, true);
    }

    private boolean save(Frame frame, boolean awaitsCommit) {
        if (!needsSave(frame)) {
            return false;
        }
        WithoutMonitor rule = new WithoutMonitor(frame, awaitsCommit);
        FrameSaves.awaitSave(frame, true);
        try {
            saves.save(frame.segment, frame.resident, rule);
        } catch (ThreadFailedError failure) {
            throw lost(frame, failure);
        } catch (RefusedError refusal) {
            if (rule.hadOthersChanges && frame.hasOutlastedASave()) {
                failInDoubt(frame, refusal);
            }
            throw refusal;
        } finally {
            FrameSaves.awaitSave(frame, false);
        }
        frame.markSaved();
        return rule.wasWhole;
    }

    /** The fault may be another thread's, and an earlier save may have all that the call wrote. A refusal would say that it had no effect. */
    private void failInDoubt(Frame frame, RefusedError refusal) {
        try (var _ = local.loop.lock()) {
            frame.segment.kill(
                    "it could not save a field that another thread had changed too, and its earlier writes may stay: "
                            + refusal.getMessage());
        }
        frame.segment.checkAlive();
    }

    private static boolean needsSave(Frame frame) {
        boolean clean = frame.saves().log() != null
                ? isSurelyClean(frame)
                : (frame.touched() | frame.saves().saving()) == 0;
        return !clean && frame.segment.death() == null && frame.resident.maySave(frame);
    }

    private static Error lost(Frame frame, Error error) {
        FrameTasks.lose(frame, String.valueOf(error.getMessage()));
        return error;
    }

    /** The three cases of the rule. */
    private final class WithoutMonitor implements Saves.Kind {
        private final Frame frame;
        private final boolean awaitsCommit;

        /** Whether the changes of all other calls have been saved with the frame's. */
        boolean wasWhole;

        /** Whether it has had to take along another thread's changes to the frame's own fields. */
        boolean hadOthersChanges;

        /** False if it is refused where it would save half a hold. */
        boolean maySaveHold = true;

        WithoutMonitor(Frame frame, boolean awaitsCommit) {
            this.frame = frame;
            this.awaitsCommit = awaitsCommit;
        }

        @Override
        public boolean awaitsCommit() {
            return awaitsCommit;
        }

        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            try {
                restorer.lateChanges.refused.refuseChangesOf(frame);
                return encodeChanges(saver, resident);
            } catch (RefusedError refusal) {
                throw lost(frame, refusal); // as the saver, before a reader can find nothing left to save
            }
        }

        private byte[] encodeChanges(ThreadSegment saver, ResidentObject resident) {
            byte[] last = Objects.requireNonNull(resident.state());
            if (isSurelyClean(frame)) {
                return last; // the last saver took its changes along
            }
            Map<Integer, @Nullable Object> values = plainAssignments(resident);
            if (values != null) {
                Snapshots.thaw(resident);
                byte[] state = app.encoding().compare(frame.body(), last).save(0, values);
                Growth.requireRoom(local, resident, state);
                cover(resident, List.of(frame));
                return state;
            }
            if (onlyRead(saver, resident, last)) {
                return last;
            }
            return byTheRule(saver, resident);
        }

        @Override
        public boolean isNeedless() {
            boolean isSaved = frame.saves().wasSavedByAnother();
            wasWhole = isSaved && frame.saves().log() == null && frame.resident.holder() == null;
            return isSaved;
        }

        byte[] byTheRule(ThreadSegment saver, ResidentObject resident) {
            Snapshots.freeze(saver, resident);
            long unreleased;
            try (var _ = local.loop.lock()) {
                unreleased = resident.unreleased();
            }
            if (unreleased == 0) {
                try {
                    byte[] state = saves.whole(saver, resident);
                    wasWhole = true;
                    return state;
                } catch (RefusedError refusal) {
                    if (!mayBeAnothersFault(resident)) {
                        throw refusal;
                    }
                }
            }
            return onlyOwn(saver, resident);
        }

        private boolean mayBeAnothersFault(ResidentObject resident) {
            try (var _ = local.loop.lock()) {
                return resident.frames.unsettled().stream().anyMatch(other -> other != frame && mayHaveChanges(other));
            }
        }

        /** Whether all that the call has changed lies outside the state. If so, it is done with its save. */
        private boolean onlyRead(ThreadSegment saver, ResidentObject resident, byte[] last) {
            ChangeLog log = frame.saves().log();
            if (log == null
                    || log.assigned() != 0
                    || log.isIncomplete()
                    || log.hasPart()
                    || frame.saves().owed() != 0) {
                return false;
            }
            Snapshots.freezeReferences(saver, resident);
            UnsavedChanges changes = new UnsavedChanges(resident, app.encoding().compare(frame.body(), last));
            if (changes.fieldsWith(log.targets(), 0, frame) != 0 || changes.unreported(frame, Frame.ALL_FIELDS) != 0) {
                return false;
            }
            cover(resident, List.of(frame));
            stopWatchingHolder(changes);
            return true;
        }

        /** A dead call's changes must be told from the holder's, also once it has left. */
        private void stopWatchingHolder(UnsavedChanges changes) {
            if (!restorer.deadWrites.mayBeIn(frame.resident)) {
                changes.stopWatchingHolderIfAlone(frame);
            }
        }

        /** What the call has assigned, if that is all that it did and saving it needs no look at the live state. */
        private @Nullable Map<Integer, @Nullable Object> plainAssignments(ResidentObject resident) {
            ChangeLog log = frame.saves().log();
            if (log == null || !log.hasOnlyAssignments() || frame.saves().owed() != 0) {
                return null;
            }
            long assigned = log.assigned();
            if (assigned == 0 || (frame.reachable() & ~(assigned & ~frame.read)) != 0) {
                return null;
            }
            try (var _ = local.loop.lock()) {
                SharedHold hold = resident.sharedHold();
                if (hold == null || hold.log() != null || (assigned & frame.read & resident.unreleased()) != 0) {
                    return null;
                }
                for (Frame other : resident.frames.unsettled()) {
                    if (other != frame && !other.isInHold() && !isClean(other) && (other.touched() & assigned) != 0) {
                        return null;
                    }
                }
                Map<Integer, @Nullable Object> values = hold.valuesOf(assigned);
                boolean plain = values.values().stream().allMatch(app.encoding()::isPlain);
                return plain && SharedHold.fieldsOf(values) == assigned ? values : null;
            }
        }

        private byte[] onlyOwn(ThreadSegment saver, ResidentObject resident) {
            ContainerUpdates.requireReadable(resident);
            UnsavedChanges changes = new UnsavedChanges(
                    resident, app.encoding().compare(frame.body(), Objects.requireNonNull(resident.state())));
            UnsavedChanges.Unsaved own = changes.withNeighbours(changes.of(frame));
            long holders = own.all() == 0 ? 0 : changes.byHolder();
            boolean meetsHolder = (holders & own.fields()) != 0 || own.buildsOnHolder();
            hadOthersChanges = meetsHolder || own.frames().size() > 1;
            if (meetsHolder && !maySaveHold) {
                throw new RefusedError("The call has changed what the holder of " + resident.ref + " has changed.");
            }
            byte[] state = encodeOwn(saver, resident, changes, own, holders);
            if (frame.segment == saver) {
                stopWatchingHolder(changes);
            }
            return state;
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {
            restorer.undoCall(frame);
        }
    }

    /** The last save with these changes, or the live state if they meet the holder's. */
    private byte[] encodeOwn(
            ThreadSegment saver,
            ResidentObject resident,
            UnsavedChanges changes,
            UnsavedChanges.Unsaved own,
            long holders) {
        long contested = holders & own.fields();
        if (contested != 0 || own.buildsOnHolder()) {
            return withHolders(saver, resident, contested != 0 ? contested : own.all());
        }
        byte[] state = Objects.requireNonNull(resident.state());
        if (own.all() != 0) {
            ContainerUpdates.requireWhole(resident, changes.diff, own.all());
            state = changes.diff.save(own.fields(), own.values());
            Growth.requireRoom(local, resident, state);
        }
        cover(resident, own.frames());
        return state;
    }

    private byte[] withHolders(ThreadSegment saver, ResidentObject resident, long contested) {
        Uncommitted.refuseIn(resident);
        try (var _ = local.loop.lock()) {
            if (hasFailedHolder(resident)) {
                saver.kill("it changed what a failed holder of " + resident.ref + " had changed");
            }
        }
        saver.checkAlive();
        byte[] state = saves.whole(saver, resident);
        app.encoding().savedWithHolder(Objects.requireNonNull(resident.body()), contested);
        try (var _ = local.loop.lock()) {
            meters.savedWithHolder();
        }
        return state;
    }

    private static boolean hasFailedHolder(ResidentObject resident) {
        return resident.holder() != null && (resident.holder().death() != null || resident.holdIsVoid());
    }

    private void cover(ResidentObject resident, List<Frame> frames) {
        try (var _ = local.loop.lock()) {
            resident.frames.cover(frames);
        }
    }
}
