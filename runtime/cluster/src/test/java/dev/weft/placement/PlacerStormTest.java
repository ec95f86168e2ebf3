package dev.weft.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills, drains, stops and verdicts in any order, while moves are under way. A twin that is restored again and again must decide alike. */
class PlacerStormTest {
    private static final int SEEDS = 30;

    @ParameterizedTest
    @CsvSource({"3,3,0", "5,5,0", "6,2,0", "6,3,0", "8,4,0", "12,12,0", "6,3,3", "6,6,3", "12,6,3"})
    void copiesStayApartAndEndEven(int nodes, int machines, int zones) {
        for (int seed = 0; seed < SEEDS; seed++) {
            new Storm(seed, nodes, machines, zones).run();
        }
    }

    static final class Storm {
        private final int seed;
        private final int nodes;
        private final int machines;
        private final int zones;
        private final Random random;
        private final Placer placer;
        private Placer twin;
        private long epoch;

        Storm(int seed, int nodes, int machines, int zones) {
            this.seed = seed;
            this.nodes = nodes;
            this.machines = machines;
            this.zones = zones;
            random = new Random(seed);
            placer = new Placer(8 * nodes, nodes);
            twin = new Placer(8 * nodes, nodes);
        }

        void run() {
            IntStream.range(0, nodes).forEach(this::join);
            settle();
            for (int event = 0; event < 30; event++) {
                strike();
                commit();
                if (random.nextBoolean()) {
                    settle();
                } else {
                    obey(0.5);
                    commit();
                }
            }
            IntStream.range(0, nodes).forEach(this::heal);
            settle();
            assertThat(placer.whyNotReady()).as("seed %d", seed).isNull();
            Out homes = new Out();
            placer.writeHomes(homes);
            assertThat(new In(homes.toBytes()).count())
                    .as("homes, seed %d", seed)
                    .isZero();
            assertThat(spreadOf(Layout.Load::copies))
                    .as("copies, seed %d", seed)
                    .isLessThanOrEqualTo(machines != 4 || hasMoveThatEvensCopies() ? 1 : 2);
            assertThat(spreadOf(Layout.Load::primaries))
                    .as("primaries, seed %d", seed)
                    .isLessThanOrEqualTo(2);
        }

        /** The planner moves only backups, one at a time, and never beside another copy. Among four machines that may leave it no way. */
        private boolean hasMoveThatEvensCopies() {
            Layout layout = placer.layout();
            List<Layout.Load> loads = layout.loads();
            for (int shard = 0; shard < layout.count(); shard++) {
                Entry entry = layout.entry(shard);
                for (int from : entry.voters()) {
                    for (Node to : layout.nodes()) {
                        boolean isApart = entry.voters()
                                .intStream()
                                .noneMatch(other -> other != from && other % machines == to.id() % machines);
                        if (from != entry.primary()
                                && isApart
                                && loads.get(from).copies() - loads.get(to.id()).copies() > 1) {
                            return true;
                        }
                    }
                }
            }
            return false;
        }

        /** It hits a node or its whole machine. */
        private void strike() {
            int one = random.nextInt(nodes);
            boolean isMachine = random.nextBoolean();
            List<Node> hit = placer.layout().nodes().stream()
                    .filter(node -> isMachine ? node.id() % machines == one % machines : node.id() == one)
                    .toList();
            int kind = random.nextInt(10);
            if (kind == 0
                    && DrainRules.whyNot(
                                    placer.layout(),
                                    hit.stream().map(Node::name).toList())
                            != null) {
                return;
            }
            for (Node node : hit) {
                switch (kind) {
                    case 0 -> both(each -> each.drain(node.name(), true));
                    case 1 -> both(each -> each.evicted(node.incarnation()));
                    case 2 -> both(each -> each.prepareStop(node.incarnation()));
                    case 3 -> both(each -> each.judged(node.incarnation(), Speed.SLOW, Lag.NO_SHARD));
                    case 4 -> both(each -> each.judged(node.incarnation(), Speed.BEHIND, Lag.NO_SHARD));
                    default -> heal(node.id());
                }
            }
        }

