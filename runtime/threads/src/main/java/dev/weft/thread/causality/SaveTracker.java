package dev.weft.thread.causality;

import dev.weft.model.Stamp;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.Fates.Fate;
import dev.weft.thread.causality.SaveMessages.AskSaved;
import dev.weft.thread.causality.SaveMessages.TellSaved;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.SaveWait;
import dev.weft.thread.state.ThreadSegment;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Lets threads and other members wait for the fate of records. The news comes from this node's own shards, from
 * {@link SaveNotices}, or from a primary that has been asked.
 */
public final class SaveTracker {
    /** Why a segment waits for records, which decides how soon their primaries are asked. */
    enum Need {
        /** It cannot go on without them, so their batches must leave now. */
        URGENT,
        /** It only keeps clear of records that are slow, which questions would not speed up. */
        PATIENT
    }

    /** A segment of this member, or else another member, that waits for a record's fate. */
    private record Watcher(long stamp, @Nullable SaveWait saveWait, long member, boolean asks)
            implements Comparable<Watcher> {
        /** The first to wake in an exposed object may write, and so have the rest wait again. They take turns by age. */
        @Override
        public int compareTo(Watcher other) {
            return stamp != other.stamp ? Long.compare(stamp, other.stamp) : Long.compare(since(), other.since());
        }

        private long since() {
            return saveWait == null ? Long.MIN_VALUE : saveWait.firstSinceNanos;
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

    public final Deps.Filter unsaved = new Test(Trait.UNSAVED);
    final Deps.Filter open = new Test(Trait.OPEN);
    public final Deps.Filter lost = new Test(Trait.LOST);

    /** Of unsaved records, those that are lost or may well be. */
    private final Deps.Filter doubtful = new Test(Trait.DOUBTFUL);

    private final LocalMember local;
    private final Int2ObjectLinkedOpenHashMap<Watch> watches = new Int2ObjectLinkedOpenHashMap<>();

    private final Fates fates;
    private final FateMessages messages;
    private final ExpectedNotices expected = new ExpectedNotices();
    private int slowShards;
    private Runnable onNews = () -> {};

    public SaveTracker(LocalMember local) {
        this.local = local;
        fates = new Fates(local);
        messages = new FateMessages(local, fates);
    }

    public void register(Inbox inbox) {
        inbox.on(AskSaved.TAG, (from, in) -> asked(from, AskSaved.read(in)));
        inbox.on(TellSaved.TAG, (_, in) -> told(TellSaved.read(in)));
    }

    /** Runs whenever some record's fate may have become known. */
    void onNews(Runnable listener) {
        onNews = listener;
    }

    public Deps unsavedOf(Deps deps) {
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

    /** A step: done if there are no records. Otherwise the segment is woken once all are saved or one is lost. */
    public boolean decided(ThreadSegment segment, Deps records) {
        return decided(segment, records, Need.URGENT);
    }

    boolean decided(ThreadSegment segment, Deps records, Need need) {
        if (records.isEmpty()) {
            segment.endSaveWait();
            return true;
        }
        if (segment.saveWait() == null) {
            long now = local.loop.nanoTime();
            SaveWait saveWait = new SaveWait(segment, now, records.size());
            segment.beginSaveWait(saveWait);

            for (int i = 0; i < records.size(); i++) {
                int shard = records.shard(i);
                long stamp = records.stamp(i);
                boolean asks =
                        !isExpected(shard, stamp, now) || (need == Need.URGENT && !expected.isHurried(shard, stamp));
                Watch watch = watch(shard);
                watch.watchers.add(new Watcher(stamp, saveWait, 0, asks));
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
            if (local.serves(records.shard(i))) {
                local.shards().hurry(records.shard(i));
            }
        }
    }

    /** A head has brought these records, and its sender owes a notice of them. */
    public void expect(Deps records, boolean returning) {
        if (!records.isEmpty()) {
            fates.followView();
            expected.add(records, returning, local.loop.heldNanos());
        }
    }

    private boolean isExpected(int shard, long stamp, long now) {
        return expected.isOwed(shard, stamp, now) && fates.isInPresentTerm(shard, stamp);
    }

    /** Makes sure that this member will hear of the records. */
    void askUnlessExpected(Deps records, long now) {
        for (int i = 0; i < records.size(); i++) {
            int shard = records.shard(i);
            if (!isExpected(shard, records.stamp(i), now) && !local.serves(shard)) {
                askIfOpen(shard, records.stamp(i));
            }
        }
    }

    /** Returns whether each of the records is known to be saved or lost. If not, this member will hear of them. */
    public boolean askUnlessDecided(Deps records) {
        fates.followView();
        askAbout(records);
        return !records.any(open);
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
        long primary = local.view().shards().primary(shard);
        if (primary == local.self || primary == 0) {
            return;
        }
        if (watch.askedOf != primary || stamp > watch.askedStamp || Stamp.term(stamp) != Stamp.term(watch.askedStamp)) {
            watch.askedOf = primary;
            watch.askedStamp = stamp;
            messages.ask(primary, shard, stamp);
        }
    }

    private void asked(long from, AskSaved ask) {
        long[] pairs = ask.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) pairs[i];
            long stamp = pairs[i + 1];
            if (local.serves(shard) && fates.of(shard, stamp) != Fate.OPEN) {
                messages.tell(from, shard, stamp);
            } else if (local.view().shards().primary(shard) == local.self) {
                watch(shard).watchers.add(new Watcher(stamp, null, from, false));
                if (local.serves(shard)) {
                    local.shards().hurry(shard);
                }
            } // otherwise the asker is about to see the newer view, and will ask again
        }
    }

    /** Sends the peer what is known here of the terms of these records. */
    void tell(long peer, Deps records) {
        messages.tell(peer, records);
    }

    private void told(TellSaved tell) {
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
    public void advanced(int shard) {
        if (local.serves(shard)) {
            fates.followView();
            fates.learnSaved(shard, local.shards().saved(shard, local.shards().term(shard)));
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
            SaveWait saveWait = first.saveWait;
            if (fate == Fate.OPEN) {
                if (first.asks) {
                    ask(shard, watch, first.stamp);
                }
                return;
            }
            watch.watchers.remove();
            if (saveWait == null) {
                if (local.serves(shard)) {
                    messages.tell(first.member, shard, first.stamp);
                }
            } else if (saveWait.decided(fate == Fate.LOST)) {
                saveWait.segment.endSaveWait();
                saveWait.segment.wake();
            }
        }
    }

    /** A question may have gone to a node that has lost the shard since, even if it has it again now. */
    public void viewChanged() {
        fates.followView();
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            if (local.view().shards().primary(shard) != local.self) {
                watch.watchers.removeIf(watcher -> watcher.saveWait == null);
            }
            watch.askedOf = 0;
            if (watch.slowStamp != 0) {
                ask(shard, watch, watch.slowStamp);
            }
            for (Watcher watcher : watch.watchers) {
                if (watcher.saveWait != null) {
                    ask(shard, watch, watcher.stamp);
                }
            }
            resolve(shard);
        }
    }

    public boolean isIdle() {
        return watches.isEmpty();
    }

    public void tick() {
        long now = local.loop.nanoTime();
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            watch.watchers.removeIf(watcher -> watcher.saveWait != null && isOver(watcher.saveWait, shard, now));
            for (Watcher watcher : watch.watchers) {
                if (watcher.saveWait != null && now - watcher.saveWait.sinceNanos > ExpectedNotices.LATE_NANOS) {
                    ask(shard, watch, watcher.stamp);
                }
            }
            if (watch.watchers.isEmpty() && watch.slowStamp == 0) {
                watches.remove(shard);
            }
        }
    }

    private boolean isOver(SaveWait saveWait, int shard, long now) {
        if (saveWait.segment.saveWait() != saveWait || saveWait.segment.death() != null) {
            return true;
        }
        saveWait.segment.waitsFor(shard);
        if (now - saveWait.sinceNanos > Limits.FAULT_TIMEOUT_NANOS) {
            long primary = local.view().shards().primary(shard);
            String where = primary == 0 ? "shard " + shard : local.nameOf(primary);
            saveWait.segment.kill("a write on " + where + " that it depends on is not saved after 4 s");
        }
        return saveWait.segment.death() != null;
    }
}
