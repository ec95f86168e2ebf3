package dev.weft.thread.fencing;

import dev.weft.membership.View;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.fencing.DeadThread.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this member tells the controllers' barrier: the epoch up to which its dead threads have stopped or are listed,
 * and what must stay locked or closed for those listed.
 *
 * <p>A stuck thread keeps its monitors. If {@linkplain LostMonitors#areUnknown nobody can name them}, it keeps every
 * shard that loses its primary closed instead, and every object that was lent to an evicted node.
 */
final class BarrierReport {
    private static final Logger LOG = LoggerFactory.getLogger(BarrierReport.class);

    private final LocalMember local;
    private final Supplier<Collection<Long>> unclaimedLoans;

    private final Set<DeadThread> unwinding = new LinkedHashSet<>();
    private final Set<DeadThread> stuck = new LinkedHashSet<>();
    private final Set<DeadThread> closingShards = new LinkedHashSet<>();

    /** Shards that are closed for unknown monitors. It only grows until no such thread is left. */
    private final Set<Long> lostShards = new TreeSet<>();

    /** @param unclaimedLoans the shards of which this member has objects that their primaries may not know of */
    BarrierReport(LocalMember local, Supplier<Collection<Long>> unclaimedLoans) {
        this.local = local;
        this.unclaimedLoans = unclaimedLoans;
    }

    /** Makes the change, and keeps the report in step with it. */
    void move(DeadThread thread, State next) {
        switch (thread.state()) {
            case UNWINDING -> unwinding.remove(thread);
            case STUCK -> stuck.remove(thread);
            case STOPPED, FENCED -> {}
        }
        thread.moveTo(next);
        switch (next) {
            case UNWINDING -> unwinding.add(thread);
            case STUCK -> stuck.add(thread);
            case STOPPED -> {}
            case FENCED -> closingShards.remove(thread);
        }
    }

    void keepClosed(DeadThread thread, int shard) {
        thread.closedShards.add((long) shard);
        closingShards.add(thread);
    }

    Collection<DeadThread> stuck() {
        return stuck;
    }

    /**
     * The membership sends a report only if it says something new.
     *
     * @param searchedEpoch every thread here that the fences up to this epoch kill has been declared dead
     */
    void send(long searchedEpoch) {
        if (local.expelled() != null) {
            return;
        }
        long epoch = searchedEpoch;
        for (DeadThread thread : unwinding) {
            epoch = Math.min(epoch, thread.lastReportableEpoch);
        }
        List<View.Stuck> listed = new ArrayList<>();
        for (DeadThread thread : stuck) {
            View.Stuck entry = new View.Stuck(thread.segment.id, thread.monitors);
            listed.add(thread.lostMonitors.areUnknown() ? entry.withUnknownMonitors() : entry);
        }
        updateLostShards(listed.stream().anyMatch(View.Stuck::hasUnknownMonitors));
        Set<Long> shards = new TreeSet<>(unclaimedLoans.get());
        shards.addAll(lostShards);
        closingShards.forEach(thread -> shards.addAll(thread.closedShards));
        if (!shards.isEmpty()) {
            listed.add(View.Stuck.loans(local.self, List.copyOf(shards)));
        }
        local.membership.report(epoch, listed);
    }

    /**
     * A lost shard recovers until its fence is stable, and so until after this report. One that is closed already is
     * taken over, since the member that closed it may be the lost one.
     */
    private void updateLostShards(boolean anyUnknown) {
        if (!anyUnknown) {
            lostShards.clear();
            return;
        }
        View view = local.view();
        ShardMap map = view.shards();
        int before = lostShards.size();
        IntStream.range(0, map.count())
                .filter(shard -> map.isRecovering(shard) || view.hasUnclaimedLoans(shard))
                .forEach(shard -> lostShards.add((long) shard));
        if (lostShards.size() > before) {
            LOG.warn(
                    "{} shards of lost nodes stay closed until the dead threads that had called those nodes have stopped",
                    lostShards.size());
        }
    }
}
