package dev.weft.thread.causality;

import dev.weft.thread.api.Application;
import dev.weft.thread.api.Line;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.Exposure;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.LoanedWrite;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ResidentRefusal;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.Out;
import java.util.function.BooleanSupplier;

/**
 * Lets threads go on past releases that are not saved yet, without the outside learning of them. The rules and the
 * argument are in {@code docs/internals/saves.md}.
 *
 * <p>A <em>dependency</em> is a record that is not yet known to be saved. A thread that runs in an object takes on the
 * object's dependencies, and gives the object its own. It carries the records themselves, so a failover loses none that
 * a living thread has seen.
 *
 * <p>Invariant: {@code segment.deps} has every unsaved record that the thread has made, seen or followed, and
 * {@code resident.deps} every one that the body or the monitor may reflect.
 */
public final class Causality {
    private static final long HANDLER_POLL_NANOS = 2 * Limits.MILLI;

    /** How long a thread waits for other threads' lines. */
    private static final long LINES_PATIENCE_NANOS = 1000 * Limits.MILLI;

    private final LocalMember local;
    private final RecordSets sets;
    private final SaveTracker saveTracker;
    private final Application app;
    private final Outbox outbox;

    public Causality(LocalMember local, Application app, RecordSets sets, SaveTracker saveTracker) {
        this.app = app;
        this.outbox = new Outbox(local, sets);
        this.local = local;
        this.sets = sets;
        this.saveTracker = saveTracker;
    }

    // Between members

    /** Writes the records that the head takes to the peer. False if it may leave only once they are {@linkplain #allSaved saved}. */
    public boolean packRecords(ThreadSegment segment, long peer, Out records) {
        if (!segment.linesAreOut()) {
            return false; // nothing on another member would wait for them
        }
        return packRecords(segment.deps(), segment.callChain(), segment.contended() > 0, peer, records);
    }

    /** The same for a thread with those records and that call chain. */
    public boolean packRecords(RecordSet deps, CallChain chain, boolean isContended, long peer, Out records) {
        if (deps.isEmpty()) {
            return sets.pack(deps, 0, peer, records);
        }
        if (!local.isNode(peer)) {
            // A failover does not ask clients what they hold, so a client could bring back a record that was given up.
            return false;
        }
        // A queue that forms during a wait spreads along nested monitors, so their holder does not wait for one to
        // show.
        boolean holdsOthersUp = isContended || chain.holdsSeveral();
        int usual = local.loop.paceNanos() > 0 ? RecordSets.PACED_BOUND : RecordSets.SMALL_BOUND;
        return sets.pack(deps, holdsOthersUp ? RecordSets.LARGE_BOUND : usual, peer, records);
    }

    /** The head has brought these records. They stand for all that it had when it last left this member. */
    public RecordSet arrived(byte[] records) {
        return records.length == 0 ? RecordSet.NONE : sets.arrive(records);
    }

    // Between a thread and an object

    /** A step: done once the frame's thread may go on in it. */
    public boolean mayResume(Frame frame) {
        ThreadSegment segment = frame.segment;
        ResidentObject resident = frame.resident;
        if (!isIndependent(frame)) {
            return exchangeDeps(segment, resident);
        }
        if (segment.activeIn() == resident) {
            resident.addRunningDeps(segment.deps());
        }
        return true;
    }

    /**
     * Whether nothing can have passed between the frame and its object since they last exchanged dependencies, as when
     * a method only hands on another object's result. Every way to read or change the state leaves a mark that ends
     * this.
     */
    public static boolean isIndependent(Frame frame) {
        ResidentObject resident = frame.resident;
        ThreadSegment segment = frame.segment;
        return !(frame.hasRead || frame.keepsPart || frame.isExposing() || frame.touched() != 0)
                && !(resident.isExposed() || resident.loan().isBorrowed() || resident.isDiscarded())
                && !(resident.holder() == segment || makesOrSaves(segment, resident));
    }

