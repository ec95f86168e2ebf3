package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import java.util.Objects;

/** A thread's side of a {@code synchronized} block: counts re-entries, and asks {@link Monitors} on the owner for the rest. */
final class Holds {
    private final Loop loop;
    private final Calls calls;
    private final Monitors monitors;
    private final UnlockedWrites unlocked;

    Holds(Loop loop, Calls calls, Monitors monitors, UnlockedWrites unlocked) {
        this.loop = loop;
        this.calls = calls;
        this.monitors = monitors;
        this.unlocked = unlocked;
    }

    void enter(Strand strand, Ref ref) {
        long holder = strand.holder(ref);
        if (holder != 0) {
            try (var _ = loop.lock()) {
                strand.checkAlive();
                strand.footprint.push(holder, strand.nameOf(ref));
                return;
            }
        }
        if (strand.innermost(ref) != null) {
            Frame frame = Objects.requireNonNull(strand.frame);
            enterOwn(frame);
            Meters.entered(frame);
            return;
        }
        try {
            calls.perform(strand, Op.ENTER, ref, Reply.EMPTY);
        } catch (ThreadFailedError e) {
            try (var _ = loop.lock()) {
                strand.popHold(ref); // it may have died with the monitor, waiting to go on; no exit will follow
            }
            throw e;
        }
        if (strand.holder(ref) != strand.site.self) {
            RemoteHold.begin(strand, ref);
        }
    }

    /** Takes the monitor of the frame's own object. A refused release must not undo what the frame wrote before. */
    private void enterOwn(Frame frame) {
        try {
            unlocked.calling(frame.strand);
            monitors.enter(frame.strand, frame.cell);
        } finally {
            unlocked.resumed(frame.strand);
        }
    }

    void exit(Strand strand, Ref ref) {
        if (strand.death != null || strand.footprint.holdsTwice(strand.nameOf(ref))) {
            try (var _ = loop.lock()) {
                strand.popHold(ref);
                if (strand.death != null && strand.holder(ref) == 0) {
                    RemoteHold.end(strand, ref, TaskGroup.State.UNDONE, true);
                }
                strand.checkAlive();
                return;
            }
        }
        requireHold(strand, ref);
        Cell own = strand.innermost(ref);
        if (own != null) {
            try {
                monitors.exit(strand, own);
            } finally {
                unlocked.released(strand);
                strand.resume();
            }
            return;
        }
        try {
            unlocked.calling(strand);
        } finally {
            exitElsewhere(strand, ref); // even if that save is refused
        }
    }

    private void exitElsewhere(Strand strand, Ref ref) {
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            calls.perform(strand, Op.EXIT, ref, Reply.EMPTY);
            outcome = TaskGroup.State.RELEASED;
        } finally {
            RemoteHold.end(strand, ref, outcome, true);
            try (var _ = loop.lock()) {
                strand.popHold(ref);
            }
        }
    }

    /** A notify in the object's own code needs no route, and without a waiter it changes nothing. */
    void signal(Strand strand, Ref ref, boolean all) {
        requireHold(strand, ref);
        Cell own = strand.innermost(ref);
        if (own == null || own.holder != strand) {
            calls.perform(strand, all ? Op.NOTIFY_ALL : Op.NOTIFY, ref, Reply.EMPTY);
        } else if (own.hasWaiters()) { // read without the lock, since only a holder can become a waiter
            strand.await(() -> monitors.signal(own, all));
        } else {
            strand.checkAlive();
        }
    }

    /** Runs an operation for which the strand must hold the monitor. */
    Reply use(Strand strand, Op op, Ref ref, byte[] payload) {
        requireHold(strand, ref);
        if (op != Op.WAIT || strand.monitors.remoteHolds == null) {
            return calls.perform(strand, op, ref, payload);
        }
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            Reply interrupted = calls.perform(strand, op, ref, payload);
            // An interrupt that came first has kept it from releasing. The owner tells by the token.
            outcome = interrupted.yes() ? TaskGroup.State.OPEN : TaskGroup.State.RELEASED;
            return interrupted;
        } finally {
            RemoteHold.end(strand, ref, outcome, false);
        }
    }

    private static void requireHold(Strand strand, Ref ref) {
        if (strand.holder(ref) == 0) {
            throw new IllegalMonitorStateException("current thread is not owner");
        }
    }
}
