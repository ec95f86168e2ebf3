package dev.weft.sim.fault;

import static dev.weft.sim.world.Timeline.MILLI;
import static dev.weft.sim.world.Timeline.SECOND;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.load.Itinerary;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.Objects;

/**
 * The races of calls that travel. A thread holds the monitors of an outer object and of a base, passes a first and a second, and ends in a
 * last. All five are on different nodes. A link that is held back is only late, so nobody is evicted for it.
 */
public final class TravelScripts {
    private final Cluster cluster;
    private final Timeline timeline;
    private final Faults faults;
    private final Workload workload;
    private final Scripts scripts;

    private final Ref outer;
    private final Ref base;
    private final Ref first;
    private final Ref second;
    private final Ref last;
    private final MemberHost origin;

    TravelScripts(Cluster cluster, Faults faults, Workload workload, Scripts scripts) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.faults = faults;
        this.workload = workload;
        this.scripts = scripts;
        List<Ref> objects = scripts.objectsApart(5);
        outer = objects.get(0);
        base = objects.get(1);
        first = objects.get(2);
        second = objects.get(3);
        last = objects.get(4);
        origin = cluster.clients.getFirst();
        workload.runOneVersion();
        workload.stop(); // the chain takes its monitors in no set order
        workload.sleepAtEndOf(objects, origin, 0); // an object's first call saves
    }

    /** Once it has settled, a call outlives the nodes that it has passed. So does one that has made another call by then. */
    public void passedNodeLost() {
        whenCalm(() -> {
            Itinerary route = toBase().pass(first);
            Plan plan = (timeline.chance(0.5) ? route.pass(second) : route.lock(second))
                    .lock(last)
                    .work(6 * SECOND)
                    .start(origin);
            faults.after(300 * MILLI, () -> kill(first));
            expectSuccess(plan);
        });
    }

    /** The head is lost with a monitor before its base has heard where it is. Only the last pointer knows. */
    public void headLostUnsettled() {
        whenCalm(() -> {
            holdBack(last, base, 9 * SECOND);
            Plan plan = stuckToBase()
                    .pass(first, second)
                    .lock(last)
                    .work(9 * SECOND)
                    .start(origin);
            faults.after(300 * MILLI, () -> {
                kill(last);
                expectToWait(last);
                scripts.expectErrorInTime(plan);
            });
        });
    }

    /** The same, but the base does not get round to the pointer's question. It either stays so, or is lost too. */
    public void baseFailsAPointer() {
        whenCalm(() -> {
            holdBack(last, base, 9 * SECOND);
            holdBack(second, base, 6 * SECOND);
            stuckToBase().pass(first, second).lock(last).work(20 * SECOND).start(origin);
            faults.after(300 * MILLI, () -> {
                kill(last);
                expectToWait(last);
                if (timeline.chance(0.7)) {
                    faults.after(timeline.between(500 * MILLI, 3 * SECOND), () -> kill(base));
                } else {
                    faults.after(
                            5 * SECOND, () -> scripts.expect(scripts.isServed(last), "Progress", "no barrier ends"));
                }
            });
        });
    }

    /** The same, but the pointer's node misses both evictions, and then hears of them in one view. The base has reported the first. */
    public void baseLostUnseen() {
        whenCalm(() -> {
            holdBack(last, base, 9 * SECOND);
            stuckToBase().pass(first, second).lock(last).work(20 * SECOND).start(origin);
            faults.after(300 * MILLI, () -> {
                MemberHost deaf = scripts.owner(second);
                MemberHost lostLater = scripts.owner(base);
                faults.strike(
                        Fault.LINK,
                        List.of(deaf),
                        SECOND,
                        () -> cluster.wires.cut((from, to) -> to == deaf && cluster.controllers.contains(from)));
                kill(last);
                expectToWait(last);
                faults.after(timeline.between(800 * MILLI, 950 * MILLI), () -> scripts.kill(lostLater, 3 * SECOND));
            });
        });
    }

    /** A pointer has outlived its call when its next member is lost, and the base is in its next call. */
    public void stalePointer() {
        whenCalm(() -> {
            Plan plan = toBase().pass(first, second)
                    .lock(last)
                    .backTo(base)
                    .pass(first)
                    .lock(last)
                    .work(6 * SECOND)
                    .start(origin);
            faults.after(30 * MILLI, () -> kill(second));
            expectSuccess(plan);
        });
    }

    /** A passed member is lost before the base has heard where the head is. The base cannot find the head, so that must stop by itself. */
    public void passedLostUnsettled() {
        whenCalm(() -> {
            holdBack(last, base, 4 * SECOND);
            toBase().pass(first, second).lock(last).work(9 * SECOND).start(origin);
            faults.after(300 * MILLI, () -> {
                kill(timeline.chance(0.5) ? first : second);
                workload.call(base, true, origin);
            });
        });
    }

    /** The origin gives up on a head in library code, of which the base has not heard. The base's monitor must wait for that head. */
    public void deathFollowsPointers() {
        whenCalm(() -> {
            holdBack(last, base, 6 * SECOND);
            toBase().pass(first, second).lock(last).compute(9 * SECOND).start(origin);
            faults.after(100 * MILLI, () -> {
                faults.strike(Fault.BACKLOG, List.of(origin), 6 * SECOND, stack(origin).links::hold);
                workload.call(base, true, cluster.clients.getLast());
            });
        });
    }

    /**
     * A call arrives after the eviction of a member that it has passed. If the base has given the thread up, the call must not run. If the
     * base no longer needed that member, nobody but the receiver can fail the thread.
     */
    public void callArrivesPastALoss() {
        whenCalm(() -> {
            boolean settles = timeline.chance(0.5);
            if (settles) {
                holdBack(base, second, SECOND);
            }
            holdBack(second, last, 2_500 * MILLI);
            Plan plan = toBase().pass(first, second)
                    .compute(settles ? 150 * MILLI : 0)
                    .lock(last)
                    .work(SECOND)
                    .start(origin);
            faults.after(300 * MILLI, () -> {
                kill(first);
                workload.call(base, true, origin);
            });
            faults.after(3_700 * MILLI, () -> scripts.expect(plan.isDone(), "Progress", plan + " is not over"));
        });
    }

    /** A call settles and goes on. That news comes to the base during its next call, and then its sender is lost. */
    public void settledComesLate() {
        whenCalm(() -> {
            holdBack(second, base, 500 * MILLI);
            Plan plan = toBase().pass(first, second)
                    .compute(150 * MILLI)
                    .lock(last)
                    .backTo(base)
                    .lock(last)
                    .work(6 * SECOND)
                    .start(origin);
            faults.after(SECOND, () -> kill(second));
            expectSuccess(plan);
        });
    }

    private void whenCalm(Runnable script) {
        faults.after(20 * SECOND + timeline.between(0, SECOND), script);
    }

    private Itinerary toBase() {
        return new Itinerary(workload).lock(outer).lock(base);
    }

    private Itinerary stuckToBase() {
        return new Itinerary(workload).lock(outer).stickInHandler(12 * SECOND).lock(base);
    }

    private void holdBack(Ref from, Ref to, long nanos) {
        MemberHost receiver = scripts.owner(to);
        long sender = stack(scripts.owner(from)).membership.self();
        faults.strike(
                Fault.BACKLOG,
                List.of(receiver),
                nanos,
                () -> stack(receiver).links.holdThreadsFrom(sender));
    }

    private void kill(Ref ref) {
        scripts.kill(scripts.owner(ref), 3 * SECOND);
    }

    /** Others try for the lost monitor all the time. The invariants show if one gets it under the handler. */
    private void expectToWait(Ref lost) {
        for (int i = 1; i < 20; i++) {
            faults.after(400 * MILLI * i, () -> workload.call(lost, true, cluster.clients.getLast()));
        }
    }

    private void expectSuccess(Plan plan) {
        faults.after(12 * SECOND, () -> scripts.expect(plan.succeeded, "Progress", plan + " has not succeeded"));
    }

    private static Stack stack(MemberHost member) {
        return Objects.requireNonNull(member.stack());
    }
}
