package dev.weft.thread;

import dev.weft.RefusedError;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves what a call writes without the object's monitor: before it returns, uses another object or leaves a private lock.
 * The rule and its argument are in {@code docs/internals/unlocked-writes.md}.
 *
 * <p>Invariant: when a holder begins to run, the changes that calls made before are saved, or those calls are not
 * watched, so that their marks count.
 */
final class UnlockedWrites {
    private final Site site;
    private final Application app;
    private final Saves saves;
    private final Undoing undoing;
    private final Meters meters;

    UnlockedWrites(Site site, Application app, Saves saves, Undoing undoing, Meters meters) {
        this.site = site;
        this.app = app;
        this.saves = saves;
        this.undoing = undoing;
        this.meters = meters;
    }

    /** The frame begins, or goes on after a pause or a release. */
    void entered(Frame frame) {
        Cell cell = frame.cell;
        Strand holder = cell.holder;
        if (holder == null || (frame.isInHold() ? cell.sharedHold == null : frame.touched() == 0)) {
            return;
        }
        try (var _ = site.loop.lock()) {
            boolean exact = cell.sharedHold != null && cell.sharedHold.log != null;
            if (frame.isInHold() ? exact : cell.holder != null && !frame.unsaved) {
                frame.watch();
            }
        }
    }

    /** The strand has taken the monitor, and has run no code under it yet. */
    void holding(Strand holder, Cell cell) {
        if (mayHaveCalls(holder, cell) && hasOtherCalls(holder, cell) && cell.maySave(holder)) {
            try {
                saves.save(holder, cell, new BeforeHold());
            } catch (RefusedError | RuntimeException e) {
                // Whoever made the state unsavable may put it right, or else is refused. The calls stay unwatched.
            }
        }
    }

    static boolean mayHaveCalls(Strand holder, Cell cell) {
        Strand first = cell.frames.active;
        return cell.frames.unsavedFrames > 0 || (first != null && (first != holder || holder.nextActive != null));
    }

    private boolean hasOtherCalls(Strand holder, Cell cell) {
        try (var _ = site.loop.lock()) {
            for (Frame frame : cell.frames.unsettled()) {
                if (frame.strand != holder && mayHaveChanges(frame)) {
                    return true;
                }
            }
            return false;
        }
    }

    private static boolean mayHaveChanges(Frame frame) {
        return frame.unsaved || (!frame.paused && !isClean(frame) && frame.touched() != 0);
    }

    private static boolean isClean(Frame frame) {
        ChangeLog log = frame.log;
        return log != null && log.isEmpty() && (frame.owed | frame.saving) == 0;
    }

    /** Saves the changes of the calls that are under way, so that a watch of them can begin. */
    private final class BeforeHold implements Saves.Kind {
        @Override
        public byte[] encode(Strand holder, Cell cell) {
            Snapshots.freeze(holder, cell);
            List<Frame> calls;
            try (var _ = site.loop.lock()) {
                calls = cell.frames.unsettled().stream()
                        .filter(frame -> frame.strand != holder)
                        .toList();
            }
            boolean changed = calls.stream().anyMatch(UnlockedWrites::mayHaveChanges);
            byte[] state = changed ? saves.whole(holder, cell) : Objects.requireNonNull(cell.state());
            try (var _ = site.loop.lock()) {
                calls = calls.stream().filter(cell.frames::contains).toList();
                cell.frames.cover(changed ? calls : List.of());
                for (Frame frame : calls) {
                    if (!frame.paused && frame == frame.strand.frame && frame.touched() != 0) {
                        cell.frames.setUnsaved(frame, false);
                        frame.watch();
                    }
                }
            }
            return state;
        }

        @Override
        public void refused(Strand holder, Cell cell) {}
    }

