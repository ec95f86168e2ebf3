package dev.weft.thread;

import dev.weft.model.Stamp;
import dev.weft.placement.ShardMap;
import dev.weft.thread.Message.AskSaved;
import dev.weft.thread.Message.TellSaved;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * What this member knows of the fate of records, in any shard. A record is saved, lost, or not yet either, and the
 * first two are for ever. Only the shard's primary decides. Others hear of it through {@link SaveNotices}, or ask it,
 * and remember.
 */
final class Ledger {
    /**
     * A notice that has not come by now is given up. Links lose nothing, so only a fault makes it worth asking. Under load
     * the questions would make the next notices later still.
     */
    static final long LATE_NANOS = 1_500 * Limits.MILLI;

    /** Why a strand waits for records, which decides how soon their primaries are asked. */
    enum Need {
        /** It cannot go on without them, so their batches must leave now. */
        URGENT,
        /** It only keeps clear of records that are slow, which questions would not speed up. */
        PATIENT
    }

    private enum Fate {
        SAVED,
        LOST,
        OPEN
    }

    /** A strand of this member, or else another member, that waits for a record's fate. */
    private record Watcher(long stamp, @Nullable SaveWait vigil, long member, boolean asks)
            implements Comparable<Watcher> {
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
        OPEN,
        LOST,
        DOUBTFUL
    }

