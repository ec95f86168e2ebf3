package dev.weft.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges each node's {@link Speed} by its {@link Symptoms}. It reads no clock, and all that it must not forget is in the map. Times are in
 * milliseconds.
 *
 * <pre>
 * any          --it stalls, or lags and is starved of its core--&gt;           SLOW
 * any          --its disk or its network is far slower than the others'--&gt;  SLOW
 * USUAL        --it lags--&gt;                                                 BEHIND
 * BEHIND       --it lags no less--&gt;                                         BEHIND again, so more shards make way
 * BEHIND       --the same, and it has to share its core--&gt;                  SLOW
 * SLOW, BEHIND --it has been well for 30 s, doubled with each relapse--&gt;    USUAL
 * </pre>
 *
 * <p>An object may be too hot for any node. So a lag drives the shard of one away only once in {@link #LONGEST_PROBATION}.
 */
public final class SlowNodes {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);

    private static final long LAG_IF_STARVED = 3_000;
    private static final long LAG = 5_000;
    private static final double STARVED_SHARE = 0.25;
    private static final double SHARED_CORE = 0.6;

    /** A verdict has this long to work. */
    private static final long BETWEEN_VERDICTS = 3_000;

    private static final long PROBATION = 30_000;
    private static final long SHORTEST_PROBATION = 10_000;
    private static final long LONGEST_PROBATION = 16 * PROBATION;

    /** Nodes that are well again share epochs. */
    private static final long BETWEEN_PARDONS = 5_000;

    /** Queues are not judged for this long after a node's loss. A large cluster loses nodes all the time, so it is at most a third of the time. */
    private static final long SETTLING = 10_000;

    /** A quarter of the nodes may be marked, or this many if that is under half. With more, the rest would be worse off than they. */
    private static final int FEW = 8;

    /** The looks of a cluster of 1,000 nodes or more are further apart, so its verdicts cost no more epochs. */
    private static final long LEAST_BETWEEN_LOOKS = 250;

    private static final int NODES_PER_MILLI = 4;

    /** What is to be given to {@link Placer#judged}, and the reason for the log. */
    public record Verdict(long incarnation, Speed speed, int keptShard, String why) {}

    /** What is known of one node, through all its incarnations. */
    private static final class Case {
        long incarnation;

        @Nullable
        Symptoms symptoms;

        long probation = PROBATION;
        long judgedAt = -BETWEEN_VERDICTS;

        /** To be marked again before this is a relapse. */
        long watchedUntil;
    }

    private final List<Case> cases = new ArrayList<>();

    /** When each hot shard was last driven away. */
    private final Map<Integer, Long> drivenAt = new HashMap<>();

    private long nextLook;
    private long nextPardons;
    private long lossAt = -3 * SETTLING;

    /**
     * Call it often. It looks only when a look is due.
     *
     * @param now never negative, and never falls
     * @param lags gives an incarnation's newest report, or {@link Lag#NONE}
     */
    public List<Verdict> verdicts(long now, Layout layout, LongFunction<Lag> lags) {
        List<Verdict> verdicts = new ArrayList<>();
        if (now < nextLook) {
            return verdicts;
        }
        nextLook = now + Math.max(LEAST_BETWEEN_LOOKS, layout.nodes().size() / NODES_PER_MILLI);
        boolean pardons = now >= nextPardons;
        nextPardons = pardons ? now + BETWEEN_PARDONS : nextPardons;
        drivenAt.values().removeIf(at -> now - at >= LONGEST_PROBATION);

        List<Patient> patients = hear(now, layout, lags);
        Symptoms.Typical typical = Symptoms.Typical.of(
                patients.stream().map(Patient::symptoms).toList(),
                patients.stream()
                        .filter(patient -> patient.node.speed() == Speed.USUAL)
                        .map(Patient::symptoms)
                        .toList());
        patients.forEach(patient -> patient.symptoms.weigh(typical, now - lossAt >= SETTLING));
        long excess = excess(patients);
        if (pardons) {
            pardon(now, patients, excess, verdicts);
            explain(patients, typical, excess);
        }
        for (Patient patient : patients) {
            Verdict verdict = excess <= 0 && isDue(now, patient) ? maybeMark(now, patient) : null;
            if (verdict != null) {
                patient.file.judgedAt = now;
                verdicts.add(verdict);
            }
        }
        return verdicts;
    }

    /** An operator who sees a node lag would ask why it has not been relieved. */
    private static void explain(List<Patient> patients, Symptoms.Typical typical, long excess) {
        List<Patient> lagging = patients.stream()
                .filter(patient -> patient.node.speed() == Speed.USUAL && patient.symptoms.isNoticeable())
                .sorted(Comparator.comparingDouble(patient -> -patient.symptoms.meanWait()))
                .toList();
        if (!lagging.isEmpty()) {
            LOG.info(
                    "{} nodes lag unrelieved{}. The worst is {}: {}. The typical: {}",
                    lagging.size(),
                    excess > 0 ? ", since too many do" : "",
                    lagging.getFirst().node.name(),
                    lagging.getFirst().symptoms.means(),
                    typical);
        }
    }

    /** By how many the nodes that are marked or troubled are too many. */
    private static long excess(List<Patient> patients) {
        long count = patients.stream()
                .filter(patient -> patient.node.speed() != Speed.USUAL || patient.symptoms.isTroubled())
                .count();
        return count - Math.max(patients.size() / 4, Math.min(FEW, (patients.size() - 1) / 2));
    }

    private static boolean isDue(long now, Patient patient) {
        return now - patient.file.judgedAt >= BETWEEN_VERDICTS;
    }

    private record Patient(Node node, Case file, Symptoms symptoms) {
        long probationLeft() {
            return file.probation - symptoms.wellFor();
        }
    }

    /** A node that is leaving is busy with that, and has nothing left to take. */
    private List<Patient> hear(long now, Layout layout, LongFunction<Lag> lags) {
        List<Patient> patients = new ArrayList<>();
        for (Node node : layout.nodes()) {
            if (node.id() == cases.size()) {
                cases.add(new Case());
            }
            Case file = cases.get(node.id());
            if (file.incarnation != node.incarnation()) {
                lossAt = file.incarnation != 0 && now - lossAt >= 3 * SETTLING ? now : lossAt;
                file.incarnation = node.incarnation();
                file.symptoms = null;
            }
            Lag lag = node.live() && !node.leaving() ? lags.apply(node.incarnation()) : Lag.NONE;
            if (lag.millis() == 0) {
                file.symptoms = null;
                continue;
            }
            Symptoms symptoms = file.symptoms == null ? new Symptoms(lag) : file.symptoms;
            file.symptoms = symptoms;
            symptoms.hear(lag);
            patients.add(new Patient(node, file, symptoms));
        }
        return patients;
    }

    private @Nullable Verdict maybeMark(long now, Patient patient) {
        Symptoms symptoms = patient.symptoms;
        Speed speed = patient.node.speed();
        if (speed == Speed.SLOW) {
            return null;
        }
        if (symptoms.stalls()) {
            return mark(now, patient, Speed.SLOW, "it keeps standing still");
        }
        if (symptoms.disk.isSlow()) {
            return mark(now, patient, Speed.SLOW, "its disk takes " + symptoms.disk.meanMillis() + " ms for a commit");
        }
        if (symptoms.network.isSlow()) {
            return mark(
                    now,
                    patient,
                    Speed.SLOW,
                    "its network takes " + symptoms.network.meanMillis() + " ms for a round trip");
        }
        if (!symptoms.hasLaggedFor(LAG_IF_STARVED)) {
            return null;
        }
        String why = "work waits there for " + Math.round(symptoms.meanWait()) + " ms, and it gets "
                + Math.round(100 * symptoms.shareOfCore()) + "% of the CPU that it asks for";
        boolean lacksCore = symptoms.shareOfCore() < (speed == Speed.BEHIND ? SHARED_CORE : STARVED_SHARE);
        if (lacksCore && !drivenAt.containsKey(symptoms.hotShard())) {
            if (symptoms.hotShard() != Lag.NO_SHARD) {
                drivenAt.put(symptoms.hotShard(), now);
            }
            return mark(now, patient, Speed.SLOW, why);
        }
        return symptoms.hasLaggedFor(LAG) ? mark(now, patient, Speed.BEHIND, why) : null;
    }

    private static Verdict mark(long now, Patient patient, Speed speed, String why) {
        Case file = patient.file;
        if (file.watchedUntil != 0) {
            file.probation = now < file.watchedUntil ? Math.min(2 * file.probation, LONGEST_PROBATION) : PROBATION;
            file.watchedUntil = 0;
        }
        return new Verdict(file.incarnation, speed, patient.symptoms.hotShard(), why);
    }

    /** Slowness may wander. So while too many are marked, those nearest to their pardon make room for those that are slow now. */
    private static void pardon(long now, List<Patient> patients, long excess, List<Verdict> verdicts) {
        List<Patient> well = patients.stream()
                .filter(patient -> patient.node.speed() != Speed.USUAL && isDue(now, patient))
                .filter(patient -> patient.symptoms.wellFor() >= SHORTEST_PROBATION)
                .sorted(Comparator.comparingLong(Patient::probationLeft))
                .toList();
        for (int i = 0; i < well.size() && (i < excess || well.get(i).probationLeft() <= 0); i++) {
            Case file = well.get(i).file;
            file.judgedAt = now;
            file.watchedUntil = now + LONGEST_PROBATION;
            String why = "it has kept up for " + well.get(i).symptoms.wellFor() / 1_000 + " s";
            verdicts.add(new Verdict(file.incarnation, Speed.USUAL, Lag.NO_SHARD, why));
        }
    }
}
