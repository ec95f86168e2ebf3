package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.AimedHolders;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayList;
import java.util.List;

/** One hold moves, and one message of that edit is held up. Each script aims at one rule of {@code docs/internals/edits.md}. */
public final class EditRaces {
    /** The first plans of the usual load are over by then. */
    private static final long START_NANOS = 20 * SECOND;

    private static final long DRAIN_NANOS = START_NANOS + SECOND;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final AimedHolders holders;
    private final MemberHost client;
    private final Ref shipment;
    private final Ref gate;
    private boolean hasStruck;

    /** What a script does as its message leaves. */
    private interface Strike {
        void at(Stack sender, Stack receiver);
    }

    EditRaces(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        holders = new AimedHolders(workload);
        client = cluster.clients.getFirst();
        shipment = workload.lockedObjects().getFirst();
        gate = workload.lockedObjects().getLast();
        workload.runOneVersion();
        workload.stop();
    }

    /** The holder dies, and stops everywhere, while the primary is still loading the object. The borrower must not pass the monitor on. */
    public void holderDiesDuringItsOffer() {
        holders.slowDownAdoptions(SECOND);
        List<ThreadSegment> atBorrower = new ArrayList<>();
        faults.after(START_NANOS, () -> {
            MemberHost borrower = scripts.owner(shipment);
            observeSegments((_, place, segment) -> {
                if (place.host() == borrower) {
                    atBorrower.add(segment);
                }
            });
            holders.holdAndSleep(shipment, 1, 5 * SECOND, client);
        });
        drain(shipment, "Offer", (_, _) -> {
            ThreadSegment holder = atBorrower.getFirst();
            faults.strike(Fault.GIVE_UP, List.of(), 0, () -> HalfEdits.giveUp(holder));
            faults.after(
                    900 * MILLI,
                    () -> scripts.expect(holder.heldMonitor() != null, "P1", "a monitor that is on offer is free"));
        });
    }

    /** The primary takes the hold, saves a write beside it, and is lost before the borrower hears. A thread queues there for the stale object. */
    public void verdictDiesWithItsPrimary() {
        faults.after(START_NANOS, () -> holders.holdAndSleep(shipment, 1, 10 * SECOND, client));
        faults.after(START_NANOS + 500 * MILLI, () -> holders.write(shipment, client));
        drain(shipment, "Verdict", (primary, borrower) -> {
            delay(primary, borrower, 8 * SECOND);
            faults.after(100 * MILLI, () -> holders.mark(shipment, client));
            faults.after(800 * MILLI, () -> scripts.kill(primary.process.host, 8 * SECOND));
        });
    }

    /** The head is on the primary, and keeps entering its monitor again, while the second lap is held up. */
    public void headMeetsItsHold() {
        observeSegments((step, _, segment) -> scripts.expect(
                step.kind != Step.Kind.CALL || segment.edits().editors() == null,
                "Move",
                step + " uses a hold before all members know where it is"));
        faults.after(
                START_NANOS,
                () -> holders.holdAndSleep(
                        shipment, 40, 100 * MILLI, scripts.copiesOf(shipment).get(timeline.random.nextInt(1, 3))));
        drain(shipment, "Close", (sender, receiver) -> delay(sender, receiver, 400 * MILLI));
    }

    /** A waiter's way to the primary is held up, and the thread that has moved there with the monitor is about to notify. */
    public void holderNotifiesAMovingWaiter() {
        faults.after(START_NANOS, () -> {
            Plan waiter = holders.await(gate, client);
            Ref outer = timeline.any(workload.lockedObjects().stream()
                    .filter(ref -> scripts.owner(ref) != scripts.owner(gate))
                    .toList());
            faults.after(500 * MILLI, () -> {
                Plan holder = holders.holdAndNotify(outer, gate, 2 * SECOND, client);
                drain(gate, 500 * MILLI, "Verdict", (primary, borrower) -> {
                    delay(borrower, primary, SECOND);
                    faults.after(100 * MILLI, () -> workload.interrupt(holder, client));
                });
            });
            faults.after(
                    12 * SECOND, () -> scripts.expect(waiter.succeeded, "P8", waiter + " has missed its notification"));
        });
    }

