package dev.weft.sim.load;

import dev.weft.model.Ref;
import dev.weft.sim.load.Step.Kind;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes up plans. Objects are shipments, then facilities, then gates, and monitors are taken in that order, so plans
 * never deadlock. Facilities are few and held briefly, so that threads often see each other's unsaved writes. After
 * them come relays, which never change, and which plans only pass through.
 */
final class Planner {
    static final int SHIPMENTS = 24;
    private static final int FACILITIES = 6;
    private static final int GATES = 2;
    private static final int FIRST_GATE = SHIPMENTS + FACILITIES;
    static final int OBJECTS = FIRST_GATE + GATES;
    private static final int RELAYS = 3;

    static final List<Ref> REFS = IntStream.range(0, OBJECTS + RELAYS)
            .mapToObj(i -> Ref.of("Thing", "" + i))
            .toList();

    private final Timeline timeline;

    Planner(Timeline timeline) {
        this.timeline = timeline;
    }

    static Ref ref(int object) {
        return REFS.get(object);
    }

    int anyGate() {
        return FIRST_GATE + timeline.random.nextInt(GATES);
    }

    /** Writes along a chain, with callbacks. */
    void brisk(Plan plan) {
        Step at = timeline.chance(0.4) ? lock(plan.root, timeline.random.nextInt(SHIPMENTS)) : plan.root;
        for (int i = timeline.random.nextInt(3); i >= 0; i--) {
            chain(at, SHIPMENTS, 3);
        }
    }

    /** Holds a shipment, and sleeps or computes several nodes away. */
    void slow(Plan plan) {
        Step head = wander(plan);
        boolean sleeps = timeline.chance(0.8);
        head.add(sleeps ? Kind.SLEEP : Kind.COMPUTE, -1).nanos =
                timeline.between(400, sleeps && timeline.chance(0.7) ? 3_000 : 5_000) * Timeline.MILLI;
        chain(head, SHIPMENTS, 1);
    }

    /** Holds a shipment, and waits at a gate for a permit. */
    void taker(Plan plan, int gate) {
        Step head = wander(plan);
        Step call = handled(
                relay(timeline.chance(0.3) ? head.add(Kind.BLOCK, gate) : head).add(Kind.CALL, gate));
        if (timeline.chance(0.3)) {
            call.add(Kind.WRITE, gate);
        }
        call.add(Kind.TAKE, gate).nanos = timeline.chance(0.2) ? 700 * Timeline.MILLI : 0;
        if (timeline.chance(0.4)) {
            chain(call, SHIPMENTS, 1); // so that its release may follow a record that is then lost
        }
        if (timeline.chance(0.3)) {
            call.add(Kind.COMPUTE, -1).nanos = timeline.between(0, 500 * Timeline.MILLI);
        }
        chain(head, SHIPMENTS, 1);
    }

    void giver(Plan plan, int gate) {
        chain(plan.root, SHIPMENTS, 1);
        plan.root.add(Kind.CALL, gate).add(Kind.GIVE, gate);
    }

    /** Sends from its origin, or from a relay, where it may have released writes that are not saved yet. */
    void interrupter(Plan plan) {
        Step at = plan.root;
        if (timeline.chance(0.6)) {
            at = at.add(Kind.VISIT, anyRelay());
            if (timeline.chance(0.7)) {
                chain(at, SHIPMENTS, 2);
            }
        }
        at.add(Kind.INTERRUPT, -1);
    }

    /** In a plan that travels, a few frames that only lead to the next call. Some write first, without the monitor. */
    private Step relay(Step from) {
        Step at = from;
        for (int left = from.plan.travels ? timeline.random.nextInt(-2, 4) : 0; left > 0; left--) {
            int object = timeline.chance(0.5) ? anyRelay() : timeline.random.nextInt(SHIPMENTS - 2, FIRST_GATE);
            at = at.add(Kind.VISIT, object);
            if (object < FIRST_GATE && at.holdOn(object) == null && timeline.chance(0.3)) {
                at.add(Kind.MARK, object);
            }
            if (timeline.chance(0.05)) {
                at.add(Kind.COMPUTE, -1).nanos = timeline.between(0, 150 * Timeline.MILLI); // it may settle, and go on
            }
        }
        return at;
    }

    private int anyRelay() {
        return OBJECTS + timeline.random.nextInt(RELAYS);
    }

    void audit(Plan plan, int object) {
        plan.root.add(Kind.CALL, object).add(Kind.READ, object);
    }

    private Step wander(Plan plan) {
        Step at = lock(plan.root, timeline.random.nextInt(SHIPMENTS));
        for (int hops = timeline.random.nextInt(4); hops > 0; hops--) {
            if (timeline.chance(0.3)) {
                chain(at, SHIPMENTS, 1);
            }
            at = handled(at.add(Kind.VISIT, timeline.random.nextInt(FIRST_GATE)));
        }
        return at;
    }

    private void chain(Step at, int lowest, int depth) {
        if (timeline.chance(0.15)) {
            mark(at);
        }
        if (lowest < FIRST_GATE && depth > 0) {
            int facility = timeline.random.nextInt(lowest, Math.min(lowest + 4, FIRST_GATE));
            Step inside = lock(relay(timeline.chance(0.2) ? at.add(Kind.VISIT, anyRelay()) : at), facility);
            chain(inside, facility + 1, timeline.random.nextInt(depth));
            if (timeline.chance(0.3)) {
                callBack(inside);
            }
        }
        if (timeline.chance(0.08)) {
            at.add(Kind.EXPOSE, -1);
        }
    }

    /** One call, which writes or leads to a chain of calls that do. None takes a lock. */
    void probe(Plan plan) {
        if (timeline.chance(0.5)) {
            mark(plan.root);
            return;
        }
        Step at = plan.root;
        for (int hops = timeline.random.nextInt(1, 5); hops > 0; hops--) {
            at = at.add(Kind.VISIT, timeline.random.nextInt(FIRST_GATE));
            mark(at);
        }
    }

    private void mark(Step at) {
        int object = timeline.random.nextInt(SHIPMENTS - 2, FIRST_GATE);
        if (at.holdOn(object) == null) {
            at.add(Kind.VISIT, object).add(Kind.MARK, object);
        }
    }

    private void callBack(Step at) {
        List<Step> holds = new ArrayList<>();
        for (Step step = at; step != null; step = step.parent) {
            if (step.locks()) {
                holds.add(step);
            }
        }
        lock(relay(at), timeline.any(holds).object);
    }

    /** Takes the monitor by a method or a block, and reads or writes under it. */
    private Step lock(Step at, int object) {
        boolean block = timeline.chance(0.25);
        Step step = handled(at.add(block ? Kind.BLOCK : Kind.CALL, object));
        Step frame = block ? step.add(timeline.chance(0.5) ? Kind.CALL : Kind.VISIT, object) : step;
        Step access = frame.add(timeline.chance(0.85) ? Kind.WRITE : Kind.READ, object);
        access.nanos = timeline.chance(0.2) ? timeline.between(0, 2 * Timeline.MILLI) : 0;
        if (timeline.chance(0.06)) {
            step.add(Kind.TOKEN, object);
        }
        return step;
    }

    private Step handled(Step step) {
        int choice = timeline.random.nextInt(100);
        if (choice < 20 && step.kind == Kind.CALL) {
            step.handler = Step.Handler.WRITE;
        } else if (choice > 90) {
            step.handler = choice > 97 ? Step.Handler.STUCK : Step.Handler.SPIN;
        }
        return step;
    }
}