    /** The thread is about to use another object. That is no release, but a failure there must not undo a write. */
    void calling(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && !frame.paused) {
            pause(frame);
        }
    }

    /** A frame with only old marks has seldom changed anything, so it leaves its save to the next holder, if any. */
    private void pause(Frame frame) {
        Cell cell = frame.cell;
        if (frame.log == null && frame.update == null && (cell.holder == frame.strand || frame.touched() == 0)) {
            frame.pause();
            return;
        }
        boolean saved = frame.isInHold();
        if (!saved && !Updates.isMidway(frame) && (frame.fresh() != 0 || cell.holder != null)) {
            save(frame);
            saved = true;
        }
        try (var _ = site.loop.lock()) {
            boolean clean = frame.log != null ? isClean(frame) : saved || frame.touched() == 0;
            if (!frame.isUndone()) {
                frame.unwatch();
            }
            cell.frames.setUnsaved(frame, !frame.isInHold() && (!clean || frame.owed != 0));
            frame.pause();
        }
    }

    /** The innermost frame has left its own object's monitor. */
    void released(Strand strand) {
        entered(Objects.requireNonNull(strand.frame));
    }

    /** Follows {@link #calling}. */
    void resumed(Strand strand) {
        Frame frame = strand.frame;
        if (frame == null) {
            return;
        }
        frame.unpause();
        entered(frame);
        strand.keepOut();
    }

    /** Saves what the innermost frame has written without the monitor, so that a failure further on keeps it. */
    void checkpoint(Strand strand) {
        Frame frame = strand.frame;
        if (frame != null && !Updates.isMidway(frame) && !frame.isInHold() && !leavesSaveToCaller(frame)) {
            save(frame);
            if (frame.unsaved && strand.death == null) {
                try (var _ = site.loop.lock()) {
                    frame.cell.frames.setUnsaved(frame, frame.owed != 0);
                }
            }
            entered(frame);
        }
    }

    void returning(Frame frame) {
        if (frame.takesSteps) {
            try (var _ = site.loop.lock()) {
                frame.refuseSteps();
            }
        }
        if (!frame.isInHold() && !leavesSaveToCaller(frame)) {
            save(frame);
        }
    }

    /** A step of a parallel stream, or a callback from an update, ends before the frame that it runs for. */
    private boolean leavesSaveToCaller(Frame frame) {
        Frame caller = frame.log == null ? frame.parent : null;
        boolean isStep = caller != null;
        for (Frame outer = frame.outer; outer != null && caller == null; outer = outer.outer) {
            caller = outer.cell == frame.cell && Updates.isMidway(outer) ? outer : null;
        }
        if (caller == null) {
            return false;
        }
        try (var _ = site.loop.lock()) {
            if (isStep && !caller.takesSteps) {
                return false;
            }
            caller.owe(isClean(frame) ? 0 : frame.touched() | frame.saving);
            return true;
        }
    }

    private void save(Frame frame) {
        boolean clean = frame.log != null ? isClean(frame) : (frame.touched() | frame.saving) == 0;
        if (!clean && frame.strand.death == null && frame.cell.maySave(frame)) {
            saves.save(frame.strand, frame.cell, new WithoutMonitor(frame));
            frame.markSaved();
        }
    }

    /** The three cases of the rule. */
    private final class WithoutMonitor implements Saves.Kind {
        private final Frame frame;

        WithoutMonitor(Frame frame) {
            this.frame = frame;
        }

        @Override
        public byte[] encode(Strand saver, Cell cell) {
            byte[] last = Objects.requireNonNull(cell.state());
            if (isClean(frame)) {
                return last; // the last saver took its changes along
            }
            Map<Integer, @Nullable Object> values = plainAssignments(cell);
            if (values != null) {
                Snapshots.thaw(cell);
                byte[] state = app.compare(frame.body(), last).save(0, values);
                cover(List.of(frame));
                return state;
            }
            if (onlyRead(saver, cell, last)) {
                cover(List.of(frame));
                return last;
            }
            Snapshots.freeze(saver, cell);
            long unreleased;
            try (var _ = site.loop.lock()) {
                unreleased = cell.unreleased();
            }
            return unreleased == 0 ? saves.whole(saver, cell) : besideHolder(cell, last);
        }

        /** Whether all that the call has changed lies outside the state. */
        private boolean onlyRead(Strand saver, Cell cell, byte[] last) {
            ChangeLog log = frame.log;
            if (log == null || log.assigned() != 0 || log.isIncomplete() || log.hasPart() || frame.owed != 0) {
                return false;
            }
            Snapshots.freezeReferences(saver, cell);
            return app.compare(frame.body(), last).fieldsWith(log.targets(), 0, frame.touched()) == 0;
        }

        /** What the call has assigned, if that is all that it did and saving it needs no look at the live state. */
        private @Nullable Map<Integer, @Nullable Object> plainAssignments(Cell cell) {
            ChangeLog log = frame.log;
            if (log == null || !log.hasOnlyAssignments() || frame.owed != 0) {
                return null;
            }
            long assigned = log.assigned();
            try (var _ = site.loop.lock()) {
                SharedHold hold = cell.sharedHold;
                if (hold == null || hold.log != null || (assigned & frame.read & cell.unreleased()) != 0) {
                    return null;
                }
                for (Frame other : cell.frames.unsettled()) {
                    if (other != frame && !other.isInHold() && !isClean(other) && (other.touched() & assigned) != 0) {
                        return null;
                    }
                }
                Map<Integer, @Nullable Object> values = hold.valuesOf(assigned);
                boolean plain = values.values().stream().allMatch(app::isPlain);
                return plain && SharedHold.fieldsOf(values) == assigned ? values : null;
            }
        }

        private byte[] besideHolder(Cell cell, byte[] last) {
            Updates.requireReadable(cell);
            Changes changes = new Changes(cell, app.compare(frame.body(), last));
            Changes.Unsaved own = changes.ofCallAndNeighbours(frame);
            if (own.all() == 0) {
                cover(own.frames());
                return last;
            }
            long contested = changes.byHolder() & own.fields();
            byte[] state;
            if (contested == 0 && !own.buildsOnHolder()) {
                Updates.requireWhole(cell, changes.diff, own.all());
                state = changes.diff.save(own.fields(), own.values());
                cover(own.frames());
            } else {
                state = withHolders(cell, contested != 0 ? contested : own.all());
            }
            changes.stopWatchingHolderUnless(
                    changes.calls().stream().map(call -> call.log).anyMatch(log -> log != null && !log.isEmpty()));
            return state;
        }

        private byte[] withHolders(Cell cell, long contested) {
            Strand saver = frame.strand;
            try (var _ = site.loop.lock()) {
                if (cell.holder != null && (cell.holder.death != null || cell.holdIsVoid)) {
                    saver.kill("it changed what a failed holder of " + cell.ref + " had changed");
                } else if (cell.holder != null) {
                    saver.dependOn(cell.holder.inherited); // as the holder's own save would
                }
            }
            saver.checkAlive();
            byte[] state = saves.whole(saver, cell);
            app.savedWithHolder(frame.body(), contested);
            try (var _ = site.loop.lock()) {
                meters.savedWithHolder();
            }
            return state;
        }

        private void cover(List<Frame> frames) {
            try (var _ = site.loop.lock()) {
                frame.cell.frames.cover(frames);
            }
        }

        @Override
        public void refused(Strand saver, Cell cell) {
            undoing.undoCall(frame);
        }
    }
}