        private void heal(int id) {
            Node node = placer.layout().node(id);
            long incarnation = node.live() && !node.stopping() ? node.incarnation() : join(id);
            both(each -> each.drain(node.name(), false));
            both(each -> each.judged(incarnation, Speed.USUAL, Lag.NO_SHARD));
        }

        private long join(int id) {
            Location location = new Location("m" + id % machines, zones == 0 ? "" : "z" + id % machines % zones);
            epoch++;
            both(each -> each.joined(epoch, "n" + id, location, "", new byte[0]));
            return epoch;
        }

        private void both(Consumer<Placer> event) {
            event.accept(placer);
            event.accept(twin);
        }

        private void settle() {
            commit();
            int rounds = 0;
            do {
                assertThat(rounds++).as("rounds, seed %d", seed).isLessThan(300);
                obey(1);
            } while (commit());
        }

        private boolean commit() {
            Layout before = placer.layout();
            boolean isNews = placer.commit(++epoch) != Placer.Outcome.UNCHANGED;
            twin.commit(epoch);
            byte[] stored = stored(twin);
            assertThat(Arrays.mismatch(stored, stored(placer)))
                    .as("the twin, seed %d", seed)
                    .isNegative();
            In in = new In(stored);
            twin = Placer.read(in);
            twin.readHomes(in);
            for (int shard = 0; shard < before.count(); shard++) {
                Entry entry = placer.layout().entry(shard);
                if (!entry.target().isEmpty()
                        && !entry.target().equals(before.entry(shard).target())) {
                    checkMove(entry);
                }
            }
            return isNews;
        }

        /** Where no voter is lost or leaving, nothing forces the copies together. */
        private void checkMove(Entry entry) {
            Layout layout = placer.layout();
            IntList voters = entry.voters();
            if (voters.intStream().allMatch(id -> layout.node(id).open())) {
                for (Domain domain : List.of(Domain.NODE, Domain.MACHINE, layout.widest())) {
                    assertThat(layout.count(domain, entry.target(), Node::open))
                            .as("%s of %s, seed %d", domain, entry, seed)
                            .isGreaterThanOrEqualTo(layout.count(domain, voters, Node::open));
                }
            }
        }

        private void obey(double share) {
            Layout layout = placer.layout();
            for (int shard = 0; shard < layout.count(); shard++) {
                int which = shard;
                both(each -> each.clear(which, false));
                Entry entry = layout.entry(shard);
                boolean isDone = entry.serving() && entry.still() && entry.whole();
                if (isDone || random.nextDouble() >= share) {
                    continue;
                }
                boolean isMoving = entry.serving() && !entry.still();
                if (isMoving || layout.sound(entry.voters()) == entry.voters().size()) {
                    report(shard, isMoving ? Report.Kind.MOVE_READY : Report.Kind.WHOLE);
                } else if (!entry.serving() && !layout.lacksQuorum(shard)) {
                    report(shard, Report.Kind.SERVING);
                }
            }
        }

        private void report(int shard, Report.Kind kind) {
            Layout layout = placer.layout();
            Out out = new Out();
            new Report(shard, layout.entry(shard).revision(), kind, Node.NONE).write(out);
            both(each -> each.reported(layout.primary(shard), out.toBytes()));
        }

        private int spreadOf(ToIntFunction<Layout.Load> measure) {
            IntSummaryStatistics all =
                    placer.layout().loads().stream().mapToInt(measure).summaryStatistics();
            return all.getMax() - all.getMin();
        }

        private static byte[] stored(Placer placer) {
            Out out = new Out();
            placer.write(out);
            placer.writeHomes(out);
            return out.toBytes();
        }
    }
}
