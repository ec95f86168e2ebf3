package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Frame;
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
    }

    private final LocalMember local;
    private final Application app;
    private final Causality causality;
    private final ShardWriter writer;
    private final Loans loans;
    private final Restorer restorer;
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
    }

    /** The holder leaves the monitor, or waits. */
    public void release(ThreadSegment segment, ResidentObject resident) {
        segment.checkAlive();
        if (resident.isDeletedInHold() && releaseDeletion(segment, resident)) {
            return;
        }
        if ((resident.touchedBy(segment) != 0 || resident.tasks() != null) && resident.maySave(segment)) {
            save(segment, resident, release);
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
            write(holder, resident, null);
            try (var _ = local.loop.lock()) {
                resident.settleDeletion();
                resident.holdSaved();
            }
            return true;
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** Saves a body that is being made, as it stands. From then on it is saved like any other. */
    public void saveMade(ThreadSegment segment, ResidentObject resident) {
        save(segment, resident, new Made());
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
            write(segment, resident, null);
        } finally {
            Snapshots.finish(resident);
        }
    }

    /** For the saver: the live state, with everybody's changes. */
    byte[] whole(ThreadSegment saver, ResidentObject resident) {
        Object body = Objects.requireNonNull(resident.body());
        Snapshots.freeze(saver, resident);
        requireNoUpdate(resident, body);
        byte[] state = app.encoding().save(body);
        requireNoUpdate(resident, body); // a thread that waited in a queue may have woken meanwhile
        Growth.requireRoom(local, resident, state);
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
            } catch (ContainerUpdates.Midway midway) {
                if (!ContainerUpdates.await(segment, midway.frame)) {
                    saveOnce(segment, resident, new Refused(kind, ContainerUpdates.awaitedByHolder(resident)));
                }
            }
        }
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
            byte[] state = encode(segment, resident, kind);
            Snapshots.thaw(resident);
            if (!Arrays.equals(state, resident.state())) {
                write(segment, resident, state);
            }
            written = true;
            if (kind == release && resident.holder() == segment) {
                resident.holdSaved(); // before the next saver looks, or it would leave these fields to this release
                resident.settleDeletion();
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
        } catch (ContainerUpdates.Midway midway) {
            throw midway;
        } catch (RuntimeException | Error e) {
            segment.checkAlive();
            kind.refused(segment, resident);
            try (var _ = segment.loop().lock()) {
                ResidentRefusal.note(resident, e);
            }
            throw e;
        }
    }

    private void write(ThreadSegment segment, ResidentObject resident, byte @Nullable [] state) {
        segment.await(new Write(segment, resident, state));
    }

    /** A step: done once the record is in the log or on its way there, saved or not. A null state deletes. */
    private final class Write implements BooleanSupplier {
        private final ThreadSegment segment;
        private final ResidentObject resident;
        private final byte @Nullable [] state;

        /** A huge state's stored form. It is a copy, so it is made before the lock is taken. */
        private final byte @Nullable [] stored;

        private long deadline;

        Write(ThreadSegment segment, ResidentObject resident, byte @Nullable [] state) {
            this.segment = segment;
            this.resident = resident;
            this.state = state;
            this.stored = state != null && state.length > Bytes.HUGE ? StoredValue.of(state) : null;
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
            if (local.serves(resident.shard) && writer.takesWrites(resident.shard)) {
                return append() || (causality.allSaved(segment) && append());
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
            byte[] before = resident.storedState();
            byte[] patch = before == null || state == null ? null : StoredValue.patch(before, state);
            RecordSet record = patch != null
                    ? writer.patch(resident.shard, resident.ref, patch, resident.deps())
                    : writer.write(resident.shard, resident.ref, storedForm(), resident.deps());
            if (record == null) {
                return false;
            }
            written();
            resident.setDeps(record);
            resident.setRunningDeps(RecordSet.NONE); // the record has followed them
            segment.wrote(resident.shard, record);
            return true;
        }

        private byte @Nullable [] storedForm() {
            return stored != null || state == null ? stored : StoredValue.of(state);
        }

        private void written() {
            resident.setState(state);
            resident.frames.countSave();
        }
    }

    public void wakeCongested() {
        if (congested) {
            congested = false;
            local.wakeStalled();
        }
    }
}
