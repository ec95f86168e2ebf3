package dev.weft.sim.check;

import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * P5 and P9, and the rule that nothing outside learns of a release that can still be lost. Once a thread is seen from
 * outside, every write that it made, saw or followed is acknowledged, and every later read must include it.
 */
public final class SavedWritesSurvive implements Observer {
    private final Timeline timeline;
    private final Map<Write, Plan> acknowledgedBy = new HashMap<>();

    /** By field. */
    private final Map<Integer, Write> newest = new HashMap<>();

    public SavedWritesSurvive(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void exposed(Plan plan) {
        ArrayDeque<Write> work = new ArrayDeque<>();
        addAll(plan.seen, work);
        while (!work.isEmpty()) {
            Write write = work.remove();
            if (acknowledgedBy.putIfAbsent(write, plan) == null) {
                Write known = newest.getOrDefault(write.field, write);
                if (write.includes(known)) {
                    newest.put(write.field, write);
                } else if (!known.includes(write)) {
                    timeline.fail(
                            "P5",
                            plan + " showed " + write + " and " + acknowledgedBy.get(known) + " showed " + known
                                    + ", but only one can survive");
                }
                addAll(write.followed, work);
            }
        }
    }

    private static void addAll(Write.@Nullable Seen seen, Collection<Write> work) {
        for (Write.Seen next = seen; next != null; next = next.rest()) {
            work.add(next.write());
        }
    }

    @Override
    public void read(Step step, Place place, Write value) {
        Write saved = newest.get(value.field);
        if (saved != null && !value.includes(saved) && place.isLive()) {
            timeline.fail(
                    "P5",
                    step + " read " + value + ", without " + saved + ", which " + acknowledgedBy.get(saved)
                            + " had shown");
        }
    }
}
