package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ResidentRefusal;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a snapshot of an object's state and writes it to the log. A method here returns once the record is on its way;
 * {@link Causality} waits for it. The rule is in {@code docs/internals/unlocked-writes.md}.
 */
public final class Saves {
    /** One kind of save. Both methods run on the object's saver. */
    interface Kind {
        /** The state to write. It freezes the object if it reads it. */
        byte[] encode(ThreadSegment saver, ResidentObject resident);

        /** The state cannot be saved, and the error will go on. */
        void refused(ThreadSegment saver, ResidentObject resident);

        /** Under the lock, while it waits for its turn: whether another save has written all that it would. */
        default boolean isNeedless() {
            return false;
        }

        /** Whether it waits for a transaction whose writes it would save. Otherwise it throws {@link Uncommitted}. */
        default boolean awaitsCommit() {
            return true;
        }
    }

    private final LocalMember local;
    private final Application app;
    private final Causality causality;
    private final ShardWriter writer;
    private final Loans loans;
    final Restorer restorer;
    final Patches patches;
    private final Kind release = new Release();
    private boolean congested;

    public Saves(
            LocalMember local,
            Application app,
            Causality causality,
            ShardWriter writer,
            Loans loans,
            Restorer restorer) {
        this.local = local;
        this.app = app;
        this.causality = causality;
        this.writer = writer;
        this.loans = loans;
        this.restorer = restorer;
        patches = new Patches(local, app, this);
    }