    /** A step: done once the segment may run in the object, each having taken on the other's dependencies. */
    public boolean exchangeDeps(ThreadSegment segment, ResidentObject resident) {
        if (resident.isDiscarded() && !resident.refusal().wasDiscardedBy(segment)) {
            segment.kill(ResidentRefusal.whyDiscarded(resident));
            segment.checkAlive();
        }
        Frame frame = segment.frame();
        if (frame != null && frame.isExposing() && frame.resident == resident) {
            markExposed(frame);
        } else if (resident.isExposed() && isPlain(resident)) {
            resident.endExposureIfOver(saveTracker.hasQueueAt(resident));
            if (!resident.isExposed()) {
                segment.endSaveWait();
                saveTracker.exposureEnded(resident);
            }
        }
        if (resident.isExposed() && !mayRunExposed(segment, resident)) {
            return false;
        }
        exchangeDepsOnExit(segment, resident);
        return true;
    }

    private boolean isPlain(ResidentObject resident) {
        Object body = resident.body();
        return body != null && app.lifecycle().keepsPartsToItself(body);
    }

    private void markExposed(Frame frame) {
        frame.beginExposing();
        Exposure exposure = frame.resident.markExposed();
        if (isPlain(frame.resident)) {
            exposure.add(frame);
        }
    }

    private boolean mayRunExposed(ThreadSegment segment, ResidentObject resident) {
        LoanedWrite unstamped = resident.loan().unstamped();
        if (unstamped != null && !unstamped.isStamped(segment)) {
            return false;
        }
        boolean isInside = segment.activeIn() == resident || makesOrSaves(segment, resident);
        if (isInside) {
            exchangeDepsOnExit(segment, resident);
        } else {
            segment.setDeps(seenIn(segment, resident)); // those inside need not wait for a newcomer's records
        }
        if (!saveTracker.mayRunIn(segment, resident, isInside || resident.holder() == segment)) {
            return false;
        }
        outbox.runQuickLines(); // it may read a counter by any way
        return true;
    }

    /**
     * As {@link #exchangeDeps}, for a segment that is on its way out. One that has neither the monitor nor any mark has left
     * nothing in the object, but may yet while it runs.
     */
    public static void exchangeDepsOnExit(ThreadSegment segment, ResidentObject resident) {
        RecordSet both = seenIn(segment, resident);
        segment.setDeps(both);
        if (both != resident.deps()
                && (both.isEmpty()
                        || resident.holder() == segment
                        || makesOrSaves(segment, resident)
                        || resident.touchedBy(segment) != 0)) {
            resident.setDeps(both);
        }
        if (segment.activeIn() == resident) {
            resident.setRunningDeps(both);
        }
    }

    private static boolean makesOrSaves(ThreadSegment segment, ResidentObject resident) {
        return resident.maker() == segment || resident.saver() == segment;
    }

    /** All that the segment may have seen, if it has run in the object since they last exchanged dependencies. */
    public static RecordSet seenIn(ThreadSegment segment, ResidentObject resident) {
        return segment.deps().union(resident.runningDeps()).union(resident.deps());
    }

    // Between a thread and the outside

    /** A step: done once everything that the segment has seen is saved, and its lines are out. */
    public boolean allSaved(ThreadSegment segment) {
        return saveTracker.allSaved(segment);
    }

    /** The frame's code is about to reach outside its object. Waits until all that it has seen is saved. */
    public void expose(Frame frame) {
        ThreadSegment segment = frame.segment;
        try (var _ = local.loop.lock()) {
            markExposed(frame);
            segment.nameJavaThread();
        }
        if (segment.death() != null) {
            segment.death().forgetError();
        }
        // A dead thread's handlers may still speak, but not of what could be lost.
        if (segment.death() == null || !hasNothingOpen(segment, frame.resident)) {
            segment.await(() -> true);
        }
        frame.markExposed();
    }

