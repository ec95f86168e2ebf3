package dev.weft.replication;

import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.placement.Location;
import dev.weft.placement.Node;
import dev.weft.placement.Placer;
import dev.weft.placement.Report;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A real placer, with epochs, and a barrier and clearing that take a random time. */
final class FakeControllers {
    private final Timeline time;
    private final int shards;
    private final int firstNodes;
    private final Map<Long, FakeNode> members = new TreeMap<>();

    Placer placer;
    boolean hearsProgress = true;
    Snapshot view = new Snapshot(0, 0, 0, Layout.EMPTY);
    private long nextEpoch = 1;

    /** Set when a shard changes voters and keeps only one of the former. */
    boolean oneWitness;

    UnaryOperator<String> zoneOf = _ -> "";
    boolean clears = true;

    long timeOfDayMillis;
    boolean clearsSlowly;

    /** A view in which the members are just the nodes of the map. */
    record Snapshot(long epoch, long fenceEpoch, long stableEpoch, Layout shards) implements View {
        private record Present(long incarnation, String name, String machine, boolean isNode, Address address)
                implements Member {}

        @Override
        public Collection<Member> members() {
            return shards.nodes().stream()
                    .filter(Node::live)
                    .<Member>map(node ->
                            new Present(node.incarnation(), node.name(), node.machine(), true, new Address("host", 1)))
                    .toList();
        }

        @Override
        public @Nullable Member member(long incarnation) {
            return members().stream()
                    .filter(member -> member.incarnation() == incarnation)
                    .findAny()
                    .orElse(null);
        }

        @Override
        public String describeGone(long incarnation) {
            return "gone";
        }

        @Override
        public Map<ThreadId, String> condemned() {
            return Map.of();
        }

        @Override
        public List<Stuck> stuck() {
            return List.of();
        }
    }

    FakeControllers(Timeline time, int shards, int firstNodes) {
        this.time = time;
        this.shards = shards;
        this.firstNodes = firstNodes;
        placer = new Placer(shards, firstNodes);
    }

    @Nullable
    FakeNode member(long incarnation) {
        return members.get(incarnation);
    }

    long join(FakeNode node, byte[] joinBytes) {
        members.values().removeIf(other -> other.name.equals(node.name));
        long incarnation = nextEpoch;
        members.put(incarnation, node);
        placer.joined(incarnation, node.name, new Location(node.machine, zoneOf.apply(node.machine)), "", joinBytes);
        commit();
        return incarnation;
    }

    void evict(long incarnation) {
        members.remove(incarnation);
        placer.evicted(incarnation);
        commit();
    }

    void report(long incarnation, byte[] reports) {
        Out heard = new Out();
        for (In in = new In(reports); in.remaining() > 0; ) {
            Report report = Report.read(in);
            if (hearsProgress || (report.kind() != Report.Kind.SAVED && report.kind() != Report.Kind.BEGUN)) {
                report.write(heard);
            }
        }
        placer.reported(incarnation, heard.toBytes());
        time.after(time.delay(), this::commit);
    }

    byte[] backUp() {
        commit();
        Out out = new Out();
        placer.write(out);
        return out.toBytes();
    }

    /** Every controller restarts from that backup, or from nothing, and evicts everyone. */
    void restart(byte @Nullable [] backup) {
        members.clear();
        placer = backup == null ? new Placer(shards, firstNodes) : Placer.read(new In(backup));
        placer.layout().nodes().forEach(node -> placer.evicted(node.incarnation()));
        commit();
    }

    void commit() {
        Placer.Outcome outcome = placer.commit(nextEpoch);
        if (outcome == Placer.Outcome.FENCED) {
            long fence = nextEpoch;
            publish(fence, view.stableEpoch());
            time.after(time.delay(), () -> {
                commit();
                if (view.fenceEpoch() == fence) {
                    publish(fence, fence);
                }
            });
        } else if (outcome == Placer.Outcome.CHANGED) {
            publish(view.fenceEpoch(), view.stableEpoch());
        }
    }

    /** Now and then that takes long enough for the shard to be moved first. */
    private void clearLater(int shard, int term) {
        boolean slow = clearsSlowly && time.random.nextInt(4) == 0;
        time.after(slow ? time.random.nextLong(1_000 * Timeline.MILLI) : time.delay(), () -> {
            commit();
            if (!clears) {
                clearLater(shard, term);
            } else if (placer.layout().entry(shard).term() == term) {
                placer.clear(shard, false);
                commit();
            }
        });
    }

    private void publish(long fence, long stable) {
        for (int shard = 0; shard < view.shards().count(); shard++) {
            Entry before = view.shards().entry(shard);
            Entry now = placer.layout().entry(shard);
            oneWitness |= now.replicaSetVersion() == before.replicaSetVersion() + 1
                    && now.voters()
                                    .intStream()
                                    .filter(before.voters()::contains)
                                    .count()
                            == 1;
        }
        for (int shard = 0; shard < shards; shard++) {
            Entry now = placer.layout().entry(shard);
            Entry before = view.shards().count() == 0 ? null : view.shards().entry(shard);
            if (now.closed() && (before == null || !before.closed() || now.term() != before.term())) {
                clearLater(shard, now.term());
            }
        }
        view = new Snapshot(nextEpoch++, fence, stable, placer.layout());
        members.values().forEach(node -> node.later(node::fetchView));
    }
}
