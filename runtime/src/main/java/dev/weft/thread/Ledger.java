package dev.weft.thread;

import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import dev.weft.thread.Message.AskSaved;
import dev.weft.thread.Message.TellSaved;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * What this member knows of the fate of records, in any shard. A record is saved, lost, or not yet either, and the
 * first two are for ever. Only the shard's primary decides; others hear from it or ask it, and remember.
 */
final class Ledger {
    /** How far back a message is searched for a pair to merge with: a node has about this many shards. */
    private static final int MERGE_WINDOW = 16;

    private enum Fate {
        SAVED,
        LOST,
        OPEN
    }

    /** One strand's wait for some records. It counts while it is the strand's {@link Strand#vigil}. */
    static final class Vigil {
        private final Strand strand;
        private final long sinceNanos;
        private int open;

        private Vigil(Strand strand, long sinceNanos) {
            this.strand = strand;
            this.sinceNanos = sinceNanos;
        }
    }

    /** A strand of this member, or else another member, that waits for a record's fate. */
    private record Watcher(long stamp, @Nullable Vigil vigil, long member) implements Comparable<Watcher> {
        @Override
        public int compareTo(Watcher other) {
            return Long.compare(stamp, other.stamp);
        }
    }

    private static final class Watch {
        final PriorityQueue<Watcher> watchers = new PriorityQueue<>();

        /** The newest question, and who has it; 0 if it has been answered. */
        long askedStamp;

        long askedOf;

        /** A record that has been open for too long, or 0. */
        long slowStamp;
    }

    private enum Trait {
        UNSAVED,
        LOST,
        DOUBTFUL
    }

    /** One class for all three, so that the compiler can inline it into {@link Deps}. */
    private final class Test implements Deps.Filter {
        private final Trait trait;

        Test(Trait trait) {
            this.trait = trait;
        }

        @Override
        public boolean keeps(int shard, long stamp) {
            if (trait == Trait.DOUBTFUL) {
                return isDoubtful(shard, stamp);
            }
            Fate fate = fate(shard, stamp);
            return trait == Trait.LOST ? fate == Fate.LOST : fate != Fate.SAVED;
        }
    }

    final Deps.Filter unsaved = new Test(Trait.UNSAVED);
    final Deps.Filter lost = new Test(Trait.LOST);

    /** Of unsaved records, those that are lost or may well be. */
    final Deps.Filter doubtful = new Test(Trait.DOUBTFUL);

    private final Site site;
    private final Int2ObjectLinkedOpenHashMap<Watch> watches = new Int2ObjectLinkedOpenHashMap<>();

    /** For each shard, the highest stamp known to be saved. It speaks for its own term only. */
    private long[] saved = {};

    /** For each shard, the term in this member's view. */
    private int[] terms = {};

    private long termsEpoch;
    private int slowShards;

    /** The last saved stamp of terms that are over, by {@link #termKey}. */
    private final Long2LongOpenHashMap cuts = new Long2LongOpenHashMap();

    /** Counts the advances of this node's own shards. For each of them and each peer: the count when it last moved or heard. */
    private long advances;

    private final Int2LongLinkedOpenHashMap advancedAt = new Int2LongLinkedOpenHashMap();
    private final Long2LongOpenHashMap heardAt = new Long2LongOpenHashMap();

    private final Long2ObjectLinkedOpenHashMap<LongArrayList> questions = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> answers = new Long2ObjectLinkedOpenHashMap<>();
    private boolean flushDue;

    Ledger(Site site) {
        this.site = site;
        cuts.defaultReturnValue(-1);
        readTerms();
    }

    private Fate fate(int shard, long stamp) {
        int term = Stamp.term(stamp);
        if (Stamp.index(stamp) == 0 || (stamp <= saved[shard] && Stamp.term(saved[shard]) == term)) {
            return Fate.SAVED;
        }
        return term == terms[shard] ? Fate.OPEN : fateInOtherTerm(shard, term, stamp);
    }

    private Fate fateInOtherTerm(int shard, int term, long stamp) {
        long cut = site.serves(shard) && term < site.shards().term(shard)
                ? site.shards().saved(shard, term)
                : cuts.get(termKey(shard, term));
        return cut < 0 ? Fate.OPEN : stamp <= cut ? Fate.SAVED : Fate.LOST;
    }

