package dev.weft.thread;

import dev.weft.model.Stamp;
import dev.weft.thread.Fates.Fate;
import dev.weft.thread.Message.AskSaved;
import dev.weft.thread.Message.TellSaved;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Lets threads and other members wait for the fate of records. The news comes from this node's own shards, from
 * {@link SaveNotices}, or from a primary that has been asked.
 */
final class Ledger {
    /** Why a strand waits for records, which decides how soon their primaries are asked. */
    enum Need {
        /** It cannot go on without them, so their batches must leave now. */
        URGENT,
        /** It only keeps clear of records that are slow, which questions would not speed up. */
        PATIENT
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
            Fate fate = fates.of(shard, stamp);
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

    private final Fates fates;
    private final FateMessages messages;
    private final ExpectedNotices expected = new ExpectedNotices();
    private int slowShards;
    private Runnable onNews = () -> {};

    Ledger(Site site) {
        this.site = site;
        fates = new Fates(site);
        messages = new FateMessages(site, fates);
    }

    /** Runs whenever some record's fate may have become known. */
    void onNews(Runnable listener) {
        onNews = listener;
    }

    Deps unsavedOf(Deps deps) {
        if (deps.isEmpty() || deps.wasCheckedAt(fates.version())) {
            return deps;
        }
        Deps kept = deps.filter(unsaved);
        if (!kept.isEmpty()) {
            kept.markCheckedAt(fates.version());
        }
        return kept;
    }

    Deps doubtfulOf(Deps records) {
        return records.any(doubtful) ? records.filter(doubtful) : Deps.NONE;
    }

    private boolean isDoubtful(int shard, long stamp) {
        if (!fates.isInPresentTerm(shard, stamp)) {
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
            strand.endSaveWait();
            return true;
        }
        if (strand.vigil == null) {
            long now = site.loop.nanoTime();
            SaveWait vigil = new SaveWait(strand, now, records.size());
            strand.beginSaveWait(vigil);

            for (int i = 0; i < records.size(); i++) {
                int shard = records.shard(i);
                long stamp = records.stamp(i);
                boolean asks =
                        !isExpected(shard, stamp, now) || (need == Need.URGENT && !expected.isHurried(shard, stamp));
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
        if (!records.isEmpty()) {
            fates.followView();
            expected.add(records, returning, site.loop.heldNanos());
        }
    }

    private boolean isExpected(int shard, long stamp, long now) {
        return expected.isOwed(shard, stamp, now) && fates.isInPresentTerm(shard, stamp);
    }

    /** Makes sure that this member will hear of the records. */
    void askUnlessExpected(Deps records, long now) {
        for (int i = 0; i < records.size(); i++) {
            int shard = records.shard(i);
            if (!isExpected(shard, records.stamp(i), now) && !site.serves(shard)) {
                askIfOpen(shard, records.stamp(i));
            }
        }
    }

    void askAbout(Deps records) {
        for (int i = 0; i < records.size(); i++) {
            askIfOpen(records.shard(i), records.stamp(i));
        }
    }

    private void askIfOpen(int shard, long stamp) {
        if (fates.of(shard, stamp) == Fate.OPEN) {
            ask(shard, watch(shard), stamp);
        }
    }

    /** Threads keep clear of the shards of these records until they are decided. */
    void markSlow(Deps records) {
        for (int i = records.first(open, 0); i < records.size(); i = records.first(open, i + 1)) {
            Watch watch = watch(records.shard(i));
            slowShards += watch.slowStamp == 0 ? 1 : 0;
            watch.slowStamp = Math.max(watch.slowStamp, records.stamp(i));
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
            messages.ask(primary, shard, stamp);
        }
    }

    void asked(long from, AskSaved ask) {
        long[] pairs = ask.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) pairs[i];
            long stamp = pairs[i + 1];
            if (site.serves(shard) && fates.of(shard, stamp) != Fate.OPEN) {
                messages.tell(from, shard, stamp);
            } else if (site.view().shards().primary(shard) == site.self) {
                watch(shard).watchers.add(new Watcher(stamp, null, from, false));
                if (site.serves(shard)) {
                    site.shards().hurry(shard);
                }
            } // otherwise the asker is about to see the newer view, and will ask again
        }
    }

    /** Sends the peer what is known here of the terms of these records. */
    void tell(long peer, Deps records) {
        messages.tell(peer, records);
    }

    void told(TellSaved tell) {
        fates.followView();
        long[] pairs = tell.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) (pairs[i] >>> 1);
            long stamp = pairs[i + 1];
            if ((pairs[i] & 1) != 0) {
                fates.learnCut(shard, stamp);
                learned(shard);
            } else if (stamp > fates.highestSaved(shard, Stamp.term(stamp))) {
                fates.learnSaved(shard, stamp);
                learned(shard);
            }
        }
    }

    /** This node has begun to serve the shard, or has saved more of it. */
    void advanced(int shard) {
        if (site.serves(shard)) {
            fates.followView();
            fates.learnSaved(shard, site.shards().saved(shard, site.shards().term(shard)));
            learned(shard);
        }
    }

    private void learned(int shard) {
        resolve(shard);
        onNews.run();
    }

    /** Wakes or answers whoever waits for a record whose fate is known now. */
    private void resolve(int shard) {
        Watch watch = watches.get(shard);
        if (watch == null) {
            return;
        }
        if (watch.askedOf != 0 && fates.of(shard, watch.askedStamp) != Fate.OPEN) {
            watch.askedOf = 0;
        }
        if (watch.slowStamp != 0 && fates.of(shard, watch.slowStamp) != Fate.OPEN) {
            watch.slowStamp = 0;
            slowShards--;
        }
        while (!watch.watchers.isEmpty()) {
            Watcher first = watch.watchers.element();
            Fate fate = fates.of(shard, first.stamp);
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
                    messages.tell(first.member, shard, first.stamp);
                }
            } else if (vigil.decided(fate == Fate.LOST)) {
                vigil.strand.endSaveWait();
                vigil.strand.wake();
            }
        }
    }

    /** A question may have gone to a node that has lost the shard since, even if it has it again now. */
    void viewChanged() {
        fates.followView();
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
                if (watcher.vigil != null && now - watcher.vigil.sinceNanos > ExpectedNotices.LATE_NANOS) {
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
}
