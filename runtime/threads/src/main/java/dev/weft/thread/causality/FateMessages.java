package dev.weft.thread.causality;

import dev.weft.model.Stamp;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.causality.SaveMessages.AskSaved;
import dev.weft.thread.causality.SaveMessages.TellSaved;
import dev.weft.thread.message.Deps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;

/** Gathers a batch's questions and news about records into at most one message of each kind for each peer. */
final class FateMessages {
    private final LocalMember local;
    private final Fates fates;

    /** For each primary, pairs of a shard and a stamp. */
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> questions = new Long2ObjectLinkedOpenHashMap<>();

    /** For each peer, the terms to tell it of, as {@link Deps#key}s, maybe repeated. */
    private final Long2ObjectLinkedOpenHashMap<LongArrayList> answers = new Long2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<LongArrayList> spareLists = new ArrayDeque<>();
    private final LongArrayList news = new LongArrayList();
    private final Runnable flush = this::flush;

    /** For each shard, the number of the last message that named its newest saved term. */
    private int[] toldIn = {};

    private int messages;
    private boolean flushDue;

    FateMessages(LocalMember local, Fates fates) {
        this.local = local;
        this.fates = fates;
    }

    void ask(long primary, int shard, long stamp) {
        LongArrayList pairs = listFor(questions, primary);
        pairs.add(shard);
        pairs.add(stamp);
    }

    /** Sends the peer what is known, at the end of the batch, of the record's term. */
    void tell(long peer, int shard, long stamp) {
        listFor(answers, peer).add(Deps.key(shard, Stamp.term(stamp)));
    }

    void tell(long peer, Deps records) {
        LongArrayList keys = listFor(answers, peer);
        for (int i = 0; i < records.size(); i++) {
            keys.add(Deps.key(records.shard(i), Stamp.term(records.stamp(i))));
        }
    }

    private LongArrayList listFor(Long2ObjectLinkedOpenHashMap<LongArrayList> lists, long member) {
        if (!flushDue) {
            flushDue = true;
            local.loop.atBatchEnd(flush);
        }
        LongArrayList list = lists.get(member);
        if (list == null) {
            list = spareLists.isEmpty() ? new LongArrayList() : spareLists.pop();
            lists.put(member, list);
        }
        return list;
    }

    private void flush() {
        flushDue = false;
        while (!questions.isEmpty()) {
            long primary = questions.firstLongKey();
            local.send(primary, new AskSaved(questions.removeFirst().toLongArray()));
        }
        while (!answers.isEmpty()) {
            long peer = answers.firstLongKey();
            LongArrayList keys = answers.removeFirst();
            gatherNews(keys);
            if (!news.isEmpty()) {
                local.send(peer, new TellSaved(news.toLongArray()));
            }
            keys.clear();
            spareLists.push(keys);
        }
    }

    /** Fills {@link #news} with the pairs of a {@link TellSaved} about these terms. */
    private void gatherNews(LongArrayList keys) {
        messages++;
        news.clear();
        if (toldIn.length != fates.shards()) {
            toldIn = new int[fates.shards()];
        }
        for (int i = 0; i < keys.size(); i++) {
            int shard = (int) (keys.getLong(i) >>> 32);
            int term = (int) keys.getLong(i);
            if (fates.isNewestSaved(shard, term)) {
                if (toldIn[shard] == messages) {
                    continue;
                }
                toldIn[shard] = messages;
            }
            long cut = fates.cut(shard, term);
            long stamp = cut >= 0 ? cut : fates.highestSaved(shard, term);
            if (stamp != 0) {
                news.add(2L * shard + (cut >= 0 ? 1 : 0));
                news.add(stamp);
            }
        }
    }
}
