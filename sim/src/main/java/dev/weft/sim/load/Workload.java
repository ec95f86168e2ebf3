package dev.weft.sim.load;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Timeline;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.thread.api.Application;
import dev.weft.thread.state.Outcome;
import dev.weft.timers.WakeUpKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Starts plans on nodes and clients, and keeps track of them and of every write. */
public final class Workload {
    private static final long GIVE_AGAIN_NANOS = 1_500 * Timeline.MILLI;

    public static final Loop.Gate OPEN = new Loop.Gate() {
        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {}
    };

    final Timeline timeline;
    final Observers observers;
    final List<Plan> plans = new ArrayList<>();
    final List<Write> writes = new ArrayList<>();
    private final Planner planner;
    private final List<Plan> live = new ArrayList<>();

    /** Started threads whose tasks are over. Their outcomes are looked at after every event. */
    private final List<Plan> ending = new ArrayList<>();

    private List<MemberHost> origins = List.of();
    private final Set<MemberHost> keptOff = new HashSet<>();
    private boolean flowing;
    private boolean hasLargeWrites;
    private LongConsumer otherBursts = _ -> {};

    /** New takers bring new notifications, which would make up for a lost one. So only some runs have them all along. */
    private final boolean steadyTakers;

    /** How many versions of the application the nodes have between them. */
    int versions;

    /** How long a primary takes to load an object that comes with its hold. */
    long heldLoadNanos;

    private int due;
    private int succeeded;

    public Workload(Timeline timeline) {
        this.timeline = timeline;
        this.observers = new Observers(timeline);
        this.steadyTakers = timeline.chance(0.5);
        this.versions = timeline.chance(0.2) ? 2 : 1;
        this.planner = new Planner(timeline);
        for (int field = 0; field < 2 * Planner.OBJECTS; field++) {
            writes.add(new Write(field, field, null, null));
        }
    }

