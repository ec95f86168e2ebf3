package dev.weft.survey;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.Metric;
import dev.weft.inspect.Query;
import dev.weft.inspect.RecentCalls;
import dev.weft.inspect.Vitals;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.placement.Speed;
import dev.weft.survey.Survey.From;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How long a call takes on each node, as its caller sees it. A call is timed from when it runs, so a node that stands still would else
 * look quick.
 *
 * @param nodes first those that did not answer, then those that are relieved, and then the slowest
 */
public record NodeTimes(String by, int minutes, List<Node> nodes, Coverage coverage) implements TimeReport {
    /** What stands for this report where a {@link CallTime.Rank} could. */
    static final String BY = "node";

    /** The times are null if it did not answer. */
    public record Node(
            String name,
            String machine,
            boolean slow,
            boolean behind,
            int serves,
            @Nullable Times times) {}

    /**
     * The first two are of the minutes that were asked for, and the others of the last ten seconds.
     *
     * @param callMillis a call's mean time once it runs, without its onward calls and its time in {@code wait}
     * @param unreadMillis its mean time before it is read
     * @param queuedMillis its mean wait for a turn after that
     * @param seenMillis the sum of those three
     * @param longestDelayMillis the longest wait to be read, or for a turn
     * @param diskMillis the mean time of a small commit
     * @param networkMillis the mean round trip to the quickest controller
     */
    public record Times(
            long calls,
            double callMillis,
            double unreadMillis,
            double queuedMillis,
            double seenMillis,
            double longestDelayMillis,
            long stalledPercent,
            double diskMillis,
            double networkMillis) {}

    private static final class Sum {
        long calls;
        long nanos;
    }

    static NodeTimes of(Survey survey, int minutes, int limit) throws InterruptedException {
        ThreadList.requireLimit(limit);
        SlowCalls.requireMinutes(minutes);
        List<MemberInfo> nodes = survey.status().members().stream()
                .filter(member -> member.profile().isNode())
                .toList();
        List<Long> asked = nodes.stream().map(MemberInfo::incarnation).toList();
        Map<Long, Sum> sums = new HashMap<>();
        for (From<RecentCalls> answer :
                survey.ask(asked, new Query.Recent(minutes, CallTime.Rank.OWN), RecentCalls::read)) {
            Sum sum = sums.computeIfAbsent(answer.member(), _ -> new Sum());
            for (RecentCalls.Method method : answer.row().methods()) {
                sum.calls += method.calls();
                sum.nanos += method.sum().own() + method.sum().lock();
            }
        }
        Map<Long, Times> times = new HashMap<>();
        for (From<Vitals> answer : survey.ask(asked, new Query.Measure(), Vitals::read)) {
            times.put(answer.member(), times(sums.getOrDefault(answer.member(), new Sum()), answer.row()));
        }
        List<Node> rows = nodes.stream()
                .map(node -> new Node(
                        node.profile().name(),
                        node.profile().machine(),
                        node.speed() == Speed.SLOW,
                        node.speed() == Speed.BEHIND,
                        node.primaries(),
                        times.get(node.incarnation())))
                .sorted(Comparator.<Node, Boolean>comparing(node -> node.times() != null)
                        .thenComparing(node -> !node.slow() && !node.behind())
                        .thenComparingDouble(
                                node -> node.times() == null ? 0 : -node.times().seenMillis()))
                .limit(limit)
                .toList();
        return new NodeTimes(BY, minutes, rows, survey.coverage());
    }

    private static Times times(Sum sum, Vitals vitals) {
        long callMicros = sum.nanos / Math.max(1, sum.calls) / 1_000;
        long unreadMicros = vitals.get(Metric.UNREAD);
        long queuedMicros = vitals.get(Metric.QUEUED);
        return new Times(
                sum.calls,
                callMicros / 1e3,
                unreadMicros / 1e3,
                queuedMicros / 1e3,
                (callMicros + unreadMicros + queuedMicros) / 1e3,
                vitals.get(Metric.LONGEST_DELAY) / 1e3,
                vitals.get(Metric.STALLED),
                vitals.get(Metric.COMMIT) / 1e3,
                vitals.get(Metric.ROUND_TRIP) / 1e3);
    }
}
