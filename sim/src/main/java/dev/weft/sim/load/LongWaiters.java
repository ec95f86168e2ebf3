package dev.weft.sim.load;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Step.Kind;
import dev.weft.sim.world.Timeline;
import java.util.List;

/** Starts plans that hold no monitor while they wait at a gate, so that all the objects which they are in can move. */
public final class LongWaiters {
    private final Workload workload;
    private final Timeline timeline;

    public LongWaiters(Workload workload) {
        this.workload = workload;
        this.timeline = workload.timeline;
    }

    public List<Ref> gates() {
        return Planner.REFS.subList(Planner.OBJECTS - 2, Planner.OBJECTS);
    }

    /** It is offered permits from that long on. */
    public Plan start(MemberHost origin, long nanos) {
        Plan plan = new Plan(workload.plans.size(), timeline.chance(0.2));
        workload.plans.add(plan);
        plan.travels = timeline.chance(0.6);
        plan.alwaysTravels = true;
        Ref gate = timeline.any(gates());
        addVisits(plan.root, timeline.random.nextInt(4), Planner.REFS.indexOf(gate));
        workload.launch(plan, origin);
        timeline.after(nanos, () -> workload.offer(gate, plan));
        return plan;
    }

    /** A frame that has more to do after its call becomes a stub. */
    private void addVisits(Step at, int visits, int gate) {
        if (visits == 0) {
            addWait(at, gate);
            return;
        }
        int object = timeline.random.nextInt(Planner.OBJECTS - 2);
        Step visit = at.add(Kind.VISIT, object);
        visit.handler = timeline.chance(0.2) ? Step.Handler.SPIN : Step.Handler.NONE;
        if (timeline.chance(0.3)) {
            visit.add(Kind.MARK, object);
        }
        addVisits(visit, visits - 1, gate);
        if (timeline.chance(0.5)) {
            visit.add(Kind.BLOCK, object).add(Kind.WRITE, object);
        }
    }

    private void addWait(Step at, int gate) {
        Step hold = timeline.chance(0.3) ? at.add(Kind.VISIT, gate).add(Kind.BLOCK, gate) : at.add(Kind.CALL, gate);
        hold.handler = hold.kind == Kind.CALL && timeline.chance(0.3) ? Step.Handler.WRITE : Step.Handler.NONE;
        Step inner = timeline.chance(0.2) ? hold.add(Kind.BLOCK, gate) : hold;
        inner.add(Kind.TAKE, gate).nanos = timeline.chance(0.3) ? timeline.between(1, 700 * Timeline.MILLI) : 0;
    }
}
