package dev.weft.sim.load;

import dev.weft.model.Ref;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.world.Timeline;
import java.util.Objects;

/** Writes a script's plan step by step, each inside the last. All its frames that can leave with their calls do. */
public final class Itinerary {
    private final Workload workload;
    private final Plan plan;
    private Step at;

    public Itinerary(Workload workload) {
        this.workload = workload;
        plan = new Plan(workload.plans.size(), false);
        workload.plans.add(plan);
        plan.travels = true;
        plan.alwaysTravels = true;
        at = plan.root;
    }

    /** Calls a synchronized method. */
    public Itinerary lock(Ref ref) {
        at = at.add(Step.Kind.CALL, workload.objects().indexOf(ref));
        return this;
    }

    /** Calls from each object into the next, and takes no monitor. */
    public Itinerary pass(Ref... refs) {
        for (Ref ref : refs) {
            at = at.add(Step.Kind.VISIT, workload.objects().indexOf(ref));
        }
        return this;
    }

    /** Once the thread has failed, this frame's handler is stuck in library code for that long. */
    public Itinerary stickInHandler(long nanos) {
        at.handler = Step.Handler.STUCK;
        at.nanos = nanos;
        return this;
    }

    /** Runs library code, which no poll stops. */
    public Itinerary compute(long nanos) {
        at.add(Step.Kind.COMPUTE, -1).nanos = nanos;
        return this;
    }

    /** Runs for that long, and polls now and then. */
    public Itinerary work(long nanos) {
        for (long done = 0; done < nanos; done += 50 * Timeline.MILLI) {
            at.add(Step.Kind.SLEEP, -1).nanos = 50 * Timeline.MILLI;
        }
        return this;
    }

    /** Returns to the frame in that object. */
    public Itinerary backTo(Ref ref) {
        while (at.object != workload.objects().indexOf(ref)) {
            at = Objects.requireNonNull(at.parent);
        }
        return this;
    }

    public Plan start(MemberHost origin) {
        workload.launch(plan, origin);
        return plan;
    }
}
