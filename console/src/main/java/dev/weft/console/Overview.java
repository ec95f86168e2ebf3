package dev.weft.console;

import dev.weft.inspect.Histogram;
import dev.weft.inspect.Metric;
import dev.weft.inspect.Query;
import dev.weft.inspect.Vitals;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.Profile;
import dev.weft.placement.Health;
import dev.weft.placement.Speed;
import dev.weft.survey.Coverage;
import dev.weft.survey.Survey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members and their counters. The page works out rates from two of these.
 *
 * @param warnings what needs an operator even if the cluster is ready
 */
record Overview(
        boolean ready,
        List<String> whyNotReady,
        List<String> warnings,
        int controllers,
        long controllersReachable,
        List<Row> members,
        List<ClusterStatus.AbsentNode> absentNodes,
        List<Double> bucketSeconds,
        long[] callTimes,
        long[] threadTimes,
        Coverage coverage) {

    /** The metrics are null if it did not answer. */
    record Row(
            long incarnation,
            String name,
            String role,
            String machine,
            boolean draining,
            boolean slow,
            boolean behind,
            int serves,
            @Nullable Map<String, Long> metrics) {}

    static Overview of(Survey survey, List<String> consoleTroubles) throws InterruptedException {
        Histogram calls = new Histogram();
        Histogram threads = new Histogram();
        Map<Long, Map<String, Long>> metrics = new HashMap<>();
        for (Survey.From<Vitals> answer : survey.askAll(new Query.Measure(), Vitals::read)) {
            calls.addAll(answer.row().calls());
            threads.addAll(answer.row().threads());
            Map<String, Long> values = new LinkedHashMap<>();
            for (Metric metric : Metric.values()) {
                values.put(metric.key(), answer.row().get(metric));
            }
            metrics.put(answer.member(), values);
        }
        ClusterStatus status = survey.status();
        List<Row> members = status.members().stream()
                .map(member -> new Row(
                        member.incarnation(),
                        member.profile().name(),
                        role(member.profile()),
                        member.profile().machine(),
                        member.draining(),
                        member.speed() == Speed.SLOW,
                        member.speed() == Speed.BEHIND,
                        member.primaries(),
                        metrics.get(member.incarnation())))
                .toList();
        return new Overview(
                status.ready(),
                status.whyNotReady(),
                warnings(status, consoleTroubles),
                status.controllers().size(),
                reachableControllers(status),
                members,
                status.absentNodes(),
                IntStream.range(0, Histogram.BUCKETS - 1)
                        .mapToObj(Histogram::upperBoundSeconds)
                        .toList(),
                calls.counts(),
                threads.counts(),
                survey.coverage());
    }

    /** Absent nodes are left out, since the coverage gives each with its reason. */
    private static List<String> warnings(ClusterStatus status, List<String> consoleTroubles) {
        return Stream.of(
                        status.unfitNodes().stream().filter(line -> !line.startsWith(Health.ABSENT)),
                        status.lossWarning().stream(),
                        consoleTroubles.stream())
                .flatMap(lines -> lines)
                .toList();
    }

    private static String role(Profile profile) {
        return profile.isNode() ? "node" : "client";
    }

    static long reachableControllers(ClusterStatus status) {
        return status.controllers().stream()
                .filter(ClusterStatus.ControllerInfo::reachable)
                .count();
    }
}
