package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.placement.Entry;
import dev.weft.placement.Layout;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.ControllerHost;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Host;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Faults in a set order, each with what must come of it besides the invariants. */
public final class Scripts {
    private static final long SLEEP_NANOS = 40 * SECOND;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;

    public Scripts(Cluster cluster, Faults faults, Workload workload) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
    }

    public InterruptScripts interrupts() {
        return new InterruptScripts(cluster, faults, workload, this::owner);
    }

    public ErrorScripts errors() {
        return new ErrorScripts(cluster, faults, workload, this);
    }

    public RescueScripts rescues() {
        return new RescueScripts(cluster, faults, workload, this);
    }

    public LapseScripts lapses() {
        return new LapseScripts(this, cluster, faults, workload);
    }

    public StragglerScripts stragglers() {
        return new StragglerScripts(cluster, faults, workload, this);
    }

    public StutterScripts stutters() {
        return new StutterScripts(cluster, faults, workload, this);
    }

    public BesideSlowScripts besideSlow() {
        return new BesideSlowScripts(cluster, faults, workload, this);
    }

    public TravelScripts travels() {
        return new TravelScripts(cluster, faults, workload, this);
    }

    public MoveScripts moves() {
        return new MoveScripts(cluster, faults, workload, this);
    }

    public HalfEdits halfEdits() {
        return new HalfEdits(cluster, faults, workload);
    }

    public EditRaces editRaces() {
        return new EditRaces(cluster, faults, workload, this);
    }

    public HoldScripts holds() {
        return new HoldScripts(cluster, faults, workload, this);
    }

    public CommitScripts commits() {
        return new CommitScripts(cluster, faults, workload);
    }

    public ZoneScripts zones() {
        return new ZoneScripts(cluster, faults, workload, this);
    }

    public void random() {
        faults.planRandom();
    }

    public void largeRecords() {
        workload.addLargeWrites();
        faults.planRandom();
    }

    /** The machine that serves a hot object loses power. */
    public void machineLoss() {
        faults.planPowerCut(owner(workload.hotObject()).machine, 2 * SECOND, 15 * SECOND);
    }

    /**
     * A node of an old chain freezes, and then its caller is lost. Meanwhile the controllers lose their leader and their
     * majority. The error is due 5 s after the first fault.
     */
    public void chainLostInTurn() {
        List<Ref> chain = objectsApart(timeline.random.nextInt(2, 4));
        Plan plan = workload.sleepAtEndOf(chain, cluster.clients.getFirst(), SLEEP_NANOS);
        faults.after(timeline.between(3 * SECOND, 4 * SECOND), () -> {
            MemberHost caller = owner(chain.get(0));
            pause(owner(chain.get(1)), 9 * SECOND);
            faults.after(timeline.between(0, 3 * SECOND), () -> {
                if (timeline.chance(0.5)) {
                    kill(caller, 9 * SECOND);
                } else {
                    pause(caller, 9 * SECOND);
                }
            });
            ControllerHost leader = Objects.requireNonNull(cluster.leader());
            ControllerHost other = cluster.controllers.get((cluster.controllers.indexOf(leader) + 1) % 3);
            faults.after(timeline.between(SECOND, 4 * SECOND), () -> pause(leader, 9 * SECOND));
            faults.after(timeline.between(2 * SECOND, 4 * SECOND), () -> pause(other, 9 * SECOND));
            expectErrorInTime(plan);
        });
    }

    /**
     * The middle node of a new chain is lost. The only other node that knows of it freezes twice, each time for less than a
     * lease, and in between reports the head as at work.
     */
    public void middleLostBehindBlips() {
        List<Ref> objects = objectsApart(2);
        List<Ref> chain = List.of(objects.get(0), objects.get(1), objects.get(0));
        MemberHost origin = cluster.clients.getFirst();
        MemberHost blipping = owner(objects.get(0));
        MemberHost middle = owner(objects.get(1));
        workload.sleepAtEndOf(chain, origin, 0); // an object's first call saves, which takes time
        workload.stop(); // other threads would make the origin watch the middle node
        faults.after(timeline.between(10 * SECOND, 11 * SECOND), () -> {
            Plan plan = workload.sleepAtEndOf(chain, origin, SLEEP_NANOS);
            faults.after(20 * MILLI, () -> {
                long first = timeline.between(2_200 * MILLI, 2_450 * MILLI);
                pause(middle, 9 * SECOND);
                pause(blipping, first);
                faults.after(first + 150 * MILLI, () -> pause(blipping, 2_700 * MILLI));
                expectErrorInTime(plan);
            });
        });
    }

    /**
     * A node is lost with two monitors of a thread whose head is there too, and whose handler further out is stuck. Only
     * the lost node knew of the inner one. Calls without a monitor go on, and the others wait for the handler.
     */
    public void stuckBeforeALostHead() {
        stuckBeforeALostNode(1, false);
    }

    /** The same, but the head is on a third node and can name the monitors. So no other is kept. */
    public void stuckBeforeALostMiddle() {
        stuckBeforeALostNode(1, true);
    }

    /** As {@link #stuckBeforeALostHead}, but a frame with no handler lies between, so the handler's node never hears of the lost one. */
    public void stuckFarBeforeALostHead() {
        stuckBeforeALostNode(2, false);
    }

    /** As {@link #stuckBeforeALostHead}, but the lost node has the monitors on loan. Their shards move on again after the loss. */
    public void stuckBeforeALostBorrower() {
        List<Ref> held = stuckBeforeALostNode(1, false);
        for (long at : new long[] {20_200 * MILLI, 25 * SECOND}) {
            faults.after(at, () -> {
                MemberHost node = owner(held.getLast());
                faults.strike(Fault.DRAIN, List.of(node), 2 * SECOND, () -> faults.operator.drain(node));
            });
        }
    }

    /** Returns the objects whose monitors are lost. */
    private List<Ref> stuckBeforeALostNode(int nodesBefore, boolean headSurvives) {
        List<Ref> lockable = workload.lockedObjects();
        MemberHost lost = cluster.nodes.stream()
                .max(Comparator.comparingLong(node ->
                        lockable.stream().filter(ref -> owner(ref) == node).count()))
                .orElseThrow();
        List<Ref> onLost = lockable.stream().filter(ref -> owner(ref) == lost).toList();
        List<Ref> others =
                objectsApart(3).stream().filter(ref -> owner(ref) != lost).toList();
        List<Ref> chain = new ArrayList<>(others.subList(0, nodesBefore));
        chain.addAll(onLost.subList(0, 2));
        if (headSurvives) {
            chain.add(others.get(nodesBefore));
        }
        MemberHost origin = cluster.clients.getFirst();
        workload.stop(); // the chain takes its monitors in no set order
        faults.after(20 * SECOND, () -> workload.stickInHandler(chain, origin, 20 * SECOND));
        faults.after(21 * SECOND, () -> kill(lost, 2 * SECOND));
        faults.after(28 * SECOND, () -> {
            Plan visitor = workload.call(onLost.get(1), false, origin);
            Plan rival = workload.call(onLost.get(1), true, origin);
            Plan stranger = workload.call(onLost.get(2), true, origin);
            faults.after(6 * SECOND, () -> {
                expect(visitor.succeeded, "Progress", visitor + " needs no monitor, but was not served");
                expect(!rival.isDone(), "P7", rival + " has not waited for the handler");
                expect(!headSurvives || stranger.succeeded, "Progress", stranger + " waits for a free monitor");
            });
            faults.after(
                    20 * SECOND,
                    () -> expect(
                            rival.succeeded && stranger.succeeded, "Progress", "a caller was not served in the end"));
        });
        return onLost.subList(0, 2);
    }

    /** Threads with slow handlers wait on a monitor from several members, another holds it, and its node is lost. */
    public void waitersLoseTheMonitor() {
        waitersLoseANode(0);
    }

    /** The same, but the waiters lose a node that they have called through, and the holder lives. */
    public void waitersLoseAMiddle() {
        waitersLoseANode(1);
    }

    private void waitersLoseANode(int lost) {
        List<Ref> objects = objectsApart(4);
        Ref lock = objects.getFirst();
        List<Ref> spared = objects.subList(2, 4);
        workload.stop();
        for (int i = 0; i < 5; i++) {
            boolean waits = i < 4;
            List<Ref> through = new ArrayList<>(spared.subList(0, timeline.random.nextInt(3)));
            if (waits && lost != 0) {
                through.add(objects.get(lost));
            }
            faults.after(
                    (20 + i) * SECOND, () -> workload.stayInBlock(lock, through, waits, timeline.any(cluster.members)));
        }
        faults.after(26 * SECOND, () -> {
            if (timeline.chance(0.5)) {
                kill(owner(objects.get(lost)), 9 * SECOND);
            } else {
                pause(owner(objects.get(lost)), 9 * SECOND);
            }
        });
    }

    /** A client is cut off, and another is told that its thread is not alive. That wakes at about the time when the client gives up. */
    public void originCutOff() {
        MemberHost origin = cluster.clients.getFirst();
        Plan plan = workload.sleepAtEndOf(List.of(), origin, timeline.between(3 * SECOND, 6 * SECOND));
        faults.after(SECOND, () -> {
            faults.strike(
                    Fault.ISOLATE,
                    List.of(origin),
                    8 * SECOND,
                    () -> cluster.wires.cut((from, to) -> from != to && (from == origin || to == origin)));
            workload.ask(plan, cluster.clients.getLast());
        });
    }

    /**
     * The first of two waiters takes a permit, and its release follows a record that is then lost. So the permit comes back,
     * and nobody notifies the second.
     */
    public void permitComesBack() {
        Ref gate = workload.lockedObjects().getLast();
        MemberHost keeper = owner(gate);
        Ref written = workload.lockedObjects().stream()
                .filter(ref -> !copiesOf(ref).contains(keeper))
                .findFirst()
                .orElseThrow();
        MemberHost lost = owner(written);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.call(written, false, origin); // an object's first call saves
        faults.after(20 * SECOND, () -> workload.takeAndWrite(gate, written, origin));
        faults.after(21 * SECOND, () -> {
            Plan second = workload.takeAndWrite(gate, written, origin);
            faults.after(SECOND, () -> {
                List<MemberHost> copies = copiesOf(written);
                faults.strike(
                        Fault.LINK,
                        copies,
                        SECOND,
                        () -> cluster.wires.cut((from, to) -> from == lost && to != lost && copies.contains(to)));
                workload.offer(gate, second);
                faults.after(100 * MILLI, () -> kill(lost, 9 * SECOND));
            });
        });
    }

    /**
     * Two threads write to an object whose saves are stalled, and each interrupts a sleeper. One of those is in an object, and
     * must wake in time. The other is in its own code, and must wake once any log has saved the write. In half of the runs none
     * can, which shows the open bug {@code interrupt-behind-a-save}.
     */
    public void interruptBehindASave() {
        Ref written = workload.hotObject();
        List<MemberHost> struck = twoCopiesOf(written);
        Ref spared = lockBeside(struck);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.sleepAtEndOf(List.of(spared, written), origin, 0); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            Plan outside = workload.sleepAtEndOf(List.of(), origin, SLEEP_NANOS);
            Plan inside = workload.sleepAtEndOf(List.of(spared), origin, SLEEP_NANOS);
            long stall = timeline.between(SECOND, 2 * SECOND);
            boolean noLogSaves = timeline.chance(0.5);
            for (MemberHost node : cluster.nodes) {
                if (noLogSaves ? node != owner(spared) : struck.contains(node)) {
                    faults.strike(Fault.DISK_STALL, List.of(node), stall, node.drive()::stall);
                }
            }
            faults.after(
                    900 * MILLI,
                    () -> expect(
                            outside.succeeded != noLogSaves, "P3", outside + " must wake just when some log can save"));
            faults.after(100 * MILLI, () -> workload.writeAndInterrupt(spared, written, inside, origin));
            faults.after(105 * MILLI, () -> workload.writeAndInterrupt(spared, written, outside, origin));
        });
    }

    /** The controllers freeze first, so leases lapse, and then the last node of a chain does. */
    public void lapseThenLoss() {
        List<Ref> chain = objectsApart(timeline.random.nextInt(2, 4));
        Plan plan = workload.sleepAtEndOf(chain, cluster.clients.getFirst(), SLEEP_NANOS);
        faults.after(timeline.between(SECOND, 5 * SECOND), () -> {
            MemberHost callee = owner(chain.getLast());
            long outage = timeline.between(2_500 * MILLI, 9 * SECOND);
            cluster.controllers.forEach(controller -> pause(controller, outage));
            faults.after(timeline.between(0, 4 * SECOND), () -> {
                pause(callee, 12 * SECOND);
                expectErrorInTime(plan);
            });
        });
    }

    /** Every member is short of CPU, and the controllers grant leases but cannot evict. A node of an old and a new chain freezes. */
    public void busyWithoutEvictions() {
        List<Ref> chain = objectsApart(3);
        MemberHost origin = cluster.clients.getFirst();
        cluster.members.forEach(member -> stack(member).process.overload());
        Plan old = workload.sleepAtEndOf(chain, origin, SLEEP_NANOS);
        faults.after(timeline.between(3 * SECOND, 4 * SECOND), () -> {
            for (ControllerHost controller : cluster.controllers) {
                faults.strike(Fault.CONTROLLER_DISK, List.of(controller), 8 * SECOND, controller::stallDisk);
            }
            pause(owner(chain.get(timeline.random.nextInt(1, 3))), 9 * SECOND);
            expectErrorInTime(old);
            expectErrorInTime(workload.sleepAtEndOf(chain, origin, SLEEP_NANOS));
        });
    }

    /** A call waits out short freezes of two nodes in turn, and goes on to a third that freezes for long. */
    public void freezesInTurn() {
        List<Ref> chain = objectsApart(3);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.sleepAtEndOf(chain, origin, 0); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            pause(owner(chain.getFirst()), 1_500 * MILLI);
            expectErrorInTime(workload.sleepAtEndOf(chain, origin, 0));
            faults.after(1_490 * MILLI, () -> pause(owner(chain.get(1)), 1_500 * MILLI));
            faults.after(2_980 * MILLI, () -> pause(owner(chain.getLast()), 9 * SECOND));
        });
    }

    /** The same, but every member is short of CPU. */
    public void busyWithFreezes() {
        cluster.members.forEach(member -> stack(member).process.overload());
        freezesInTurn();
    }

    /** A method calls a node again and again, and that one runs for only moments between its freezes. */
    public void stutteringCallee() {
        List<Ref> objects = objectsApart(2);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.sleepAtEndOf(objects, origin, 0); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            MemberHost callee = owner(objects.getLast());
            for (int i = 0; i < 12; i++) {
                faults.after(700 * MILLI * i, () -> pause(callee, 700 * MILLI - MILLI / 10));
            }
            faults.after(
                    MILLI,
                    () -> expectErrorInTime(workload.loop(objects.getFirst(), objects.getLast(), 12, false, origin)));
        });
    }

    /** One method calls four nodes in turn. Three freeze briefly as it comes, and the last for long. */
    public void faultsInARow() {
        List<Ref> objects = objectsApart(5);
        List<Ref> callees = objects.subList(1, 5);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.sleepAtEndOf(objects, origin, 0); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            for (int i = 0; i < callees.size(); i++) {
                MemberHost callee = owner(callees.get(i));
                long nanos = i < callees.size() - 1 ? 1_110 * MILLI : 9 * SECOND;
                faults.after(1_100 * MILLI * i, () -> pause(callee, nanos));
            }
            faults.after(MILLI, () -> expectErrorInTime(workload.callInTurn(objects.getFirst(), callees, origin)));
        });
    }

    /** Two nodes die in turn, and every member has a thread to stop on one that is too slow to answer. It delays no barrier, and stays. */
    public void slowMember() {
        List<Ref> objects = objectsApart(3);
        List<MemberHost> struck = objects.stream().map(this::owner).toList();
        for (MemberHost member : cluster.members) {
            if (!struck.contains(member)) {
                workload.sleepAtEndOf(objects.subList(0, 2), member, SLEEP_NANOS);
                mustStay(member);
            }
        }
        MemberHost slow = struck.getFirst();
        mustStay(slow);
        long first = stack(struck.get(1)).membership.self();
        long second = stack(struck.get(2)).membership.self();
        faults.after(3 * SECOND, () -> {
            faults.strike(Fault.BACKLOG, List.of(slow), 35 * SECOND, stack(slow).links::hold);
            kill(struck.get(1), 35 * SECOND);
        });
        faults.after(5 * SECOND, () -> kill(struck.get(2), 33 * SECOND));
        faults.after(7 * SECOND, () -> expect(view().isFenced(first), "Progress", "the barrier waits for " + slow));
        faults.after(9 * SECOND, () -> expect(view().isFenced(second), "Progress", "the barrier waits for " + slow));
    }

    /** Two of an object's three copies go, and threads queue for a lock under which each calls that object. */
    public void twoOut() {
        Ref lost = workload.hotObject();
        List<MemberHost> struck = twoCopiesOf(lost);
        Ref lock = lockBeside(struck);
        faults.after(timeline.between(SECOND, 2 * SECOND), () -> {
            for (MemberHost node : struck) {
                if (timeline.chance(0.5)) {
                    kill(node, 20 * SECOND);
                } else {
                    pause(node, 20 * SECOND);
                }
            }
            for (int i = 0; i < 10; i++) {
                faults.after(
                        timeline.between(0, 6 * SECOND),
                        () -> expectErrorInTime(workload.callUnder(lock, lost, cluster.clients.getFirst())));
            }
        });
    }

    /** The same, but a long queue is there already, and nothing but the deaths of its threads moves it on. */
    public void queueWithTwoOut() {
        Ref lost = workload.hotObject();
        List<MemberHost> struck = twoCopiesOf(lost);
        Ref lock = lockBeside(struck);
        workload.stop();
        workload.callUnder(lock, lost, cluster.clients.getFirst()); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            struck.forEach(node -> kill(node, 20 * SECOND));
            for (int i = 0; i < 100; i++) {
                expectErrorInTime(workload.callUnder(lock, lost, cluster.clients.getFirst()));
            }
        });
    }

    List<MemberHost> twoCopiesOf(Ref ref) {
        return copiesOf(ref).subList(0, 2);
    }

    /** The primary comes first. */
    List<MemberHost> copiesOf(Ref ref) {
        Layout layout = (Layout) view().shards();
        Entry entry = layout.entry(ref.shard(layout.count()));
        return IntStream.concat(IntStream.of(entry.primary()), entry.voters().intStream())
                .distinct()
                .mapToObj(node -> node(layout.incarnation(node)))
                .toList();
    }

    private Ref lockBeside(List<MemberHost> struck) {
        return workload.objects().reversed().stream() // no other plan locks the last ones
                .filter(ref -> !struck.contains(owner(ref)))
                .findFirst()
                .orElseThrow();
    }

    /** Nothing fails, but every disk is slow, and a thread waits for one save after another. */
    public void slowDisks() {
        long nanos = timeline.between(550 * MILLI, 1_200 * MILLI);
        expectSlowLoopToEnd(10, true, _ -> slowDownDisks(nanos));
        faults.after(50 * SECOND, () -> slowDownDisks(0));
    }

    private void slowDownDisks(long nanos) {
        cluster.nodes.forEach(node -> node.drive().slowDown(nanos));
    }

    /** Nothing fails, but two nodes are far apart, and a thread goes back and forth between them. */
    public void slowLink() {
        long nanos = timeline.between(120 * MILLI, 300 * MILLI);
        expectSlowLoopToEnd(30, false, nodes -> cluster.wires.moveApart(nodes.get(0), nodes.get(1), nanos));
    }

    private void expectSlowLoopToEnd(int rounds, boolean writes, Consumer<List<MemberHost>> slowDown) {
        List<Ref> objects = objectsApart(2);
        MemberHost origin = cluster.clients.getFirst();
        workload.stop();
        workload.sleepAtEndOf(objects, origin, 0); // an object's first call saves
        faults.after(20 * SECOND, () -> {
            slowDown.accept(objects.stream().map(this::owner).toList());
            Plan plan = workload.loop(objects.get(0), objects.get(1), rounds, writes, origin);
            faults.after(5 * SECOND, () -> expect(!plan.isDone(), "Progress", plan + " has failed, or was not slow"));
            faults.after(30 * SECOND, () -> expect(plan.succeeded, "Progress", plan + " has not succeeded"));
        });
    }

    /** The controllers stall for so long that every lease lapses, but not for so long that a member gives up. */
    public void shortLapse() {
        List<Ref> chain = objectsApart(3);
        List<Plan> plans = cluster.members.stream()
                .map(member -> workload.sleepAtEndOf(chain, member, SLEEP_NANOS))
                .toList();
        faults.after(timeline.between(3 * SECOND, 5 * SECOND), () -> {
            cluster.controllers.forEach(controller -> pause(controller, 3_100 * MILLI));
            faults.after(
                    10 * SECOND, () -> plans.forEach(plan -> expect(!plan.isDone(), "Progress", plan + " has failed")));
        });
    }

    /** A node that is back from a power cut gets its share of the shards, but not all at once. */
    public void coldReturn() {
        MemberHost node = owner(workload.hotObject());
        int share = cluster.shape.shards() / cluster.nodes.size();
        faults.planPowerCut(node.machine, 0, 10 * SECOND);
        for (int second = 0; second < 12; second++) {
            int most = second / 3;
            String early = node + " serves over " + most + " shards " + second + " s after its return";
            faults.after((10 + second) * SECOND, () -> expect(served(node) <= most, "Progress", early));
        }
        faults.after(60 * SECOND, () -> expect(served(node) >= share - 1, "Progress", node + " lacks its share"));
    }

    long served(MemberHost node) {
        View view = view();
        return IntStream.range(0, view.shards().count())
                .mapToObj(shard -> view.member(view.shards().primary(shard)))
                .filter(primary -> primary != null && primary.name().equals(node.name))
                .count();
    }

    void pause(Host host, long nanos) {
        faults.strike(Fault.PAUSE, List.of(host), nanos, () -> Faults.pause(host));
    }

    void kill(Host host, long nanos) {
        faults.strike(Fault.KILL, List.of(host), nanos, () -> Faults.kill(List.of(host), () -> {}));
    }

    void mustStay(MemberHost member) {
        stack(member).membership.listen(new Membership.Listener() {
            @Override
            public void expelled(String reason) {
                timeline.fail("Progress", "a healthy member was lost: " + reason);
            }
        });
    }

    void expectErrorInTime(Plan plan) {
        faults.after(5 * SECOND, () -> expect(plan.isDone(), "P6", plan + " has no error after 5 s"));
    }

    void expect(boolean holds, String invariant, String otherwise) {
        if (!holds) {
            timeline.fail(invariant, otherwise);
        }
    }

    /** Objects that different nodes serve. */
    List<Ref> objectsApart(int count) {
        Set<MemberHost> owners = new HashSet<>();
        return workload.objects().stream()
                .filter(ref -> owners.add(owner(ref)))
                .limit(count)
                .toList();
    }

    MemberHost owner(Ref ref) {
        return node(view().shards().primary(ref.shard(view().shards().count())));
    }

    /** Null while the object's shard has no primary. */
    @Nullable
    MemberHost maybeOwner(Ref ref) {
        return view().shards().primary(ref.shard(view().shards().count())) == 0 ? null : owner(ref);
    }

    boolean isServed(Ref ref) {
        return ((Layout) view().shards())
                .entry(ref.shard(view().shards().count()))
                .serving();
    }

    private MemberHost node(long incarnation) {
        String name = Objects.requireNonNull(view().member(incarnation)).name();
        return cluster.nodes.stream()
                .filter(node -> node.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The newest that any member has. */
    View view() {
        return cluster.members.stream()
                .filter(member -> member.stack() != null)
                .map(member -> stack(member).membership.view())
                .max(Comparator.comparingLong(View::epoch))
                .orElseThrow();
    }

    static Stack stack(MemberHost member) {
        return Objects.requireNonNull(member.stack());
    }
}