    public Application application(Stack stack) {
        FakeApplication fake = new FakeApplication(this, stack);
        return new Application(fake, fake, fake, fake);
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** Begins a steady flow of plans, half of them from the clients. */
    public void begin(Cluster cluster) {
        origins = new ArrayList<>(cluster.nodes);
        cluster.nodes.forEach(_ -> origins.add(timeline.any(cluster.clients)));
        flowing = true;
        flow();
    }

    public void stop() {
        flowing = false;
    }

    /** While it is set, no plan begins on that member, as on a server that its balancer has taken out. */
    public void keepOff(MemberHost member, boolean isOff) {
        var _ = isOff ? keptOff.add(member) : keptOff.remove(member);
    }

    public boolean isKeptOff(MemberHost member) {
        return keptOff.contains(member);
    }

    /** Comes before any plan has run. */
    public void runOneVersion() {
        versions = 1;
    }

    /** From now on, some writes make records that are near or over each bound on a set. */
    public void addLargeWrites() {
        hasLargeWrites = true;
    }

    int noiseBytes() {
        return hasLargeWrites ? timeline.any(List.of(0, 0, 0, 0, 300, 300, 900, 1_500, 7_000, 17_000)) : 0;
    }

    /** Another load has a burst with each of this one's. */
    public void burstWith(LongConsumer other) {
        otherBursts = other;
    }

    /** Starts many plans within the next few milliseconds, for a fault to land among. */
    public void burst(long nanos) {
        otherBursts.accept(nanos);
        for (int i = timeline.random.nextInt(4, 16); i > 0; i--) {
            later(timeline.between(0, nanos), () -> newPlan(0.85));
        }
        for (int i = 0; i < 3; i++) {
            later(timeline.between(0, 2 * nanos), this::probe);
        }
        if (timeline.chance(0.3)) {
            int gate = planner.anyGate();
            for (int i = 0; i < 3; i++) {
                Plan taker = blank();
                taker.travels = timeline.chance(0.5);
                planner.taker(taker, gate);
                launch(taker);
                later(i == 0 ? nanos / 2 : GIVE_AGAIN_NANOS, () -> give(gate, taker));
            }
        }
    }

    /** Locks and reads every object. */
    public void audit() {
        for (int object = 0; object < Planner.OBJECTS; object++) {
            Plan plan = blank();
            planner.audit(plan, object);
            launch(plan);
        }
    }

    public Ref hotObject() {
        return Planner.ref(Planner.SHIPMENTS);
    }

    public List<Ref> objects() {
        return Planner.REFS;
    }

    /** The objects whose monitors plans take. */
    public List<Ref> lockedObjects() {
        return Planner.REFS.subList(0, Planner.OBJECTS);
    }

    /** Starts a thread that calls from each object into the next, takes no lock, and sleeps in the last. */
    public Plan sleepAtEndOf(List<Ref> chain, MemberHost origin, long nanos) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        Step at = plan.root;
        for (Ref ref : chain) {
            at = at.add(Step.Kind.VISIT, objects().indexOf(ref));
        }
        at.add(Step.Kind.SLEEP, -1).nanos = nanos;
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that calls one object from another again and again. If it writes there, it waits for each save. */
    public Plan loop(Ref from, Ref callee, int rounds, boolean writes, MemberHost origin) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        Step at = plan.root.add(Step.Kind.VISIT, objects().indexOf(from));
        for (int i = 0; i < rounds; i++) {
            Step visit = at.add(Step.Kind.VISIT, objects().indexOf(callee));
            if (writes) {
                visit.add(Step.Kind.MARK, visit.object);
                at.add(Step.Kind.EXPOSE, -1);
            }
        }
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that calls each of the others in turn from the first object. */
    public Plan callInTurn(Ref from, List<Ref> callees, MemberHost origin) {
        Plan plan = blank();
        Step at = plan.root.add(Step.Kind.VISIT, objects().indexOf(from));
        callees.forEach(callee -> at.add(Step.Kind.VISIT, objects().indexOf(callee)));
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that calls one object while it holds the monitor of another. */
    public Plan callUnder(Ref lock, Ref callee, MemberHost origin) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        plan.root
                .add(Step.Kind.CALL, objects().indexOf(lock))
                .add(Step.Kind.VISIT, objects().indexOf(callee));
        launch(plan, origin);
        return plan;
    }

    /**
     * Starts a thread that takes the monitor of each object in turn, and sleeps in the last. Once it has failed, its
     * handler in the first is stuck in library code for that long.
     */
    public Plan stickInHandler(List<Ref> chain, MemberHost origin, long nanos) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        Step at = plan.root;
        for (Ref ref : chain) {
            at = at.add(Step.Kind.CALL, objects().indexOf(ref));
        }
        at.add(Step.Kind.SLEEP, -1).nanos = nanos;
        Step outermost = plan.root.children.getFirst();
        outermost.handler = Step.Handler.STUCK;
        outermost.nanos = nanos;
        launch(plan, origin);
        return plan;
    }

