package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.LongHolders;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Nodes are emptied while threads hold their objects, so holds move and call chains are edited. */
public final class HoldScripts {
    /** The messages of an edit, each of which begins with its thread. */
    private static final Set<String> EDITS = Set.of("EditMessages", "HoldMessages");

    /** Most of it is the pace at which copies move. */
    private static final long ROLL_LIMIT_NANOS = 20 * SECOND;

    private static final int ROUNDS = 4;
    private static final long ROUND_NANOS = 6 * SECOND;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;
    private final LongHolders holders;
    private boolean hasCutOff;
    private long handlerPackedAt;

    HoldScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        holders = new LongHolders(workload);
    }

    /** Every node is restarted under the same holders. The weather hears of nothing, so no thread may fail. */
    public void holdersOutlastARoll() {
        workload.runOneVersion();
        workload.stop();
        faults.after(
                6 * SECOND,
                () -> { // the first plans of the usual load, which cannot move, are over by then
                    startHolders(cluster.clients, 90 * SECOND, 100 * SECOND);
                    faults.after(timeline.between(0, 300 * MILLI), () -> roll(0));
                });
    }

    private void roll(int index) {
        MemberHost node = cluster.nodes.get(index);
        Rolls.Roll roll = faults.rolls.begin(node, () -> {
            if (index + 1 < cluster.nodes.size()) {
                faults.after(4 * SECOND, () -> roll(index + 1));
            }
        });
        faults.after(ROLL_LIMIT_NANOS, () -> scripts.expect(roll.isOver(), "Move", node + " is never empty"));
    }

    /** Several nodes are drained at once, again and again, while heads call, return and are interrupted. Again no thread may fail. */
    public void editsMeetCalls() {
        workload.runOneVersion();
        workload.stop();
        drainAgainAndAgain(cluster.members);
    }

    /** The same, and a fault strikes as one of the messages of an edit leaves. */
    public void faultsMeetEdits() {
        workload.stop();
        MessageFaults strikes =
                new MessageFaults(cluster, faults, message -> EDITS.contains(MessageFaults.familyOf(message)));
        observeSegments(strikes::met);
        strikes.strikeFor(ROUNDS * ROUND_NANOS);
        drainAgainAndAgain(cluster.members);
    }

    /** A borrower is cut off just as it offers a hold whose frame has a handler, until it has been evicted. So it never hears the verdict. */
    public void offerIsNeverAnswered() {
        workload.runOneVersion();
        workload.stop();
        workload.observe(new Observer() {
            @Override
            public void packed(Step step, Place place) {
                handlerPackedAt = step.hasHandler() ? timeline.now() : handlerPackedAt;
            }
        });
        for (MemberHost node : cluster.nodes) {
            Objects.requireNonNull(node.stack()).links.onSend((_, message) -> {
                if (message.getClass().getSimpleName().equals("Offer")
                        && !hasCutOff
                        && handlerPackedAt == timeline.now()) {
                    hasCutOff = true;
                    faults.strike(
                            Fault.ISOLATE,
                            List.of(node),
                            5 * SECOND,
                            () -> cluster.wires.cut((from, to) -> from != to && (from == node || to == node)));
                }
            });
        }
        List<ThreadSegment> met = new ArrayList<>();
        observeSegments(met::add);
        drainAgainAndAgain(cluster.nodes);
        faults.after(
                ROUNDS * ROUND_NANOS + 20 * SECOND,
                () -> met.forEach(segment -> scripts.expect(
                        !segment.isDead() || segment.frame() == null,
                        "Progress",
                        "thread " + segment.id + " never leaves its frame")));
    }

    private void observeSegments(Consumer<ThreadSegment> action) {
        workload.observe(new Observer() {
            @Override
            public void began(Step step, Place place) {
                ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
                if (segment != null) { // an attempt has none
                    action.accept(segment);
                }
            }
        });
    }

    private void drainAgainAndAgain(List<MemberHost> origins) {
        for (int round = 0; round < ROUNDS; round++) {
            faults.after(round * ROUND_NANOS, () -> {
                List<Plan> plans = startHolders(origins, 0, 3 * SECOND);
                for (int i = 0; i < 4; i++) {
                    faults.after(timeline.between(0, 2 * SECOND), this::drainAny);
                    faults.after(timeline.between(0, 2 * SECOND), () -> interruptOnce(plans));
                }
            });
        }
    }

    private void interruptOnce(List<Plan> plans) {
        workload.interrupt(plans.remove(timeline.random.nextInt(plans.size())), timeline.any(cluster.members));
    }

    private void drainAny() {
        faults.after(timeline.between(300 * MILLI, 2 * SECOND), faults.operator.drain(timeline.any(cluster.nodes)));
    }

    /** Some plans queue behind the first ones. Each stays for a time between those two. */
    private List<Plan> startHolders(List<MemberHost> origins, long leastNanos, long mostNanos) {
        List<Plan> plans = new ArrayList<>();
        holders.startOver();
        while (holders.hasShipments()) {
            plans.add(holders.start(timeline.any(origins), timeline.between(leastNanos, mostNanos)));
        }
        for (int i = 0; i < 6; i++) {
            faults.after(
                    timeline.between(50 * MILLI, SECOND),
                    () -> workload.call(
                            workload.objects().get(timeline.random.nextInt(20)), true, timeline.any(origins)));
        }
        return plans;
    }
}
