package dev.weft.sim.check;

import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Observer;
import dev.weft.sim.load.Place;
import dev.weft.sim.load.Plan;
import dev.weft.sim.load.Step;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * P3. A sleeping head wakes within 200 ms if no fault touches it or the interrupter, whatever other members do.
 *
 * <p>The open bug {@code interrupt-behind-a-save} holds an interrupt back while all three are true: the head's code has reached the outside,
 * the sender waits for a save, and the cluster has not settled after a fault. That lateness is reported apart, and the 200 ms
 * then run from its end. A sender that fails in that wait withdraws its interrupt, wherever the head is, so it is never due.
 */
public final class InterruptsArePrompt implements Observer {
    private static final long LIMIT_NANOS = 200 * Timeline.MILLI;

    /** An object on one member, or with -1 a thread's own code. */
    private record Code(Place place, int object) {}

    private final Timeline timeline;
    private final Weather weather;
    private final Map<Plan, Code> sleeping = new HashMap<>();
    private final Set<Code> exposed = new HashSet<>();

    public InterruptsArePrompt(Timeline timeline, Weather weather) {
        this.timeline = timeline;
        this.weather = weather;
    }

    @Override
    public void began(Step step, Place place) {
        if (step.kind == Step.Kind.SLEEP) {
            sleeping.put(step.plan, new Code(place, step.frameObject()));
        }
    }

    @Override
    public void finished(Step step, Place place) {
        if (step.kind == Step.Kind.SLEEP) {
            sleeping.remove(step.plan);
        }
    }

    @Override
    public void exposing(Step step, Place place) {
        exposed.add(new Code(place, step.frameObject()));
    }

    @Override
    public void interrupting(Plan target, Place from) {
        Code head = sleeping.get(target);
        if (head != null && head.place.isLive() && from.isLive()) {
            timeline.after(Timeline.MILLI, new Watch(target, head, from)::look);
        }
    }

    /** Looks at one interrupt every millisecond, until the head wakes. */
    private final class Watch {
        private final ThreadSegment sender = Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()));
        private final long sentAt = timeline.now();
        private final Plan target;
        private final Code head;
        private final Place from;
        private long dueAt = sentAt + LIMIT_NANOS;
        private boolean awaitsSave;
        private boolean heldBack;

        Watch(Plan target, Code head, Place from) {
            this.target = target;
            this.head = head;
            this.from = from;
        }

        void look() {
            if (!sleeping.containsKey(target)) {
                return;
            }
            long now = timeline.now();
            if (sender.death() == null) {
                awaitsSave = sender.saveWait() != null && !weather.isSettled();
                heldBack = awaitsSave && (head.object < 0 || exposed.contains(head));
            } else if (awaitsSave && !heldBack) {
                timeline.showsKnownBug(
                        "interrupt-behind-a-save", "the interrupt of " + target + " failed with its sender");
                return;
            }
            if (heldBack) {
                dueAt = now + LIMIT_NANOS;
            }
            if (now == sentAt + LIMIT_NANOS || now == dueAt) {
                if (!isReachable(head.place) || !isReachable(from)) {
                    return;
                }
                String late = target + " still sleeps on " + head.place.host() + " " + (now - sentAt) / Timeline.MILLI
                        + " ms after its interrupt from " + from.host();
                if (now == dueAt) {
                    timeline.fail("P3", late);
                    return;
                }
                timeline.showsKnownBug("interrupt-behind-a-save", late);
            }
            timeline.after(Timeline.MILLI, this::look);
        }

        private boolean isReachable(Place place) {
            return place.isLive() && !weather.troubled(place.host(), sentAt);
        }
    }
}
