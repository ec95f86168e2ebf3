package dev.weft.thread.save;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.StateDiff;
import dev.weft.thread.api.Application;
import dev.weft.thread.change.Baseline;
import dev.weft.thread.change.ChangeLog;
import dev.weft.thread.change.SharedHold;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameFailure;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameSaves;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Learns who changes what while a holder and calls without the monitor are in one object. A frame with a {@link
 * ChangeLog} is <em>watched</em>, and its thread is armed in the {@link WriteBarrier}.
 *
 * <p>A call is watched while it runs beside a holder, from its first mark on. What the holder had
 * changed before its own watch began is found by comparing, just before such a call first changes the state.
 * A report may be missing, so a watched call also takes a {@link Baseline} of each field before it gets at the parts, and
 * has the holder watched from then on. Whoever is not watched counts as having changed all that it has marked, so a watch only ever spares a whole save.
 */
public final class ChangeWatcher implements FrameReports.Observer {
    private static final int LARGE_BYTES = 64 * 1024;

    private final Loop loop;
    private final Application app;
    private final LateChanges late;

    public ChangeWatcher(Loop loop, Application app, LateChanges late) {
        this.loop = loop;
        this.app = app;
        this.late = late;
    }

    /** For the thread of a call that has no marks yet. */
    @Override
    public void beginBesideHolder(Frame frame) {
        try (var _ = loop.lock()) {
            if (frame.isBesideHolder()) {
                FrameSaves.watch(frame);
            }
        }
    }

    /** The calls that are in the object have only read, so their watch begins with no save. */
    @Override
    public void endingPlain(ThreadSegment segment, ResidentObject resident) {
        try (var _ = loop.lock()) {
            if (resident.holder() == null || (resident.holder() == segment && resident.frames.areAllOf(segment))) {
                resident.endPlain(); // the next holder finds the calls' marks
                return;
            }
        }
        if (segment.snapshots() == 0) {
            whileStopped(segment, resident, Snapshots::freeze, () -> {
                List<Frame> calls;
                try (var _ = loop.lock()) {
                    calls = resident.frames.unsettled();
                    calls.removeIf(frame -> !frame.onlyReads());
                    resident.endPlain();
                }
                if (!ContainerUpdates.anyLocksItsContainer(resident)) {
                    watchCalls(app, resident, calls);
                }
            });
        }
    }

    /** For the saver, while the object is frozen: these calls have no unsaved change. Those that run beside a holder are watched from now on. */
    static void watchCalls(Application app, ResidentObject resident, List<Frame> calls) {
        SharedHold hold;
        List<Frame> present;
        try (var _ = Objects.requireNonNull(resident.saver()).loop().lock()) {
            hold = resident.shareHold();
            present = hold == null
                    ? List.of()
                    : calls.stream().filter(resident.frames::contains).toList();
            for (Frame frame : present) {
                if (!frame.isPaused()
                        && !frame.isSetAside()
                        && frame == frame.segment.frame()
                        && frame.touched() != 0) {
                    FrameSaves.setUnsaved(frame, false);
                    FrameSaves.watch(frame);
                }
            }
        }
        for (Frame frame : present) {
            ChangeLog log = frame.saves().log();
            if (hold != null && log != null && frame.reachable() != 0 && !frame.isInHold()) {
                startWatchingHolder(resident, hold);
                takeBaseline(app, frame, log, hold, frame.reachable());
            }
        }
    }

    @Override
    public void reaching(Frame frame, long fields) {
        ChangeLog log = frame.segment.snapshots() > 0 ? null : logOf(frame);
        SharedHold hold = log == null || log != frame.saves().log() ? null : holdOf(frame.resident);
        if (log != null && hold != null) {
            whileStopped(frame, hold, Snapshots::freezeReferences, () -> {
                startWatchingHolder(frame.resident, hold);
                takeBaseline(app, frame, log, hold, fields);
            });
        }
    }

    /** For the saver, once the holder is watched. */
    static void takeBaseline(Application app, Frame frame, ChangeLog log, SharedHold hold, long fields) {
        ChangeLog holders = Objects.requireNonNull(hold.log());
        StateDiff now = app.encoding().compare(frame.body(), Objects.requireNonNull(frame.resident.state()));
        log.addBaseline(new Baseline(fields, now.checksums(fields), holders, holders.tick()));
    }

