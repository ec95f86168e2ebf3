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
            strand.site.saves.unlocked.enterOwn(Objects.requireNonNull(strand.frame));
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
    }

    void exit(Strand strand, Ref ref) {
        if (strand.death != null || strand.footprint.holdsTwice(strand.nameOf(ref))) {
            try (var _ = loop.lock()) {
                strand.popHold(ref);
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
        try {
            runtime.perform(strand, Op.EXIT, ref, Reply.EMPTY);
        } finally {
            try (var _ = loop.lock()) {
                strand.popHold(ref);
            }
        }
    }

    /** Runs an operation for which the strand must hold the monitor. */
    Reply use(Strand strand, Op op, Ref ref, byte[] payload) {
        requireHold(strand, ref);
        return runtime.perform(strand, op, ref, payload);
    }

    private static void requireHold(Strand strand, Ref ref) {
        if (strand.holder(ref) == 0) {
            throw new IllegalMonitorStateException("current thread is not owner");
        }
    }
}
