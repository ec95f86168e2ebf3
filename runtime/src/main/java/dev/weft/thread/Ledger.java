package dev.weft.thread;

import dev.weft.model.Stamp;
import dev.weft.thread.Message.AskSaved;
import dev.weft.thread.Message.TellSaved;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * What this member knows of the fate of records, in any shard. A record is saved, lost, or not yet either, and the
 * first two are for ever. Only the shard's primary decides; others ask it, and remember the answers.
 */
final class Ledger {
    enum Fate {
        SAVED,
        LOST,
        OPEN
    }

    /** A strand of this member, or another member, that waits for a record's fate. */
    private record Watcher(long stamp, @Nullable Strand strand, long member, long sinceNanos)
            implements Comparable<Watcher> {
        @Override
        public int compareTo(Watcher other) {
            return Long.compare(stamp, other.stamp);
        }
    }

    private static final class Watch {
        final PriorityQueue<Watcher> watchers = new PriorityQueue<>();

        /** The question that is out, and who has it; 0 if none is. */
        long askedStamp;

        long askedOf;
    }

    private final Site site;
    private final Int2ObjectLinkedOpenHashMap<Watch> watches = new Int2ObjectLinkedOpenHashMap<>();

    /** For each shard, the highest stamp known to be saved. It speaks for its own term only. */
    private long[] saved = {};

    /** The last saved stamp of terms that are over, by {@link #termKey}. */
    private final Long2LongOpenHashMap cuts = new Long2LongOpenHashMap();

    private final Long2ObjectLinkedOpenHashMap<LongArrayList> questions = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> answers = new Long2ObjectLinkedOpenHashMap<>();
    private boolean flushDue;

    Ledger(Site site) {
        this.site = site;
        cuts.defaultReturnValue(-1);
    }

    Fate fate(int shard, long stamp) {
        int term = Stamp.term(stamp);
        if (Stamp.index(stamp) == 0
                || (shard < saved.length && stamp <= saved[shard] && Stamp.term(saved[shard]) == term)) {
            return Fate.SAVED;
        }
        if (site.serves(shard)) {
            if (stamp <= site.shards().saved(shard, term)) {
                return Fate.SAVED;
            }
            return term < site.shards().term(shard) ? Fate.LOST : Fate.OPEN;
        }
        long cut = cuts.isEmpty() ? -1 : cuts.get(termKey(shard, term));
        return cut < 0 ? Fate.OPEN : stamp <= cut ? Fate.SAVED : Fate.LOST;
    }

    boolean isSaved(int shard, long stamp) {
        return fate(shard, stamp) == Fate.SAVED;
    }

    /** Waits until the record is saved. The thread fails if it is lost, or takes too long. */
    void await(Strand strand, int shard, long stamp) {
        if (stamp == 0) {
            return;
        }
        boolean[] watching = {false};
        strand.await(() -> {
            Fate fate = fate(shard, stamp);
            if (fate == Fate.LOST) {
                site.fence.kill(strand, "a write that it had made or seen was lost with its node before it was saved");
                strand.checkAlive();
            }
            if (fate == Fate.OPEN && !watching[0]) {
                watching[0] = true;
                watch(shard, new Watcher(stamp, strand, 0, site.loop.nanoTime()));
            }
            return fate == Fate.SAVED;
        });
    }

    private void watch(int shard, Watcher watcher) {
        Watch watch = watches.computeIfAbsent(shard, key -> new Watch());
        watch.watchers.add(watcher);
        if (watcher.strand != null) {
            ask(shard, watch, watcher.stamp);
        }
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
                answer(from, shard, stamp);
            } else if (site.view().shards().primary(shard) == site.self) {
                watch(shard, new Watcher(stamp, null, from, 0));
            } // otherwise the asker is about to see the newer view, and will ask again
        }
    }

    private void answer(long member, int shard, long stamp) {
        int term = Stamp.term(stamp);
        boolean over = term < site.shards().term(shard);
        post(answers, member, 2L * shard + (over ? 1 : 0), site.shards().saved(shard, term));
    }

    void told(TellSaved tell) {
        long[] pairs = tell.pairs();
        for (int i = 0; i < pairs.length; i += 2) {
            int shard = (int) (pairs[i] >>> 1);
            if ((pairs[i] & 1) != 0) {
                cuts.put(termKey(shard, Stamp.term(pairs[i + 1])), pairs[i + 1]);
            }
            learn(shard, pairs[i + 1]);
            Watch watch = watches.get(shard);
            if (watch != null && fate(shard, watch.askedStamp) != Fate.OPEN) {
                watch.askedOf = 0;
            }
            advanced(shard);
        }
    }

    private void learn(int shard, long stamp) {
        if (shard >= saved.length) {
            saved = Arrays.copyOf(saved, site.view().shards().count());
        }
        saved[shard] = Math.max(saved[shard], stamp);
    }

    /** More may be known of the shard: wakes or answers whoever waits for it. */
    void advanced(int shard) {
        boolean serves = site.serves(shard);
        if (serves) {
            learn(shard, site.shards().saved(shard, site.shards().term(shard)));
        }
        Watch watch = watches.get(shard);
        while (watch != null && !watch.watchers.isEmpty()) {
            Watcher first = watch.watchers.element();
            if (fate(shard, first.stamp) == Fate.OPEN) {
                if (first.strand != null) {
                    ask(shard, watch, first.stamp);
                }
                return;
            }
            watch.watchers.remove();
            if (first.strand != null) {
                first.strand.wake();
            } else if (serves) {
                answer(first.member, shard, first.stamp);
            }
        }
    }

    /** A question may have gone to a node that has lost the shard since, even if it has it again now. */
    void viewChanged() {
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            if (site.view().shards().primary(shard) != site.self) {
                watch.watchers.removeIf(watcher -> watcher.strand == null);
            }
            watch.askedOf = 0;
            for (Watcher watcher : watch.watchers) {
                if (watcher.strand != null) {
                    ask(shard, watch, watcher.stamp);
                }
            }
        }
    }

    void tick() {
        long now = site.loop.nanoTime();
        for (int shard : watches.keySet().toIntArray()) {
            Watch watch = watches.get(shard);
            for (Watcher watcher : List.copyOf(watch.watchers)) {
                if (watcher.strand != null && now - watcher.sinceNanos > Limits.PATIENCE_NANOS) {
                    watch.watchers.remove(watcher);
                    long primary = site.view().shards().primary(shard);
                    String where = primary == 0 ? "shard " + shard : site.nameOf(primary);
                    site.fence.kill(
                            watcher.strand, "a write that it had made or seen on " + where + " is not saved after 4 s");
                }
            }
            if (watch.watchers.isEmpty()) {
                watches.remove(shard);
            }
        }
    }

    private void post(Long2ObjectLinkedOpenHashMap<LongArrayList> box, long member, long first, long second) {
        LongArrayList pairs = box.computeIfAbsent(member, key -> new LongArrayList());
        pairs.add(first);
        pairs.add(second);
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