    /** One class for all of them, so that the compiler can inline it into {@link Deps}. */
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
            return trait == Trait.UNSAVED ? fate != Fate.SAVED : fate == (trait == Trait.LOST ? Fate.LOST : Fate.OPEN);
        }
    }

    final Deps.Filter unsaved = new Test(Trait.UNSAVED);
    final Deps.Filter open = new Test(Trait.OPEN);
    final Deps.Filter lost = new Test(Trait.LOST);

    /** Of unsaved records, those that are lost or may well be. */
    private final Deps.Filter doubtful = new Test(Trait.DOUBTFUL);

    private final Site site;
    private final Int2ObjectLinkedOpenHashMap<Watch> watches = new Int2ObjectLinkedOpenHashMap<>();

    /** For each shard, the highest stamp known to be saved. It speaks for its own term only. */
    private long[] saved = {};

    /** For each shard, the term in this member's view. */
    private int[] terms = {};

    private long termsEpoch;
    private int slowShards;

    /** Counts the changes to what is known here. */
    private long knowledge = 1;

    /** The last saved stamp of terms that are over, by {@link #termKey}. */
    private final Long2LongOpenHashMap cuts = new Long2LongOpenHashMap();

    /** The highest stamp known to be saved in terms that {@link #saved} has left behind, by {@link #termKey}. */
    private final Long2LongOpenHashMap savedEarlier = new Long2LongOpenHashMap();

    /** For each shard: the highest stamp that a peer owes a notice of, and when that head arrived. */
    private long[] expected = {};

    private long[] expectedAtNanos = {};

    /** For each shard, the highest stamp that a returning head has brought. Its primary has hurried it. */
    private long[] hurried = {};

    private final Long2ObjectLinkedOpenHashMap<LongArrayList> questions = new Long2ObjectLinkedOpenHashMap<>();

    /** For each peer, the terms to tell it of, as {@link #termKey}s, maybe repeated. */
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> answers = new Long2ObjectLinkedOpenHashMap<>();

    /** For each shard, the number of the last message that named its present term. */
    private int[] toldIn = {};

    private int messages;
    private boolean flushDue;
    private final Runnable flush = this::flush;
    private Runnable onNews = () -> {};

    Ledger(Site site) {
        this.site = site;
        cuts.defaultReturnValue(-1);
        readTerms();
    }

    /** Runs whenever some record's fate may have become known. */
    void onNews(Runnable listener) {
        onNews = listener;
    }

    Deps unsavedOf(Deps deps) {
        if (deps.isEmpty() || deps.checkedAt == knowledge) {
            return deps;
        }
        Deps kept = deps.filter(unsaved);
        if (!kept.isEmpty()) {
            kept.checkedAt = knowledge;
        }
        return kept;
    }

    Deps doubtfulOf(Deps records) {
        return records.any(doubtful) ? records.filter(doubtful) : Deps.NONE;
    }

    private Fate fate(int shard, long stamp) {
        int term = Stamp.term(stamp);
        if (Stamp.index(stamp) == 0 || (stamp <= saved[shard] && Stamp.term(saved[shard]) == term)) {
            return Fate.SAVED;
        }
        return term == terms[shard] && term >= Stamp.term(saved[shard])
                ? Fate.OPEN
                : fateInOtherTerm(shard, term, stamp);
    }

    private Fate fateInOtherTerm(int shard, int term, long stamp) {
        long cut = cut(shard, term);
        if (stamp <= Math.max(cut, savedEarlier.get(termKey(shard, term)))) {
            return Fate.SAVED;
        }
        return cut < 0 ? Fate.OPEN : Fate.LOST;
    }

    /** The term's last saved stamp, or -1 unless the term is known to be over. */
    private long cut(int shard, int term) {
        return site.serves(shard) && term < site.shards().term(shard)
                ? site.shards().saved(shard, term)
                : cuts.get(termKey(shard, term));
    }

    private boolean isDoubtful(int shard, long stamp) {
        if (Stamp.term(stamp) != terms[shard]) {
            return true;
        }
        Watch watch = slowShards == 0 ? null : watches.get(shard);
        return watch != null && watch.slowStamp != 0;
    }

    /** A step: done if there are no records. Otherwise the strand is woken once all are saved or one is lost. */
    boolean decided(Strand strand, Deps records) {
        return decided(strand, records, Need.URGENT);
    }

    boolean decided(Strand strand, Deps records, Need need) {
        if (records.isEmpty()) {
            strand.vigil = null;
            return true;
        }
        if (strand.vigil == null) {
            long now = site.loop.nanoTime();
            SaveWait vigil = new SaveWait(strand, now, records.size());
            strand.vigil = vigil;

            for (int i = 0; i < records.size(); i++) {
                int shard = records.shard(i);
                long stamp = records.stamp(i);
                boolean asks = !isExpected(shard, stamp, now) || (need == Need.URGENT && stamp > hurried[shard]);
                Watch watch = watch(shard);
                watch.watchers.add(new Watcher(stamp, vigil, 0, asks));
                if (asks) {
                    ask(shard, watch, stamp);
                }
            }
            hurryOwn(records);
        }
        return false;
    }

    /** Somebody waits, or soon will, for those of the records that this node has written. */
    void hurryOwn(Deps records) {
        for (int i = 0; i < records.size(); i++) {
            if (site.serves(records.shard(i))) {
                site.shards().hurry(records.shard(i));
            }
        }
    }

    /** A head has brought these records, and its sender owes a notice of them. */
    void expect(Deps records, boolean returning) {
        if (records.isEmpty()) {
            return;
        }
        readTermsIfNew();
        long now = site.loop.nanoTime();
        for (int i = 0; i < records.size(); i++) {
            int shard = records.shard(i);
            long stamp = records.stamp(i);
            if (stamp >= expected[shard]) {
                expected[shard] = stamp;
                expectedAtNanos[shard] = now;
            }
            if (returning && stamp > hurried[shard]) {
                hurried[shard] = stamp;
            }
        }
    }

    private boolean isExpected(int shard, long stamp, long now) {
        return stamp <= expected[shard]
                && Stamp.term(stamp) == terms[shard]
                && now - expectedAtNanos[shard] < LATE_NANOS;
    }

    /** Makes sure that this member will hear of the records. */
    void askUnlessExpected(Deps records, long now) {
        for (int i = 0; i < records.size(); i++) {
            int shard = records.shard(i);
            long stamp = records.stamp(i);
            if (!isExpected(shard, stamp, now) && !site.serves(shard) && fate(shard, stamp) == Fate.OPEN) {
                ask(shard, watch(shard), stamp);
            }
        }
    }

    /** Threads keep clear of the shards of these records until they are decided. */
    void markSlow(Deps records) {
        for (int i = 0; i < records.size(); i++) {
            if (fate(records.shard(i), records.stamp(i)) == Fate.OPEN) {
                Watch watch = watch(records.shard(i));
                if (watch.slowStamp == 0) {
                    watch.slowStamp = records.stamp(i);
                    slowShards++;
                }
            }
        }
    }

    void askAbout(Deps records) {
        for (int i = 0; i < records.size(); i++) {
            if (fate(records.shard(i), records.stamp(i)) == Fate.OPEN) {
                ask(records.shard(i), watch(records.shard(i)), records.stamp(i));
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
            LongArrayList pairs = post(questions, primary);
            pairs.add(shard);
            pairs.add(stamp);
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
                watch(shard).watchers.add(new Watcher(stamp, null, from, false));
                if (site.serves(shard)) {
                    site.shards().hurry(shard);
                }
            } // otherwise the asker is about to see the newer view, and will ask again
        }
    }

    private void answer(long member, int shard, int term) {
        post(answers, member).add(termKey(shard, term));
    }

    /** Sends the peer what is known here of the terms of these records. */
    void tell(long peer, Deps records) {
        LongArrayList keys = post(answers, peer);
        for (int i = 0; i < records.size(); i++) {
            keys.add(termKey(records.shard(i), Stamp.term(records.stamp(i))));
        }
    }

    void told(TellSaved tell) {
        readTermsIfNew();
        long[] pairs = tell.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) (pairs[i] >>> 1);
            if ((pairs[i] & 1) != 0) {
                cuts.put(termKey(shard, Stamp.term(pairs[i + 1])), pairs[i + 1]);
            } else if (pairs[i + 1] <= saved[shard] && Stamp.term(pairs[i + 1]) == Stamp.term(saved[shard])) {
                continue;
            }
            learn(shard, pairs[i + 1]);
        }
    }

    /** This node has begun to serve the shard, or has saved more of it. */
    void advanced(int shard) {
        if (site.serves(shard)) {
            readTermsIfNew();
            learn(shard, site.shards().saved(shard, site.shards().term(shard)));
        }
    }

    private void learn(int shard, long stamp) {
        knowledge++;
        long older = Math.min(stamp, saved[shard]);
        saved[shard] = Math.max(stamp, saved[shard]);
        if (older != 0 && Stamp.term(older) != Stamp.term(saved[shard])) {
            savedEarlier.mergeLong(termKey(shard, Stamp.term(older)), older, Math::max);
        }
        resolve(shard);
        onNews.run();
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
            SaveWait vigil = first.vigil;
            if (fate == Fate.OPEN) {
                if (first.asks) {
                    ask(shard, watch, first.stamp);
                }
                return;
            }
            watch.watchers.remove();
            if (vigil == null) {
                if (site.serves(shard)) {
                    answer(first.member, shard, Stamp.term(first.stamp));
                }
            } else if (vigil.decided(fate == Fate.LOST)) {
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
        knowledge++;
        termsEpoch = site.view().epoch();
        if (terms.length != map.count()) {
            saved = new long[map.count()];
            terms = new int[map.count()];
            expected = new long[map.count()];
            expectedAtNanos = new long[map.count()];
            hurried = new long[map.count()];
            toldIn = new int[map.count()];
        }
        Arrays.setAll(terms, map::term);
    }

    /** A question may have gone to a node that has lost the shard since, even if it has it again now. */
    void viewChanged() {
        readTermsIfNew();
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

    boolean isIdle() {
        return watches.isEmpty();
    }

    void tick() {
        long now = site.loop.nanoTime();
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            watch.watchers.removeIf(watcher -> watcher.vigil != null && isOver(watcher.vigil, shard, now));
            for (Watcher watcher : watch.watchers) {
                if (watcher.vigil != null && now - watcher.vigil.sinceNanos > LATE_NANOS) {
                    ask(shard, watch, watcher.stamp);
                }
            }
            if (watch.watchers.isEmpty() && watch.slowStamp == 0) {
                watches.remove(shard);
            }
        }
    }

    private boolean isOver(SaveWait vigil, int shard, long now) {
        if (vigil.strand.vigil != vigil || vigil.strand.death != null) {
            return true;
        }
        vigil.strand.waitsFor(shard);
        if (now - vigil.sinceNanos > Limits.PATIENCE_NANOS) {
            long primary = site.view().shards().primary(shard);
            String where = primary == 0 ? "shard " + shard : site.nameOf(primary);
            vigil.strand.kill("a write on " + where + " that it depends on is not saved after 4 s");
        }
        return vigil.strand.death != null;
    }

    private LongArrayList post(Long2ObjectLinkedOpenHashMap<LongArrayList> box, long member) {
        if (!flushDue) {
            flushDue = true;
            site.loop.atBatchEnd(flush);
        }
        return box.computeIfAbsent(member, _ -> new LongArrayList());
    }

    private void flush() {
        flushDue = false;
        while (!questions.isEmpty()) {
            site.send(
                    questions.firstLongKey(),
                    new AskSaved(questions.removeFirst().toLongArray()));
        }
        while (!answers.isEmpty()) {
            long peer = answers.firstLongKey();
            long[] pairs = news(answers.removeFirst());
            if (pairs.length > 0) {
                site.send(peer, new TellSaved(pairs));
            }
        }
    }

    /** The pairs of a {@link TellSaved} about these terms. */
    private long[] news(LongArrayList keys) {
        messages++;
        LongArrayList pairs = new LongArrayList(2 * Math.min(keys.size(), saved.length));
        for (int i = 0; i < keys.size(); i++) {
            long key = keys.getLong(i);
            int shard = (int) (key >>> 32);
            int term = (int) key;
            boolean newest = term == Stamp.term(saved[shard]);
            long cut = newest && term == terms[shard] ? -1 : cut(shard, term);
            long stamp = cut >= 0 ? cut : newest ? saved[shard] : savedEarlier.get(key);
            if (stamp != 0 && !(newest && toldIn[shard] == messages)) {
                toldIn[shard] = newest ? messages : toldIn[shard];
                pairs.add(2L * shard + (cut >= 0 ? 1 : 0));
                pairs.add(stamp);
            }
        }
        return pairs.toLongArray();
    }

    private static long termKey(int shard, int term) {
        return (long) shard << 32 | term;
    }
}
