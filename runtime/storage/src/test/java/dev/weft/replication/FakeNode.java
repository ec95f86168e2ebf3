package dev.weft.replication;

import dev.weft.link.Links;
import dev.weft.loop.ThreadlessLoop;
import dev.weft.membership.InertMembership;
import dev.weft.membership.View;
import dev.weft.model.Horizon;
import dev.weft.placement.Layout;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.log.LogStore;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** One process: a real replicator and store, over a fake loop, links, membership and disk. */
final class FakeNode extends InertMembership implements ThreadlessLoop, Links {
    /** In place of an incarnation. */
    static final long CONTROLLERS = 0;

    final String name;
    final String machine;
    final MemoryDisk disk;
    final LogStore store;
    final Shards shards;

    private final Timeline time;
    private final FakeControllers controllers;
    private final StoredMemory memory;
    private final Timeline.Stream diskWork;
    private final Map<Lane, Handler> handlers = new HashMap<>();
    private final Map<Route, Timeline.Stream> streams = new HashMap<>();
    private final Map<Route, Long> backlogs = new HashMap<>();
    private final ArrayDeque<Runnable> batchEnd = new ArrayDeque<>();
    private FakeControllers.Snapshot view = new FakeControllers.Snapshot(0, 0, 0, Layout.EMPTY);
    private long self;
    private boolean alive = true;

    private Horizon horizon = Horizon.NONE;

    long bulkBytes;
    boolean overloaded;
    private long timersHeldUntil;

    /** Counts the pieces of work that it has run, the disk's included. */
    long runs;

    /** Counts the messages that it has been given. */
    long received;

    private record Route(long to, Lane lane) {}

    FakeNode(Timeline time, FakeControllers controllers, String name, String machine, MemoryDisk disk) {
        this.time = time;
        this.controllers = controllers;
        this.name = name;
        this.machine = machine;
        this.disk = disk;
        diskWork = time.new Stream();
        try {
            store = LogStore.open(this, disk, "test", name, this::onDisk, this::onDisk, LogStore.Sizes.SMALL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        memory = new StoredMemory(this, store);
        shards = new Replicator(this, this, this, store, memory);
        later(this::join);
    }

    boolean alive() {
        return alive;
    }

    /** Whether the controllers and this process agree that it is a member. */
    boolean settledIn() {
        return alive && controllers.member(self) != null;
    }

    /** The process dies, and its disk loses power. */
    void crash() {
        alive = false;
        disk.powerCut(time.random);
    }

    void stallDisk(long nanos) {
        diskWork.stall(nanos);
    }

    /** What is sent to that incarnation is held up. */
    void stallLinks(long to, long nanos) {
        for (Lane lane : Lane.values()) {
            stream(new Route(to, lane)).stall(nanos);
        }
    }

    /** Learns that it is evicted, and joins again. */
    void rejoin() {
        if (self != 0 && controllers.member(self) == null) {
            self = 0;
            listeners().forEach(listener -> listener.expelled("evicted"));
            later(this::join);
        }
    }

    private void join() {
        self = controllers.join(this, memory.joinBytes());
        view = received(Layout.EMPTY, 0);
        listeners().forEach(Listener::joined);
    }

    void moveHorizon(Horizon next) {
        horizon = next;
        run(() -> listeners().forEach(Listener::horizonMoved));
    }

    @Override
    public long agreedMillis(long ownMillis) {
        return controllers.timeOfDayMillis;
    }

    @Override
    public Horizon horizon() {
        return horizon;
    }

    void fetchView() {
        if (controllers.member(self) != null && controllers.view.epoch() > view.epoch()) {
            View before = view;
            view = received(view.shards(), view.epoch());
            listeners().forEach(listener -> listener.viewChanged(before, view));
        }
    }

    private FakeControllers.Snapshot received(Layout base, long since) {
        FakeControllers.Snapshot newest = controllers.view;
        Out delta = new Out();
        newest.shards().writeSince(since, delta);
        return new FakeControllers.Snapshot(
                newest.epoch(), newest.fenceEpoch(), newest.stableEpoch(), base.updated(new In(delta.toBytes())));
    }

    void run(Runnable task) {
        if (alive) {
            runs++;
            task.run();
            while (!batchEnd.isEmpty()) {
                batchEnd.removeFirst().run();
            }
        }
    }

    void later(Runnable task) {
        time.after(time.delay(), () -> run(task));
    }

    private void onDisk(Runnable task) {
        diskWork.add(() -> run(task));
    }

    private Timeline.Stream stream(Route route) {
        return streams.computeIfAbsent(route, _ -> time.new Stream());
    }

    @Override
    public void send(long to, Lane lane, Writable message) {
        FakeNode target = controllers.member(to);
        Out bytes = new Out();
        message.write(bytes);
        bulkBytes += lane == Lane.BULK ? bytes.size() : 0;
        long from = self;
        long epoch = view.epoch();
        Route route = new Route(to, lane);
        backlogs.merge(route, (long) bytes.size(), Long::sum);
        stream(route).add(() -> {
            backlogs.merge(route, (long) -bytes.size(), Long::sum);
            if (target != null && target.self == to) {
                target.run(() -> target.deliver(from, epoch, lane, bytes.toBytes()));
            }
        });
    }

    private void deliver(long from, long epoch, Lane lane, byte[] message) {
        received++;
        if (view.epoch() < epoch) {
            fetchView();
        }
        if (view.epoch() >= epoch && view.member(from) != null) {
            Objects.requireNonNull(handlers.get(lane)).receive(from, new In(message));
        }
    }

    @Override
    public void handle(Lane lane, Handler handler) {
        handlers.put(lane, handler);
    }

    @Override
    public long backlog(long peer, Lane lane) {
        return backlogs.getOrDefault(new Route(peer, lane), 0L);
    }

    @Override
    public void place(byte[] report) {
        long from = self;
        stream(new Route(CONTROLLERS, Lane.OPERATIONS)).add(() -> controllers.report(from, report));
    }

    @Override
    public long self() {
        return self;
    }

    @Override
    public View view() {
        return view;
    }

    @Override
    public long nanoTime() {
        return time.now();
    }

    @Override
    public void execute(Runnable task) {
        time.after(0, () -> run(task));
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        boolean[] cancelled = {false};
        time.after(delayNanos, () -> {
            Runnable due = () -> run(cancelled[0] ? () -> {} : task);
            if (timersHeldUntil > time.now()) {
                time.after(timersHeldUntil - time.now(), due);
            } else {
                due.run();
            }
        });
        return () -> cancelled[0] = true;
    }

    /** To its own timers, the process is frozen for that long. */
    void holdTimers(long nanos) {
        timersHeldUntil = time.now() + nanos;
    }

    @Override
    public boolean isOverloaded() {
        return overloaded;
    }

    @Override
    public void atBatchEnd(Runnable task) {
        batchEnd.add(task);
    }

    // Replication must be safe without leases or probes, so it is given none.

    @Override
    public boolean leased() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void expect(long peer, int change) {
        throw new UnsupportedOperationException();
    }
}
