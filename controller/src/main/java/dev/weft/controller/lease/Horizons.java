package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ShardSets;
import dev.weft.membership.protocol.ToController.Claim;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts this controller's {@link Round}s, and makes its {@link Horizon} from the claims in nodes' renewals. Nothing can
 * make a claim untrue again, so one controller's word is enough, and it needs no log. The lease loop writes it, and the main loop reads it too.
 */
final class Horizons {
    private static final int ROUND_TICKS = Ticks.ofMillis(250);

    /** A shard whose claim has not risen for this long is excepted, so that it holds back no other. */
    private static final int STALLED_TICKS = Ticks.ofMillis(2_000);

    /** Each change of the exceptions goes to every node, so a set of this many waits for the last change to be that old. */
    private static final int MANY_EXCEPTED = 512;

    private static final int MANY_EXCEPTED_TICKS = Ticks.ofMillis(2_000);

    /** A horizon as grants carry it. The exceptions are the same array for as long as they are the same shards. */
    record Encoded(long round, byte[] excepted) {
        static final Encoded NONE = new Encoded(0, ShardSets.bytes(IntSet.of()));
    }

    private long now;
    private long epoch;
    private long epochBegan;

    /** By shard: the highest claim, or 0, and the tick at which it came. */
    private long[] claims = new long[0];

    private long[] roseAt = new long[0];

    /** It is made at most once in a tick. */
    private @Nullable Horizon horizon;

    private BitSet excepted = new BitSet();
    private long exceptedAt;
    private Horizon lastEncoded = Horizon.NONE;
    private Encoded encoded = Encoded.NONE;

    synchronized void tick() {
        now++;
        horizon = null;
    }

    /** The state was replaced, perhaps by one that is older than the claims. */
    synchronized void reset(View view) {
        forgetClaims(view.shards().count());
        applied(view);
    }

    synchronized void applied(View view) {
        epoch = view.epoch();
        epochBegan = now;
        if (claims.length != view.shards().count()) {
            forgetClaims(view.shards().count());
        }
    }

    private void forgetClaims(int shards) {
        claims = new long[shards];
        roseAt = new long[shards];
        Arrays.fill(roseAt, now);
        excepted = new BitSet();
        horizon = null;
    }

    /**
     * A claim passes the records that a failover lost. So it counts only once this controller has the claimant's view, and
     * its grants make every other node fetch that view too.
     */
    synchronized void claimed(long claimantsEpoch, List<Claim> made) {
        if (claimantsEpoch > epoch) {
            return;
        }
        for (Claim claim : made) {
            if (claim.shard() < claims.length && claim.round() > claims[claim.shard()]) {
                claims[claim.shard()] = claim.round();
                roseAt[claim.shard()] = now;
            }
        }
    }

    /** The second half of the present round. */
    synchronized int count() {
        return (int) Math.min((now - epochBegan) / ROUND_TICKS, Round.MAX_COUNT);
    }

    /** The shard's records from before this epoch are saved in its own log. It is 0 if no claim has been heard. */
    synchronized long claimedEpoch(int shard) {
        return Round.epoch(claims[shard]);
    }

    /** The least {@link #claimedEpoch} of all shards. */
    synchronized long epochClaimedByAll() {
        return Round.epoch(Arrays.stream(claims).min().orElse(0));
    }

    synchronized Encoded encoded() {
        Horizon present = horizon();
        if (present != lastEncoded) {
            boolean hasSame = present.excepted().equals(lastEncoded.excepted());
            encoded = new Encoded(present.round(), hasSame ? encoded.excepted : ShardSets.bytes(present.excepted()));
            lastEncoded = present;
        }
        return encoded;
    }

    synchronized Horizon horizon() {
        if (horizon == null) {
            reviewExceptions();
            long least = Long.MAX_VALUE;
            for (int shard = 0; shard < claims.length; shard++) {
                if (!excepted.get(shard)) {
                    least = Math.min(least, claims[shard]);
                }
            }
            horizon = least == Long.MAX_VALUE ? Horizon.NONE : new Horizon(least, ShardSets.of(excepted));
        }
        return horizon;
    }

    /** Any exceptions give a true horizon. Stale ones only make it pass less. */
    private void reviewExceptions() {
        BitSet stalled = new BitSet();
        for (int shard = 0; shard < claims.length; shard++) {
            if (now - roseAt[shard] >= STALLED_TICKS) {
                stalled.set(shard);
            }
        }
        if (!stalled.equals(excepted)
                && (stalled.cardinality() < MANY_EXCEPTED || now - exceptedAt >= MANY_EXCEPTED_TICKS)) {
            excepted = stalled;
            exceptedAt = now;
        }
    }
}
