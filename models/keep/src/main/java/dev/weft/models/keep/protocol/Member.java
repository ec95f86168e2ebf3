package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Entry;
import dev.weft.models.keep.data.Horizon;
import dev.weft.models.keep.data.Pair;
import dev.weft.models.keep.data.Report;
import dev.weft.models.keep.data.View;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One incarnation of a node, or the client. It holds the parts, follows the views, and takes one random step at a time. */
public final class Member {
    private record Message(int incarnation, int epoch, Runnable handler) {}

    public final Delays delays;
    public final Threads threads;
    final World world;
    final int id;
    final int incarnation;
    final List<Replica> replicas;
    final Pool pool;
    final Keeper keeper;
    final Rescue rescue;
    final Loans loans;
    View view;

    private final Map<Integer, Leader> leaders = new TreeMap<>();
    private final List<ArrayDeque<Message>> inboxes;
    private int count;

    Member(World world, int id) {
        this.world = world;
        this.id = id;
        view = world.view();
        incarnation = view.members()[id];
        inboxes = Stream.generate(ArrayDeque<Message>::new)
                .limit(world.nodes + 1L)
                .toList();
        replicas = world.allShards().mapToObj(shard -> new Replica(this, shard)).toList();
        delays = new Delays(world);
        pool = new Pool();
        keeper = new Keeper(this);
        rescue = new Rescue(this);
        loans = new Loans(this);
        threads = new Threads(this);
    }

    boolean isClient() {
        return id == world.client();
    }

    public boolean isEvicted() {
        return world.view().members()[id] != incarnation;
    }

    boolean isAtRest() {
        return threads.count() == 0
                && pool.isEmpty()
                && loans.isEmpty()
                && leaders.values().stream()
                        .allMatch(leader -> leader.log().guests().isEmpty());
    }

    long round() {
        return Pair.of(view.epoch(), count);
    }

    @Nullable
    Leader leader(int shard) {
        return leaders.get(shard);
    }

    /** Null unless the shard is open here. */
    @Nullable
    Service service(int shard) {
        Leader leader = leader(shard);
        return leader != null && leader.service.isOpen() ? leader.service : null;
    }

    /** The logs that take guests here. */
    List<Leader> readLogs() {
        return leaders.values().stream()
                .filter(leader -> leader.service.isRead())
                .toList();
    }

    /** Messages between two incarnations arrive in order, and only once the receiver has the sender's view. */
    void send(int to, Consumer<Member> handler) {
        Member peer = world.running(to);
        if (peer != null && peer.incarnation == view.members()[to]) {
            reply(peer, () -> handler.accept(peer));
        }
    }

    void reply(Member to, Runnable handler) {
        if (to.incarnation == view.members()[to.id]) {
            to.inboxes.get(id).add(new Message(incarnation, view.epoch(), handler));
        }
    }

    public void step() {
        if (!delays.step()) {
            return;
        }
        switch (world.random.nextInt(20)) {
            case 0 -> unlessHeld(Delays.Activity.VIEWS, this::nextView);
            case 1, 2, 3 -> unlessHeld(Delays.Activity.DISK, () -> someOf(replicas, Replica::sync));
            case 4, 5, 6 -> unlessHeld(Delays.Activity.FLUSHES, () -> someOf(leaders.values(), Leader::flush));
            case 7 -> unlessHeld(Delays.Activity.REPORTS, this::renew);
            case 8 -> unlessHeld(Delays.Activity.REPORTS, rescue::step);
            case 9 -> someOf(leaders.values(), Leader::step);
            case 10 -> trim(world.clearing.horizon());
            case 11, 12, 13, 14 -> {
                loans.step();
                threads.step();
            }
            default -> IntStream.rangeClosed(0, world.nodes).forEach(this::receive);
        }
    }

    private void unlessHeld(Delays.Activity activity, Runnable action) {
        if (!delays.holds(activity)) {
            action.run();
        }
    }

    private <T> void someOf(Collection<T> all, Consumer<T> action) {
        for (T one : all) {
            if (world.chance(.5)) {
                action.accept(one);
            }
        }
    }

    private void receive(int from) {
        ArrayDeque<Message> inbox = inboxes.get(from);
        while (!inbox.isEmpty()
                && inbox.getFirst().epoch <= view.epoch()
                && !delays.holdsLink(from)
                && world.chance(.6)) {
            Message message = inbox.removeFirst();
            if (view.members()[from] == message.incarnation || world.has(Flaw.HEARS_THE_EVICTED)) {
                message.handler.run();
            }
        }
    }

    /** A member may skip views. */
    private void nextView() {
        View before = view;
        view = world.controllers.views.get(Math.min(world.view().epoch(), view.epoch() + 1 + world.random.nextInt(12)));
        if (view.members()[id] != incarnation) {
            world.kill(id);
            return;
        }
        for (int shard = 0; shard < world.shards; shard++) {
            follow(shard, before);
            loans.viewChanged(shard, before.entry(shard));
        }
        if (view.fence() != before.fence()) {
            rescue.fenced();
        }
    }

    private void follow(int shard, View before) {
        Entry entry = view.entry(shard);
        Leader old = leader(shard);
        if (old != null && old.term != entry.term) {
            leaders.remove(shard);
            old.resign(entry);
        }
        replicas.get(shard).viewChanged(entry);
        if (entry.primary == id) {
            leaders.computeIfAbsent(shard, _ -> new Leader(this, shard)).viewChanged(before);
        }
    }

    /** A report may be of any age when the controllers act on it. */
    private void renew() {
        if (isEvicted() || isClient()) {
            return;
        }
        Map<Integer, Integer> read = new TreeMap<>();
        for (Leader leader : readLogs()) {
            read.put(leader.shard, leader.entry().fence);
            if (leader.service.isOpen() || world.has(Flaw.CLAIMS_WHILE_CLOSED)) {
                world.clearing.claimed(leader.shard, leader.service.claim());
            }
        }
        world.clearing.reported(id, new Report(view.epoch(), rescue.owed(), read, loans.unclaimed()));
        count = world.clearing.count();
    }

    /** Rule 5. A horizon passes lost records too, so an evicted node must not get one from after its eviction. */
    private void trim(Horizon horizon) {
        if (horizon.epoch() > view.epoch() && !world.has(Flaw.HORIZON_BEFORE_ITS_VIEW)) {
            return;
        }
        pool.forgetIf(horizon::hasPassed);
        threads.horizonMoved();
        for (Leader leader : readLogs()) {
            if (leader.log().guests().stream().anyMatch(horizon::hasPassed)) {
                leader.append(leader.log().withoutGuests(horizon::hasPassed));
            }
        }
    }
}
