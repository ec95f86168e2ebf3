package dev.weft.tests.swarm;

import dev.weft.config.ClusterConfig;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.model.Address;
import dev.weft.net.NettyNetwork;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * A process of {@link StubNode}s. Its arguments are the cluster's folder, its own host, the number of its first stub, and how many it has. So several
 * machines can share a cluster's nodes. It prints its state four times a second. For each line of its input, one more machine's stubs fall silent for good.
 */
public final class Swarm {
    static final int NODES_PER_MACHINE = 4;

    /** Machines that are this far apart share no shard in the first placement. */
    private static final int SILENCED_APART = 17;

    private static final int LOOPS = 3;
    private static final int SHARED_EPOCHS = 64;
    private static final long START_NANOS = 5_000 * Timing.MILLI;

    /** One node's part of the map. */
    record Share(Node node, IntList led, IntList copies) {}

    final Queue<String> expulsions = new ConcurrentLinkedQueue<>();
    final AtomicInteger lapses = new AtomicInteger();

    private final ClusterConfig config;
    private final StubNode[] stubs;
    private final Queue<Long> silenced = new ConcurrentLinkedQueue<>();
    private final AtomicReference<View> newest = new AtomicReference<>(ClusterView.EMPTY);

    /** By epoch and incarnation. A thousand searches of each map would take more than the controllers' own work. */
    private final ConcurrentSkipListMap<Long, Map<Long, Share>> shares = new ConcurrentSkipListMap<>();

    private Swarm(ClusterConfig config, String host, int first, int count) {
        this.config = config;
        stubs = new StubNode[count];
        for (int turn = 0; turn < LOOPS; turn++) {
            CarrierLoop loop = CarrierLoop.startBeside(_ -> Runtime.getRuntime().halt(1));
            CarrierLoop leaseLoop =
                    CarrierLoop.startBeside(_ -> Runtime.getRuntime().halt(1));
            NettyNetwork network = new NettyNetwork(loop, config);
            LeasePath leasePath = new LeasePath(leaseLoop, new NettyNetwork(leaseLoop, config));
            Address address = network.listen(new Address(host, 0));
            for (int index = turn; index < count; index += LOOPS) {
                StubNode stub = new StubNode(first + index, this, loop, network, leasePath, address);
                long delay = index * START_NANOS / count;
                loop.execute(() -> loop.schedule(delay, stub::start));
                stubs[index] = stub;
            }
        }
    }

    public static void main(String[] args) throws InterruptedException {
        if (args.length != 4) {
            throw new IllegalArgumentException("the arguments are: FOLDER HOST FIRST COUNT");
        }
        Swarm swarm = new Swarm(
                ClusterConfig.load(Path.of(args[0])), args[1], Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        Thread.ofPlatform().daemon().start(() -> {
            for (int machine = 0; IO.readln() != null; machine += SILENCED_APART) {
                swarm.silence(machine);
            }
        });
        while (true) {
            Thread.sleep(250);
            IO.println(swarm.state());
        }
    }

    List<Address> controllers() {
        return config.controllers();
    }

    Share shareOf(long incarnation, View view) {
        newest.accumulateAndGet(view, (one, other) -> one.epoch() >= other.epoch() ? one : other);
        Share share = shares.computeIfAbsent(view.epoch(), _ -> shares((Layout) view.shards()))
                .get(incarnation);
        while (shares.size() > SHARED_EPOCHS) {
            shares.pollFirstEntry();
        }
        return share;
    }

    private static Map<Long, Share> shares(Layout layout) {
        List<Share> byId = layout.nodes().stream()
                .map(node -> new Share(node, new IntArrayList(), new IntArrayList()))
                .toList();
        for (int shard = 0; shard < layout.count(); shard++) {
            Entry entry = layout.entry(shard);
            if (entry.primary() != Node.NONE) {
                byId.get(entry.primary()).led.add(shard);
            }
            for (int voter : entry.voters()) {
                byId.get(voter).copies.add(shard);
            }
        }
        Map<Long, Share> byIncarnation = new HashMap<>();
        byId.forEach(share -> byIncarnation.put(share.node.incarnation(), share));
        return byIncarnation;
    }

    private void silence(int machine) {
        for (int i = 0; i < NODES_PER_MACHINE; i++) {
            StubNode stub = stubs[(machine * NODES_PER_MACHINE + i) % stubs.length];
            stub.loop.execute(() -> {
                silenced.add(stub.client.self());
                stub.fallSilent();
            });
        }
    }

    private String state() {
        View view = newest.get();
        Layout layout = (Layout) view.shards();
        int running = stubs.length - silenced.size();
        long leased = Arrays.stream(stubs).filter(stub -> stub.client.leased()).count();
        long served = IntStream.range(0, layout.count())
                .filter(shard -> !layout.isRecovering(shard))
                .count();
        boolean isWell = leased == running
                && silenced.stream().allMatch(gone -> view.member(gone) == null)
                && Arrays.stream(stubs).filter(stub -> stub.isServing).count() == running
                && served == config.shards()
                && view.stableEpoch() == view.fenceEpoch();
        return "%s epoch=%d fence=%d members=%d leased=%d served=%d moving=%d lapses=%d expelled=%d%s"
                .formatted(
                        Instant.now(),
                        view.epoch(),
                        view.fenceEpoch(),
                        view.members().size(),
                        leased,
                        served,
                        layout.shards(entry -> !entry.still()).size(),
                        lapses.get(),
                        expulsions.size(),
                        isWell ? " well" : "");
    }
}
