package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.LogRecord;
import java.util.Collection;

/** Strikes at the rarest moment: a node has just passed on an unsaved record whose primary is gone. */
final class AimedFaults {
    private final World world;

    AimedFaults(World world) {
        this.world = world;
    }

    /** The worst receiver is one that has already reported, and is slow to report again. */
    void sentHead(Member sender, int to, Collection<LogRecord> set) {
        if (closedHomes(sender, set) == 0) {
            return;
        }
        Member receiver = world.running(to);
        boolean unheard = to == world.client()
                || world.clearing.hasReported(to, world.view().fence());
        if (unheard && receiver != null) {
            receiver.delays.silence();
        }
        kill(sender, unheard ? .9 : .05);
    }

    void sentRescue(Member sender, Collection<LogRecord> set) {
        long homes = closedHomes(sender, set);
        if (homes > 0) {
            kill(sender, homes > 1 ? .8 : .1);
        }
    }

    private long closedHomes(Member sender, Collection<LogRecord> set) {
        return world.calm || !world.aiming
                ? 0
                : set.stream()
                        .filter(sender.pool::isOpen)
                        .map(LogRecord::home)
                        .filter(home -> world.view().entry(home).closed)
                        .distinct()
                        .count();
    }

    private void kill(Member sender, double odds) {
        if (!sender.isClient() && world.chance(odds)) {
            world.kill(sender.id);
            world.controllers.evict(sender.id);
            world.count("faults");
        }
    }
}
