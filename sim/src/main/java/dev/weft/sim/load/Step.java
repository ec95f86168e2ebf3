package dev.weft.sim.load;

import dev.weft.thread.state.Frame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement of a plan, with the statements inside it. Each runs at most once. */
public final class Step {
    /** What it does. Those from {@link #WRITE} on need a frame in their object. */
    public enum Kind {
        /** The plan's top level. */
        ROOT,
        /** A synchronized method. */
        CALL,
        /** A method that takes no monitor. */
        VISIT,
        /** A synchronized block on the object, run where the thread is. */
        BLOCK,
        /** Only its handler, around the steps inside it. */
        TRY,
        /** Library code: it has no polls and ignores interrupts. */
        COMPUTE,
        SLEEP,
        /** Something that the outside sees. */
        EXPOSE,
        TOKEN,
        INTERRUPT,
        /** Asks whether another thread is alive. */
        ASK,
        /** Takes a lock of the JDK's, which may be held from one call to the next. Only the runtime's count of it is real. */
        LOCK,
        UNLOCK,
        WRITE,
        /** A write to the field that no monitor guards. */
        MARK,
        READ,
        /** Stores a wake-up, as setting a timer does. It never falls due. */
        WAKE_UP,
        /** Waits until the object has a permit, and takes it. */
        TAKE,
        /** Adds a permit if there is none, and notifies. */
        GIVE
    }

    /** What its catch block does once the thread has failed. */
    enum Handler {
        NONE,
        WRITE,
        SPIN,
        STUCK
    }

    public final Plan plan;
    public final @Nullable Step parent;
    public final Kind kind;
    public final int object;

    /** The outermost step around this one, or this one, that takes the object's monitor. */
    public final @Nullable Step hold;

    final int id;
    final List<Step> children = new ArrayList<>();
    long nanos;
    Handler handler = Handler.NONE;

    /** On a visit: its frame has ended at its last step, which is a call, and has gone with that; and that tail has run. */
    boolean hasLeft;

    boolean isFinished;

    /** The frame that it was in when that was last packed. */
    @Nullable
    Frame packedIn;

    /** On a hold: its writes that are not yet released. */
    final List<Write> writes = new ArrayList<>();

    /** On a hold: it has given the monitor up to wait. */
    boolean waiting;

    /** On a hold: its thread died in a wait, and has the monitor again only for the handlers inside it. */
    public boolean regainedWhenDead;

    Step(Plan plan, @Nullable Step parent, Kind kind, int object) {
        this.plan = plan;
        this.parent = parent;
        this.kind = kind;
        this.object = object;
        this.id = plan.steps.size();
        Step outer = parent == null ? null : parent.holdOn(object);
        this.hold = outer == null && locks() ? this : outer;
        plan.steps.add(this);
        if (parent != null) {
            parent.children.add(this);
        }
    }

    /** For a hold: the last of its writes, if it has not released that. */
    public @Nullable Write lastUnreleased() {
        return writes.stream()
                .filter(write -> !write.released)
                .reduce((_, last) -> last)
                .orElse(null);
    }

    /** Whether its frame has become a stub, and has been handed from that member to a keeper. */
    public boolean hasGoneToKeeperFrom(Place place) {
        return packedIn != null
                && packedIn.segment.member() == place.incarnation()
                && packedIn.hasLeft()
                && !packedIn.segment.hasHead();
    }

    public boolean locks() {
        return kind == Kind.CALL || kind == Kind.BLOCK;
    }

    /** The step around this one, or this one, that first took that object's monitor. */
    public @Nullable Step holdOn(int wanted) {
        return locks() && object == wanted ? hold : parent == null ? null : parent.holdOn(wanted);
    }

    /** The object whose method runs this step, or -1 for the thread's own code at its origin. */
    public int frameObject() {
        if (parent == null) {
            return -1;
        }
        return parent.kind == Kind.CALL || parent.kind == Kind.VISIT ? parent.object : parent.frameObject();
    }

    Step add(Kind childKind, int childObject) {
        return new Step(plan, this, childKind, childObject);
    }

    public boolean hasHandler() {
        return handler != Handler.NONE;
    }

    @Override
    public String toString() {
        return plan + "." + id + " " + kind + (object < 0 ? "" : " o" + object);
    }
}
