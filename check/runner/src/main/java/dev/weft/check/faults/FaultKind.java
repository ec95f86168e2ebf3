package dev.weft.check.faults;

import dev.weft.check.record.Fault;
import java.util.Locale;
import java.util.Optional;

/** The faults that {@code weft check} can inject. */
public enum FaultKind {
    /** Killed, and started again up to 5 s later. */
    KILL(Needs.NOTHING, Scope.ANY_PROCESS),
    /** Killed, and started again at once. */
    RESTART(Needs.NOTHING, Scope.ANY_PROCESS),
    /** 0.1 to 2.5 s, around the length of a lease. */
    SHORT_PAUSE(Needs.NOTHING, Scope.ANY_PROCESS),
    /** 2.5 to 8 s. */
    PAUSE(Needs.NOTHING, Scope.ANY_PROCESS),
    /** 8 to 60 s. */
    LONG_PAUSE(Needs.NOTHING, Scope.ANY_PROCESS),
    /** Three to seven pauses of 0.3 to 2.7 s, with 5 to 400 ms between them. */
    BLIPS(Needs.NOTHING, Scope.ANY_PROCESS),
    /** A node stands still for half of the time, 40 to 120 ms at a stretch, for 12 to 16 s. */
    STUTTER(Needs.NOTHING, Scope.NODE),
    /** A node is drained, and taken back. That excuses nothing. */
    DRAIN(Needs.NOTHING, Scope.NODE),
    /** The same, but it is killed and started again once it is empty. */
    ROLL(Needs.NOTHING, Scope.NODE),
    /** A node is killed while the first objects of a drain move: the drained one, or another. */
    CRASH_IN_DRAIN(Needs.NOTHING, Scope.NODE),
    /** A controller's machine goes, with its nodes. With root, it falls silent and loses what was not synced. */
    MACHINE(Needs.NOTHING, Scope.MACHINE),
    /** A whole zone goes as that machine does, for 8 to 12 s. */
    ZONE_KILL(Needs.NOTHING, Scope.ZONE),
    ZONE_PAUSE(Needs.NOTHING, Scope.ZONE),
    /** Two controllers are killed or paused, and come back. */
    MAJORITY(Needs.NOTHING, Scope.CLUSTER),
    /** Every node and controller is killed at once. With root, they lose what was not synced. */
    POWER_CUT(Needs.NOTHING, Scope.CLUSTER),
    TORN_LOG(Needs.NOTHING, Scope.DISK_CONTENTS),
    CORRUPT_DISK(Needs.NOTHING, Scope.DISK_CONTENTS),
    EMPTY_DISK(Needs.NOTHING, Scope.DISK_CONTENTS),
    OLD_DISK(Needs.NOTHING, Scope.DISK_CONTENTS),
    /**
     * One or two nodes pause, so that their copies lag; then every node is killed. One comes back on its disk from
     * before the pause, and another comes back late. It is injected only when it is named.
     */
    LAG_THEN_OLD_DISK(Needs.NOTHING, Scope.DISK_CONTENTS),
    /**
     * A node's two backups pause, and all three are killed. The node comes back on an empty disk, so its logs lose their
     * last records, though threads have gone on from them to write elsewhere.
     */
    LOST_TAIL(Needs.NOTHING, Scope.DISK_CONTENTS),
    /** One process is cut off from all others. */
    ISOLATE(Needs.ROOT, Scope.ANY_PROCESS),
    /** All that one process sends, or all that is sent to it, is lost. */
    ONE_WAY(Needs.ROOT, Scope.ANY_PROCESS),
    /** The link between a process and one node is cut, both ways or one. */
    LINK(Needs.ROOT, Scope.ANY_PROCESS),
    /** A controller's machine and a client are on one side, and the rest on the other. */
    SPLIT(Needs.ROOT, Scope.MACHINE),
    /** A zone is cut off from the others and from the clients, for 8 to 12 s. */
    ZONE_SPLIT(Needs.ROOT, Scope.ZONE),
    /** All the connections of a process are reset, several times. */
    RESET(Needs.ROOT, Scope.ANY_PROCESS),
    /** 1 to 5% of the packets to and from a process are lost. */
    LOSS(Needs.ROOT, Scope.ANY_PROCESS),
    FULL_DISK(Needs.ROOT, Scope.DISK),
    STALLED_DISK(Needs.ROOT, Scope.DISK),
    /** A process's wall clock jumps by a second to a month, forward or back, and later returns. */
    CLOCK_JUMP(Needs.ROOT, Scope.ANY_PROCESS);

    private enum Needs {
        NOTHING,
        ROOT
    }

    enum Scope {
        ANY_PROCESS,
        /** It needs the other nodes, to take that one's objects. */
        NODE,
        DISK,
        /** May destroy saved data, which is promised to survive one such fault at a time. */
        DISK_CONTENTS,
        MACHINE,
        ZONE,
        CLUSTER
    }

    private final Needs needs;
    final Scope scope;

    FaultKind(Needs needs, Scope scope) {
        this.needs = needs;
        this.scope = scope;
    }

    public boolean needsRoot() {
        return needs == Needs.ROOT;
    }

    public boolean needsZones() {
        return scope == Scope.ZONE;
    }

    public boolean isUsual() {
        return this != LAG_THEN_OLD_DISK && this != STUTTER && this != DRAIN && this != ROLL;
    }

    /** The effect by which it puts P9 or P10 to the test, if it does. */
    Optional<Fault.Effect> graveEffect() {
        if (this == MACHINE || this == ZONE_KILL || this == POWER_CUT) {
            return Optional.of(Fault.Effect.POWERED_OFF);
        }
        return scope == Scope.DISK_CONTENTS ? Optional.of(Fault.Effect.DISK_CHANGED) : Optional.empty();
    }

    boolean hitsSeveralNodes() {
        return this == LAG_THEN_OLD_DISK || this == LOST_TAIL;
    }

    boolean suits(Victim victim) {
        if (hitsSeveralNodes()) {
            return victim == Victim.NODE;
        }
        return switch (scope) {
            case ANY_PROCESS -> true;
            case NODE -> victim == Victim.NODE;
            case DISK, DISK_CONTENTS -> victim != Victim.CLIENT;
            case MACHINE, ZONE, CLUSTER -> victim == Victim.LEADER || victim == Victim.FOLLOWER;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