    /** The thread is at rest when it leaves the drained node. Its origin must stop asking whether that is alive. */
    public void originForgetsADrainedNode() {
        faults.after(START_NANOS - 5 * SECOND, () -> {
            Ref held = lockAwayFromGate();
            holders.holdAndSleepIn(held, MILLI, gate, 25 * SECOND, client);
            drain(held, 6 * SECOND, "Change", (mover, _) -> faults.after(8 * SECOND, () -> expectNoPing(mover)));
        });
    }

    /** The holder's voucher lapses while its origin stands still, so its frame is suspected for a moment. It must move all the same. */
    public void suspectedHolderMoves() {
        faults.after(START_NANOS - 10 * SECOND, () -> {
            Ref held = lockAwayFromGate();
            holders.holdAndSleepIn(held, 8 * SECOND, gate, 20 * SECOND, client);
            Stack node = Scripts.stack(scripts.owner(held));
            faults.after(2 * SECOND, () -> scripts.pause(client, 2_400 * MILLI));
            faults.after(
                    4_400 * MILLI,
                    () -> faults.strike(Fault.BACKLOG, List.of(node.process.host), 1_200 * MILLI, node.links::hold));
            drain(held, 12 * SECOND, "Verdict", (_, _) -> {});
        });
    }

    private Ref lockAwayFromGate() {
        return workload.lockedObjects().stream()
                .filter(ref -> scripts.owner(ref) != scripts.owner(gate))
                .findFirst()
                .orElseThrow();
    }

    private void expectNoPing(Stack drained) {
        long end = timeline.now() + 4 * SECOND;
        onSend((_, receiver, name) -> scripts.expect(
                timeline.now() > end || receiver != drained || !name.equals("Ping"),
                "Move",
                "an origin still watches " + drained));
    }

    private void drain(Ref object, String message, Strike strike) {
        drain(object, DRAIN_NANOS, message, strike);
    }

    /** Drains the object's node after that time, and strikes at the first message of that name between two members. */
    private void drain(Ref object, long nanos, String message, Strike strike) {
        faults.after(nanos, () -> {
            onSend((sender, receiver, name) -> {
                if (!hasStruck && sender != receiver && name.equals(message)) {
                    hasStruck = true;
                    strike.at(sender, receiver);
                }
            });
            faults.after(15 * SECOND, faults.operator.drain(scripts.owner(object)));
            faults.after(5 * SECOND, () -> scripts.expect(hasStruck, "Move", "no " + message + " was sent"));
        });
    }

    private interface Listener {
        void sent(Stack sender, Stack receiver, String message);
    }

    private void onSend(Listener listener) {
        List<Stack> stacks = cluster.members.stream().map(Scripts::stack).toList();
        for (Stack sender : stacks) {
            sender.links.onSend((to, message) -> stacks.stream()
                    .filter(receiver -> receiver.membership.self() == to)
                    .forEach(receiver ->
                            listener.sent(sender, receiver, message.getClass().getSimpleName())));
        }
    }

    private interface Beginning {
        void began(Step step, Place place, ThreadSegment segment);
    }

    private void observeSegments(Beginning action) {
        workload.observe(new Observer() {
            @Override
            public void began(Step step, Place place) {
                ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
                if (segment != null) { // an attempt has none
                    action.began(step, place, segment);
                }
            }
        });
    }

    private void delay(Stack from, Stack to, long nanos) {
        faults.strike(
                Fault.BACKLOG, List.of(to.process.host), nanos, () -> to.links.holdThreadsFrom(from.membership.self()));
    }
}
