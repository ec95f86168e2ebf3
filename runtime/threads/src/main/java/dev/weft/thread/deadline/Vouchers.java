package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.loop.Attention;
import dev.weft.membership.Timing;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.head.Voucher;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.save.LateChanges;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Renews the {@link Voucher}s of the {@link Visitors}, and holds back those whose time is over.
 *
 * <p>A short call lives on the voucher that it came with. For longer ones a question follows each heartbeat, seconds ahead
 * of need. So a thread waits for its origin only in a fault.
 */
public final class Vouchers {
    /** Less than a new call has, and more than is left a period after a renewal. */
    private static final long RENEW_BELOW_NANOS = 3_300 * Limits.MILLI;

    /** A voucher lapses this much early, so that a tick finds it in time. */
    private static final long MARGIN_NANOS = Limits.TICK_NANOS;

    /** Those that are this close to lapsing go together, which bounds the number of passes. */
    private static final long TOGETHER_NANOS = Limits.TICK_NANOS / 2;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Visitors visitors;
    private final LateChanges lateChanges;

    private final List<ThreadSegment> toAsk = new ArrayList<>();
    private boolean askIsDue;

    /** {@link Attention} is raised while there are any. */
    private final Set<ThreadSegment> lapsed = new HashSet<>();

    private boolean attention;

    /** No voucher has to lapse before this. */
    private long nextLapseNanos;

    public Vouchers(LocalMember local, ThreadSegments segments, Visitors visitors, LateChanges lateChanges) {
        this.local = local;
        this.segments = segments;
        this.visitors = visitors;
        this.lateChanges = lateChanges;
        nextLapseNanos = local.loop.nanoTime();
    }

    public void register(Inbox inbox) {
        inbox.on(Vouched.TAG, (from, in) -> answered(from, Vouched.read(in)));
    }

    /** The head of another member's thread has come with a voucher until that cluster time. */
    void arrived(ThreadSegment segment, long vouchedUntil) {
        long now = local.loop.heldNanos();
        segment.voucher.extend(now + local.membership.nanosUntil(vouchedUntil, now), vouchedUntil);
        review(segment, now);
        renewIfDue(segment, now);
    }

    private void answered(long origin, Vouched answer) {
        long now = local.loop.heldNanos();
        long[] triples = answer.triples();
        for (int i = 0; i < triples.length; i += 3) {
            ThreadSegment segment = segments.get(new ThreadId(origin, triples[i]));
            if (segment != null && segment.death() == null) {
                // The first bound needs no controller's clock. The second is the better one if the question was slow.
                long until = triples[i + 2];
                segment.voucher.extend(answer.askedNanos() + Timing.atLeast(triples[i + 1] * Limits.MILLI), until);
                segment.voucher.extend(now + local.membership.nanosUntil(until, now), until);
                segment.voucher.setAsked(false);
                review(segment, now);
            }
        }
    }

    /**
     * Comes before each step of any thread, and not only at ticks. After a pause of this process, a write that follows
     * from an error could otherwise get in before the failed thread is watched.
     */
    public void expire() {
        long now = local.loop.heldNanos();
        if (now - nextLapseNanos >= 0) {
            reviewAll(now);
        }
    }

    private void reviewAll(long now) {
        nextLapseNanos = now + Limits.FAULT_TIMEOUT_NANOS;
        for (ThreadSegment segment : visitors.living()) {
            review(segment, now);
        }
    }

    private void review(ThreadSegment segment, long now) {
        long left = segment.voucher.nanosLeft(now) - MARGIN_NANOS;
        if (left <= TOGETHER_NANOS) {
            lapse(segment, now);
            return;
        }
        if (now + left - nextLapseNanos < 0) {
            nextLapseNanos = now + left;
        }
        if (segment.voucher.hasLapsed()) {
            segment.voucher.setLapsed(false);
            lateChanges.acquit(segment);
            lapsed.remove(segment);
            updateAttention();
            segment.wake();
        }
    }

    private void lapse(ThreadSegment segment, long now) {
        if (!segment.voucher.hasLapsed()) {
            segment.voucher.setLapsed(true);
            lateChanges.suspect(segment);
            lapsed.add(segment);
            updateAttention();
        }
        renewIfDue(segment, now);
        if (!askIsDue && !toAsk.isEmpty()) {
            askIsDue = true;
            local.loop.execute(this::ask);
        }
    }

    /** The question leaves with the next {@link #ask}. */
    void renewIfDue(ThreadSegment segment, long now) {
        if (segment.voucher.nanosLeft(now) < RENEW_BELOW_NANOS && !segment.voucher.isAsked()) {
            segment.voucher.setAsked(true);
            toAsk.add(segment);
        }
    }

    /** Links lose nothing, so no question is repeated. One about a dead thread gets no answer. */
    void ask() {
        askIsDue = false;
        Map<Long, LongArrayList> byOrigin = new LinkedHashMap<>();
        for (ThreadSegment segment : toAsk) {
            if (!isOver(segment)) {
                long origin = segment.id.origin();
                LongArrayList threads = byOrigin.computeIfAbsent(origin, _ -> new LongArrayList());
                threads.add(segment.id.number());
                if (3 * threads.size() > Heartbeats.MOST_NUMBERS) {
                    byOrigin.remove(origin);
                    send(origin, threads);
                }
            }
        }
        toAsk.clear();
        byOrigin.forEach(this::send);
    }

    private void send(long origin, LongArrayList threads) {
        local.send(origin, Links.Lane.URGENT, new AskVouchers(local.loop.nanoTime(), threads.toLongArray()));
    }

    /** Call at each tick, and when this member is expelled. */
    public void forgetDead() {
        lapsed.removeIf(this::isOver);
        updateAttention();
    }

    private boolean isOver(ThreadSegment segment) {
        return segment.death() != null || segments.get(segment.id) != segment;
    }

    private void updateAttention() {
        if (attention && lapsed.isEmpty()) {
            Attention.lower();
        } else if (!attention && !lapsed.isEmpty()) {
            Attention.raise();
        }
        attention = !lapsed.isEmpty();
    }
}
