package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.membership.ClusterView;
import dev.weft.membership.ToController;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** On the leader: collects members' reports, and says when the newest fence is stable. */
final class Barrier {
    /** Longer than it takes to evict a silent member that others' reports are waiting for. */
    private static final int REPORT_TICKS = Ticks.ofMillis(6_000);

    /** Many that are slow at once are more likely overloaded than broken, and their loss would take shards' copies along. */
    private static final int TICKS_PER_FURTHER_LAGGARD = Ticks.ofMillis(1_500);

    private static final int LONGEST_TICKS = Ticks.ofMillis(30_000);

    private final Watch watch;
    private final Laggards laggards;
    private final Map<Long, ToController.Report> reports = new HashMap<>();
    private long fenceEpoch = -1;
    private long fencedAt;

    Barrier(Watch watch) {
        this.watch = watch;
        laggards = new Laggards(watch);
    }

    void reported(long incarnation, ToController.Report report) {
        reports.merge(incarnation, report, (old, now) -> now.serial() > old.serial() ? now : old);
    }

    void awaited(long by, List<Long> peers) {
        laggards.awaited(by, peers);
    }

    /** Ticks since this leader first saw the newest fence. */
    long age(ClusterView view) {
        if (view.fenceEpoch() != fenceEpoch) {
            fenceEpoch = view.fenceEpoch();
            fencedAt = watch.now();
        }
        return watch.now() - fencedAt;
    }

    /** Stuck threads come first, so that no view shows the fence as stable without them. */
    List<Command> verdicts(ClusterState state, Jury jury) {
        ClusterView view = state.view();
        List<Command> verdicts = new ArrayList<>();
        List<Long> missing = new ArrayList<>();
        if (reports.size() > state.members().size()) {
            reports.keySet().removeIf(incarnation -> state.member(incarnation) == null);
        }
        for (Registration member : state.members()) {
            long incarnation = member.incarnation();
            ToController.Report report = reports.get(incarnation);
            // A list that the view already shows is set again: an older report may still be on its way into the log.
            if (report != null
                    && report.serial() > member.stuckSerial()
                    && !(report.stuck().isEmpty() && view.stuckOn(incarnation).isEmpty())) {
                verdicts.add(new Command.SetStuck(incarnation, report));
            }
            // Nothing reaches a member from a view older than its join, so an earlier fence finds no thread on it.
            if (incarnation < view.fenceEpoch() && (report == null || report.epoch() < view.fenceEpoch())) {
                missing.add(incarnation);
            }
        }
        if (view.stableEpoch() == view.fenceEpoch()) {
            laggards.clear();
            return verdicts;
        }
        if (missing.isEmpty() && jury.leasesOver(state.leaseWaits())) {
            verdicts.add(new Command.Stabilize(view.fenceEpoch()));
        } else if (age(view) > REPORT_TICKS) {
            long most = age(view) > LONGEST_TICKS
                    ? Long.MAX_VALUE
                    : 1 + (age(view) - REPORT_TICKS) / TICKS_PER_FURTHER_LAGGARD;
            laggards.among(missing, state, most)
                    .forEach(member ->
                            verdicts.add(new Command.Evict(member, "it did not stop its dead threads in time")));
        }
        return verdicts;
    }
}
