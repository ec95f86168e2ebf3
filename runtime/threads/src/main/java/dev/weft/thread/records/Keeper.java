package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends sets to logs, and has them saved. Any log will do, even a closed shard's. The first choice is the one here that has most
 * of the set already. If that is slow, this node's other logs and other nodes' logs are tried in turn.
 */
final class Keeper {
    /** A log first asks its own third copy, within 200 ms. Another log helps only if that has failed too. */
    static final long SLOW_NANOS = 250 * Limits.MILLI;

    /** A log that has saved nothing for this long is not merely slow. */
    private static final long STALLED_NANOS = 1_500 * Limits.MILLI;

    /** The time between tries doubles this often. */
    private static final int DOUBLINGS = 3;

    /** A set that lacks more than this in one log is mostly another log's backlog, which is cheaper to wait for than to copy. */
    private static final int COPY_BOUND = 4 * RecordSets.LARGE_BOUND;

    /** An interrupt has 200 ms, so a save that it waits for tries this many other logs, this far apart. */
    private static final int RUSHED_TRIES = 3;

    private static final long RUSHED_NANOS = 40 * Limits.MILLI;

    private static final int NO_SHARD = -1;

    /** One wait for a set. It is told whether a log has saved the set. */
    private final class Save implements BooleanConsumer {
        final RecordSet set;

        /** Null once it has run. */
        @Nullable
        Runnable whenOver;

        final long deadlineNanos = local.loop.heldNanos() + RecordSets.PATIENCE_NANOS;
        int slowTries;
        long nextTryNanos;

        Save(RecordSet set, Runnable whenOver) {
            this.set = set;
            this.whenOver = whenOver;
        }

        @Override
        public void accept(boolean saved) {
            if (saved) {
                walk.markSaved(set);
            }
            pursue(this);
        }
    }

    private final LocalMember local;
    private final TermLogs logs;
    private final SetWalk walk;
    private final KeepRequests requests;
    private final RecordCounts counts;
    private final GuestRoom guestRoom;

    private List<Save> saves = new ArrayList<>();
    private boolean ticking;

    /** Sets that have no log of their own go to the same one, and so share its flushes. */
    private @Nullable TermLog lastFlushed;

    Keeper(LocalMember local, TermLogs logs, SetWalk walk, KeepRequests requests, RecordCounts counts) {
        this.local = local;
        this.logs = logs;
        this.walk = walk;
        this.requests = requests;
        this.counts = counts;
        guestRoom = new GuestRoom(local);
    }

    /** See {@link RecordSets#follow}. */
    boolean append(TermLog log, RecordSet set, int bound) {
        if (!walk.collect(set, log, bound)
                || (bound != SetWalk.UNBOUNDED && !guestRoom.takes(walk.found().size()))) {
            return false;
        }
        appendCollected(log);
        return true;
    }

    private void appendCollected(TermLog log) {
        int length = walk.found().size();
        if (length > 0) {
            log.keep(walk.found().array(), length, walk.highestRound());
            counts.guestBytes += length;
        }
        walk.markKeptIn(log);
    }

    /** Starts to save a set that nobody waits for yet, if that is cheap. Only speed and memory depend on it. */
    void hurry(RecordSet set) {
        TermLog log = set.isEmpty() || local.expelled() != null ? null : readyLog(walk.nearestLog(set));
        if (log != null && walk.collect(set, log, RecordSets.LARGE_BOUND)) {
            appendCollected(log);
            flush(log, set, saved -> {
                if (saved) {
                    walk.markSaved(set);
                }
            });
        }
    }

    void save(RecordSet set, Runnable whenOver) {
        if (walk.isSaved(set)) {
            local.loop.execute(whenOver);
            return;
        }
        counts.saveWaits++;
        Save save = new Save(set, whenOver);
        saves.add(save);
        tickSoon();
        tryALog(save);
        if (whenOver instanceof RecordSets.Rushed) {
            rush(save, 1);
        }
    }

    private void rush(Save save, int turn) {
        local.loop.schedule(RUSHED_NANOS, () -> {
            if (local.expelled() == null
                    && save.whenOver != null
                    && tryAnotherNode(save, turn)
                    && turn < RUSHED_TRIES) {
                rush(save, turn + 1);
            }
        });
    }

    private void pursue(Save save) {
        Runnable whenOver = save.whenOver;
        if (whenOver == null) {
            return;
        }
        if (walk.isSaved(save.set) || local.loop.heldNanos() - save.deadlineNanos >= 0) {
            save.whenOver = null;
            whenOver.run();
        } else {
            tryALog(save);
        }
    }

