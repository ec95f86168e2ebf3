package dev.weft.thread.call;

import dev.weft.RefusedError;
import dev.weft.thread.api.Application;
import dev.weft.thread.causality.Causality;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.save.UnlockedWrites;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.KeptHold;
import dev.weft.thread.state.ResidentBody;
import dev.weft.thread.state.ResidentEntrants;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a thread into an object on its owner. That has up to three parts: the body is loaded or constructed if it is
 * not in the heap, the monitor is taken if the method is synchronized, and a frame is made.
 */
public final class Entries {
    /** The object has not been made, or has been deleted. */
    static final class Absent extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** The object has gone home while the thread queued, or is about to. Nothing has been done, and the operation must find it again. */
    static final class Gone extends RuntimeException {
        private static final long serialVersionUID = 1;

        Gone() {
            super(null, null, false, false);
        }
    }

    /**
     * What an entry needs next. A constructor or a hook may take the monitor. So the body comes first while the monitor is
     * free, and while it is held, making the body is left to its holder.
     *
     * <pre>
     * BODY -> MONITOR -> FRAME -> INSIDE    A call without the monitor skips MONITOR.
     *         MONITOR -> SAVE -> FRAME      Other calls are in the object; see {@link UnlockedWrites#holding}.
     * </pre>
     */
    private enum Stage {
        BODY,
        MONITOR,
        SAVE,
        FRAME,
        INSIDE
    }

    /**
     * One thread's way into an object. As a step, it goes as far as it can under one hold of the lock, which is all the
     * way if the body is in the heap and nobody else is there. It is also done when the thread has work to do first.
     */
    private final class Entry implements BooleanSupplier {
        private final ThreadSegment segment;
        private final ResidentObject resident;
        private final boolean locks;
        private final boolean makesFrame;

        /** Whether the thread throws {@link Absent} rather than construct the object. */
        private final boolean mustExist;

        private Stage stage = Stage.BODY;

        /** The thread has become the object's maker, and must load or construct the body before it goes on. */
        private boolean makesBody;

        /** Null until it matters, and then the thread must ask the application, without the lock. */
        private @Nullable Boolean makingMayLock;

        private boolean asksClass;
        private boolean hasQueued;

        /** The maker whose unfinished body the thread has been let into. */
        private @Nullable ThreadSegment letInBy;

        /** A body that the thread has {@linkplain BodyMaker#maybeLoadAhead loaded ahead}, and the state that it has. */
        private @Nullable Object loaded;

        private byte @Nullable [] loadedState;

        private Entry(
                ThreadSegment segment, ResidentObject resident, boolean locks, boolean makesFrame, boolean mustExist) {
            this.segment = segment;
            this.resident = resident;
            this.locks = locks;
            this.makesFrame = makesFrame;
            this.mustExist = mustExist;
        }

        /** Whether the thread has taken the monitor, and must leave it, even if its entry has thrown since. */
        boolean holds() {
            return locks && (stage == Stage.FRAME || stage == Stage.INSIDE);
        }

        @Override
        public boolean getAsBoolean() {
            if (stage != Stage.MONITOR && !causality.exchangeDeps(segment, resident)) {
                return false;
            }
            if (stage == Stage.BODY) {
                if (locks) {
                    monitors.checkSignals(segment, resident); // a cancelled entry runs no constructor either
                }
                boolean queuesFirst = locks && resident.maker() == null && resident.holder() != null;
                if (!queuesFirst && !hasBody()) {
                    return makesBody || asksClass;
                }
                bodyWaits.end(segment);
                stage = locks ? Stage.MONITOR : Stage.FRAME;
            }
            if (stage == Stage.MONITOR) {
                if (resident.loan().hasLeft() || (hasQueued && stepsBack())) {
                    throw new Gone();
                }
                if (!monitors.hold(segment, resident)) {
                    hasQueued |= segment.awaitedMonitor() != null;
                    return false;
                }
                stage = unlocked.mayHaveCalls(segment, resident) ? Stage.SAVE : Stage.FRAME;
            }
            if (stage == Stage.FRAME) {
                if (!hasBody()) {
                    return makesBody || asksClass; // it was deleted or given up while the thread queued
                }
                bodyWaits.end(segment);
                if (makesFrame) {
                    TaskGroup.refuseIfUndone(resident.ref);
                    resident.push(segment);
                }
                stage = Stage.INSIDE;
            }
            return true;
        }

        /** A queue that never ends would keep a borrowed object here. So while that is closed, each gives up its turn and starts again. */
        private boolean stepsBack() {
            return resident.loan().isBorrowed()
                    && resident.holder() == segment
                    && MovedFrames.canStartAgain(segment, resident)
                    && resident.loan().isClosedAtGrant();
        }

        /** If there is none to use, the thread becomes its maker, or else waits for that. */
        private boolean hasBody() {
            if (KeptHold.keepsOut(resident, segment)) {
                return segment.sleepBehind(resident);
            }
            ThreadSegment maker = resident.maker();
            if (maker == null) {
                return resident.body() != null || beginMaking();
            }
            if (maker == segment && resident.body() == null) {
                throw new RefusedError(
                        resident.ref + " was called before the constructor of its superclass had begun.");
            }
            boolean mayEnter =
                    maker == segment || maker == letInBy || resident.entrants().helpsToMake();
            if (!mayEnter && bodyWaits.closesCycle(segment, resident) && hasUsableBody()) {
                mayEnter = true;
                letInBy = maker;
                ResidentEntrants.markLetIn(resident);
            }
            return (mayEnter && resident.body() != null) || resident.sleep(segment);
        }

