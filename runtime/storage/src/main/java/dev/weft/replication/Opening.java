package dev.weft.replication;

import dev.weft.loop.log.LoopLog;
import dev.weft.model.Stamp;
import dev.weft.store.table.Change;
import dev.weft.store.table.GuestBlocks.Guest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;

/** Picks the guests that a shard replays as it opens: its own records that other logs or nodes had, and that its log lost. */
record Opening(int shard, long mark, Cuts cuts) implements Change.Replayer {
    private static final Logger LOG = LoopLog.of(Opening.class);

    @Override
    public void replay(Collection<Guest> own, Predicate<Guest> applies) {
        Map<Long, Guest> replayed = new HashMap<>();
        int givenUp = 0;
        for (Guest guest : own) {
            // An accepted loss does not move this cut, so the guests make up for what it took.
            long cut = cuts.last(Stamp.term(guest.stamp()));
            if (guest.stamp() <= cut || guest.stamp() <= mark) {
                continue;
            }
            Guest earlier = replayed.get(guest.after());
            boolean hasItsBase = guest.after() <= cut || (earlier != null && earlier.hasSameKey(guest));
            if (hasItsBase && applies.test(guest)) {
                replayed.put(guest.stamp(), guest);
            } else {
                givenUp++;
            }
        }
        if (givenUp > 0) {
            LOG.error("Shard {} gives up {} rescued writes, since it has lost the writes before them", shard, givenUp);
        }
    }
}
