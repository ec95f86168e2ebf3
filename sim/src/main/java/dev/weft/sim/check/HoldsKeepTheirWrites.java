package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;

/** Until it releases, a holder reads its own last write, even if its object has moved since. */
public final class HoldsKeepTheirWrites implements Observer {
    private final Timeline timeline;

    public HoldsKeepTheirWrites(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void read(Step step, Place place, Write value) {
        Write own = step.hold == null ? null : step.hold.lastUnreleased();
        if (own != null && own != value && own.field == value.field && place.isLive()) {
            timeline.fail("Move", step + " read " + value + " after its hold had written " + own);
        }
    }
}