    @Override
    public void caching(Frame frame, Object target) {
        SharedHold hold = frame.saves().log() == null ? null : frame.resident.sharedHold();
        if (hold != null) {
            hold.addCache(target);
        }
    }

    @Override
    public void changing(Frame frame, @Nullable Object target) {
        if (frame.segment.snapshots() > 0) {
            return; // the code runs for a save or an undoing
        }
        ChangeLog log = logOf(frame);
        if (target != null && log != null && log == frame.saves().log() && !log.has(target)) {
            beforeFirstChange(frame, log, target);
        }
        if (log != null && log.needsRoom()) {
            dropGarbage(frame, log);
        }
        // A snapshot empties the log, so the report must come after the last one that precedes the change.
        do {
            if (FrameFailure.runsLate(frame)) {
                late.changing(frame, target);
            }
            log = logOf(frame);
            if (log != null) {
                log.add(target);
            }
        } while (frame.segment.keepOut());
        if (frame.tasks().isUndone()
                && (target == null || app.encoding().parts(frame.body()).test(target))) {
            throw Objects.requireNonNull(frame.tasks().group()).refusal();
        }
    }

    @Override
    public void assigning(Frame frame, long field, @Nullable Object value) {
        if (field < 0) {
            assigningUnseen(frame, field); // the last bit stands for many fields
        } else {
            assign(frame, field, value, true);
        }
    }

    @Override
    public void assigningUnseen(Frame frame, long fields) {
        assign(frame, fields, null, false);
    }

    private void assign(Frame frame, long fields, @Nullable Object value, boolean seen) {
        if (frame.segment.snapshots() > 0) {
            return;
        }
        ChangeLog log = logOf(frame);
        if (log != null
                && log == frame.saves().log()
                && (!app.encoding().isPlain(value) || (fields & frame.read & held(frame.resident)) != 0)) {
            watchHolder(frame, frame.touched() | fields);
        }
        do {
            if (FrameFailure.runsLate(frame)) {
                late.assigning(frame, fields);
            }
            log = logOf(frame);
            SharedHold hold =
                    frame.isInHold() ? null : log == null ? frame.resident.sharedHold() : holdOf(frame.resident);
            if (hold != null && seen) {
                hold.remember(fields, value);
            } else if (hold != null) {
                hold.forget(fields);
            }
            if (log != null) {
                log.assign(fields);
            }
        } while (frame.segment.keepOut());
        if (frame.tasks().isUndone()) {
            throw Objects.requireNonNull(frame.tasks().group()).refusal();
        }
    }

    @Override
    public void assignedLate(Frame frame, long fields) {
        if (frame.segment.snapshots() == 0) {
            late.assigning(frame, fields);
        }
    }

    @Override
    public void changedLate(Frame frame, Object target) {
        if (frame.segment.snapshots() == 0) {
            late.changing(frame, target);
        }
    }

    @Override
    public void beganLate(Frame step) {
        try (var _ = loop.lock()) {
            late.suspectWithItsCall(step);
        }
    }

    @Override
    public void forkedLate(Frame frame) {
        try (var _ = loop.lock()) {
            late.watchWorkers(frame);
        }
    }

    /** Where the frame's changes go, if anywhere. A watch that is no longer needed ends here. */
    private @Nullable ChangeLog logOf(Frame frame) {
        if (frame.saves().log() == null) {
            return null;
        }
        ChangeLog log = neededLog(frame);
        if (log != null || frame.tasks().isUndone()) {
            return log;
        }
        try (var _ = loop.lock()) {
            log = neededLog(frame);
            if (log == null) {
                FrameSaves.unwatch(frame);
            }
            return log;
        }
    }

    private static @Nullable ChangeLog neededLog(Frame frame) {
        SharedHold hold = frame.resident.sharedHold();
        return frame.isInHold()
                ? (hold == null ? null : hold.log())
                : frame.resident.holder() == null ? null : frame.saves().log();
    }

    /** An object that becomes a part later does so by a change that is reported in its turn. */
    private void dropGarbage(Frame frame, ChangeLog log) {
        byte[] state = frame.resident.state();
        Predicate<Object> isPart = app.encoding().parts(frame.body());
        log.makeRoom(log.targets().stream()
                .filter(target ->
                        state != null && !isPart.test(target) && !app.encoding().wasPart(frame.body(), state, target))
                .toList());
    }

