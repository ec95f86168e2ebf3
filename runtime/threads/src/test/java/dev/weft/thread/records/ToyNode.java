package dev.weft.thread.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.membership.InertMembership;
import dev.weft.membership.View;
import dev.weft.model.Horizon;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.message.Inbox;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** A node of a {@link ToyCluster}: real sets over toy logs and links. A record's change is its name, and perhaps padding. */
final class ToyNode extends InertMembership implements Links {
    record Report(long nodeFence, IntList owed, IntList read) {}

    final MemberRecords sets;
    final LocalMember local;
    final List<Report> reports = new ArrayList<>();

    private final ToyCluster cluster;
    private final long self;
    private final ToyLogs logs = new ToyLogs();
    private final Inbox inbox = new Inbox();
    private Horizon horizon = Horizon.NONE;
    private Supplier<long[]> claims = () -> new long[0];

    ToyNode(ToyCluster cluster, long self) {
        this.cluster = cluster;
        this.self = self;
        local = new LocalMember(cluster.loop, this, this, logs.asShards(cluster), new MonitorNames(new byte[0]));
        sets = new MemberRecords(local);
        sets.register(inbox);
    }

    static List<String> names(byte[] set) {
        List<String> names = new ArrayList<>();
        for (Records records = new Records().over(set); records.next(); ) {
            names.add(new String(set, records.offset() + Records.CHANGE, records.length() - Records.CHANGE, UTF_8)
                    .trim());
        }
        return names;
    }

    /** A record's key is the first letter of its name. */
    static Ref keyOf(String name) {
        return Ref.of("Toy", name.substring(0, 1));
    }

    RecordSet write(int shard, String name, RecordSet followed) {
        return write(shard, name, 60, followed);
    }

    RecordSet write(int shard, String name, int bytes, RecordSet followed) {
        assertThat(sets.follow(shard, followed, RecordSets.LARGE_BOUND)).isTrue();
        byte[] change = Arrays.copyOf(name.getBytes(UTF_8), bytes);
        byte[] record = logs.write(shard, change, sets.lastOf(shard, keyOf(name)), round());
        return sets.wrote(keyOf(name), record, change, followed);
    }

    byte[] encode(RecordSet set) {
        return Objects.requireNonNull(sets.encode(set, Integer.MAX_VALUE));
    }

    List<String> open(RecordSet set) {
        return names(encode(set));
    }

    RecordSet carry(RecordSet set, ToyNode to) {
        return to.sets.arrive(encode(set));
    }

    ToyLogs.Log log(int shard) {
        return logs.of(shard);
    }

    List<String> guests(int shard) {
        return log(shard).guests.stream().flatMap(set -> names(set).stream()).toList();
    }

    long[] claims() {
        return claims.get();
    }

    void readLog(int shard, List<byte[]> guests) {
        ToyLogs.Log log = new ToyLogs.Log();
        log.written = Stamp.of(cluster.term(shard), 0);
        log.saved = log.written;
        log.guests.addAll(guests);
        logs.logs.put(shard, log);
        sets.read(shard, guests);
        cluster.loop.runFor(0);
    }

    void saveLog(int shard) {
        saveLog(shard, log(shard).written);
    }

    void saveLog(int shard, long upTo) {
        log(shard).saved = upTo;
        sets.saved(shard);
        cluster.loop.runFor(0);
    }

    void endTerm(int shard) {
        if (logs.logs.remove(shard) != null) {
            sets.ended(shard);
        }
    }

    void moveHorizon(Horizon next) {
        horizon = next;
        sets.horizonMoved();
    }

    @Override
    public long self() {
        return self;
    }

    @Override
    public View view() {
        return cluster;
    }

    @Override
    public long round() {
        return cluster.round();
    }

    @Override
    public Horizon horizon() {
        return horizon;
    }

    @Override
    public void claimFrom(Supplier<long[]> shardsAndRounds) {
        claims = shardsAndRounds;
    }

    @Override
    public void rescued(long nodeFence, IntList owed, IntList read) {
        reports.add(new Report(nodeFence, owed, read));
    }

    @Override
    public void send(long to, Lane lane, Writable message) {
        Out out = new Out();
        message.write(out);
        cluster.loop.execute(() -> cluster.nodes.stream()
                .filter(node -> node.self == to && cluster.nodes.contains(this))
                .forEach(node -> node.inbox.receive(self, new In(out.toBytes()))));
    }

    @Override
    public void handle(Lane lane, Handler handler) {}

    @Override
    public long backlog(long peer, Lane lane) {
        return 0;
    }

    @Override
    public void expect(long peer, int change) {}
}