        private boolean hasUsableBody() {
            return resident.body() != null && resident.making() != ResidentBody.Making.DELETING;
        }

        /** True only if it had the body ready. Otherwise the thread has work to do, or waits. */
        private boolean beginMaking() {
            if (resident.holder() != null && resident.holder() != segment && !mayMakeBesideHolder()) {
                return !asksClass && resident.sleep(segment);
            }
            if (mustExist && !resident.exists()) {
                throw new Absent();
            }
            bodyWaits.end(segment);
            resident.beginMaking(
                    segment, resident.exists() ? ResidentBody.Making.LOADING : ResidentBody.Making.CONSTRUCTING);
            if (loaded != null && loadedState == resident.state() && resident.exists() && resident.kept() == null) {
                bodies.finish(resident, loaded);
                resident.endMaking();
            } else {
                makesBody = true;
            }
            loaded = null;
            return !makesBody;
        }

        /** The holder may be waiting for its tasks. */
        private boolean mayMakeBesideHolder() {
            ThreadSegment holder = Objects.requireNonNull(resident.holder());
            boolean isUndoing = resident.isDeletedInHold() && (holder.death() != null || resident.holdIsVoid());
            boolean isHoldersTask = TaskGroup.joinedIn(resident) != null || TaskGroup.starterIn(resident) != null;
            if (!isUndoing && (isHoldersTask || Boolean.FALSE.equals(makingMayLock))) {
                return true;
            }
            asksClass = makingMayLock == null;
            return !asksClass && bodyWaits.closesCycle(segment, resident) && !isUndoing;
        }
    }

    private final Application app;
    private final Causality causality;
    private final Monitors monitors;
    private final UnlockedWrites unlocked;
    private final BodyMaker bodies;
    private final BodyWaits bodyWaits;

    public Entries(
            Application app,
            Causality causality,
            Monitors monitors,
            UnlockedWrites unlocked,
            BodyMaker bodies,
            BodyWaits bodyWaits) {
        this.app = app;
        this.bodyWaits = bodyWaits;
        this.causality = causality;
        this.monitors = monitors;
        this.unlocked = unlocked;
        this.bodies = bodies;
    }

    /** Gives the call its frame. Even if this throws, the call says whether it has a frame to end and a monitor to leave. */
    Frame begin(Route call, boolean isSynchronized) {
        ThreadSegment segment = call.segment;
        ResidentObject resident = Objects.requireNonNull(call.resident);
        boolean locks = isSynchronized && resident.holder() != segment;
        Entry entry = new Entry(segment, resident, locks, true, call.op == InvocationOps.INVOKE_EXISTING);
        try {
            pass(entry);
        } finally {
            call.holds = entry.holds();
        }
        call.frame = segment.frame();
        return entered(segment);
    }

    /** Makes a new frame without the monitor, which the thread must {@linkplain Frames#end end}. */
    Frame begin(ThreadSegment segment, ResidentObject resident) {
        pass(new Entry(segment, resident, false, true, false));
        return entered(segment);
    }

    /** Takes the monitor for a block that runs elsewhere. */
    void lock(ThreadSegment segment, ResidentObject resident) {
        Entry entry = new Entry(segment, resident, true, false, false);
        try {
            pass(entry);
        } catch (Throwable e) {
            if (entry.holds()) {
                monitors.exit(segment, resident);
            }
            throw e;
        }
    }

    /** Loads or constructs the body, if it is not in the heap. */
    void requireBody(ThreadSegment segment, ResidentObject resident) {
        pass(new Entry(segment, resident, false, false, false));
    }

    private Frame entered(ThreadSegment segment) {
        Frame frame = Objects.requireNonNull(segment.frame());
        unlocked.entered(frame);
        return frame;
    }

    /** It looks at the object without the lock, so its step decides whether the body is needed. */
    private void loadAhead(Entry entry) {
        ResidentObject resident = entry.resident;
        byte[] state = resident.state();
        if (state == null || resident.maker() != null || resident.holder() != null) {
            return;
        }
        try {
            entry.loaded = bodies.maybeLoadAhead(entry.segment, resident, state);
            entry.loadedState = state;
        } catch (BodyMaker.Thrown e) {
            var _ = exists(entry.segment, resident); // the error tells of the state
            throw e;
        }
    }

    private void pass(Entry entry) {
        if (entry.resident.body() == null) {
            loadAhead(entry);
        }
        while (entry.stage != Stage.INSIDE) {
            try {
                entry.segment.await(entry);
                if (entry.stage == Stage.SAVE) {
                    unlocked.holding(entry.segment, entry.resident);
                    entry.stage = Stage.FRAME;
                }
            } catch (Throwable e) {
                try (var _ = entry.segment.loop().lock()) {
                    bodyWaits.end(entry.segment);
                }
                if (entry.stage == Stage.MONITOR || entry.stage == Stage.SAVE) {
                    monitors.giveUp(entry.segment, entry.resident);
                }
                throw e;
            }
            if (entry.asksClass) {
                entry.asksClass = false;
                entry.makingMayLock = app.lifecycle().mayLockWhenMade(entry.resident.ref);
            }
            if (entry.makesBody) {
                entry.makesBody = false;
                bodies.make(entry.segment, entry.resident);
            }
        }
    }

    /** Whether the object exists. The thread takes on the records that the answer rests on. */
    boolean exists(ThreadSegment segment, ResidentObject resident) {
        boolean[] exists = {false};
        segment.await(() -> {
            exists[0] = resident.existsFor(segment);
            return causality.exchangeDeps(segment, resident);
        });
        return exists[0];
    }
}
