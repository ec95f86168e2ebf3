package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** No write survives without the released writes that it saw or followed. Checked against the final audit's reads. */
public final class SurvivorsHaveTheirCauses implements Observer {
    private final Timeline timeline;
    private final Map<Integer, Write> lastRead = new TreeMap<>();

    public SurvivorsHaveTheirCauses(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void read(Step step, Place place, Write value) {
        if (place.isLive()) {
            lastRead.put(value.field, value);
        }
    }

    public void afterAudit() {
        Set<Write> survivors = new LinkedHashSet<>();
        for (Write last : lastRead.values()) {
            for (Write write = last; write != null; write = write.parent) {
                survivors.add(write);
            }
        }
        for (Write write : survivors) {
            for (Write.Seen cause = write.followed; cause != null; cause = cause.rest()) {
                if (!survivors.contains(cause.write())) {
                    timeline.fail("Causality", write + " survives without " + cause.write() + ", which it followed");
                }
            }
        }
    }
}