    private boolean isDoubtful(int shard, long stamp) {
        if (Stamp.term(stamp) != terms[shard]) {
            return true;
        }
        Watch watch = slowShards == 0 ? null : watches.get(shard);
        return watch != null && watch.slowStamp != 0;
    }

    /** A step: done if there are no records. Otherwise the strand is woken once all are saved or one is lost. */
    boolean decided(Strand strand, Deps open) {
        if (open.isEmpty()) {
            strand.vigil = null;
            return true;
        }
        if (strand.vigil == null) {
            Vigil vigil = new Vigil(strand, site.loop.nanoTime());
            strand.vigil = vigil;
            vigil.open = open.size();
            for (int i = 0; i < open.size(); i++) {
                Watch watch = watch(open.shard(i));
                watch.watchers.add(new Watcher(open.stamp(i), vigil, 0));
                ask(open.shard(i), watch, open.stamp(i));
            }
        }
        return false;
    }

    /** Asks about the records without waiting. If they are slow, threads keep clear of their shards until they are saved. */
    void enquire(Deps deps, boolean slow) {
        for (int i = 0; i < deps.size(); i++) {
            if (fate(deps.shard(i), deps.stamp(i)) == Fate.OPEN) {
                Watch watch = watch(deps.shard(i));
                ask(deps.shard(i), watch, deps.stamp(i));
                if (slow && watch.slowStamp == 0) {
                    watch.slowStamp = deps.stamp(i);
                    slowShards++;
                }
            }
        }
    }

    private Watch watch(int shard) {
        return watches.computeIfAbsent(shard, _ -> new Watch());
    }

    /** An answer to a later stamp of the same term covers this one. */
    private void ask(int shard, Watch watch, long stamp) {
        long primary = site.view().shards().primary(shard);
        if (primary == site.self || primary == 0) {
            return;
        }
        if (watch.askedOf != primary || stamp > watch.askedStamp || Stamp.term(stamp) != Stamp.term(watch.askedStamp)) {
            watch.askedOf = primary;
            watch.askedStamp = stamp;
            post(questions, primary, shard, stamp);
        }
    }