    /** The holder leaves the monitor, or waits. */
    public void release(ThreadSegment segment, ResidentObject resident) {
        segment.checkAlive();
        if (resident.isDeletedInHold() && releaseDeletion(segment, resident)) {
            return;
        }
        if ((resident.touchedBy(segment) != 0 || resident.tasks() != null) && resident.maySave(segment)) {
            boolean isSaved = Patches.mayServe(resident)
                    ? patches.tryToRelease(segment, resident)
                    : LoneRelease.tryToSave(this, local, app, segment, resident);
            if (!isSaved) {
                save(segment, resident, release);
            }
            for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
                if (frame.resident == resident && !frame.isInDeletedBody()) {
                    frame.markSaved();
                }
            }
        }
    }

    /** False if the object has been made anew since its holder deleted it. */
    private boolean releaseDeletion(ThreadSegment holder, ResidentObject resident) {
        holder.await(() -> Snapshots.claim(holder, resident));
        try {
            try (var _ = local.loop.lock()) {
                if (resident.exists()) {
                    return false;
                }
            }
            write(holder, resident, null, null);
            try (var _ = local.loop.lock()) {
                resident.settleDeletion(true);
                resident.holdSaved();
            }
            return true;
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** Saves a body that is being made, as it stands. From then on it is saved like any other. */
    public void saveMade(ThreadSegment segment, ResidentObject resident) {
        KeptHold hold = resident.kept();
        if (hold == null || hold.isReloading() || resident.holder() != segment) {
            save(segment, resident, new Made());
        } else {
            try (var _ = local.loop.lock()) {
                resident.beginFinishing(); // the transaction's intent will have it
            }
        }
    }

    private final class Made implements Kind {
        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            byte[] state = whole(saver, resident);
            try (var _ = local.loop.lock()) {
                resident.beginFinishing();
            }
            return state;
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {}
    }

    private final class Release implements Kind {
        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            requireNoRefusedWrites(saver, resident);
            byte[] state = whole(saver, resident);
            if (resident.tasks() != null) {
                try (var _ = local.loop.lock()) {
                    resident.frames.cover(resident.frames.unsettled());
                    TaskGroup.end(resident, TaskGroup.State.RELEASED);
                }
            }
            return state;
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {
            restorer.undoHold(saver, resident);
        }
    }

    /**
     * The result of a synchronized method that the holder has re-entered is refused. The method has left a field alone if that is as it was
     * saved, unless the hold had used it before: the method may then have taken back a change.
     */
    public void noteRefusedReentry(Frame frame) {
        ThreadSegment holder = frame.segment;
        ResidentObject resident = frame.resident;
        long fields = frame.touched() | frame.locks().usedByCallbacks();
        long usedBefore;
        try (var _ = local.loop.lock()) {
            if (resident.holder() != holder || fields == 0) {
                return;
            }
            usedBefore = resident.unreleasedAround(frame);
        }
        holder.await(() -> Snapshots.claim(holder, resident));
        try {
            StateDiff diff = compareWithLast(holder, resident);
            fields &= diff == null ? fields : diff.sharing(usedBefore) | diff.differing(fields);
        } catch (RefusedError | RuntimeException _) {
            // The state cannot be read just now, so all the marks count.
        } finally {
            Snapshots.finish(resident);
        }
        try (var _ = local.loop.lock()) {
            resident.addRefusedResult(fields);
        }
    }

    /** For the saver. Null if the object has no saved state. */
    private @Nullable StateDiff compareWithLast(ThreadSegment saver, ResidentObject resident) {
        byte[] last = resident.state();
        if (last == null) {
            return null;
        }
        Object body = Objects.requireNonNull(resident.body());
        Snapshots.freeze(saver, resident);
        requireNoUpdate(resident, body);
        return app.encoding().compare(body, last);
    }

    /** The holder may have caught the first error, so the release is refused too, and not undone in silence. */
    private void requireNoRefusedWrites(ThreadSegment holder, ResidentObject resident) {
        StateDiff diff = resident.ofRefusedResults() == 0 ? null : compareWithLast(holder, resident);
        if (diff != null && diff.differing(resident.ofRefusedResults()) != 0) {
            throw new RefusedError("All that this thread wrote under the monitor of " + resident.ref
                    + " is undone, because it re-entered a synchronized method whose result was refused.");
        }
    }

    /** Undoes the hold of a synchronized method whose result cannot be sent. The holder lives on. */
    public void undoForRefusedResult(ThreadSegment holder, ResidentObject resident) {
        holder.await(() -> Snapshots.claim(holder, resident));
        try {
            restorer.undoHold(holder, resident);
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** Writes that the object is deleted. */
    public void delete(ThreadSegment segment, ResidentObject resident) {
        segment.await(() -> Snapshots.claim(segment, resident));
        try {
            write(segment, resident, null, null);
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** For the saver: the live state, with everybody's changes. */
    private byte[] snapshot(ThreadSegment saver, ResidentObject resident) {
        Object body = Objects.requireNonNull(resident.body());
        Snapshots.freeze(saver, resident);
        requireNoUpdate(resident, body);
        byte[] state = app.encoding().save(body);
        requireNoUpdate(resident, body); // a thread that waited in a queue may have woken meanwhile
        Growth.requireRoom(local, resident, state);
        Snapshots.markWhole(resident);
        return state;
    }

    /** The object's last snapshot can no longer be undone. */
    void savedForGood(ResidentObject resident) {
        Object body = resident.body();
        if (body != null) {
            app.encoding().savedForGood(body);
        }
    }

    /** The same, for an intent. An undoing may still go back to the committed state, and no call's changes count as saved. */
    byte[] tentative(ThreadSegment saver, ResidentObject resident, byte @Nullable [] committed) {
        return app.encoding()
                .tentatively(Objects.requireNonNull(resident.body()), committed, () -> snapshot(saver, resident));
    }

    /** The same, for a save that the calls in the object can rely on. */
    byte[] whole(ThreadSegment saver, ResidentObject resident) {
        byte[] state = snapshot(saver, resident);
        if (resident.frames.anyWatchedOrUnsaved()
                || resident.hasTakeBacks()
                || resident.frames.isCrowded()
                || (saver.frame() != null && saver.frame().saves().owed() != 0)) {
            try (var _ = local.loop.lock()) {
                List<Frame> frames = resident.frames.unsettled();
                resident.frames.cover(frames);
                resident.savingHoldSoFar();
                if (resident.frames.isCrowded()) {
                    resident.frames.setAside(frames);
                }
            }
        }
        return state;
    }

    private void requireNoUpdate(ResidentObject resident, Object body) {
        byte[] last = resident.state();
        if (last != null && !ContainerUpdates.of(resident).isEmpty()) {
            ContainerUpdates.requireReadable(resident);
            ContainerUpdates.requireWhole(resident, app.encoding().compare(body, last), Frame.ALL_FIELDS);
        }
    }

    private void uncover(ResidentObject resident, boolean written) {
        try (var _ = local.loop.lock()) {
            resident.frames.uncover(written);
            resident.savedHoldSoFar(written);
        }
    }

    void save(ThreadSegment segment, ResidentObject resident, Kind kind) {
        ResidentRefusal.refuseAgain(resident, segment);
        restorer.lateChanges.saving(resident);
        while (true) {
            try {
                saveOnce(segment, resident, kind);
                return;
            } catch (Uncommitted uncommitted) {
                if (!kind.awaitsCommit()) {
                    throw uncommitted;
                }
                uncommitted.await(segment, resident);
            } catch (ContainerUpdates.Midway midway) {
                if (!ContainerUpdates.await(segment, midway.frame)) {
                    saveOnce(segment, resident, new Refused(kind, ContainerUpdates.awaitedByHolder(resident)));
                }
            }
        }
    }

    /** As {@link #save}, but it throws where that would wait for a transaction or an update. */
    void saveOrGiveUp(ThreadSegment segment, ResidentObject resident, Kind kind) {
        ResidentRefusal.refuseAgain(resident, segment);
        restorer.lateChanges.saving(resident);
        saveOnce(segment, resident, kind);
    }

    /** A save of that kind which cannot be made. */
    private record Refused(Kind kind, RefusedError error) implements Kind {
        @Override
        public byte[] encode(ThreadSegment saver, ResidentObject resident) {
            throw error;
        }

        @Override
        public void refused(ThreadSegment saver, ResidentObject resident) {
            kind.refused(saver, resident);
        }
    }

    private void saveOnce(ThreadSegment segment, ResidentObject resident, Kind kind) {
        segment.await(() -> kind.isNeedless() || Snapshots.claim(segment, resident));
        if (resident.saver() != segment) {
            try (var _ = local.loop.lock()) {
                Causality.exchangeDepsOnExit(segment, resident);
            }
            return;
        }
        boolean written = false;
        try {
            restorer.lateChanges.encoding(segment, resident);
            byte[] state = encode(segment, resident, kind);
            Intent intent = resident.kept() == null ? null : revisedIntent(segment, resident, kind, state);
            Snapshots.thaw(resident);
            if (intent != null || !Arrays.equals(state, resident.state())) {
                write(segment, resident, state, intent);
            } else if (resident.kept() == null) {
                resident.frames.countSave(); // a part may have passed through a field, and left it as it was
            }
            written = true;
            if (resident.kept() == null && Snapshots.isWhole(resident)) {
                savedForGood(resident);
            }
            if (kind == release && resident.holder() == segment) {
                resident.holdSaved(); // before the next saver looks, or it would leave these fields to this release
                resident.settleDeletion(true);
            }
        } finally {
            if (resident.frames.isCovering()) {
                uncover(resident, written);
            }
            Snapshots.finish(resident);
        }
    }

    private static byte[] encode(ThreadSegment segment, ResidentObject resident, Kind kind) {
        try {
            return kind.encode(segment, resident);
        } catch (Throwable e) {
            brokenOff(segment, resident, kind, e);
            throw e;
        }
    }

    /**
     * What a call saves beside a transaction must stay however that ends, so it goes into the intent too. A transaction that is in the object
     * does that itself when it leaves. Null if there is no intent, or nothing to write.
     */
    private @Nullable Intent revisedIntent(ThreadSegment saver, ResidentObject resident, Kind kind, byte[] state) {
        Snapshots.freeze(saver, resident);
        Intent last;
        boolean isInside;
        try (var _ = local.loop.lock()) {
            KeptHold hold = resident.kept();
            last = hold == null ? null : hold.intent();
            isInside = hold != null && hold.operations() > 0;
        }
        if (last == null) {
            return null;
        }
        try {
            byte[] after = isInside ? last.after() : tentative(saver, resident, state);
            return Arrays.equals(state, resident.state()) && Arrays.equals(after, last.after())
                    ? null
                    : new Intent(last.decision(), after);
        } catch (Throwable e) {
            brokenOff(saver, resident, kind, e);
            throw e;
        }
    }

    private static void brokenOff(ThreadSegment segment, ResidentObject resident, Kind kind, Throwable thrown) {
        if (thrown instanceof ContainerUpdates.Midway || thrown instanceof Uncommitted) {
            return; // it will be tried again
        }
        segment.checkAlive();
        kind.refused(segment, resident);
        try (var _ = segment.loop().lock()) {
            ResidentRefusal.note(resident, thrown);
        }
    }

    /** Writes the state, and with it the intent if there is one. */
    void write(ThreadSegment segment, ResidentObject resident, byte @Nullable [] state, @Nullable Intent intent) {
        segment.await(new Write(segment, resident, state, intent));
    }

    /** The step that writes the state. */
    BooleanSupplier writing(ThreadSegment segment, ResidentObject resident, byte[] state) {
        return new Write(segment, resident, state, null);
    }

    BooleanSupplier writing(ThreadSegment segment, ResidentObject resident, PatchWrite patch) {
        return new Write(segment, resident, patch);
    }

    /** Under the lock, for a holder that need not be running. Writes the state unless that would take a wait or a large copy. */
    boolean tryToWrite(ThreadSegment holder, ResidentObject resident, byte @Nullable [] state) {
        return (state == null || state.length <= Bytes.HUGE)
                && takesWrite(resident)
                && new Write(holder, resident, state, null).append();
    }

    boolean tryToWrite(ThreadSegment holder, ResidentObject resident, PatchWrite patch) {
        return takesWrite(resident) && new Write(holder, resident, patch).append();
    }

    private boolean takesWrite(ResidentObject resident) {
        return !resident.loan().isBorrowed()
                && local.serves(resident.shard)
                && !local.hasLeaseLapsed()
                && writer.takesWrites(resident.shard);
    }

    /** A step: done once the record is in the log or on its way there, saved or not. A null state deletes. */
    private final class Write implements BooleanSupplier {
        private final ThreadSegment segment;
        private final ResidentObject resident;
        private final byte @Nullable [] state;
        private final @Nullable Intent intent;

        /** The state, or else the intent with it. */
        private final byte @Nullable [] value;

        /** A huge state's stored form. It is a copy, so it is made before the lock is taken. */
        private final byte @Nullable [] stored;

        /** If there is one, it stands for all of those. */
        private @Nullable PatchWrite patch;

        private long deadline;
        private boolean followsTooMuch;

        Write(ThreadSegment segment, ResidentObject resident, byte @Nullable [] state, @Nullable Intent intent) {
            this.segment = segment;
            this.resident = resident;
            this.state = state;
            this.intent = intent;
            this.value = intent == null ? state : intent.toBytes(state);
            this.stored = value != null && value.length > Bytes.HUGE ? StoredValue.of(value) : null;
        }

        Write(ThreadSegment segment, ResidentObject resident, PatchWrite patch) {
            this(segment, resident, null, null);
            this.patch = patch;
        }

        @Override
        public boolean getAsBoolean() {
            if (!causality.exchangeDeps(segment, resident)) {
                return false;
            }
            if (resident.loan().isBorrowed()) {
                written();
                loans.write(resident);
                return true;
            }
            if (writer.takesWrites(resident.shard)) {
                // A thread that wakes early goes on waiting for the save that it has asked for.
                if (!(followsTooMuch && segment.saveWait() != null) && append()) {
                    return true;
                }
                followsTooMuch = true;
                return causality.allSaved(segment) && append();
            }
            long now = local.loop.nanoTime();
            if (deadline == 0) {
                deadline = (now + Limits.FAULT_TIMEOUT_NANOS) | 1;
            } else if (now - deadline > 0) {
                segment.kill(resident.ref + " cannot be saved: too few of its copies take writes");
                segment.checkAlive();
            }
            congested = true;
            segment.stall();
            return false;
        }

        /** False if the log lacks too many of the records that this one follows. */
        private boolean append() {
            RecordSet record = patch != null
                    ? writer.patch(resident.shard, resident.ref, patch.steps(), resident.deps())
                    : stored == null && value != null
                            ? writer.change(
                                    resident.shard, resident.ref, resident.storedState(), value, resident.deps())
                            : writer.write(resident.shard, resident.ref, stored, resident.deps());
            if (record == null) {
                return false;
            }
            written();
            resident.setDeps(record);
            resident.setRunningDeps(RecordSet.NONE); // the record has followed them
            segment.wrote(resident.shard, record);
            return true;
        }

        private void written() {
            if (patch != null) {
                patch.written(resident);
                return;
            }
            KeptHold hold = resident.kept();
            if (hold == null || !Arrays.equals(state, resident.state())) {
                resident.frames.countSave();
            }
            resident.setState(state);
            if (hold != null) {
                hold.wrote(intent, value);
            }
        }
    }

    public void wakeCongested() {
        if (congested) {
            congested = false;
            local.wakeStalled();
        }
    }
}
