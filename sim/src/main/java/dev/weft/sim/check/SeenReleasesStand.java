package dev.weft.sim.check;

import dev.weft.membership.View;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Step;
import dev.weft.sim.load.Write;
import dev.weft.sim.world.Timeline;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** A released write that a thread has taken to a member is never undone, saved or not, unless that member is evicted. */
public final class SeenReleasesStand implements Observer {
    private final Timeline timeline;

    /** For each field, the newest write that has come to each incarnation. */
    private final Map<Integer, Map<Long, Write>> seen = new HashMap<>();

    public SeenReleasesStand(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void began(Step step, Place place) {
        if (step.kind == Step.Kind.CALL || step.kind == Step.Kind.VISIT) {
            arrived(step, place);
        }
    }

    @Override
    public void returned(Step step, Place place) {
        arrived(step, place);
    }

    private void arrived(Step step, Place place) {
        for (Write.Seen next = step.plan.seen; next != null; next = next.rest()) {
            seen.computeIfAbsent(next.write().field, _ -> new TreeMap<>())
                    .merge(place.incarnation(), next.write(), (old, fresh) -> fresh.includes(old) ? fresh : old);
        }
    }

    @Override
    public void read(Step step, Place place, Write value) {
        if (!place.isLive()) {
            return;
        }
        View view = place.stack().membership.view();
        seen.getOrDefault(value.field, Map.of()).forEach((member, write) -> {
            if (view.member(member) != null && !value.includes(write)) {
                timeline.fail(
                        "Causality",
                        step + " read " + value + ", without " + write + ", which member " + member + " has seen");
            }
        });
    }
}
