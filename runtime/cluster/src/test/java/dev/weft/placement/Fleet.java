package dev.weft.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A model of a cluster under load, around the real {@link Placer} and {@link SlowNodes}. Work flows to each shard's primary, and queues
 * there if it is more than the node can do. A move takes a step. Times are in milliseconds.
 */
final class Fleet {
    static final int STEP = 250;
    static final int SHARDS_PER_NODE = 8;

    /** Calls a second that a whole core does. */
    static final int CORE = 2_000;

    static final int USUAL_RATE = 40;

    final class Host {
        final int id;
        long incarnation;

        /** It stands still for the first so many of each period. */
        int stop;

        int period = 1;
        boolean stopsOnlyWhileItLeads;

        /** Whether it is ready to run while it stands still, and not stopped. */
        boolean waitsForItsCore;

        /** The share of a core that it gets. */
        double core = 1;

        /** What work waits here, whatever the load. */
        int extraWait;

        /** How long each of its trips takes. It makes no commit if that is 0. */
        int commit = 2;

        int roundTrip = 1;

        private Lag lag = Lag.NONE;

        Host(int id) {
            this.id = id;
        }

        void stutter(int newStop, int newPeriod) {
            stop = newStop;
            period = newPeriod;
        }

        Speed speed() {
            return placer.layout().node(id).speed();
        }

        int[] led() {
            return placer.layout().shards(entry -> entry.primary() == id).toIntArray();
        }

        private void run(int[] led) {
            boolean stutters = led.length > 0 || !stopsOnlyWhileItLeads;
            long stopped = IntStream.range(0, stutters && stop > 0 ? STEP : 0)
                    .filter(millis -> (now + millis + 37L * id) % period < stop)
                    .count();
            // Any host withholds a little now and then.
            stopped = Math.max(stopped, random.nextInt(10) == 0 ? 40 + random.nextInt(60) : 0);
            double can = core * CORE * (STEP - stopped) / 1_000;
            double asked = Arrays.stream(led)
                    .mapToDouble(shard -> backlog[shard] += rates[shard] * STEP / 1e3)
                    .sum();
            double done = Math.min(can, asked);
            Arrays.stream(led).forEach(shard -> backlog[shard] *= asked == 0 ? 0 : 1 - done / asked);
            double wait = extraWait + 1_000 * (asked - done) / (core * CORE);
            double ran = 1_000 * done / CORE;
            int hot = Arrays.stream(led)
                    .reduce((one, other) -> rates[other] > rates[one] ? other : one)
                    .orElse(Lag.NO_SHARD);
            lag = new Lag(
                    lag.millis() + STEP,
                    lag.stalledMillis() + stopped,
                    lag.waitArea() + Math.round(wait * STEP + stopped * stop / 2.0),
                    lag.ranMillis() + Math.round(ran),
                    lag.wantedMillis() + Math.round(ran / core) + (waitsForItsCore ? stopped : 0),
                    hot,
                    lag.disk().plus(commit == 0 ? Trips.NONE : new Trips(1, 1_000L * commit)),
                    lag.network().plus(new Trips(1, 1_000L * roundTrip)));
        }
    }

    final Placer placer;
    final List<Host> hosts = new ArrayList<>();
    final List<SlowNodes.Verdict> verdicts = new ArrayList<>();
    final int[] rates;
    final int[] handOvers;
    SlowNodes judge = new SlowNodes();
    long now;
    int epochs;
    int epochsOfVerdicts;

    private final int machines;
    private final double[] backlog;
    private final Random random = new Random(1);
    private long epoch;

    Fleet(int nodes, int machines) {
        this.machines = machines;
        placer = new Placer(SHARDS_PER_NODE * nodes, nodes);
        rates = new int[SHARDS_PER_NODE * nodes];
        handOvers = new int[rates.length];
        backlog = new double[rates.length];
        IntStream.range(0, nodes).forEach(id -> hosts.add(new Host(id)));
        hosts.forEach(this::join);
        run(1_000);
        IntStream.range(0, rates.length).forEach(shard -> rate(shard, USUAL_RATE));
        assertThat(placer.ready()).isTrue();
    }

    /** One that has run for long enough to be judged. */
    static Fleet warm(int nodes, int machines) {
        Fleet fleet = new Fleet(nodes, machines);
        fleet.run(20_000);
        fleet.epochs = 0;
        return fleet;
    }

    void join(Host host) {
        host.incarnation = ++epoch;
        placer.joined(
                epoch,
                "n%04d".formatted(host.id),
                new Location("m%04d".formatted(host.id % machines), ""),
                "",
                new byte[0]);
    }

    List<Host> onMachines(IntPredicate which) {
        return hosts.stream().filter(host -> which.test(host.id % machines)).toList();
    }

    List<Host> marked() {
        return hosts.stream().filter(host -> host.speed() != Speed.USUAL).toList();
    }

    /** By shard. */
    List<Set<Integer>> voters() {
        return Arrays.stream(placer.layout().entries())
                .map(entry -> Set.copyOf(entry.voters()))
                .toList();
    }

    int handOvers() {
        return Arrays.stream(handOvers).sum();
    }

    /** In calls. */
    double backlog() {
        return Arrays.stream(backlog).sum();
    }

    void rate(int shard, int calls) {
        rates[shard] = calls;
        report(shard, Report.Kind.RATE, new WriteRate(calls, calls).packed());
    }

    void run(long millis) {
        for (long end = now + millis; now < end; now += STEP) {
            Layout layout = placer.layout();
            List<IntStream.Builder> led =
                    hosts.stream().map(_ -> IntStream.builder()).toList();
            for (int shard = 0; shard < layout.count(); shard++) {
                if (layout.entry(shard).primary() != Node.NONE) {
                    led.get(layout.entry(shard).primary()).add(shard);
                    obey(shard, layout.entry(shard));
                }
            }
            hosts.forEach(host -> host.run(led.get(host.id).build().toArray()));
            var byIncarnation = new HashMap<Long, Lag>();
            hosts.forEach(host -> byIncarnation.put(host.incarnation, host.lag));
            List<SlowNodes.Verdict> news = judge.verdicts(now, layout, id -> byIncarnation.getOrDefault(id, Lag.NONE));
            news.forEach(verdict -> placer.judged(verdict.incarnation(), verdict.speed(), verdict.keptShard()));
            verdicts.addAll(news);
            epochsOfVerdicts += news.isEmpty() ? 0 : 1;
            epochs += placer.commit(++epoch) == Placer.Outcome.UNCHANGED ? 0 : 1;
        }
    }

    private void obey(int shard, Entry entry) {
        placer.clear(shard, false);
        if (entry.serving() && !entry.still()) {
            handOvers[shard] += entry.successor() == Node.NONE ? 0 : 1;
            report(shard, Report.Kind.MOVE_READY, 0);
        } else if (!entry.serving() || !entry.whole()) {
            report(shard, Report.Kind.WHOLE, 0);
        }
    }

    private void report(int shard, Report.Kind kind, long stamp) {
        Out out = new Out();
        new Report(shard, placer.layout().entry(shard).revision(), kind, Node.NONE, stamp).write(out);
        placer.reported(placer.layout().primary(shard), out.toBytes());
    }
}
