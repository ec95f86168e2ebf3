package dev.weft.membership.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ViewDelta.StuckOn;
import dev.weft.model.Address;
import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.placement.Entry;
import dev.weft.placement.Location;
import dev.weft.placement.Node;
import dev.weft.placement.Placer;
import dev.weft.placement.Report;
import dev.weft.placement.WriteRate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member's view is the controllers' after every packed delta, and the deltas are a fraction of their plain size. */
class PackedDeltasTest {
    private static final int NODES = 960;

    private final Placer placer = new Placer(8 * NODES, NODES);
    private final Random random = new Random(1);
    private ClusterView view = ClusterView.EMPTY;
    private long epoch;
    private long plainBytes;
    private long packedBytes;

    @Test
    void everyNodeIsLostAndComesBack() {
        serveAll();
        reportOnEach(Report.Kind.SAVED, () -> Stamp.of(1, random.nextInt(100_000)));
        reportOnEach(Report.Kind.RATE, () -> new WriteRate(random.nextInt(20), 20 + random.nextInt(20)).packed());
        plainBytes = 0;
        packedBytes = 0;
        placer.layout().nodes().forEach(node -> placer.evicted(node.incarnation()));
        publish(List.of(), List.of());
        serveAll();
        assertThat(packedBytes).isLessThan(plainBytes / 3);

        byte[] whole = PackedDeltas.pack(view);
        assertThat(Encodings.bytes(PackedDeltas.apply(ClusterView.EMPTY, whole)))
                .isEqualTo(Encodings.bytes(view));
        assertThat(whole.length).isLessThan(Encodings.bytes(view).length / 3);
    }

    @Test
    void aListOfStuckThreadsCostsWhatHasChangedInIt() {
        publish(List.of(peer(1)), List.of());
        List<View.Stuck> threads =
                new ArrayList<>(IntStream.range(0, 5_000).mapToObj(this::stuck).toList());
        publish(List.of(), List.of(new StuckOn(1, List.copyOf(threads))));
        packedBytes = 0;
        threads.subList(100, 200).clear();
        threads.set(7, stuck(7));
        threads.add(threads.get(3));
        threads.add(stuck(5_000));
        publish(List.of(), List.of(new StuckOn(1, List.copyOf(threads))));
        assertThat(packedBytes).isLessThan(200);

        Collections.shuffle(threads, random);
        publish(List.of(), List.of(new StuckOn(1, List.copyOf(threads))));
        assertThat(view.stuck()).isEqualTo(threads);
    }

    private View.Stuck stuck(int number) {
        return new View.Stuck(new ThreadId(1, number + 1L), List.of(random.nextLong()));
    }

    private void serveAll() {
        List<Peer> joined = new ArrayList<>();
        for (int node = 0; node < NODES; node++) {
            Peer peer = peer(node);
            joined.add(peer);
            placer.joined(peer.incarnation(), peer.name(), new Location(peer.machine(), ""), "", new byte[0]);
        }
        publish(joined, List.of());
        reportOnEach(Report.Kind.BEGUN, () -> 1_800_000_000_000L + random.nextInt(5_000));
        reportOnEach(Report.Kind.WHOLE, () -> 0);
        IntStream.range(0, placer.layout().count()).forEach(shard -> placer.clear(shard, false));
        publish(List.of(), List.of());
        assertThat(placer.layout().shards(Entry::serving).size()).isEqualTo(8 * NODES);
    }

    private Peer peer(int node) {
        String machine = "machine-" + node / 4;
        return new Peer(++epoch, machine + "-" + node % 4, machine, true, new Address(machine, 7_100 + node % 4));
    }

    private void reportOnEach(Report.Kind kind, LongSupplier stamp) {
        for (int shard = 0; shard < placer.layout().count(); shard++) {
            Entry entry = placer.layout().entry(shard);
            placer.reported(
                    placer.layout().primary(shard),
                    Encodings.bytes(new Report(shard, entry.revision(), kind, Node.NONE, stamp.getAsLong())));
        }
    }

    private void publish(List<Peer> joined, List<StuckOn> stuck) {
        var _ = placer.commit(++epoch);
        byte[] shards = Encodings.bytes(out -> placer.layout().writeSince(view.epoch(), out));
        ViewDelta delta = new ViewDelta(
                view.epoch(),
                epoch,
                0,
                0,
                0,
                joined,
                List.of(),
                List.of(),
                List.of(),
                stuck,
                shards,
                Restoration.NEVER);
        byte[] packed = PackedDeltas.pack(view, delta);
        plainBytes += Encodings.bytes(delta).length;
        packedBytes += packed.length;
        ClusterView members = PackedDeltas.apply(view, packed);
        view = view.apply(delta);
        assertThat(Encodings.bytes(members)).isEqualTo(Encodings.bytes(view));
        assertThat(PackedDeltas.apply(members, packed)).isSameAs(members);
    }
}
