package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import org.jspecify.annotations.Nullable;

/** One operation's search for the member that can perform it. */
final class Route {
    /** How long newcomers give a contended, borrowed object to fall idle and go home. */
    private static final long COURTESY_NANOS = 50 * Limits.MILLI;

    private final Cells cells;
    private final Loans loans;
    private final Strand strand;
    final Op op;
    final Ref ref;

    long owner;
    int shard;

    /** If the owner is this member: the cell, with a use counted for the operation. Null if that is for a shard. */
    @Nullable
    Cell cell;

    /** The frame that the operation has run in here, if it is a call. */
    @Nullable
    Frame frame;

    /** The operation on this member that this one is part of. */
    final @Nullable Route outer;

    private long hint;
    private boolean delayed;
    final long sinceNanos;

    /** When it found its cell. A call is timed from then, so that a failover does not count against its method. */
    long foundNanos;

    /** @param delayMillis how long the operation has already been looking, on other members or for the cluster */
    Route(Cells cells, Loans loans, Strand strand, Op op, Ref ref, int delayMillis) {
        this.sinceNanos = strand.site.loop.nanoTime() - delayMillis * Limits.MILLI;
        this.delayed = delayMillis > 0;
        this.cells = cells;
        this.loans = loans;
        this.strand = strand;
        this.op = op;
        this.ref = ref;
        this.outer = strand.route;
        strand.latestTarget = ref;
    }

    boolean isHere() {
        return owner == strand.site.self;
    }

    void redirect(long to) {
        hint = to == strand.site.self ? 0 : to;
        delayed = true;
    }

    void begin() {
        strand.route = this;
    }

    /** The wait for its saves is part of the operation, and counts towards its {@linkplain Deadlines deadline}. */
    void end() {
        try {
            strand.resume();
        } finally {
            strand.route = outer;
        }
    }

    /** A step: done once there is an owner. Fails the thread if there is none for too long. */
    boolean find() {
        owner = locate();
        if (delayed && !isHere() && delayNanos() > Limits.SEARCH_NANOS) {
            strand.kill(ref + " cannot be served: its shard has no primary with enough intact copies");
            strand.checkAlive();
        }
        if (owner == 0) {
            delayed = true;
            strand.waitsFor(shard);
            strand.stall();
        }
        return owner != 0;
    }

    private long locate() {
        ShardMap map = strand.site.view().shards();
        if (map.count() == 0) {
            return 0;
        }
        shard = op.isForShard() ? Integer.parseInt(ref.key()) : ref.shard(map.count());
        if (!op.isForShard()) {
            long holder = strand.holder(ref);
            if (holder != 0 && holder != strand.site.self) {
                return holder;
            }
            Cell found = cells.get(ref);
            if (found != null) {
                return found.discarded || (holder == 0 && givesWay(found)) ? 0 : use(found);
            }
        }
        if (strand.site.serves(shard)) {
            if (op.isForShard()) {
                return strand.site.self;
            }
            long borrower = loans.borrower(ref);
            if (borrower != 0) {
                return unlessUseless(borrower);
            }
            return strand.site.view().hasUnclaimedLoans(shard) ? 0 : use(cells.open(ref, shard));
        }
        long next = hint != 0 ? hint : map.primary(shard);
        hint = 0;
        return unlessUseless(next);
    }

    private long unlessUseless(long member) {
        return member == strand.site.self || strand.site.isGone(member) ? 0 : member;
    }

    private boolean givesWay(Cell found) {
        return found.borrowed && !found.queue.isEmpty() && !found.hasWaiters() && delayNanos() < COURTESY_NANOS;
    }

    private long use(Cell found) {
        cells.use(found);
        cell = found;
        foundNanos = delayed ? strand.site.loop.nanoTime() : sinceNanos;
        return strand.site.self;
    }

    private long delayNanos() {
        return strand.site.loop.nanoTime() - sinceNanos;
    }

    int delayMillis() {
        return delayed ? (int) (delayNanos() / Limits.MILLI) : 0;
    }
}
