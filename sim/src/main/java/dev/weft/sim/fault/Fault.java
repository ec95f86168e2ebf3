package dev.weft.sim.fault;

import dev.weft.sim.world.Timeline;
import java.util.Arrays;
import java.util.Collections;

/** The kinds of fault, with how often each is drawn. */
public enum Fault {
    KILL(10),
    /** A member leaves cleanly, as on SIGTERM, with threads inside it. */
    STOP(3),
    PAUSE(10),
    /** A process is paused again and again, mostly for less than a lease, and runs only briefly in between. */
    BLIPS(6),
    /** The main loop of a process stands still, as in one long turn. Its lease loop runs on. */
    STALL(4),
    /** A machine loses power. */
    MACHINE(5),
    /** Every machine does. */
    POWER_CUT(2),
    /** Several disks stall under a burst, and then every machine loses power: some shards keep what others lose. */
    UNEVEN_POWER_CUT(4),
    /** A node loses its links to some others under a burst, and then dies with records that only it has. */
    CUT_THEN_KILL(6),
    /** One process is cut off from all others. */
    ISOLATE(4),
    /** The machines are split in two. */
    SPLIT(3),
    /** One process cannot send, or cannot receive. */
    ONE_WAY(3),
    /** One link is cut, both ways or one. */
    LINK(5),
    RESET(3),
    PACKET_LOSS(2),
    DISK_STALL(3),
    DISK_ERRORS(2),
    DISK_FULL(2),
    DISK_EMPTY(2),
    DISK_OLD(4),
    DISK_CORRUPT(2),
    /** Most of the controllers are killed. */
    CONTROLLER_MAJORITY(2),
    /** A controller's disk stalls, fails, or comes back old or empty. */
    CONTROLLER_DISK(3),
    /** An operator drains a node, and takes that back. */
    DRAIN(3),
    /** An operator drains a node, and restarts it once no thread needs it. */
    ROLL(4),
    /** A member fails one thread. */
    GIVE_UP(0),
    /** A member keeps its lease and its links, but does not get round to the messages of threads. */
    BACKLOG(0);

    private final int weight;

    Fault(int weight) {
        this.weight = weight;
    }

    static Fault draw(Timeline timeline) {
        return timeline.any(Arrays.stream(values())
                .flatMap(fault -> Collections.nCopies(fault.weight, fault).stream())
                .toList());
    }

    /** Whether its hosts are dead or wholly out of reach while it lasts. */
    public boolean silences() {
        return kills() || this == PAUSE || this == STALL || this == ISOLATE;
    }

    /** Whether its hosts die as it begins. */
    public boolean kills() {
        return switch (this) {
            case KILL, MACHINE, POWER_CUT, DISK_EMPTY, DISK_OLD, DISK_CORRUPT -> true;
            default -> false;
        };
    }
}
