package dev.weft.thread.lifecycle;

import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.LifecycleMessages.AskEnded;
import dev.weft.thread.lifecycle.LifecycleMessages.Ends;
import dev.weft.thread.lifecycle.LifecycleMessages.Joined;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * An origin's <em>witnesses</em> are the nodes that know which of its threads have ended, so that those do not pass for failed once it
 * is gone. They keep no results. This is a node's side of that; {@link EndReports} is the origin's.
 */
final class Witnesses {
    /** Whether a thread has ended without failing. A later word overrules an earlier one. The order is part of the wire format. */
    enum Word {
        UNKNOWN,
        NOT_ENDED,
        ENDED;

        /** The view answers for a node that is gone, with a no. That is {@link #UNKNOWN}. */
        static Word in(Reply reply) {
            return values()[(int) reply.number()];
        }
    }

    static final int TOLD = 2;

    /** Nodes that have joined since the origin was lost may rank ahead of its witnesses. */
    static final int ASKED = 8;

    /** This is for all origins together, and takes a few megabytes. */
    private static final int MOST_BLOCKS = 1 << 15;

    private static final int MOST_ORIGINS = 4_096;

    private final LocalMember local;

    /** The origin that has reported last comes last. */
    private final LinkedHashMap<Long, ThreadNumbers> ended = new LinkedHashMap<>();

    /** Of these origins' reports, none is missing. */
    private final Set<Long> briefedBy = new HashSet<>();

    private int blocks;

    Witnesses(LocalMember local) {
        this.local = local;
    }

    /** The first few of the other nodes, in an order that depends only on the origin. */
    static List<Long> of(long origin, int count, LocalMember local) {
        return local.view().members().stream()
                .filter(member -> member.isNode() && member.incarnation() != origin)
                .map(View.Member::incarnation)
                .sorted(Comparator.comparingLong(node -> HashCommon.murmurHash3(HashCommon.murmurHash3(origin) + node)))
                .limit(count)
                .toList();
    }

    void register(Inbox inbox) {
        inbox.on(Ends.TAG, (from, in) -> told(from, Ends.read(in)));
        inbox.on(AskEnded.TAG, (from, in) -> asked(from, AskEnded.read(in)));
    }

    private void told(long origin, Ends ends) {
        ThreadNumbers numbers = ended.computeIfAbsent(origin, _ -> new ThreadNumbers());
        ended.putLast(origin, numbers);
        if (ends.isAll()) {
            briefedBy.add(origin);
        }
        blocks -= numbers.blocks();
        numbers.addAll(ends.pairs(), ends.forgotten());
        blocks += numbers.blocks();
        while (blocks > MOST_BLOCKS || ended.size() > MOST_ORIGINS) {
            forgetOne();
        }
    }

    /** An origin briefs a witness only once, so those that are gone go first. */
    private void forgetOne() {
        long origin = ended.keySet().stream()
                .filter(local::isGone)
                .findFirst()
                .orElse(ended.firstEntry().getKey());
        briefedBy.remove(origin);
        blocks -= Objects.requireNonNull(ended.remove(origin)).blocks();
    }

    private void asked(long from, AskEnded question) {
        Reply reply = Reply.of(Reply.Kind.DONE, wordOn(question.thread()).ordinal());
        local.send(from, new Joined(question.query(), reply));
    }

    private Word wordOn(ThreadId thread) {
        ThreadNumbers numbers = ended.get(thread.origin());
        if (numbers == null) {
            return Word.UNKNOWN;
        }
        if (numbers.contains(thread.number())) {
            return Word.ENDED;
        }
        return briefedBy.contains(thread.origin()) && !numbers.mayHaveForgotten(thread.number())
                ? Word.NOT_ENDED
                : Word.UNKNOWN;
    }
}
