package dev.weft.thread.call;

import dev.weft.loop.Loop;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.call.Calls.Outgoing;
import dev.weft.thread.call.IncomingCalls.Incoming;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.Trial;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Attempts the next stretch of a frame that an attempt has left unwound, once its call has returned or its wait is over. That spares it a
 * Java thread of its own. If the frame ends, its head goes on among the {@link PassingHeads}.
 *
 * <p>Invariant: a trial changes nothing until it is kept, and is kept only if nothing has woken its segment since it began. The frame's own
 * values stay untouched, so a thread can take over at any time.
 */
public final class Trials {
    /** It is its own job, and stands in the queue where the segment's thread would. */
    private final class Job implements Trial, Loop.Gate, BooleanSupplier {
        final ThreadSegment segment;
        final Frame frame;
        private boolean isHurried;

        /** Null until it has begun. */
        @Nullable
        BriefVisit visit;

        long openedNanos;

        /** How many entries the call chain had for the object's monitor then. */
        int holds;

        Job(ThreadSegment segment, Frame frame) {
            this.segment = segment;
            this.frame = frame;
            isHurried = segment.isHurried();
        }

        @Override
        public boolean hasBegun() {
            return visit != null;
        }

        @Override
        public boolean getAsBoolean() {
            return run(this);
        }

        @Override
        public boolean isUrgent() {
            return segment.isUrgent();
        }

        @Override
        public long interrupter() {
            return segment.interrupter();
        }

        @Override
        public boolean takeHurry() {
            boolean was = isHurried;
            isHurried = false;
            return was;
        }

        @Override
        public boolean tryMount() {
            return true;
        }

        @Override
        public void unmounted() {}
    }

    private final Loop loop;
    private final HeadMoves heads;
    private final Calls calls;
    private final IncomingCalls incoming;
    private final BriefVisits visits;
    private final RestingFrames resting;
    private final PassingHeads passing;
    private final Attaching attaching;
    private final ClassLoader loader;

    public Trials(
            Loop loop,
            HeadMoves heads,
            Calls calls,
            IncomingCalls incoming,
            BriefVisits visits,
            RestingFrames resting,
            PassingHeads passing,
            ClassLoader loader) {
        this.loop = loop;
        this.heads = heads;
        this.calls = calls;
        this.incoming = incoming;
        this.visits = visits;
        this.resting = resting;
        this.passing = passing;
        this.loader = loader;
        attaching = passing.attaching;
    }

    /** See {@code Upcalls.maybeTry}. Another thread may be in the middle of a step in the frame's object, so that is looked at later. */
    public @Nullable Trial maybeTry(ThreadSegment segment, boolean overtakes) {
        Frame frame = Objects.requireNonNull(segment.frame());
        BriefCall brief = isReady(segment, frame) ? ((Incoming) frame.operation()).brief : null;
        if (brief == null || !heads.wouldLetPass(segment) || !brief.isWorthAnAttempt(true) || attaching.isDue()) {
            return null;
        }
        Job job = new Job(segment, frame);
        if (overtakes) {
            loop.newThread(
                            () -> {
                                var _ = run(job);
                            },
                            job)
                    .start();
        } else {
            loop.submit(job, job);
        }
        return job;
    }

    /** Whether the frame can go on, and nothing about its thread needs more than an attempt can show or do. */
    private boolean isReady(ThreadSegment segment, Frame frame) {
        if (!(segment.pendingCall() instanceof Outgoing open)
                || !frame.isUnwound()
                || !(frame.operation() instanceof Incoming call)
                || call.brief == null
                || open.edits != CallEdits.NONE
                || open.thrown != null) {
            return false;
        }
        boolean isOver = open.wait != null
                ? open.resident == frame.resident && open.wait.isOver()
                : open.op == Op.INVOKE
                        && calls.isAnswered(open)
                        && !segment.isInterrupted()
                        && frame.resident.queueLength() == 0;
        // Such an object may be here again in another instance, which is not the frame's.
        boolean mayBeGone =
                frame.resident.isDiscarded() || frame.resident.loan().isBorrowed();
        return isOver && !mayBeGone && segment.runningFrame() == frame && segment.needsOnlyItsHead();
    }

    /** Returns whether the Java thread is as good as new. */
    private boolean run(Job job) {
        Thread own = Visits.beginJob(loader);
        BriefVisit visit;
        try (var _ = loop.lock()) {
            visit = job.segment.trial() == job ? open(job) : null;
        }
        if (visit != null) {
            visit.run();
            Head head;
            try (var _ = loop.lock()) {
                head = close(job, visit);
            }
            if (head != null) {
                passing.runVisits(head);
            }
        }
        return Visits.isAsGoodAsNew(own);
    }

    /** Null if the segment gets a thread instead. */
    private @Nullable BriefVisit open(Job job) {
        ThreadSegment segment = job.segment;
        Frame frame = job.frame;
        BriefVisit visit = segment.frame() == frame && isReady(segment, frame)
                ? maybeOpen(job, (Incoming) frame.operation())
                : null;
        job.visit = visit;
        if (visit == null) {
            segment.requireThread();
        }
        return visit;
    }

    private @Nullable BriefVisit maybeOpen(Job job, Incoming call) {
        ThreadSegment segment = job.segment;
        Frame frame = job.frame;
        ResidentObject resident = frame.resident;
        Outgoing over = (Outgoing) Objects.requireNonNull(segment.pendingCall());
        BriefVisit visit = visits.maybeOpen(
                Objects.requireNonNull(call.brief), resident.ref, resident.shard, Reply.EMPTY, segment.deps(), segment);
        if (visit == null) {
            return null;
        }
        job.openedNanos = loop.heldNanos();
        job.holds = visit.wasHolding || over.wait != null
                ? segment.callChain().entriesOf(segment.monitorName(resident))
                : 0;
        visit.beginWithHolds(job.holds);
        visit.beginAs(
                new Attempt.Resumed(
                        frame,
                        Objects.requireNonNull(frame.code()),
                        frame.path(),
                        frame.callSite(),
                        frame.savedLocals(),
                        over.ref,
                        over.reply == null ? Reply.EMPTY : over.reply.payload(),
                        segment.isInterrupted()),
                call.holds);
        visit.journey = call.journey;
        visit.allow(Journeys.letAttemptLeave(call), true);
        return visit;
    }

    /** Gives the head if its frame has ended, and a visit of its last call is to follow here. */
    private @Nullable Head close(Job job, BriefVisit visit) {
        ThreadSegment segment = job.segment;
        Frame frame = job.frame;
        if (segment.trial() != job) {
            return null;
        }
        boolean mayCount = !attaching.isDue() && heads.letsPass(segment) && isReady(segment, frame);
        if (segment.trial() != job) {
            return null; // it has just been found dead
        }
        visit.deps = segment.deps();
        if (!mayCount || visit.close() == Attempt.Ending.NEEDS_THREAD) {
            segment.requireThread();
            return null;
        }
        segment.trialKept();
        if (!resting.goOn(frame, visit, job.holds, job.openedNanos)) {
            visits.giveBack(visit);
            return null;
        }
        Head head = incoming.unlist((Incoming) frame.operation(), passing);
        return passing.takeOver(head, visit) == null ? null : head;
    }
}
