package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import java.util.Objects;

/** A thread's side of a {@code synchronized} block: counts re-entries, and asks {@link Monitors} on the owner for the rest. */
final class Holds {
    private final ThreadRuntime runtime;
    private final Loop loop;

    Holds(ThreadRuntime runtime, Loop loop) {
        this.runtime = runtime;
        this.loop = loop;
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
            strand.site.saves.unlocked.enterOwn(frame);
            Meters.entered(frame);
            return;
        }
        try {
            runtime.perform(strand, Op.ENTER, ref, Reply.EMPTY);
        } catch (ThreadFailedError e) {
            try (var _ = loop.lock()) {
                strand.popHold(ref); // it may have died with the monitor, waiting to go on; no exit will follow
            }
            throw e;
        }
        if (strand.holder(ref) != strand.site.self) {
            strand.remoteHolds = new RemoteHold(ref, strand);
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
                strand.site.monitors.exit(strand, own);
            } finally {
                strand.site.saves.unlocked.released(strand);
                strand.resume();
            }
            return;
        }
        try {
            strand.site.saves.unlocked.calling(strand);
        } finally {
            exitElsewhere(strand, ref); // even if that save is refused
        }
    }

    private void exitElsewhere(Strand strand, Ref ref) {
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            runtime.perform(strand, Op.EXIT, ref, Reply.EMPTY);
            outcome = TaskGroup.State.RELEASED;
        } finally {
            RemoteHold.end(strand, ref, outcome, true);
            try (var _ = loop.lock()) {
                strand.popHold(ref);
            }
        }
    }

    /** Runs an operation for which the strand must hold the monitor. */
    Reply use(Strand strand, Op op, Ref ref, byte[] payload) {
        requireHold(strand, ref);
        if (op != Op.WAIT || strand.remoteHolds == null) {
            return runtime.perform(strand, op, ref, payload);
        }
        TaskGroup.State outcome = TaskGroup.State.UNDONE;
        try {
            Reply interrupted = runtime.perform(strand, op, ref, payload);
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
