package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.world.Timeline;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3 and P4. A plan is interrupted at most once, so it must find that at most once. If the interrupter's call has
 * returned before the plan's last step, the plan has found it, or fails.
 */
public final class InterruptsRaisedOnce implements Observer {
    private final Timeline timeline;
    private final Set<Plan> sent = new HashSet<>();
    private final Set<Plan> confirmed = new HashSet<>();
    private final Set<Plan> raised = new HashSet<>();
    private final Set<Plan> missed = new HashSet<>();

    public InterruptsRaisedOnce(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void interrupting(Plan target, Place from) {
        sent.add(target);
    }

    @Override
    public void interrupted(Plan target) {
        confirmed.add(target);
    }

    @Override
    public void raised(Plan plan) {
        if (!sent.contains(plan) || !raised.add(plan)) {
            timeline.fail("P3", plan + " found an interrupt " + (sent.contains(plan) ? "twice" : "that nobody sent"));
        }
    }

    @Override
    public void lastStep(Plan plan) {
        if (confirmed.contains(plan) && !raised.contains(plan)) {
            missed.add(plan);
        }
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        if (failure == null && missed.contains(plan)) {
            timeline.fail("P4", plan + " succeeded without finding its interrupt");
        }
    }
}
