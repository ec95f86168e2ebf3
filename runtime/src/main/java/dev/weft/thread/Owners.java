package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import java.util.function.Predicate;

/** Finds the member that can perform an operation. */
final class Owners {
    /** How long newcomers give a contended, borrowed object to fall idle and go home. */
    private static final long COURTESY_NANOS = 50 * Limits.MILLI;

    private final Site site;
    private final Cells cells;
    private final Loans loans;
    private final Predicate<Ref> isLockedByStuck;

    /** @param isLockedByStuck whether a dead thread that has not stopped holds a private lock in the object */
    Owners(Site site, Cells cells, Loans loans, Predicate<Ref> isLockedByStuck) {
        this.site = site;
        this.cells = cells;
        this.loans = loans;
        this.isLockedByStuck = isLockedByStuck;
    }

    /** A step: done once the route has an owner. Fails the thread if there is none for too long. */
    boolean find(Route route) {
        Strand strand = route.strand;
        route.owner = locate(route);
        if (route.delayed && !route.isHere() && route.delayNanos() > Limits.SEARCH_NANOS) {
            strand.kill(route.ref + " cannot be served: " + whyUnserved(route));
            strand.checkAlive();
        }
        if (route.owner == 0) {
            route.delayed = true;
            strand.waitsFor(route.shard);
            strand.stall();
        }
        return route.owner != 0;
    }

    private String whyUnserved(Route route) {
        boolean shardIsKept = site.view().hasUnclaimedLoans(route.shard)
                && !site.view().stuck().isEmpty();
        return shardIsKept || isLockedByStuck.test(route.ref)
                ? "it has lost its node, and stays closed until a dead thread has stopped; see `weft locks`"
                : "its shard has no primary with enough intact copies";
    }

    private long locate(Route route) {
        ShardMap map = site.view().shards();
        if (map.count() == 0) {
            return 0;
        }
        Ref ref = route.ref;
        int shard = route.op.isForShard() ? Integer.parseInt(ref.key()) : ref.shard(map.count());
        route.shard = shard;
        if (!route.op.isForShard()) {
            long holder = route.strand.holder(ref);
            if (holder != 0 && holder != site.self) {
                return holder;
            }
            Cell found = cells.get(shard, ref);
            if (found != null) {
                return found.isDiscarded() || (holder == 0 && givesWay(route, found)) ? 0 : use(route, found);
            }
        }
        if (site.serves(shard)) {
            return route.op.isForShard() ? site.self : open(route);
        }
        long next = route.hint != 0 ? route.hint : map.primary(shard);
        route.hint = 0;
        return unlessUseless(next);
    }

    private long open(Route route) {
        long borrower = loans.borrower(route.ref);
        if (borrower != 0) {
            return unlessUseless(borrower);
        }
        boolean closed = site.view().hasUnclaimedLoans(route.shard) || isLockedByStuck.test(route.ref);
        return closed ? 0 : use(route, cells.open(route.ref, route.shard));
    }

    private long unlessUseless(long member) {
        return member == site.self || site.isGone(member) ? 0 : member;
    }

    private static boolean givesWay(Route route, Cell found) {
        return found.borrowed && found.queueLength() > 0 && !found.hasWaiters() && route.delayNanos() < COURTESY_NANOS;
    }

    private long use(Route route, Cell found) {
        cells.use(found);
        route.cell = found;
        route.foundNanos = site.loop.heldNanos();
        return site.self;
    }
}
