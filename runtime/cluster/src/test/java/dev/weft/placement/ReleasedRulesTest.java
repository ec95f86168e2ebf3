package dev.weft.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.placement.Report.Kind;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An upgrade replays the controllers' log through today's planner, which must then plan as the release that wrote it did. */
class ReleasedRulesTest {
    private static final int SHARDS = 24;

    /** What this class computes with the code of 0.4.0. A change to the planner needs new {@link Placer.Rules}, never a new number here. */
    private static final long DIGEST_OF_FORMAT_4 = -7676203355495294999L;

    /** The same, with the code of 0.6.0. */
    private static final long DIGEST_OF_FORMAT_5 = -4496888016647512487L;

    @Test
    void randomEventsOfFormat4GiveTheMapsThatTheyGave() {
        assertThat(digest(4)).isEqualTo(DIGEST_OF_FORMAT_4);
    }

    @Test
    void randomEventsOfFormat5GiveTheMapsAndEpochsThatTheyGave() {
        assertThat(digest(5)).isEqualTo(DIGEST_OF_FORMAT_5);
    }

    private static long digest(int format) {
        long digest = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            long[] incarnations = new long[4 + seed % 7];
            int machines = 2 + seed % 9;
            Placer placer = new Placer(SHARDS, 3);
            for (long epoch = 1; epoch <= 300; epoch++) {
                if (format == 4) {
                    placer.replayFormat4();
                } else {
                    placer.replayFormat5();
                    reportLoad(placer, random);
                }
                if (epoch < 20 || random.nextInt(8) == 0) {
                    changeANode(placer, random, incarnations, machines, epoch);
                }
                for (int shard = 0; shard < SHARDS; shard++) {
                    report(placer, random, shard);
                }
                Placer.Outcome outcome = placer.commit(epoch);
                digest += format == 4 ? 0 : outcome.name().hashCode();
                for (int shard = 0; shard < SHARDS; shard++) {
                    digest = 31 * digest + facts(placer.layout().entry(shard)).hashCode();
                }
            }
        }
        return digest;
    }

    private static void changeANode(Placer placer, Random random, long[] incarnations, int machines, long epoch) {
        int node = random.nextInt(incarnations.length);
        if (incarnations[node] == 0) {
            incarnations[node] = epoch;
            placer.joined(epoch, "n" + node, new Location("m" + node % machines, ""), "", new byte[0]);
            return;
        }
        switch (random.nextInt(6)) {
            case 0, 1 -> {
                placer.evicted(incarnations[node]);
                incarnations[node] = 0;
            }
            case 2 -> placer.drain("n" + node, random.nextInt(3) == 0);
            case 3 -> send(placer, incarnations[node], Report.of(Node.Condition.of(random.nextInt(3))));
            case 4 -> placer.acceptDataLoss();
            default -> {}
        }
    }

    /** The primary mostly gets on with what the map asks of it. */
    private static void report(Placer placer, Random random, int shard) {
        Entry entry = placer.layout().entry(shard);
        if (entry.primary() == Node.NONE
                || (entry.serving() && entry.whole() && entry.still())
                || random.nextInt(4) == 0) {
            return;
        }
        Kind usual = entry.target().isEmpty() && entry.successor() == Node.NONE ? Kind.WHOLE : Kind.MOVE_READY;
        List<Kind> rare =
                List.of(Kind.SERVING, Kind.BETTER_COPY, Kind.MOVE_STUCK, Kind.DISK_STALLED, Kind.QUORUM_EMPTY);
        Kind kind = random.nextInt(20) == 0 ? rare.get(random.nextInt(rare.size())) : usual;
        int voter = entry.voters().getInt(random.nextInt(entry.voters().size()));
        send(placer, placer.layout().incarnation(entry.primary()), new Report(shard, entry.revision(), kind, voter));
    }

    private static void reportLoad(Placer placer, Random random) {
        int shard = random.nextInt(SHARDS);
        Entry entry = placer.layout().entry(shard);
        Report report = random.nextBoolean()
                ? new Report(shard, entry.revision(), Kind.SAVED, Node.NONE, entry.floor() + 1)
                : new Report(
                        shard,
                        entry.revision(),
                        Kind.RATE,
                        Node.NONE,
                        new WriteRate(9, 9 + random.nextInt(500)).packed());
        send(placer, placer.layout().primary(shard), report);
    }

    private static void send(Placer placer, long incarnation, Report report) {
        Out out = new Out();
        report.write(out);
        placer.reported(incarnation, out.toBytes());
    }

    private static List<Object> facts(Entry entry) {
        return List.of(
                entry.revision(), entry.term(), entry.primary(), entry.successor(), entry.voters(), entry.target());
    }
}
