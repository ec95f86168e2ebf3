package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * P1 for the dead. While a handler runs inside a monitor, no other thread runs in that monitor, alive or dead. Only members that
 * have their leases count.
 */
public final class HandlersRunAlone implements Observer {
    private final Timeline timeline;
    private final Map<Step, Place> handlers = new LinkedHashMap<>();

    public HandlersRunAlone(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void handling(Step step, Place place) {
        if (place.isLive()) {
            handlers.put(step, place);
        }
    }

    @Override
    public void finished(Step step, Place place) {
        handlers.remove(step);
    }

    @Override
    public void running(Step step, Place place) {
        handlers.forEach((handler, where) -> {
            if (handler.plan == step.plan || !where.isLive() || !place.isLive()) {
                return;
            }
            for (Step outer = step; outer != null; outer = outer.parent) {
                if (outer.locks() && handler.holdOn(outer.object) != null) {
                    timeline.fail("P1", step + " runs in o" + outer.object + " beside the handler of " + handler);
                }
            }
        });
    }
}