    private void tryALog(Save save) {
        if (local.expelled() != null) {
            return;
        }
        save.nextTryNanos = local.loop.heldNanos() + (SLOW_NANOS << Math.clamp(save.slowTries - 2, 0, DOUBLINGS));
        TermLog nearest = walk.nearestLog(save.set);
        TermLog log = readyLog(nearest);
        boolean abroad =
                save.slowTries == 0 ? log == null && isNoLogWorthATry() : log == null || save.slowTries % 2 == 0;
        if (abroad && tryAnotherNode(save, save.slowTries)) {
            return;
        }
        if (log == null && !logs.all().isEmpty()) {
            log = nearest != null ? nearest : logs.all().getFirst();
        }
        if (log != null && collectOrAwaitHome(save, log)) {
            appendCollected(log);
            flush(log, save.set, save);
        }
    }

    /** For when none is ready. A queue of saves on a stalled disk must not each wait to find that out. */
    private boolean isNoLogWorthATry() {
        return logs.all().isEmpty() || logs.all().stream().anyMatch(log -> log.isStalledFor(STALLED_NANOS));
    }

    /** The log has all of the set. */
    private void flush(TermLog log, RecordSet set, BooleanConsumer saved) {
        lastFlushed = log;
        boolean isItsOwn = set instanceof OwnWrite write && write.home == log && !write.isEmpty();
        log.whenSaved(isItsOwn ? ((OwnWrite) set).stamp : log.appended(), saved);
    }

    boolean hasReadyLog() {
        return readyLog(null) != null;
    }

    private @Nullable TermLog readyLog(@Nullable TermLog nearest) {
        if (isReady(nearest)) {
            return nearest;
        }
        if (isReady(lastFlushed)) {
            return lastFlushed;
        }
        return logs.all().stream().filter(this::isReady).findFirst().orElse(null);
    }

    private boolean isReady(@Nullable TermLog log) {
        return log != null && log.isLive() && !log.isStalledFor(SLOW_NANOS) && !log.isCongested();
    }

    /** False if no other node has a log. */
    private boolean tryAnotherNode(Save save, int turn) {
        if (!collectOrAwaitHome(save, null)) {
            return true;
        }
        if (save.set.isEmpty()) {
            local.loop.execute(() -> pursue(save));
            return true;
        }
        int shard = shardElsewhere(Records.shard(walk.found().array(), 0) + turn);
        if (shard == NO_SHARD) {
            return false;
        }
        requests.send(shard, walk.encode(), saved -> {
            if (saved) {
                save.accept(true);
            } else {
                save.nextTryNanos = local.loop.heldNanos();
            }
        });
        return true;
    }

    /** The first from that one on that another node serves and can save. Any other might hold a request for ever. */
    private int shardElsewhere(int from) {
        ShardMap map = local.view().shards();
        for (int i = 0; i < map.count(); i++) {
            int shard = (from + i) % map.count();
            boolean isElsewhere = map.primary(shard) != 0 && map.primary(shard) != local.self;
            if (isElsewhere && !map.isRecovering(shard) && !map.lacksQuorum(shard)) {
                return shard;
            }
        }
        return NO_SHARD;
    }

    /**
     * Collects what the log lacks of the set. If that is much, and a log of this node is about to save some of it anyway, the save
     * waits for that log instead, and this gives false.
     */
    private boolean collectOrAwaitHome(Save save, @Nullable TermLog log) {
        boolean fits = walk.collect(save.set, log, COPY_BOUND);
        if (fits && walk.found().size() <= RecordSets.LARGE_BOUND) {
            return true;
        }
        SetWalk.AtHome record = walk.firstAtHome(fits ? RecordSets.LARGE_BOUND : 0);
        if (record != null) {
            record.log().whenSaved(record.stamp(), _ -> pursue(save));
            return false;
        }
        return fits || walk.collect(save.set, log, SetWalk.UNBOUNDED);
    }

    private void tickSoon() {
        if (!ticking) {
            ticking = true;
            local.loop.schedule(Limits.TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        if (local.expelled() != null) {
            return;
        }
        long now = local.loop.nanoTime();
        List<Save> due = saves;
        saves = new ArrayList<>();
        for (Save save : due) {
            if (save.whenOver != null && (save.set.isEmpty() || now - save.nextTryNanos >= 0)) {
                save.slowTries++;
                pursue(save);
            }
            if (save.whenOver != null) {
                saves.add(save);
            }
        }
        ticking = false;
        if (!saves.isEmpty()) {
            tickSoon();
        }
    }
}
