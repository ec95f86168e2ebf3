package dev.weft.thread.deadline;

import dev.weft.link.Links;
import dev.weft.loop.Attention;
import dev.weft.membership.Timing;
import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.save.LateChanges;
import dev.weft.thread.state.Blanket;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.StreamWorkers;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Renews the vouchers of other members' threads, and holds back those whose time is over.
 *
 * <p>A short call lives on the voucher that it came with. For longer ones a question follows each heartbeat, seconds ahead
 * of need. So a thread waits for its origin only in a fault. Threads at rest share their origin's {@link Blanket}, and
 * go back to their own vouchers if that runs out. A {@linkplain ThreadSegment#isDormant dormant} segment is looked at only when it
 * wakes, so a slow origin costs nothing for each of those.
 */
public final class Vouchers {
    /** Less than a new call has, and at least what is left a period after a renewal. */
    private static final long RENEW_BELOW_NANOS = 3_000 * Limits.MILLI;

    /** A head that arrives with less cannot wait for the next scan. */
    private static final long RENEW_AT_ONCE_BELOW_NANOS = 1_500 * Limits.MILLI;

    /** A voucher lapses this much early, so that a tick finds it in time. */
    private static final long MARGIN_NANOS = Limits.TICK_NANOS;

    /** Those that are this close to lapsing go together, which bounds the number of passes. */
    private static final long TOGETHER_NANOS = Limits.TICK_NANOS / 2;

    /** Vouchers with less than this left are kept apart. So all are gone through at most this often. */
    private static final long NEAR_NANOS = 1_000 * Limits.MILLI;

    /** A call is let out of the lobby only with this much left. */
    private static final long ENOUGH_TO_BEGIN_NANOS = 400 * Limits.MILLI;

    /** The lapsed are swept at this many for each tick. */
    private static final int SWEPT_PER_TICK = 512;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final LateChanges lateChanges;

    private final List<ThreadSegment> toAsk = new ArrayList<>();
    private boolean askIsDue;

    /** By origin. */
    private final Long2ObjectLinkedOpenHashMap<Blanket> blankets = new Long2ObjectLinkedOpenHashMap<>();

    private boolean blanketsAreDue;
    private boolean headUncovered;

    /** {@link Attention} is raised while there are any. */
    private final Set<ThreadSegment> lapsed = new HashSet<>();

    private int ticksSinceSweep;

    /** This member's own threads that are held back, since they are bound to one of those; see {@link StreamWorkers}. */
    private final Set<ThreadSegment> heldWorkers = new HashSet<>();

    private final Attention.Fault attention = new Attention.Fault();

    /** No voucher has to lapse before this. */
    private long nextLapseNanos;

    private Set<ThreadSegment> near = new LinkedHashSet<>();

    /** None but those, and the blankets, has to lapse before this. It is never before {@link #nextLapseNanos}. */
    private long laterLapseNanos;

    public Vouchers(LocalMember local, ThreadSegments segments, LateChanges lateChanges) {
        this.local = local;
        this.segments = segments;
        this.lateChanges = lateChanges;
        nextLapseNanos = local.loop.nanoTime();
        laterLapseNanos = nextLapseNanos;
    }

    public void register(Inbox inbox) {
        inbox.on(Vouched.TAG, (from, in) -> answered(from, Vouched.read(in)));
        inbox.on(Covered.TAG, (from, in) -> covered(from, Covered.read(in)));
    }

    /** The head of another member's thread has come with a voucher until that cluster time. */
    void arrived(ThreadSegment segment, long vouchedUntil, long binding) {
        if (binding != segment.binding()) {
            segment.arrivesWithBinding(binding, local.loop.nanoTime());
        }
        long now = local.loop.heldNanos();
        segment.extendVoucher(now + local.membership.nanosUntil(vouchedUntil, now), vouchedUntil);
        review(segment, now);
        if (segment.voucherNanosLeft(now) < RENEW_AT_ONCE_BELOW_NANOS) {
            renew(segment);
        }
    }

    /** A step for a head that has no segment: whether its voucher lasts so long that nobody need watch or renew it. */
    boolean letPass(long vouchedUntil, long now) {
        expire();
        return local.membership.nanosUntil(vouchedUntil, now) >= RENEW_AT_ONCE_BELOW_NANOS;
    }

    /** The same for a segment whose frame is attempted. As a step it must follow {@link #expire}. */
    static boolean lastsLong(ThreadSegment segment, long now) {
        return !segment.hasVoucherLapsed() && segment.coveredNanosLeft(now) >= RENEW_AT_ONCE_BELOW_NANOS;
    }

    private void answered(long origin, Vouched answer) {
        long now = local.loop.heldNanos();
        long[] triples = answer.triples();
        for (int i = 0; i < triples.length; i += 3) {
            ThreadSegment segment = segments.get(new ThreadId(origin, triples[i]));
            if (segment != null && segment.death() == null) {
                if (!segment.wasBoundSince(answer.askedNanos())) {
                    // The first bound needs no controller's clock. The second is better if the question was slow.
                    long until = triples[i + 2];
                    segment.extendVoucher(answer.askedNanos() + Timing.atLeast(triples[i + 1] * Limits.MILLI), until);
                    segment.extendVoucher(now + local.membership.nanosUntil(until, now), until);
                }
                segment.setVoucherAsked(false);
                review(segment, now);
            }
        }
    }

    private void covered(long origin, Covered message) {
        long now = local.loop.heldNanos();
        List<ThreadSegment> atRest = applyChanges(origin, message.changes());
        Blanket blanket = blankets.computeIfAbsent(origin, (long _) -> new Blanket(now));
        if (message.millis() > 0) {
            blanket.extend(message.askedNanos() + Timing.atLeast(message.millis() * Limits.MILLI), message.until());
        }
        blanket.extend(now + local.membership.nanosUntil(message.until(), now), message.until());
        if (runsOn(blanket.nanosLeft(now), now)) {
            for (ThreadSegment segment : atRest) {
                blanket.passTo(segment);
                review(segment, now);
                segments.active.cover(segment, blanket);
            }
        }
    }

    /** Uncovers the woken threads, which must not get the new blanket's time. Returns the segments to cover. */
    private List<ThreadSegment> applyChanges(long origin, long[] changes) {
        List<ThreadSegment> atRest = new ArrayList<>(changes.length);
        LongSet woken = new LongOpenHashSet(0);
        for (int i = changes.length - 1; i >= 0; i--) { // a thread's last change counts
            long thread = DeadlineMessages.threadOf(changes[i]);
            ThreadSegment segment = segments.get(new ThreadId(origin, thread));
            if (segment == null || segment.death() != null) {
                continue;
            }
            if (!DeadlineMessages.isAtRest(changes[i])) {
                woken.add(thread);
                uncover(segment);
            } else if (!woken.contains(thread) && mayRest(segment)) {
                atRest.add(segment);
            }
        }
        return atRest;
    }

    /** No origin puts a bound worker to rest, so such news is of an earlier call. */
    private static boolean mayRest(ThreadSegment segment) {
        return segment.binding() == 0 && (!segment.hasHead() || segment.isReported());
    }

    private void uncover(ThreadSegment segment) {
        headUncovered |= !segment.isActive() && segment.hasHead();
        if (!segment.hasHead() && segment.isDormant()) {
            segments.active.leaveOut(segment); // the head brings it back
        } else {
            segments.active.add(segment);
        }
    }

    /** Whether a head has been uncovered since the last call. Its origin may no longer count its report. */
    boolean takeHeadUncovered() {
        boolean any = headUncovered;
        headUncovered = false;
        return any;
    }

    /** Has the next {@link #ask} renew the blankets, and returns their origins. */
    LongSet renewBlankets() {
        blankets.values().removeIf(blanket -> !blanket.isInUse());
        blanketsAreDue = true;
        return blankets.keySet();
    }

    /**
     * Comes before each step of any thread, and not only at ticks. After a pause of this process, a write that follows
     * from an error could otherwise get in before the failed thread is watched.
     */
    public void expire() {
        long now = local.loop.heldNanos();
        if (now - nextLapseNanos >= 0) {
            reviewDue(now);
        }
    }

    /** A waiter is about to go on, on its own Java thread. */
    public void woke(ThreadSegment segment) {
        long now = local.loop.heldNanos();
        segments.active.watchIfLeftOut(segment);
        Blanket blanket = segment.blanket();
        if (blanket == null || !runsOn(blanket.nanosLeft(now), now)) {
            uncover(segment);
            review(segment, now);
        }
    }

    private void reviewDue(long now) {
        Collection<ThreadSegment> due = near;
        near = new LinkedHashSet<>();
        if (now - laterLapseNanos >= 0) {
            laterLapseNanos = now + Limits.FAULT_TIMEOUT_NANOS;
            due = segments.active.copy();
        }
        nextLapseNanos = laterLapseNanos;
        boolean anyHasLapsed = false;
        for (Blanket blanket : blankets.values()) {
            anyHasLapsed |= !runsOn(blanket.nanosLeft(now), now) && blanket.takeLapse();
        }
        for (ThreadSegment segment : anyHasLapsed ? segments.active.watchful() : List.<ThreadSegment>of()) {
            Blanket blanket = segment.blanket();
            if (blanket != null && !runsOn(blanket.nanosLeft(now), now)) {
                uncover(segment);
                due.add(segment);
            }
        }
        for (ThreadSegment segment : due) {
            if (segment.lifetime() == null && segment.isActive()) {
                review(segment, now);
            }
        }
    }

    /** Whether a voucher with that much time left need not lapse yet. If so, it is looked at again in time. */
    private boolean runsOn(long nanosLeft, long now) {
        long left = nanosLeft - MARGIN_NANOS;
        if (left > TOGETHER_NANOS && now + left - nextLapseNanos < 0) {
            nextLapseNanos = now + left;
        }
        return left > TOGETHER_NANOS;
    }

    /**
     * Whether the segment could still make a change that stays. It could if it has the head, or a frame outside its object's
     * monitor, whose handlers no undoing covers, or a parallel stream. The others need no voucher until the head is back.
     */
    private static boolean needsVoucher(ThreadSegment segment) {
        if (segment.hasHead() || segment.isDormant()) {
            return segment.hasHead();
        }
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (frame.resident.holder() != segment || StreamWorkers.anyOf(frame)) {
                return true;
            }
        }
        return false;
    }

    private void review(ThreadSegment segment, long now) {
        long left = segment.voucherNanosLeft(now) - MARGIN_NANOS;
        if (left <= TOGETHER_NANOS) {
            if (segment.isActive() && !segment.isDormant() && needsVoucher(segment)) {
                lapse(segment);
            }
            return;
        }
        if (left >= NEAR_NANOS) {
            laterLapseNanos = earlier(laterLapseNanos, now + left);
            nextLapseNanos = earlier(nextLapseNanos, now + left);
        } else if (!segment.isDormant()) {
            near.add(segment);
            nextLapseNanos = earlier(nextLapseNanos, now + left);
        }
        if (segment.hasVoucherLapsed()) {
            letGo(segment);
        }
    }

    private static long earlier(long nanos, long otherNanos) {
        return otherNanos - nanos < 0 ? otherNanos : nanos;
    }

    private void letGo(ThreadSegment segment) {
        segment.setVoucherLapsed(false);
        lateChanges.acquit(segment);
        lapsed.remove(segment);
        updateAttention();
        if (segment.takeAwaitsVoucher()) {
            segment.wake();
        }
        StreamWorkers.boundTo(segment).forEach(this::reviewWorker);
    }

    private void reviewWorker(ThreadSegment worker) {
        if (StreamWorkers.leadersOf(worker).stream().noneMatch(leader -> leader.hasVoucherLapsed())
                && heldWorkers.remove(worker)
                && !isOver(worker)) {
            letGo(worker);
        }
    }

    private void holdBack(ThreadSegment segment) {
        if (!segment.hasVoucherLapsed()) {
            segment.setVoucherLapsed(true);
            lateChanges.suspect(segment);
            lapsed.add(segment);
            updateAttention();
            for (ThreadSegment worker : StreamWorkers.boundTo(segment)) {
                heldWorkers.add(worker);
                holdBack(worker);
            }
        }
    }

    private void lapse(ThreadSegment segment) {
        holdBack(segment);
        renewAtOnce(segment);
    }

    /** Whether a call in the lobby is vouched for long enough to begin. If not, its origin is asked. */
    public boolean lastsOrRenew(ThreadSegment segment) {
        boolean lasts = segment.coveredNanosLeft(local.loop.heldNanos()) > ENOUGH_TO_BEGIN_NANOS;
        if (!lasts) {
            renewAtOnce(segment);
        }
        return lasts;
    }

    private void renewAtOnce(ThreadSegment segment) {
        renew(segment);
        if (!askIsDue && !toAsk.isEmpty()) {
            askIsDue = true;
            local.loop.execute(this::ask);
        }
    }

    /** Call for each active segment of another member's thread once a period. */
    void examine(ThreadSegment segment, long now) {
        if (segment.voucherNanosLeft(now) < RENEW_BELOW_NANOS && needsVoucher(segment) && !segment.isInLobby()) {
            renew(segment);
        }
    }

    /** The head leaves in a call. A scan may never meet a head that keeps moving, so its caller renews for it. */
    void calling(ThreadSegment segment) {
        if (segment.voucherNanosLeft(local.loop.heldNanos()) < RENEW_BELOW_NANOS) {
            renew(segment);
        }
    }

    /** The question leaves with the next {@link #ask}. */
    private void renew(ThreadSegment segment) {
        if (!segment.isVoucherAsked()) {
            segment.setVoucherAsked(true);
            toAsk.add(segment);
        }
    }

    /** Links lose nothing, so no question is repeated. One about a dead thread gets no answer. */
    void ask() {
        askIsDue = false;
        Map<Long, LongArrayList> byOrigin = new LinkedHashMap<>();
        if (blanketsAreDue) {
            blanketsAreDue = false;
            blankets.keySet().forEach((long origin) -> byOrigin.put(origin, new LongArrayList()));
        }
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
        List.copyOf(heldWorkers).forEach(this::reviewWorker);
        if (++ticksSinceSweep > lapsed.size() / SWEPT_PER_TICK || local.expelled() != null || segments.isEmpty()) {
            ticksSinceSweep = 0;
            lapsed.removeIf(this::isOver);
        }
        updateAttention();
    }

    private boolean isOver(ThreadSegment segment) {
        return segment.death() != null || !segments.has(segment);
    }

    private void updateAttention() {
        attention.set(!lapsed.isEmpty());
    }
}