    void asked(long from, AskSaved ask) {
        long[] pairs = ask.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) pairs[i];
            long stamp = pairs[i + 1];
            if (site.serves(shard) && fate(shard, stamp) != Fate.OPEN) {
                answer(from, shard, Stamp.term(stamp));
            } else if (site.view().shards().primary(shard) == site.self) {
                watch(shard).watchers.add(new Watcher(stamp, null, from));
            } // otherwise the asker is about to see the newer view, and will ask again
        }
    }

    private void answer(long member, int shard, int term) {
        boolean over = term < site.shards().term(shard);
        post(answers, member, 2L * shard + (over ? 1 : 0), site.shards().saved(shard, term));
    }

    /** The peer is being sent a message anyway, so it costs no write to say what this node has saved since the last. */
    void gossip(long peer) {
        long heard = heardAt.put(peer, advances);
        if (heard != advances) {
            advancedAt.int2LongEntrySet().fastForEach(entry -> {
                if (entry.getLongValue() > heard) {
                    post(answers, peer, 2L * entry.getIntKey(), saved[entry.getIntKey()]);
                }
            });
        }
    }

    void told(TellSaved tell) {
        long[] pairs = tell.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) (pairs[i] >>> 1);
            if ((pairs[i] & 1) != 0) {
                cuts.put(termKey(shard, Stamp.term(pairs[i + 1])), pairs[i + 1]);
            }
            saved[shard] = Math.max(saved[shard], pairs[i + 1]);
            resolve(shard);
        }
    }

    /** This node has begun to serve the shard, or has saved more of it. */
    void advanced(int shard) {
        if (site.serves(shard)) {
            readTermsIfNew();
            saved[shard] = site.shards().saved(shard, site.shards().term(shard));
            advancedAt.put(shard, ++advances);
            resolve(shard);
        }
    }

    /** Wakes or answers whoever waits for a record whose fate is known now. */
    private void resolve(int shard) {
        Watch watch = watches.get(shard);
        if (watch == null) {
            return;
        }
        if (watch.askedOf != 0 && fate(shard, watch.askedStamp) != Fate.OPEN) {
            watch.askedOf = 0;
        }
        if (watch.slowStamp != 0 && fate(shard, watch.slowStamp) != Fate.OPEN) {
            watch.slowStamp = 0;
            slowShards--;
        }
        while (!watch.watchers.isEmpty()) {
            Watcher first = watch.watchers.element();
            Fate fate = fate(shard, first.stamp);
            Vigil vigil = first.vigil;
            if (fate == Fate.OPEN) {
                if (vigil != null) {
                    ask(shard, watch, first.stamp);
                }
                return;
            }
            watch.watchers.remove();
            if (vigil == null) {
                if (site.serves(shard)) {
                    answer(first.member, shard, Stamp.term(first.stamp));
                }
            } else if ((--vigil.open == 0 || fate == Fate.LOST) && vigil.strand.vigil == vigil) {
                vigil.strand.vigil = null;
                vigil.strand.wake();
            }
        }
    }

    private void readTermsIfNew() {
        if (site.view().epoch() != termsEpoch) {
            readTerms();
        }
    }

    private void readTerms() {
        ShardMap map = site.view().shards();
        termsEpoch = site.view().epoch();
        if (terms.length != map.count()) {
            saved = new long[map.count()];
            terms = new int[map.count()];
        }
        Arrays.setAll(terms, map::term);
    }

    /** A question may have gone to a node that has lost the shard since, even if it has it again now. */
    void viewChanged() {
        readTermsIfNew();
        heardAt.keySet().removeIf((long peer) -> site.isGone(peer));
        advancedAt.keySet().removeIf((int shard) -> !site.serves(shard));
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            if (site.view().shards().primary(shard) != site.self) {
                watch.watchers.removeIf(watcher -> watcher.vigil == null);
            }
            watch.askedOf = 0;
            if (watch.slowStamp != 0) {
                ask(shard, watch, watch.slowStamp);
            }
            for (Watcher watcher : watch.watchers) {
                if (watcher.vigil != null) {
                    ask(shard, watch, watcher.stamp);
                }
            }
            resolve(shard);
        }
    }

    void tick() {
        long now = site.loop.nanoTime();
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            watch.watchers.removeIf(watcher -> watcher.vigil != null && isOver(watcher.vigil, shard, now));
            if (watch.watchers.isEmpty() && watch.slowStamp == 0) {
                watches.remove(shard);
            }
        }
    }

    private boolean isOver(Vigil vigil, int shard, long now) {
        if (vigil.strand.vigil != vigil || vigil.strand.death != null) {
            return true;
        }
        site.trouble.holdsUp(vigil.strand, now - vigil.sinceNanos);
        if (now - vigil.sinceNanos > Limits.PATIENCE_NANOS) {
            long primary = site.view().shards().primary(shard);
            String where = primary == 0 ? "shard " + shard : site.nameOf(primary);
            site.fence.kill(vigil.strand, "a write on " + where + " that it depends on is not saved after 4 s");
        }
        return vigil.strand.death != null;
    }

    /** Of two pairs for one shard and term, the higher stands for both. */
    private void post(Long2ObjectLinkedOpenHashMap<LongArrayList> box, long member, long first, long stamp) {
        LongArrayList pairs = box.computeIfAbsent(member, _ -> new LongArrayList());
        for (int i = pairs.size() - 2; i >= Math.max(0, pairs.size() - 2 * MERGE_WINDOW); i -= 2) {
            if (pairs.getLong(i) == first && Stamp.term(pairs.getLong(i + 1)) == Stamp.term(stamp)) {
                pairs.set(i + 1, Math.max(stamp, pairs.getLong(i + 1)));
                return;
            }
        }
        pairs.add(first);
        pairs.add(stamp);
        if (!flushDue) {
            flushDue = true;
            site.loop.atBatchEnd(this::flush);
        }
    }

    private void flush() {
        flushDue = false;
        while (!questions.isEmpty()) {
            site.send(
                    questions.firstLongKey(),
                    new AskSaved(questions.removeFirst().toLongArray()));
        }
        while (!answers.isEmpty()) {
            site.send(
                    answers.firstLongKey(), new TellSaved(answers.removeFirst().toLongArray()));
        }
    }

    private static long termKey(int shard, int term) {
        return (long) shard << 32 | term;
    }
}
