package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;

/** No thread reads what another wrote under a monitor and never released. */
public final class UnreleasedWritesAreUndone implements Observer {
    private final Timeline timeline;

    public UnreleasedWritesAreUndone(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void read(Step step, Place place, Write value) {
        if (!value.released && value.plan != step.plan && place.isLive()) {
            timeline.fail("Rollback", step + " read " + value + ", which was never released");
        }
    }
}