    /** A call is about to change the object for the first time. */
    private void beforeFirstChange(Frame frame, ChangeLog log, Object target) {
        byte[] state = frame.resident.state();
        if (state == null) {
            return;
        }
        if (app.encoding().wasPart(frame.body(), state, target)) {
            watchHolder(frame, frame.touched());
            log.foundPart(0);
        } else if (app.encoding().isConcurrent(target) && (frame.touched() & held(frame.resident)) != 0) {
            // The holder may have made it, and may empty and drop it before the call saves. A lock would rule that out.
            long fields = app.encoding().compare(frame.body(), state).fieldsWith(List.of(target), 0, 0);
            if (fields != 0) {
                log.foundPart(fields);
            }
        }
    }

    private static boolean isKnown(@Nullable SharedHold hold, long fields) {
        return hold != null && hold.log() != null && (hold.uncompared() & fields) == 0;
    }

    private long held(ResidentObject resident) {
        try (var _ = loop.lock()) {
            return resident.unreleased();
        }
    }

    private @Nullable SharedHold holdOf(ResidentObject resident) {
        try (var _ = loop.lock()) {
            return resident.shareHold();
        }
    }

    /**
     * For a call that is about to change some of these fields. If this is skipped or fails, the holder's marks count.
     */
    private void watchHolder(Frame frame, long fields) {
        SharedHold hold = holdOf(frame.resident);
        if (hold != null && !isKnown(hold, fields)) {
            whileStopped(frame, hold, Snapshots::freeze, () -> compareAndWatch(frame, hold, fields));
        }
    }

    /** Runs the action as the object's saver, unless the hold has ended or the state cannot be looked at. */
    private static void whileStopped(
            Frame frame, SharedHold hold, BiConsumer<ThreadSegment, ResidentObject> freeze, Runnable action) {
        ResidentObject resident = frame.resident;
        if (frame.segment.death() == null && resident.maySave(frame)) {
            whileStopped(frame.segment, resident, freeze, () -> {
                if (hold == resident.sharedHold() && !ContainerUpdates.anyLocksItsContainer(resident)) {
                    action.run();
                }
            });
        }
    }

    private static void whileStopped(
            ThreadSegment segment,
            ResidentObject resident,
            BiConsumer<ThreadSegment, ResidentObject> freeze,
            Runnable action) {
        try {
            segment.await(() -> Snapshots.claim(segment, resident));
            try {
                freeze.accept(segment, resident);
                action.run();
            } finally {
                Snapshots.finish(resident);
            }
        } catch (ThreadFailedError e) {
            Objects.requireNonNull(segment.death()).postponeError(); // a store is no place to throw; its next poll is
        }
    }

    /** In a large state it compares only those fields, so one that shares a part with them stays the holder's. */
    private void compareAndWatch(Frame frame, SharedHold hold, long fields) {
        byte[] state = Objects.requireNonNull(frame.resident.state());
        startWatchingHolder(frame.resident, hold);
        long unknown = hold.uncompared() & ~hold.changed();
        long compared = state.length < LARGE_BYTES ? unknown : unknown & fields;
        if (compared != 0) {
            hold.addChanged(app.encoding().compare(frame.body(), state).differing(compared));
        }
        hold.setUncompared(unknown & ~compared);
    }

    /** For the saver. What the holder has marked so far counts as changed, until it is compared. */
    static void startWatchingHolder(ResidentObject resident, SharedHold hold) {
        try (var _ = Objects.requireNonNull(resident.saver()).loop().lock()) {
            if (hold.log() == null) {
                hold.setUncompared(resident.unreleased() & ~hold.changed());
                hold.startLog();
            }
            List<Frame> frames = resident.frames.unsettled();
            Frame holders = resident.holder() == null ? null : resident.holder().frame();
            if (holders != null && holders.resident == resident) {
                frames.add(holders); // it may be waiting in the runtime
            }
            for (Frame other : frames) {
                if (other.isInHold() && other == other.segment.frame() && !other.isPaused()) {
                    FrameSaves.watch(other);
                }
            }
        }
    }
}
