package dev.weft.tests.swarm;

import dev.weft.loop.Loop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Membership;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.membership.client.MembershipClient;
import dev.weft.membership.client.NodeMemory;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.Profile;
import dev.weft.model.Address;
import dev.weft.model.Stamp;
import dev.weft.net.Network;
import dev.weft.placement.Entry;
import dev.weft.placement.JoinHistory;
import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.placement.Report;
import dev.weft.placement.Report.Kind;
import dev.weft.placement.WriteRate;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A real {@link MembershipClient} that reports as a busy primary does, whose moves take no time. Four share a machine. */
final class StubNode implements Membership.Listener, NodeMemory {
    private static final long SAVE_NANOS = 500 * Timing.MILLI;
    private static final int SAVES_PER_RATE = 20;
    private static final long HAND_OVER_NANOS = 4_000 * Timing.MILLI;

    final MembershipClient client;
    final Loop loop;

    /** Whether it is a member, and its own view shows every shard as open. */
    volatile boolean isServing;

    private final Swarm swarm;
    private final Random random = new Random();

    /** By shard, the revision that it has last reported on. */
    private final Map<Integer, Long> told = new HashMap<>();

    private final Map<Integer, JoinHistory.Line> lines = new TreeMap<>();
    private IntList led = IntList.of();
    private long since;
    private long saves;

    StubNode(int index, Swarm swarm, Loop loop, Network network, LeasePath leasePath, Address address) {
        this.swarm = swarm;
        this.loop = loop;
        String machine = "m" + index / Swarm.NODES_PER_MACHINE;
        Profile profile = new Profile(
                machine + "-" + index % Swarm.NODES_PER_MACHINE,
                machine,
                "",
                true,
                address,
                "app",
                new ProcessId(machine, index + 1L, 0));
        client = new MembershipClient(loop, network, leasePath, swarm.controllers(), profile, this, _ -> false, random);
        client.listen(this);
        client.claimFrom(() -> led.intStream()
                .filter(shard -> !layout().isClosed(shard))
                .boxed()
                .flatMapToLong(shard -> LongStream.of(shard, client.round()))
                .toArray());
    }

    void start() {
        client.start();
        save();
    }

    void fallSilent() {
        client.fallSilent();
        isServing = false;
        led = IntList.of();
    }

    private Layout layout() {
        return (Layout) client.view().shards();
    }

    private void save() {
        loop.schedule(SAVE_NANOS, this::save);
        saves++;
        Out reports = new Out();
        for (int shard : led) {
            Entry entry = layout().entry(shard);
            if (entry.serving() && !entry.closed()) {
                add(reports, shard, entry, Kind.SAVED, Stamp.of(entry.term(), saves));
                if (saves % SAVES_PER_RATE == 0) {
                    int rate = 20 + random.nextInt(20);
                    add(reports, shard, entry, Kind.RATE, new WriteRate(rate, rate).packed());
                }
            }
        }
        send(reports);
    }

    private static void add(Out reports, int shard, Entry entry, Kind kind, long stamp) {
        new Report(shard, entry.revision(), kind, Node.NONE, stamp).write(reports);
    }

    private void send(Out reports) {
        if (reports.size() > 0) {
            client.place(reports.toBytes());
        }
    }

    @Override
    public void joined() {
        told.clear();
        viewChanged(client.view(), client.view());
    }

    @Override
    public void expelled(String reason) {
        swarm.expulsions.add(reason);
        isServing = false;
        led = IntList.of();
    }

    @Override
    public void leaseRegained() {
        swarm.lapses.incrementAndGet();
    }

    @Override
    public void viewChanged(View before, View now) {
        Layout layout = layout();
        Swarm.Share share = swarm.shareOf(client.self(), now);
        led = share.led();
        isServing = !layout.isAnyClosed() && now.stableEpoch() == now.fenceEpoch();
        since = share.node().since();
        share.copies().forEach((int shard) -> lines.put(shard, JoinHistory.Line.of(shard, layout)));
        client.notice(now.fenceEpoch());
        client.report(now.fenceEpoch(), List.of());
        IntList read = new IntArrayList();
        Out reports = new Out();
        for (int shard : led) {
            Entry entry = layout.entry(shard);
            if (layout.sound(entry.voters()) + layout.sound(entry.target()) >= 2) {
                read.add(shard);
                read.add(entry.generation());
                if (told.getOrDefault(shard, 0L) != entry.revision() && getsOn(reports, shard, entry, now)) {
                    told.put(shard, entry.revision());
                }
            }
        }
        send(reports);
        client.rescued(now.nodeFence(), IntList.of(), read);
    }

    /** Returns whether the map asks anything of the primary. */
    private boolean getsOn(Out reports, int shard, Entry entry, View now) {
        int live = layout().sound(entry.voters());
        boolean isStable = now.stableEpoch() >= entry.fence();
        boolean isWhole = live == entry.voters().size();
        if (isStable && !entry.serving() && live >= 2) {
            add(reports, shard, entry, Kind.BEGUN, System.currentTimeMillis());
            add(reports, shard, entry, isWhole ? Kind.WHOLE : Kind.SERVING, 0);
        } else if (!entry.target().isEmpty()) {
            add(reports, shard, entry, Kind.MOVE_READY, 0);
        } else if (entry.successor() != Node.NONE) {
            Report ready = new Report(shard, entry.revision(), Kind.MOVE_READY, Node.NONE);
            loop.schedule(HAND_OVER_NANOS, () -> client.place(Encodings.bytes(ready)));
        } else if (isStable && isWhole && !entry.whole()) {
            add(reports, shard, entry, Kind.WHOLE, 0);
        } else {
            return false;
        }
        return true;
    }

    @Override
    public byte[] joinBytes() {
        return Encodings.bytes(new JoinHistory(since, List.copyOf(lines.values())));
    }

    @Override
    public long highestEpoch() {
        return 0;
    }
}
