package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Plan;
import dev.weft.sim.world.Timeline;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A started thread that was said not to be alive before its last step does not succeed. */
public final class TheDeadStayDead implements Observer {
    private final Timeline timeline;
    private final Set<Plan> saidDead = new HashSet<>();
    private final Set<Plan> ranOn = new HashSet<>();

    public TheDeadStayDead(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void notAlive(Plan target) {
        saidDead.add(target);
    }

    @Override
    public void lastStep(Plan plan) {
        if (saidDead.contains(plan) && !plan.ordinary) {
            ranOn.add(plan);
        }
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        if (failure == null && ranOn.contains(plan)) {
            timeline.fail("Dead", plan + " succeeded after it was said not to be alive");
        }
    }
}
