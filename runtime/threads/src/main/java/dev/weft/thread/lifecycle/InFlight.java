package dev.weft.thread.lifecycle;

import dev.weft.link.Links;
import dev.weft.membership.View;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.lifecycle.LifecycleMessages.AskCount;
import dev.weft.thread.lifecycle.LifecycleMessages.Counted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * How many of this member's threads are in flight: those that live, less those that each member's last {@link Census} found
 * idle. It asks only while the answer may matter, so a member with few threads sends nothing.
 */
final class InFlight implements Admission.Load {
    private static final int FEW_THREADS = Admission.LEAST_WINDOW / 2;
    private static final long ASK_NANOS = 25 * Limits.MILLI;
    private static final long ASK_NANOS_PER_NODE = Limits.MILLI;

    /** Load alone does not hold an answer up for this long. */
    private static final long SILENT_NANOS = 1_500 * Limits.MILLI;

    /** One member's last answer. */
    private static final class Count {
        Counted last = new Counted(0, 0, false);
        boolean awaited;
        long askedNanos;

        /** How many threads had failed when the last question was asked, and when the one was that has been answered. */
        long failedAtAsking;

        long failedAtAnswered;
    }

    private final LocalMember local;
    private final LongConsumer onSilence;
    private final Map<Long, Count> counts = new HashMap<>();
    private int live;
    private int idle;
    private int overloaded;
    private long failed;

    /** Every member's count leaves out this many of the threads that have failed. Any later one may still be among the idle. */
    private long failedBeforeCounts;

    private int nodes;
    private long startedSinceAsking;
    private long askedNanos;

    /** @param onSilence is given the time whenever the answers of many nodes are found to be overdue */
    InFlight(LocalMember local, LongConsumer onSilence) {
        this.local = local;
        this.onSilence = onSilence;
        askedNanos = local.loop.nanoTime() - ASK_NANOS;
    }

    int live() {
        return live;
    }

    void started() {
        live++;
        startedSinceAsking++;
    }

    /** A fault fails idle threads by the thousand, and their retries must not pass for them. */
    void ended(boolean hasFailed) {
        live--;
        failed += hasFailed ? 1 : 0;
    }

    /** A census of many threads is seldom taken, so an eighth more are assumed to have become idle since. */
    @Override
    public int inFlight() {
        int stillIdle = idle - (int) Math.min(failed - failedBeforeCounts, Math.max(0, idle));
        return live < FEW_THREADS ? live : live - stillIdle - Math.max(0, stillIdle) / 8;
    }

    @Override
    public int nodes() {
        return nodes;
    }

    @Override
    public boolean isAnyOverloaded() {
        return overloaded > 0;
    }

    /** Asks again if many threads seem to be in flight, or if the idle ones may have been replaced. */
    void refresh(long now) {
        if (live < FEW_THREADS
                || (inFlight() < FEW_THREADS && startedSinceAsking < Math.max(FEW_THREADS, live))
                || now - askedNanos < ASK_NANOS + nodes * ASK_NANOS_PER_NODE) {
            return;
        }
        askedNanos = now;
        startedSinceAsking = 0;
        for (long member : List.copyOf(counts.keySet())) {
            if (local.isGone(member)) {
                add(Objects.requireNonNull(counts.remove(member)).last, -1);
            }
        }
        nodes = 0;
        int silent = 0;
        for (View.Member member : local.view().members()) {
            if (member.isNode()) {
                nodes++;
                silent += ask(member.incarnation(), now) ? 0 : 1;
            }
        }
        if (!ask(local.self, now) || Limits.isWidespread(silent, nodes)) {
            onSilence.accept(now);
        }
    }

    /** Returns false if the member's last answer is overdue. */
    private boolean ask(long member, long now) {
        Count count = counts.computeIfAbsent(member, _ -> new Count());
        if (!count.awaited) {
            count.awaited = true;
            count.askedNanos = now;
            count.failedAtAsking = failed;
            local.send(member, Links.Lane.URGENT, new AskCount());
        }
        return now - count.askedNanos <= SILENT_NANOS;
    }

    void counted(long member, Counted answer) {
        Count count = counts.get(member);
        if (count != null) {
            add(count.last, -1);
            add(answer, 1);
            count.last = answer;
            count.awaited = false;
            count.failedAtAnswered = count.failedAtAsking;
            if (failedBeforeCounts != failed) {
                failedBeforeCounts = counts.values().stream()
                        .mapToLong(each -> each.failedAtAnswered)
                        .min()
                        .orElseThrow();
            }
        }
    }

    private void add(Counted answer, int sign) {
        idle += sign * (answer.idle() - answer.ordinaryAway());
        overloaded += answer.overloaded() ? sign : 0;
    }
}
