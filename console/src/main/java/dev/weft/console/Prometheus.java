package dev.weft.console;

import dev.weft.inspect.Histogram;
import dev.weft.inspect.MethodTotals;
import dev.weft.inspect.Metric;
import dev.weft.inspect.Query;
import dev.weft.inspect.Vitals;
import dev.weft.membership.client.AdminException;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.membership.protocol.Profile;
import dev.weft.placement.Speed;
import dev.weft.survey.Survey;
import dev.weft.survey.Surveyor;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One scrape of the cluster, or of one machine's nodes. Each member has its own series, so that a silent one dents no sum's history. */
final class Prometheus {
    private static final double[] BOUNDS = IntStream.range(0, Histogram.BUCKETS)
            .mapToDouble(Histogram::upperBoundSeconds)
            .toArray();

    private final List<MetricSnapshot> families = new ArrayList<>();
    private final Map<Labels, Vitals> members = new LinkedHashMap<>();

    private Prometheus() {}

    /** Without the nodes, it leaves out what the machines can give by themselves. */
    static Response scrape(Surveyor surveyor, boolean withNodes) throws IOException, InterruptedException {
        Prometheus scrape = new Prometheus();
        try {
            Survey survey = surveyor.begin();
            scrape.addCluster(survey.status().ready(), Overview.reachableControllers(survey.status()));
            scrape.addShards(survey.status());
            scrape.addMembers(survey, profile -> withNodes || !profile.isNode(), _ -> withNodes);
        } catch (AdminException _) {
            scrape.addCluster(false, 0);
        }
        return scrape.toResponse();
    }

    static Response scrapeNodes(Surveyor surveyor, List<String> nodes) throws IOException, InterruptedException {
        Prometheus scrape = new Prometheus();
        scrape.addMembers(surveyor.beginWith(nodes), _ -> true, _ -> true);
        return scrape.toResponse();
    }

    private Response toResponse() throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(families));
        return new Response(200, Map.of("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE), text.toByteArray());
    }

    private void addCluster(boolean ready, long controllers) {
        gauge(
                "weft_cluster_ready",
                "1 if every object has all its copies and every controller has caught up.",
                ready ? 1 : 0);
        gauge("weft_controllers_reachable", "Controllers that answer.", controllers);
    }

    private void addShards(ClusterStatus status) {
        gauge("weft_shards", "Shards in the cluster.", status.shards());
        gauge("weft_shards_served", "Shards that have a primary.", status.shardsServed());
        gauge("weft_shards_fully_copied", "Shards that have all their copies.", status.shardsFullyCopied());
        if (!status.zones().isEmpty()) {
            gauge(
                    "weft_survives_zone_loss",
                    "1 if the loss of any one zone would lose no write and stop no object.",
                    status.whyZoneLossHurts().isEmpty() ? 1 : 0);
        }
        gauge(
                "weft_threads_stuck",
                "Dead threads that keep their locks, in library code.",
                status.stuck().size());
        gauge(
                "weft_fence_epoch",
                "Rises with each eviction and each thread that is declared dead.",
                status.fenceEpoch());
    }

    private void addMembers(Survey survey, Predicate<Profile> hasMember, Predicate<String> hasAbsentNode)
            throws InterruptedException {
        List<MemberInfo> listed = survey.status().members().stream()
                .filter(member -> hasMember.test(member.profile()))
                .toList();
        List<Long> asked = listed.stream().map(MemberInfo::incarnation).toList();
        Map<Long, Vitals> answers = new HashMap<>();
        survey.ask(asked, new Query.Measure(), Vitals::read)
                .forEach(answer -> answers.put(answer.member(), answer.row()));
        GaugeSnapshot.Builder up =
                GaugeSnapshot.builder().name("weft_member_up").help("1 if the member answered.");
        Map<Long, Labels> labelsOf = new HashMap<>();
        for (MemberInfo member : listed) {
            Labels labels = labels(member);
            labelsOf.put(member.incarnation(), labels);
            Vitals vitals = answers.get(member.incarnation());
            up.dataPoint(new GaugeDataPointSnapshot(vitals == null ? 0 : 1, labels, null));
            if (vitals != null) {
                members.put(labels, vitals);
            }
        }
        for (ClusterStatus.AbsentNode node : survey.status().absentNodes()) {
            if (hasAbsentNode.test(node.name())) {
                up.dataPoint(new GaugeDataPointSnapshot(0, nodeLabels(node.name()), null));
            }
        }
        families.add(up.build());
        addSpeed("weft_slow", "1 while the node's time is withheld, and others lead its shards.", Speed.SLOW, listed);
        addSpeed("weft_behind", "1 while it has more work than it can do, and is relieved.", Speed.BEHIND, listed);
        for (Metric metric : Metric.values()) {
            families.add(metric.isCounter() ? counter(metric) : gauge(metric));
        }
        histogram("weft_call_seconds", "Calls, from arrival to return.", Vitals::calls);
        histogram("weft_thread_seconds", "Started threads, from start to end.", Vitals::threads);
        histogram("weft_lock_wait_seconds", "Stays in a monitor's queue.", Vitals::lockWaits);
        MethodMetrics methods = new MethodMetrics();
        for (Survey.From<MethodTotals> answer : survey.ask(asked, new Query.Methods(), MethodTotals::read)) {
            methods.add(Objects.requireNonNull(labelsOf.get(answer.member())), answer.row());
        }
        families.addAll(methods.families());
    }

    /** This is the controllers' word, so it is there even if the node does not answer. */
    private void addSpeed(String name, String help, Speed speed, List<MemberInfo> listed) {
        GaugeSnapshot.Builder family = GaugeSnapshot.builder().name(name).help(help);
        for (MemberInfo member : listed) {
            if (member.profile().isNode()) {
                family.dataPoint(new GaugeDataPointSnapshot(member.speed() == speed ? 1 : 0, labels(member), null));
            }
        }
        families.add(family.build());
    }

    /** Clients may share a name, so only the incarnation keeps a series to one process. */
    private static Labels labels(MemberInfo member) {
        Profile profile = member.profile();
        return profile.isNode()
                ? nodeLabels(profile.name())
                : Labels.of(
                        "member", profile.name(), "role", "client", "incarnation", Long.toString(member.incarnation()));
    }

    private static Labels nodeLabels(String name) {
        return Labels.of("member", name, "role", "node");
    }

    private void gauge(String name, String help, long value) {
        families.add(GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(new GaugeDataPointSnapshot((double) value, Labels.EMPTY, null))
                .build());
    }

    private MetricSnapshot gauge(Metric metric) {
        GaugeSnapshot.Builder family =
                GaugeSnapshot.builder().name(metric.key()).help(metric.help());
        members.forEach((labels, vitals) ->
                family.dataPoint(new GaugeDataPointSnapshot((double) vitals.get(metric), labels, null)));
        return family.build();
    }

    private MetricSnapshot counter(Metric metric) {
        CounterSnapshot.Builder family = CounterSnapshot.builder()
                .name(metric.key().replace("_total", ""))
                .help(metric.help());
        members.forEach((labels, vitals) ->
                family.dataPoint(new CounterDataPointSnapshot((double) vitals.get(metric), labels, null, 0)));
        return family.build();
    }

    private void histogram(String name, String help, Function<Vitals, Histogram> part) {
        HistogramSnapshot.Builder family =
                HistogramSnapshot.builder().name(name).help(help);
        members.forEach((labels, vitals) -> family.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(BOUNDS, part.apply(vitals).counts()))
                .sum(part.apply(vitals).sumSeconds())
                .build()));
        families.add(family.build());
    }
}
