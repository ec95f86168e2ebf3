package dev.weft.controller.lease;

import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.membership.protocol.ToController.Rescued;
import dev.weft.placement.Entry;
import dev.weft.placement.Health;
import dev.weft.placement.Layout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * On the leader: collects nodes' reports, and clears a closed shard once its log has every record of it that a member holds
 * or another log has saved. That is so when all of these hold:
 *
 * <ul>
 *   <li>Every node has reported the newest node fence. A record that a node got after its report came from a member that
 *       still owes it, and that member's eviction would be a newer fence.
 *   <li>No node owes the shard anything.
 *   <li>Its own log has been read, and so has every log that was broken off after the shard's last claim. A log that was
 *       broken off earlier got the shard's open records through a primary that still remembers them.
 * </ul>
 */
final class Clearing {
    private final ClusterState state;
    private final Horizons horizons;
    private final Map<Long, Rescued> reports = new HashMap<>();

    /** The highest {@link Entry#lostAt} of {@link #searched}. */
    private long newestLoss;

    private Layout searched = Layout.EMPTY;

    Clearing(ClusterState state, Horizons horizons) {
        this.state = state;
        this.horizons = horizons;
    }

    /** Returns whether that is news. */
    boolean reported(long incarnation, Rescued report) {
        Rescued old = reports.get(incarnation);
        if (old != null && old.serial() >= report.serial()) {
            return false;
        }
        reports.put(incarnation, report);
        return true;
    }

    List<Command> verdicts() {
        List<Command> verdicts = new ArrayList<>();
        long loss = newestLoss();
        if (layout().isAnyClosed() && state.members().stream().allMatch(this::hasReported)) {
            IntList whole = new IntArrayList();
            IntList afterLoss = new IntArrayList();
            for (int shard : clearable()) {
                (loss > horizons.claimedEpoch(shard) ? afterLoss : whole).add(shard);
            }
            if (!whole.isEmpty()) {
                verdicts.add(new Command.Clear(state.view().nodeFence(), whole, false));
            }
            if (!afterLoss.isEmpty()) {
                verdicts.add(new Command.Clear(state.view().nodeFence(), afterLoss, true));
            }
        }
        if (loss != 0 && horizons.epochClaimedByAll() >= loss) {
            verdicts.add(new Command.ForgetLosses(loss));
        }
        return verdicts;
    }

    /** Whether reports of the newest node fence are coming in, and do not yet clear all the shards that it closed. */
    boolean isUnderWay() {
        long fence = state.view().nodeFence();
        IntList closed = layout().shards(entry -> entry.closed() && entry.fence() == fence);
        if (closed.isEmpty() || reports.values().stream().noneMatch(report -> report.nodeFence() == fence)) {
            return false;
        }
        return !state.members().stream().allMatch(this::hasReported)
                || !new IntOpenHashSet(clearable()).containsAll(closed);
    }

    /** Says, for an operator, what the closed shards wait for. */
    List<String> whyClosed() {
        List<String> reasons = new ArrayList<>();
        if (layout().shards(entry -> entry.closed() && !entry.voters().isEmpty())
                .isEmpty()) {
            return reasons;
        }
        IntList unread = IntImmutableList.toList(unreadLogs().stream());
        if (!unread.isEmpty()) {
            reasons.add("shards whose logs have not started, and may have other shards' last writes: "
                    + Health.listed(unread));
        }
        List<String> late = state.members().stream()
                .filter(member -> !hasReported(member) || (unread.isEmpty() && owesAny(member)))
                .map(member -> member.profile().name())
                .toList();
        if (!late.isEmpty()) {
            reasons.add("nodes that have yet to hand in other shards' last writes: "
                    + String.join(", ", Health.abridged(late)));
        }
        return reasons;
    }

    private IntList clearable() {
        BitSet unread = unreadLogs();
        IntSet owed = new IntOpenHashSet();
        reports.values().forEach(report -> owed.addAll(report.owed()));
        // A log that has never started counts as broken off in the first epoch, so a shard with no claim skips no log.
        long newestBreak = unread.stream()
                .mapToLong(log -> Math.max(1, layout().entry(log).fence()))
                .max()
                .orElse(0);
        return IntImmutableList.toList(layout().shards(Entry::closed)
                .intStream()
                .filter(shard -> !unread.get(shard) && !owed.contains(shard))
                .filter(shard -> newestBreak <= horizons.claimedEpoch(shard)));
    }

    /** Only a member's report shows a log as read, since only that says what the reading has made its node owe. */
    private BitSet unreadLogs() {
        reports.keySet().removeIf(incarnation -> state.member(incarnation) == null);
        BitSet unread = new BitSet();
        unread.set(0, layout().count());
        for (Rescued report : reports.values()) {
            IntList read = report.read();
            for (int i = 0; i + 1 < read.size(); i += 2) {
                int log = read.getInt(i);
                if (unread.get(log) && read.getInt(i + 1) == layout().generation(log)) {
                    unread.clear(log);
                }
            }
        }
        return unread;
    }

    /** A client holds no record, and a node holds none from before its join. */
    private boolean hasReported(Registration member) {
        Rescued report = reports.get(member.incarnation());
        long reported = Math.max(member.incarnation(), report == null ? 0 : report.nodeFence());
        return !member.profile().isNode() || reported >= state.view().nodeFence();
    }

    private boolean owesAny(Registration member) {
        Rescued report = reports.get(member.incarnation());
        return report != null && !report.owed().isEmpty();
    }

    private long newestLoss() {
        if (searched != layout()) {
            searched = layout();
            newestLoss = IntStream.range(0, searched.count())
                    .mapToLong(log -> searched.entry(log).lostAt())
                    .max()
                    .orElse(0);
        }
        return newestLoss;
    }

    private Layout layout() {
        return state.view().shards();
    }
}
