package dev.weft.sim.load;

import dev.weft.model.ThreadId;
import dev.weft.thread.state.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One logical thread's program, and what has become of it. */
public final class Plan {
    final int id;
    final List<Step> steps = new ArrayList<>();
    final Step root;

    /** An ordinary Java thread, not one from {@code Weft.start}. */
    public final boolean ordinary;

    public @Nullable Place origin;

    public long startedAt;
    public boolean ended;
    /** A script acts when one of its frames leaves, as a {@code finally} block would. */
    public boolean hasFinallyBlocks;

    public boolean succeeded;
    boolean begun;

    /** Whether its frames leave with their last calls, where woven code would. */
    boolean travels;

    /** One of its frames has been packed to move, so its tails may go to another version that has them unchanged. */
    public boolean hasBeenPacked;

    /** A script counts on each of them to. */
    boolean alwaysTravels;

    /** The released writes that the thread has read or made. */
    public Write.@Nullable Seen seen;

    /** What its interrupter had seen. Once it has found the interrupt, its writes and its success follow those too. */
    Write.@Nullable Seen offered;

    boolean foundInterrupt;

    /** A plan of another process, of whose error its caller has heard by way of the outside. */
    public @Nullable Plan toldOf;

    /** The plan that its {@code INTERRUPT} step is for. */
    public @Nullable Plan target;

    @Nullable
    ThreadId thread;

    @Nullable
    Outcome outcome;

    Plan(int id, boolean ordinary) {
        this.id = id;
        this.ordinary = ordinary;
        this.root = new Step(this, null, Step.Kind.ROOT, -1);
    }

    /** Whether it is over for its caller, even if a part of it still runs. */
    public boolean isDone() {
        return ended || (outcome != null && outcome.isDone());
    }

    public boolean waits() {
        return steps.stream().anyMatch(step -> step.waiting);
    }

    void see(Write write) {
        if (seen == null || seen.write() != write) {
            seen = new Write.Seen(write, seen);
        }
    }

    /** What a write of this thread follows, if it is made now. */
    Write.@Nullable Seen causes() {
        Write.Seen all = seen;
        for (Write.Seen next = foundInterrupt ? offered : null; next != null; next = next.rest()) {
            all = new Write.Seen(next.write(), all);
        }
        return all;
    }

    @Override
    public String toString() {
        return "p" + id;
    }
}
