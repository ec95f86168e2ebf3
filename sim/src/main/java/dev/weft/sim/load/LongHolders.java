package dev.weft.sim.load;

import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Step.Kind;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts plans that keep monitors with unreleased writes for long. They take them by methods, by blocks in the objects and by blocks at their
 * origins, with frames, tails and callbacks in between. Every frame on a node unwinds, so all can move.
 */
public final class LongHolders {
    /** What the head does meanwhile. */
    private enum Stay {
        WAITS,
        LOOPS,
        /** In a block at its origin. */
        SLEEPS,
        /** In short steps, on a node. That frame cannot move. */
        RUNS
    }

    private static final long RUN_STEP_NANOS = 40 * Timeline.MILLI;

    private final Workload workload;
    private final Timeline timeline;

    /** The first of the shipments that no plan has been given. */
    private int unused;

    public LongHolders(Workload workload) {
        this.workload = workload;
        this.timeline = workload.timeline;
    }

    /** A later plan gets the same shipments again, and queues for them. */
    public void startOver() {
        unused = 0;
    }

    /** It keeps its monitors for at least that long, unless it loops. */
    public Plan start(MemberHost origin, long nanos) {
        return start(origin, nanos, false);
    }

    /** As {@link #start}. A head that runs goes on while it is pinned, and so shows it if its monitors pass on too soon. */
    public Plan start(MemberHost origin, long nanos, boolean runs) {
        Plan plan = new Plan(workload.plans.size(), timeline.chance(0.2));
        workload.plans.add(plan);
        plan.travels = timeline.chance(0.6);
        plan.alwaysTravels = true;
        Stay stay =
                runs ? Stay.RUNS : timeline.any(List.of(Stay.WAITS, Stay.WAITS, Stay.WAITS, Stay.LOOPS, Stay.SLEEPS));
        List<Step> holds = new ArrayList<>();
        Step at = plan.root;
        if (stay == Stay.SLEEPS || timeline.chance(0.25)) {
            at = at.add(Kind.BLOCK, nextShipment());
            holds.add(at);
            use(at.add(Kind.CALL, at.object));
            at.add(Kind.TOKEN, at.object); // in a frame it would reach outside, and keep the stack
        }
        for (int left = stay == Stay.SLEEPS ? 0 : timeline.random.nextInt(1, 6); left > 0; left--) {
            at = goIn(at, holds);
        }
        switch (stay) {
            case WAITS -> addWait(at, nanos);
            case RUNS -> addRun(at, nanos);
            case LOOPS -> addLoop(at, holds);
            case SLEEPS -> at.add(Kind.SLEEP, -1).nanos = nanos;
        }
        for (; at.parent != null; at = at.parent) {
            goOut(at);
        }
        workload.launch(plan, origin);
        return plan;
    }

    /** The objects whose monitors the plan takes. */
    public static List<Integer> lockedBy(Plan plan) {
        return plan.steps.stream()
                .filter(step -> step.locks() && step.object < Planner.SHIPMENTS)
                .map(step -> step.object)
                .distinct()
                .toList();
    }

    /** They rise within a plan, so no two deadlock. */
    private int nextShipment() {
        return unused++;
    }

    public boolean hasShipments() {
        return unused + 6 <= Planner.SHIPMENTS;
    }

    /** Gives the step inside which the plan goes on. */
    private Step goIn(Step at, List<Step> holds) {
        int choice = timeline.random.nextInt(10);
        if (choice < 3 && !holds.isEmpty()) {
            return use(enter(at, timeline.any(holds).object));
        }
        if (choice < 6) {
            return handled(at.add(Kind.VISIT, timeline.random.nextInt(Planner.SHIPMENTS, Planner.OBJECTS - 2)));
        }
        Step hold = enter(at, nextShipment());
        holds.add(hold);
        return use(hold);
    }

    private Step enter(Step at, int object) {
        return timeline.chance(0.3)
                ? handled(at.add(Kind.VISIT, object)).add(Kind.BLOCK, object)
                : handled(at.add(Kind.CALL, object));
    }

    private Step handled(Step step) {
        int choice = timeline.random.nextInt(20);
        step.handler = choice == 0 ? Step.Handler.STUCK : choice < 4 ? Step.Handler.SPIN : Step.Handler.NONE;
        return step;
    }

    /** For a step that has the monitor, in a frame of its object. */
    private Step use(Step inside) {
        inside.add(timeline.chance(0.8) ? Kind.WRITE : Kind.READ, inside.object);
        return inside;
    }

    private void addWait(Step at, long nanos) {
        int gate = Planner.OBJECTS - 1 - timeline.random.nextInt(2);
        at.add(Kind.CALL, gate).add(Kind.TAKE, gate);
        timeline.after(nanos, () -> workload.offer(Planner.ref(gate), at.plan));
    }

    private void addRun(Step at, long nanos) {
        Step visit = at.add(Kind.VISIT, timeline.random.nextInt(Planner.OBJECTS, Planner.REFS.size()));
        for (long left = nanos; left > 0; left -= RUN_STEP_NANOS) {
            visit.add(Kind.SLEEP, -1).nanos = RUN_STEP_NANOS;
        }
    }

    private void addLoop(Step at, List<Step> holds) {
        for (int i = 0; i < 150; i++) {
            if (!holds.isEmpty() && timeline.chance(0.2)) {
                int object = timeline.any(holds).object;
                at.add(Kind.CALL, object).add(Kind.WRITE, object);
            } else {
                Step visit = at.add(Kind.VISIT, timeline.random.nextInt(Planner.OBJECTS, Planner.REFS.size()));
                visit.add(Kind.COMPUTE, -1).nanos = timeline.between(0, 20 * Timeline.MILLI);
            }
        }
    }

    /** What follows the step's call shows whether the hold has kept its writes and its token. */
    private void goOut(Step step) {
        if (step.kind == Kind.VISIT) {
            if (step.children.getLast().kind == Kind.BLOCK && timeline.chance(0.5)) {
                step.add(Kind.VISIT, Planner.OBJECTS); // the frame goes on without the monitor
            }
        } else if (step.frameObject() == -1 && step.kind == Kind.BLOCK) {
            use(step.add(Kind.CALL, step.object));
            step.add(Kind.TOKEN, step.object);
        } else {
            use(step);
        }
    }
}
