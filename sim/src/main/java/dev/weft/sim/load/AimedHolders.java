package dev.weft.sim.load;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.load.Step.Kind;
import dev.weft.sim.world.Timeline;
import java.util.function.Consumer;

/** Starts single plans of a set shape, each for one race of an edit. */
public final class AimedHolders {
    private final Workload workload;

    public AimedHolders(Workload workload) {
        this.workload = workload;
    }

    public void slowDownAdoptions(long nanos) {
        workload.heldLoadNanos = nanos;
    }

    /** In a block at its origin, it writes and then sleeps. It does so that many times. */
    public Plan holdAndSleep(Ref held, int times, long nanos, MemberHost origin) {
        return start(origin, root -> {
            Step block = root.add(Kind.BLOCK, indexOf(held));
            for (int i = 0; i < times; i++) {
                write(block, held);
                block.add(Kind.SLEEP, -1).nanos = nanos;
            }
        });
    }

    /** In blocks on both objects at its origin, it sleeps until it is interrupted, notifies at the gate, and computes for that long. */
    public Plan holdAndNotify(Ref outer, Ref gate, long nanos, MemberHost origin) {
        return start(origin, root -> {
            Step block = root.add(Kind.BLOCK, indexOf(outer)).add(Kind.BLOCK, indexOf(gate));
            block.add(Kind.SLEEP, -1).nanos = 10 * Timeline.SECOND;
            block.add(Kind.CALL, indexOf(gate)).add(Kind.GIVE, indexOf(gate));
            block.add(Kind.COMPUTE, -1).nanos = nanos;
        });
    }

    /** From a synchronized method it calls an object. That calls back to compute, and then sleeps. */
    public Plan holdAndSleepIn(Ref held, long computeNanos, Ref callee, long sleepNanos, MemberHost origin) {
        return start(origin, root -> {
            Step visit = write(root, held).add(Kind.VISIT, indexOf(callee));
            write(visit, held).add(Kind.COMPUTE, -1).nanos = computeNanos;
            visit.add(Kind.SLEEP, -1).nanos = sleepNanos;
        });
    }

    public Plan await(Ref gate, MemberHost origin) {
        return start(origin, root -> root.add(Kind.CALL, indexOf(gate)).add(Kind.TAKE, indexOf(gate)));
    }

    public Plan write(Ref object, MemberHost origin) {
        return start(origin, root -> write(root, object));
    }

    /** A write without the monitor. */
    public Plan mark(Ref object, MemberHost origin) {
        return start(origin, root -> root.add(Kind.VISIT, indexOf(object)).add(Kind.MARK, indexOf(object)));
    }

    private Step write(Step at, Ref object) {
        Step call = at.add(Kind.CALL, indexOf(object));
        call.add(Kind.WRITE, call.object);
        return call;
    }

    private int indexOf(Ref object) {
        return workload.objects().indexOf(object);
    }

    private Plan start(MemberHost origin, Consumer<Step> shape) {
        Plan plan = new Plan(workload.plans.size(), false);
        workload.plans.add(plan);
        plan.alwaysTravels = true; // so each frame unwinds
        shape.accept(plan.root);
        workload.launch(plan, origin);
        return plan;
    }
}
