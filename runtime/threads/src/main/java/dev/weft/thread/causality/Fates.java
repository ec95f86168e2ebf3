package dev.weft.thread.causality;

import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.Deps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * What this member knows of the fate of records, in any shard. A record is saved, lost, or not yet either, and the
 * first two are for ever. Only the shard's primary decides; others remember what they have been told.
 */
final class Fates {
    enum Fate {
        SAVED,
        LOST,
        OPEN
    }

    private final LocalMember local;

    /** For each shard, the highest stamp known to be saved. It speaks for its own term only. */
    private long[] saved = {};

    /** For each shard, the term in this member's view. */
    private int[] terms = {};

    private long termsEpoch;
    private long version = 1;

    /** The last saved stamp of terms that are over, by {@link Deps#key}. */
    private final Long2LongOpenHashMap cuts = new Long2LongOpenHashMap();

    /** The highest stamp known to be saved in terms that {@link #saved} has left behind, by {@link Deps#key}. */
    private final Long2LongOpenHashMap savedEarlier = new Long2LongOpenHashMap();

    Fates(LocalMember local) {
        this.local = local;
        cuts.defaultReturnValue(-1);
        readTerms();
    }

    Fate of(int shard, long stamp) {
        int term = Stamp.term(stamp);
        if (Stamp.index(stamp) == 0 || (stamp <= saved[shard] && Stamp.term(saved[shard]) == term)) {
            return Fate.SAVED;
        }
        return term == terms[shard] && term >= Stamp.term(saved[shard]) ? Fate.OPEN : inOtherTerm(shard, term, stamp);
    }

    private Fate inOtherTerm(int shard, int term, long stamp) {
        long cut = cut(shard, term);
        if (stamp <= Math.max(cut, savedEarlier.get(Deps.key(shard, term)))) {
            return Fate.SAVED;
        }
        return cut < 0 ? Fate.OPEN : Fate.LOST;
    }

    /** The term's last saved stamp, or -1 unless the term is known to be over. */
    long cut(int shard, int term) {
        if (term == terms[shard] && term == Stamp.term(saved[shard])) {
            return -1;
        }
        return local.serves(shard) && term < local.shards().term(shard)
                ? local.shards().saved(shard, term)
                : cuts.get(Deps.key(shard, term));
    }

    /** The term's highest stamp that is known to be saved, or 0. */
    long highestSaved(int shard, int term) {
        return isNewestSaved(shard, term) ? saved[shard] : savedEarlier.get(Deps.key(shard, term));
    }

    /** Whether that is the shard's newest term of which a record is known to be saved. */
    boolean isNewestSaved(int shard, int term) {
        return term == Stamp.term(saved[shard]);
    }

    boolean isInPresentTerm(int shard, long stamp) {
        return Stamp.term(stamp) == terms[shard];
    }

    /** Rises whenever a record's fate may have become known. Never 0. */
    long version() {
        return version;
    }

    int shards() {
        return terms.length;
    }

    void learnSaved(int shard, long stamp) {
        version++;
        long older = Math.min(stamp, saved[shard]);
        saved[shard] = Math.max(stamp, saved[shard]);
        if (older != 0 && Stamp.term(older) != Stamp.term(saved[shard])) {
            savedEarlier.mergeLong(Deps.key(shard, Stamp.term(older)), older, Math::max);
        }
    }

    /** The stamp's term is over, and all its later records are lost. */
    void learnCut(int shard, long stamp) {
        cuts.put(Deps.key(shard, Stamp.term(stamp)), stamp);
        learnSaved(shard, stamp);
    }

    /** A message may come before this part has heard of the view that it needs. */
    void followView() {
        if (local.view().epoch() != termsEpoch) {
            readTerms();
        }
    }

    private void readTerms() {
        ShardMap map = local.view().shards();
        version++;
        termsEpoch = local.view().epoch();
        if (terms.length != map.count()) {
            saved = new long[map.count()];
            terms = new int[map.count()];
        }
        Arrays.setAll(terms, map::term);
    }
}
