package dev.weft.thread.save;

import dev.weft.RefusedError;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.change.History;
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

    /** A larger state waits for its dependencies, rather than be compared and stored with a patch. */
    private static final int LARGE_BYTES = 16 * 1024;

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

        /** A huge state's stored form if it has no versions. It is a copy, so it is made before the lock is taken. */
        private final byte @Nullable [] stored;

        private long deadline;

        Write(ThreadSegment segment, ResidentObject resident, byte @Nullable [] state) {
            this.segment = segment;
            this.resident = resident;
            this.state = state;
            this.stored = state != null && state.length > Bytes.HUGE
                    ? History.of(state).encode()
                    : null;
        }

        @Override
        public boolean getAsBoolean() {
            if (!isReady()) {
                return false;
            }
            if (resident.loan().isBorrowed() || (local.serves(resident.shard) && writer.takesWrites(resident.shard))) {
                send();
                Causality.exchangeDepsOnExit(segment, resident);
                return true;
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

        /** An object's existence is never undone, so making and deleting wait for their dependencies. */
        private boolean isReady() {
            boolean undoable = state != null
                    && state.length < LARGE_BYTES
                    && resident.history() != null
                    && resident.history().state().length < LARGE_BYTES;
            if (!causality.exchangeDeps(segment, resident)) {
                return false;
            }
            if (undoable) {
                return true;
            }
            boolean settled = causality.allSaved(segment);
            resident.setDeps(segment.deps());
            return settled;
        }

        private void send() {
            History history = state == null ? null : causality.nextHistory(resident, state);
            byte[] patch = null;
            if (history != null
                    && resident.history() != null
                    && !resident.loan().isBorrowed()) {
                patch = history.patchFrom(resident.history());
            }
            resident.setHistory(history);
            resident.frames.countSave();
            if (resident.loan().isBorrowed()) {
                loans.write(resident);
            } else if (history != null && patch != null) {
                causality.saw(resident, writer.patch(resident.shard, resident.ref, patch, history));
            } else {
                causality.saw(
                        resident, writer.write(resident.shard, resident.ref, history == null ? null : encode(history)));
            }
        }

        private byte[] encode(History history) {
            return stored != null && !history.hasVersions() ? stored : history.encode();
        }
    }

    public void wakeCongested() {
        if (congested) {
            congested = false;
            local.wakeStalled();
        }
    }
}