    /** Waits until all that the frame has seen so far is saved. It takes on no more meanwhile, and exposes nothing. */
    public void awaitSaves(Frame frame) {
        ThreadSegment segment = frame.segment;
        if (segment.isDead() || frame.resident.loan().isBorrowed()) {
            expose(frame);
            return;
        }
        try (var _ = local.loop.lock()) {
            segment.nameJavaThread();
            exchangeDepsOnExit(segment, frame.resident);
        }
        segment.awaitApart(() -> allSaved(segment));
    }

    /**
     * Has the line run once all that the frame has seen is saved. The thread goes on, unless the outbox is full or the frame has
     * reached outside meanwhile.
     */
    public void putOff(Frame frame, Line line) {
        ThreadSegment segment = frame.segment;
        ResidentObject resident = frame.resident;
        segment.await(new BooleanSupplier() {
            private boolean isAdded;

            @Override
            public boolean getAsBoolean() {
                if (isAdded) {
                    return segment.linesAreOut();
                }
                LoanedWrite unstamped = resident.loan().unstamped();
                if (unstamped != null && !unstamped.isStamped(segment)) {
                    return false;
                }
                // Its later lines and steps must follow all that this one does.
                exchangeDepsOnExit(segment, resident);
                outbox.add(segment, segment.deps(), line);
                isAdded = true;
                return !(outbox.isFull() || frame.isExposed()) || segment.linesAreOut();
            }
        });
    }

    /** Waits until every line that any thread has put off so far is out, unless the code of one is held up. */
    public void awaitLines(ThreadSegment segment) {
        long lines;
        try (var _ = local.loop.lock()) {
            outbox.runQuickLines();
            lines = outbox.added();
        }
        long deadline = local.loop.nanoTime() + LINES_PATIENCE_NANOS;
        segment.block(() -> {
            long now = local.loop.nanoTime();
            return outbox.mayPass(lines)
                    || segment.isDead()
                    || now - deadline > 0
                    || segment.wakeAt(now + Limits.MILLI);
        });
        segment.resume();
    }

    /** Comes before the thread reads one of the JDK's counters, once all that it has seen is saved. */
    public void settleCounts() {
        try (var _ = local.loop.lock()) {
            outbox.runQuickLines();
        }
    }

    /** The same as {@link #expose}, for code that a load runs, such as a {@code readObject}. It has no frame, and has seen the stored state. */
    public void exposeLoad(ThreadSegment segment, ResidentObject loading) {
        try (var _ = local.loop.lock()) {
            var _ = loading.markExposed(); // the code may give a part a way to the outside
            segment.setDeps(seenIn(segment, loading));
            if (sets.isSaved(segment.deps()) && !segment.hasLines()) {
                return;
            }
        }
        segment.await(() -> allSaved(segment));
    }

    /**
     * Whether a dead thread's handler can see nothing that could still be lost. In an exposed frame nothing stands between
     * it and the outside, so it waits for the saves, for half of its grace at most.
     */
    public boolean mayRunHandler(ThreadSegment segment) {
        Frame frame = segment.frame();
        if (frame == null || !frame.isExposed()) {
            return true;
        }
        long deadline = local.loop.nanoTime() + Limits.GRACE_NANOS / 2;
        boolean[] safe = {false};
        segment.block(() -> {
            markExposed(frame);
            safe[0] = hasNothingOpen(segment, frame.resident);
            if (safe[0] || local.loop.nanoTime() - deadline > 0 || local.expelled() != null) {
                return true;
            }
            segment.setDeps(seenIn(segment, frame.resident));
            var _ = allSaved(segment); // this starts the save
            local.loop.schedule(HANDLER_POLL_NANOS, segment::wake);
            return false;
        });
        return safe[0];
    }

    private boolean hasNothingOpen(ThreadSegment segment, ResidentObject resident) {
        try (var _ = local.loop.lock()) {
            return resident.loan().unstamped() == null
                    && sets.isSaved(seenIn(segment, resident))
                    && !segment.hasLines();
        }
    }
}
