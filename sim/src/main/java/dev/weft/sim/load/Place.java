package dev.weft.sim.load;

import dev.weft.sim.cluster.Stack;
import dev.weft.sim.world.Host;

/** Where a piece of a thread runs: a process, and its incarnation when the piece began. */
public record Place(Stack stack, long incarnation) {
    /** Whether it is still that incarnation, and holds its lease. What happens elsewhere must have no effect. */
    public boolean isLive() {
        return stack.process.isAlive() && stack.membership.leased() && stack.membership.self() == incarnation;
    }

    public Host host() {
        return stack.process.host;
    }
}
