package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveTracker;
import dev.weft.thread.change.History;
import dev.weft.thread.state.ResidentObject;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes a stored value again without its versions, once the fate of all that they depend on is known. Until then any
 * node that opens the object may have to ask another shard, so the object is only as available as that one.
 *
 * <p>It goes round the shards that may have such values, and rests so as to take a small share of the loop. So a pass
 * takes longer under load, and a busy object is not written twice as often.
 */
public final class VersionSweep {
    private static final int PARTS = 64;
    private static final long PASS_GAP_NANOS = 500 * Limits.MILLI;
    private static final long SLICE_NANOS = Limits.MILLI;
    private static final int RESTS_PER_SLICE = 30;

    private final LocalMember local;
    private final SaveTracker saveTracker;
    private final ResidentObjects residents;
    private final Loans loans;
    private final ShardWriter writer;

    private IntLinkedOpenHashSet nextPass = new IntLinkedOpenHashSet();
    private IntLinkedOpenHashSet thisPass = new IntLinkedOpenHashSet();

    /** Of the first shard in this pass. */
    private int part;

    private boolean running;

    public VersionSweep(
            LocalMember local, SaveTracker saveTracker, ResidentObjects residents, Loans loans, ShardWriter writer) {
        this.local = local;
        this.saveTracker = saveTracker;
        this.residents = residents;
        this.loans = loans;
        this.writer = writer;
    }

    /** The shard, which is served here, may have values with versions. */
    public void include(int shard) {
        nextPass.add(shard);
        if (!running) {
            running = true;
            local.loop.schedule(PASS_GAP_NANOS, this::beginPass);
        }
    }

    private void beginPass() {
        thisPass = nextPass;
        nextPass = new IntLinkedOpenHashSet();
        slice();
    }

    private void slice() {
        long start = local.loop.nanoTime();
        while (!thisPass.isEmpty() && local.expelled() == null) {
            long spent = local.loop.nanoTime() - start;
            if (spent > SLICE_NANOS) {
                local.loop.schedule(RESTS_PER_SLICE * Math.min(spent, 10 * SLICE_NANOS), this::slice);
                return;
            }
            sweepPart(thisPass.firstInt());
        }
        running = !nextPass.isEmpty() && local.expelled() == null;
        if (running) {
            local.loop.schedule(PASS_GAP_NANOS, this::beginPass);
        }
    }

    private void sweepPart(int shard) {
        boolean served = local.serves(shard);
        if (served) {
            for (Ref ref : local.shards().refsWithTrailer(shard, part, PARTS)) {
                if (!mayWrite(shard, ref) || !settle(shard, ref)) {
                    nextPass.add(shard);
                }
            }
        }
        part = served ? (part + 1) % PARTS : 0;
        if (part == 0) {
            thisPass.removeFirstInt();
        }
    }

    private boolean mayWrite(int shard, Ref ref) {
        return writer.takesWrites(shard)
                && loans.borrower(ref) == 0
                && !local.view().hasUnclaimedLoans(shard);
    }

    /** Returns whether the stored value has no versions now. */
    private boolean settle(int shard, Ref ref) {
        ResidentObject resident = residents.get(shard, ref);
        History history = History.decode(Objects.requireNonNull(local.shards().view(shard, ref)), saveTracker.unsaved);
        if (!saveTracker.askUnlessDecided(history.recorded())) {
            return false;
        }
        if (resident == null) {
            writer.settle(
                    shard, ref, History.of(history.without(saveTracker.lost).state()));
            return true;
        }
        // A body that has void versions is repaired when it is next entered, or is dropped.
        History inHeap = resident.history();
        if (history.hasVersions()
                || inHeap == null
                || resident.loan().isBorrowed()
                || resident.isRepairing()
                || !Arrays.equals(inHeap.state(), history.state())) {
            return false;
        }
        History settled = History.of(inHeap.state());
        resident.setHistory(settled);
        writer.settle(shard, ref, settled);
        return true;
    }
}