    /**
     * Starts a thread that enters a block on the object and calls through the others. From the last it waits on the object, or
     * sleeps. The block's body and each of those calls have a slow handler.
     */
    public Plan stayInBlock(Ref lock, List<Ref> through, boolean waits, MemberHost origin) {
        Plan plan = blank();
        int object = objects().indexOf(lock);
        Step at = plan.root.add(Step.Kind.BLOCK, object).add(Step.Kind.TRY, -1);
        at.handler = Step.Handler.SPIN;
        for (Ref ref : through) {
            at = at.add(Step.Kind.VISIT, objects().indexOf(ref));
            at.handler = Step.Handler.SPIN;
        }
        if (waits) {
            at.add(Step.Kind.CALL, object).add(Step.Kind.TAKE, object);
        } else {
            for (int i = 0; i < 100; i++) {
                at.add(Step.Kind.SLEEP, -1).nanos = 100 * Timeline.MILLI;
            }
        }
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that sleeps in a block on one object, and then in a call from there to another. */
    public Plan sleepInBlockThenCall(Ref lock, long nanos, Ref callee, MemberHost origin) {
        Plan plan = blank();
        Step block = plan.root.add(Step.Kind.BLOCK, objects().indexOf(lock));
        block.add(Step.Kind.SLEEP, -1).nanos = nanos;
        block.add(Step.Kind.VISIT, objects().indexOf(callee)).add(Step.Kind.SLEEP, -1).nanos = nanos;
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that sleeps at the end of the chain, and from there writes to the target under its monitor. */
    public Plan writeFromEndOf(List<Ref> chain, long nanos, Ref target, MemberHost origin) {
        Plan plan = blank();
        Step at = plan.root;
        for (Ref ref : chain) {
            at = at.add(Step.Kind.VISIT, objects().indexOf(ref));
        }
        at.add(Step.Kind.SLEEP, -1).nanos = nanos;
        int object = objects().indexOf(target);
        at.add(Step.Kind.CALL, object).add(Step.Kind.WRITE, object);
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that takes the object's monitor and its fencing token. */
    public Plan takeToken(Ref ref, MemberHost origin) {
        Plan plan = blank();
        int object = objects().indexOf(ref);
        plan.root.add(Step.Kind.CALL, object).add(Step.Kind.TOKEN, object);
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that takes a private lock in the object, and gives it back in another call, so much later. */
    public Plan lockBetweenCalls(Ref ref, long nanos, MemberHost origin) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        int object = objects().indexOf(ref);
        plan.root.add(Step.Kind.VISIT, object).add(Step.Kind.LOCK, -1);
        plan.root.add(Step.Kind.SLEEP, -1).nanos = nanos;
        plan.root.add(Step.Kind.VISIT, object).add(Step.Kind.UNLOCK, -1);
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that makes one call, with the object's monitor or without. */
    public Plan call(Ref ref, boolean locks, MemberHost origin) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        plan.root.add(locks ? Step.Kind.CALL : Step.Kind.VISIT, objects().indexOf(ref));
        launch(plan, origin);
        return plan;
    }

    /** As {@link #sleepAtEndOf}, but from the last object it makes short calls to the others, for over a second. */
    public Plan roamFromEndOf(List<Ref> chain, List<Ref> others, MemberHost origin) {
        Plan plan = new Plan(plans.size(), false);
        plans.add(plan);
        Step at = plan.root;
        for (Ref ref : chain) {
            at = at.add(Step.Kind.VISIT, objects().indexOf(ref));
        }
        for (long nanos = 0; nanos < 1_500 * Timeline.MILLI; ) {
            Step stay = at.add(Step.Kind.VISIT, objects().indexOf(timeline.any(others)))
                    .add(Step.Kind.COMPUTE, -1);
            stay.nanos = timeline.between(0, 20 * Timeline.MILLI);
            nanos += stay.nanos;
        }
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that only interrupts the target. */
    public void interrupt(Plan target, MemberHost from) {
        Plan plan = blank();
        plan.target = target;
        plan.root.add(Step.Kind.INTERRUPT, -1);
        launch(plan, from);
    }

    /** Starts a thread that holds one object's monitor, writes to another, and then interrupts the target. */
    public void writeAndInterrupt(Ref from, Ref written, Plan target, MemberHost origin) {
        Plan plan = blank();
        plan.target = target;
        Step at = plan.root.add(Step.Kind.CALL, objects().indexOf(from));
        mark(at, written);
        at.add(Step.Kind.INTERRUPT, -1);
        launch(plan, origin);
    }

    /** Starts a thread that only asks whether the target is alive. */
    public void ask(Plan target, MemberHost from) {
        Plan plan = blank();
        plan.target = target;
        plan.root.add(Step.Kind.ASK, -1);
        launch(plan, from);
    }

    /** Starts a thread that waits for a permit of the gate, and writes to the other object before it leaves the monitor. */
    public Plan takeAndWrite(Ref gate, Ref written, MemberHost origin) {
        Plan plan = blank();
        Step call = plan.root.add(Step.Kind.CALL, objects().indexOf(gate));
        call.add(Step.Kind.TAKE, call.object);
        mark(call, written);
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that holds the target's monitor, and writes first to the cause and then to the target. */
    public Plan writeAfter(Ref cause, Ref target, MemberHost origin) {
        Plan plan = blank();
        Step call = plan.root.add(Step.Kind.CALL, objects().indexOf(target));
        write(call, cause);
        call.add(Step.Kind.WRITE, call.object);
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that writes from the end of the chain, and on its way back sleeps that long in each object. */
    public void writeAndReturnSlowly(List<Ref> chain, Ref written, long nanos, MemberHost origin) {
        Plan plan = blank();
        List<Step> visits = new ArrayList<>();
        Step at = plan.root;
        for (Ref ref : chain) {
            at = at.add(Step.Kind.VISIT, objects().indexOf(ref));
            visits.add(at);
        }
        write(at, written);
        visits.forEach(visit -> visit.add(Step.Kind.SLEEP, -1).nanos = nanos);
        launch(plan, origin);
    }

    /** Starts a thread that goes from one object to each of the others and writes it, and then sleeps that long in the first. */
    public void writeEachAndSleep(Ref from, List<Ref> written, long nanos, MemberHost origin) {
        Plan plan = blank();
        Step visit = plan.root.add(Step.Kind.VISIT, objects().indexOf(from));
        written.forEach(ref -> write(visit, ref));
        visit.add(Step.Kind.SLEEP, -1).nanos = nanos;
        launch(plan, origin);
    }

    /** Starts a thread that writes under a lock which it leaves unchanged. It begins in one object, and then sleeps that long there. */
    public Plan writeUnderAndSleep(Ref from, Ref lock, Ref written, long nanos, MemberHost origin) {
        Plan plan = blank();
        Step visit = plan.root.add(Step.Kind.VISIT, objects().indexOf(from));
        write(visit.add(Step.Kind.CALL, objects().indexOf(lock)), written);
        visit.add(Step.Kind.SLEEP, -1).nanos = nanos;
        launch(plan, origin);
        return plan;
    }

    /** Starts a thread that calls from one object into another, and there stores a wake-up and writes. */
    public Plan setTimer(Ref from, Ref object, MemberHost origin) {
        Plan plan = blank();
        Step call = plan.root
                .add(Step.Kind.VISIT, objects().indexOf(from))
                .add(Step.Kind.CALL, objects().indexOf(object));
        call.add(Step.Kind.WAKE_UP, call.object);
        call.add(Step.Kind.WRITE, call.object);
        launch(plan, origin);
        return plan;
    }

    public static WakeUpKey wakeUpOf(Ref object) {
        return new WakeUpKey(object, new WakeUp(Long.MAX_VALUE, "", 1));
    }

    /** The last write to each field of a stored value. A relay has none, nor has a key that is no object. */
    public List<Write> writesIn(Ref ref, byte @Nullable [] value) {
        if (value == null || !lockedObjects().contains(ref)) {
            return List.of();
        }
        Body body = Body.read(value);
        return List.of(writes.get(body.guarded), writes.get(body.unguarded));
    }

    private void write(Step at, Ref ref) {
        int object = objects().indexOf(ref);
        at.add(Step.Kind.CALL, object).add(Step.Kind.WRITE, object);
    }

    /** Offers the gate a permit now, and again until the taker is over. */
    public void offer(Ref gate, Plan taker) {
        give(objects().indexOf(gate), taker);
    }

    private void mark(Step at, Ref ref) {
        int object = objects().indexOf(ref);
        at.add(Step.Kind.VISIT, object).add(Step.Kind.MARK, object);
    }

    public int started() {
        return plans.size();
    }

    public int succeeded() {
        return succeeded;
    }

    /** The plans that are neither over nor lost with their process. */
    public List<Plan> live() {
        for (Plan plan : List.copyOf(live)) {
            if (!Objects.requireNonNull(plan.origin).stack().process.isAlive()) {
                live.remove(plan);
                ending.remove(plan);
            }
        }
        return live;
    }

    public boolean isIdle() {
        return live().isEmpty() && due == 0;
    }

    public void afterEvent() {
        for (int i = ending.size() - 1; i >= 0; i--) {
            Outcome outcome = ending.get(i).outcome;
            if (outcome != null && outcome.isDone()) {
                end(ending.remove(i), outcome.thrown());
            }
        }
    }

    Write newWrite(Write old, Plan plan) {
        Write write = new Write(writes.size(), old.field, old, plan);
        writes.add(write);
        timeline.trace(() -> "writes " + write);
        return write;
    }

    private void flow() {
        if (flowing) {
            live();
            newPlan(0.5);
            probe();
            timeline.after(timeline.between(0, 500 * Timeline.MILLI), this::flow);
        }
    }

    private void newPlan(double brisk) {
        Plan plan = blank();
        plan.travels = timeline.chance(0.7);
        long life = 10 * Timeline.MILLI;
        if (timeline.chance(brisk)) {
            planner.brisk(plan);
        } else if (!steadyTakers || timeline.chance(0.5)) {
            planner.slow(plan);
            life = Timeline.SECOND;
        } else {
            int gate = planner.anyGate();
            planner.taker(plan, gate);
            life = timeline.between(Timeline.MILLI, 2 * Timeline.SECOND);
            later(life, () -> give(gate, plan));
        }
        launch(plan);
        if (timeline.chance(0.35)) {
            later(timeline.between(0, life), () -> {
                Plan interrupter = blank();
                interrupter.target = plan;
                planner.interrupter(interrupter);
                launch(interrupter);
            });
        }
    }

    private void probe() {
        Plan plan = blank();
        plan.travels = timeline.chance(0.7);
        planner.probe(plan);
        launch(plan);
        timeAsProbe(plan);
    }

    /** The plan must end within 5 s from now. */
    public void timeAsProbe(Plan plan) {
        if (plan.origin != null) {
            observers.probing(plan);
        }
    }

    /** Offers the taker a permit until it is over. */
    private void give(int gate, Plan taker) {
        if (live().contains(taker)) {
            Plan plan = blank();
            planner.giver(plan, gate);
            launch(plan);
            timeline.after(GIVE_AGAIN_NANOS, () -> give(gate, taker));
        }
    }

    private void later(long delayNanos, Runnable action) {
        due++;
        timeline.after(delayNanos, () -> {
            due--;
            action.run();
        });
    }

    private Plan blank() {
        Plan plan = new Plan(plans.size(), timeline.chance(0.25));
        plans.add(plan);
        return plan;
    }

    private void launch(Plan plan) {
        launch(plan, timeline.any(origins));
    }

    void launch(Plan plan, MemberHost origin) {
        Stack stack = origin.stack();
        if (stack == null || !stack.process.isRunning() || keptOff.contains(origin)) {
            return;
        }
        plan.origin = new Place(stack, stack.membership.self());
        plan.startedAt = timeline.now();
        live.add(plan);
        stack.process.newThread(() -> drive(plan, stack), OPEN).start();
    }

    private void drive(Plan plan, Stack stack) {
        try {
            if (plan.ordinary) {
                run(plan, stack);
                stack.threads.expose();
                end(plan, null);
            } else {
                plan.outcome = stack.threads.start(null, () -> task(plan, stack), _ -> new byte[0]);
                plan.thread = plan.outcome.thread();
                timeline.after(0, () -> watchIfNeverRun(plan));
            }
        } catch (ThreadFailedError e) {
            end(plan, e);
        }
    }

    /** A thread that fails before its first instruction never runs its task. */
    private void watchIfNeverRun(Plan plan) {
        if (!plan.begun) {
            ending.add(plan);
        }
    }

    private boolean task(Plan plan, Stack stack) {
        plan.begun = true;
        ending.remove(plan);
        try {
            run(plan, stack);
            return true;
        } finally {
            if (!plan.ended) {
                ending.add(plan);
            }
        }
    }

    private void run(Plan plan, Stack stack) {
        plan.thread = stack.threads.current();
        plan.origin = new Place(stack, plan.thread.origin());
        timeline.trace(() -> plan + " is " + (plan.ordinary ? "ordinary " : "") + "thread " + plan.thread);
        new Interpreter(this, stack, null).body(plan.root);
        observers.lastStep(plan);
    }

    private void end(Plan plan, @Nullable Throwable failure) {
        plan.ended = true;
        live.remove(plan);
        if (failure == null) {
            succeeded++;
            plan.succeeded = true;
            plan.seen = plan.causes();
            observers.exposed(plan);
        } else if (!(failure instanceof ThreadFailedError)) {
            timeline.crashed(failure);
        }
        observers.ended(plan, failure);
    }
}
