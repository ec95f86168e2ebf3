package dev.weft.controller.lease;

import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.ToController;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On the leader: collects members' reports, and says how far the fences are stable.
 *
 * <p>An epoch is stable when each older member has reported it, or was evicted at or before it and has no lease. So a later
 * fence does not hold up an earlier one, unless it evicts a member that never reported the earlier one.
 *
 * <p>The barrier has no time limit, and evicts nobody. A member bounds the waits of its own report, and a member
 * whose loop does not run loses its lease.
 */
final class Barrier {
    private final Map<Long, ToController.Report> reports = new HashMap<>();

    /** Whether a report may have a list that the view does not show yet. */
    private boolean anyUnlisted;

    /** Returns whether that is news. */
    boolean reported(long incarnation, ToController.Report report) {
        ToController.Report old = reports.get(incarnation);
        anyUnlisted = true;
        if (old != null && old.serial() >= report.serial()) {
            return false;
        }
        reports.put(incarnation, report);
        return true;
    }

    /** Stuck threads come first, so that no view shows a fence as stable without them. */
    List<Command> verdicts(ClusterState state, SuspicionQuorum suspicions) {
        ClusterView view = state.view();
        List<Command> verdicts = anyUnlisted ? lists(state) : new ArrayList<>();
        anyUnlisted = !verdicts.isEmpty();
        if (view.stableEpoch() < view.fenceEpoch()) {
            long stable = stableEpoch(state, suspicions);
            if (stable > view.stableEpoch()) {
                verdicts.add(new Command.StabilizeUpTo(stable, view.fenceEpoch()));
            }
        } else if (reports.size() > state.members().size()) {
            reports.keySet().removeIf(incarnation -> state.member(incarnation) == null);
        }
        return verdicts;
    }

    private List<Command> lists(ClusterState state) {
        List<Command> lists = new ArrayList<>();
        for (Registration member : state.members()) {
            ToController.Report report = reports.get(member.incarnation());
            // A list that the view already shows is set again: an older report may still be on its way into the log.
            if (report != null
                    && report.serial() > member.stuckSerial()
                    && !(report.stuck().isEmpty()
                            && state.view().stuckOn(member.incarnation()).isEmpty())) {
                lists.add(new Command.SetStuck(member.incarnation(), report));
            }
        }
        return lists;
    }

    private long stableEpoch(ClusterState state, SuspicionQuorum suspicions) {
        ClusterView view = state.view();
        long stable = view.fenceEpoch();
        for (Registration member : state.members()) {
            stable = Math.min(stable, reportedEpoch(member.incarnation()));
        }
        for (Map.Entry<Long, Long> eviction : state.leaseWaits().entrySet()) {
            if (!suspicions.isLeaseOver(eviction.getKey(), eviction.getValue())) {
                stable = Math.min(stable, eviction.getValue() - 1);
                stable = Math.min(stable, lastReportedEpoch(view, eviction.getKey()));
            }
        }
        // A member that went without a report may have had objects on loan. Their threads die only of its own eviction.
        for (Departure departure : view.departures().reversed()) {
            if (departure.epoch() > stable) {
                stable = Math.min(stable, lastReportedEpoch(view, departure.incarnation()));
            }
        }
        if (stable == view.fenceEpoch()) {
            return stable;
        }
        // Only an eviction's epoch is worth an entry of the log.
        return view.remembersEvictionsAfter(view.stableEpoch()) ? view.lastEvictionUpTo(stable) : 0;
    }

    /** Nothing reaches a member from a view older than its join, so an earlier fence finds no thread on it. */
    private long reportedEpoch(long incarnation) {
        ToController.Report report = reports.get(incarnation);
        return report == null ? incarnation : Math.max(incarnation, report.epoch());
    }

    /** The list of an evicted member can no longer be set, so its report counts only if the view shows that list. */
    private long lastReportedEpoch(ClusterView view, long evicted) {
        ToController.Report report = reports.get(evicted);
        return report != null && report.stuck().equals(view.stuckOn(evicted)) ? reportedEpoch(evicted) : evicted;
    }
}
