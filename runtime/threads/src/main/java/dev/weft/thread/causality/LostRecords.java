package dev.weft.thread.causality;

import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.message.Deps;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Fails the threads that have seen a lost record while they wait, sleep, queue or compute (P6). They take no step at
 * which they would notice by themselves. It also has their objects repaired, which may make a waiter's condition true.
 *
 * <p>A record is lost only when its term ends, which takes a new view. Heads that were on their way then, or on a member
 * that saw the view later, come in during the following seconds. So each view starts a series of sweeps.
 */
public final class LostRecords {
    private static final long SWEEP_GAP_NANOS = 500 * Limits.MILLI;
    private static final int SWEEPS = 10;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final SaveTracker saveTracker;
    private final Causality causality;
    private final SlicedScan<ThreadSegment> scan;

    /** Heads with a record in doubt. They are looked at in each tick, until its fate is known. */
    private final Set<ThreadSegment> inDoubt = new LinkedHashSet<>();

    private int sweepsLeft;
    private long nextSweepNanos;
    private boolean sweeping;

    public LostRecords(LocalMember local, ThreadSegments segments, SaveTracker saveTracker, Causality causality) {
        this.local = local;
        this.segments = segments;
        this.saveTracker = saveTracker;
        this.causality = causality;
        scan = new SlicedScan<>(local.loop, this::examine, () -> {});
    }

    public void viewChanged() {
        if (sweepsLeft == 0) {
            nextSweepNanos = local.loop.nanoTime();
        }
        sweepsLeft = SWEEPS;
    }

    public void tick() {
        if (scan.isUnderWay()) {
            return;
        }
        long now = local.loop.nanoTime();
        sweeping = sweepsLeft > 0 && now - nextSweepNanos >= 0;
        if (sweeping) {
            sweepsLeft--;
            nextSweepNanos = now + SWEEP_GAP_NANOS;
            inDoubt.clear();
            scan.run(segments.values());
        } else if (!inDoubt.isEmpty()) {
            List<ThreadSegment> again = List.copyOf(inDoubt);
            inDoubt.clear();
            scan.run(again);
        }
    }

    /** A head that is in no object and at no monitor is in the runtime, which looks for itself before it goes on. */
    private void examine(ThreadSegment segment) {
        if (!segment.hasHead()
                || segment.death() != null
                || (segment.frame() == null && segment.monitors.awaited() == null)) {
            return;
        }
        Deps doubtful = saveTracker.doubtfulOf(saveTracker.unsavedOf(segment.deps()));
        if (doubtful.any(saveTracker.lost)) {
            causality.killFor(segment, doubtful);
            return;
        }
        // A waiter has not seen what was written since it began to wait, and nobody else may ever enter its object.
        ResidentObject resident = Objects.requireNonNullElseGet(
                segment.monitors.awaited(), () -> Objects.requireNonNull(segment.frame()).resident);
        Deps there =
                saveTracker.doubtfulOf(saveTracker.unsavedOf(resident.deps().union(resident.runningDeps())));
        if (there.any(saveTracker.lost) && !resident.isDiscarded()) {
            causality.repair(resident);
        }
        doubtful = doubtful.union(there);
        if (!doubtful.isEmpty()) {
            inDoubt.add(segment);
            if (sweeping) {
                saveTracker.askAbout(doubtful);
            }
        }
    }

    public boolean isIdle() {
        return sweepsLeft == 0 && inDoubt.isEmpty();
    }
}
