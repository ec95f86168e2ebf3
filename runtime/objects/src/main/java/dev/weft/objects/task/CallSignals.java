package dev.weft.objects.task;

import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.FrameSaves;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Exchanger;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Has the writes of a running call without the monitor saved once it signals. Whoever reads the object afterwards saves for it. A signal
 * outside the state may reach a thread that reads nothing there, so the call also saves before that. It always does before it
 * <em>sends</em>: by a latch, a queue, a future, a flag or the like. A loop may log, count or take a job in each round, so past the limits
 * below it saves before those only while that takes a small share of its time.
 */
final class CallSignals {
    /** A loop may count in a static or draw an ID in each round, and each save is a pass over the state. */
    private static final int MOST_SAVES_THAT_WAKE_NOBODY = 16;

    /** So may it take from a queue in each. */
    private static final int MOST_SAVES = 64;

    private CallSignals() {}

    /** Before the call signals by that object, or in a way that is not known. */
    static void publishing(Threads threads, Frame call, @Nullable Object via) {
        boolean isHolders = call.isInHold() && !call.tasks().isStranger();
        if (isHolders && !call.resident.frames.anyPublished()) {
            return;
        }
        // Only an exposed call can have anything from outside its object in hand.
        if (via == null || (call.isExposed() && !TaskSignals.isInState(via))) {
            boolean savesOwn = !isHolders && call.hasNewsForSignal() && maySave(call, via);
            if (savesOwn || call.countRelay(MOST_SAVES_THAT_WAKE_NOBODY)) {
                long began = System.nanoTime();
                threads.saveBeforeSignal(savesOwn);
                FrameSaves.timeSignalSave(call, began);
            }
        }
        if (!isHolders) {
            call.markSignalled();
        }
    }

    /** Leaving a private lock saves anyway, so a log line must not split its section. */
    private static boolean maySave(Frame call, @Nullable Object via) {
        boolean wakes = via != null && wakes(via);
        return call.saves().isSending()
                ? wakes || !FrameLocks.mayHoldPrivateLock(call)
                : (wakes || !FrameLocks.mayHoldPrivateLock(call))
                        && (call.countSignal(wakes ? MOST_SAVES : MOST_SAVES_THAT_WAKE_NOBODY)
                                || call.saves().canAffordSignalSave());
    }

    /** A latch that is open has nothing more to tell. */
    static boolean carriesMessages(Object via) {
        return via.getClass() == CountDownLatch.class
                ? ((CountDownLatch) via).getCount() > 0
                : wakes(via) || via instanceof Queue || via instanceof AtomicBoolean || via instanceof AtomicReference;
    }

    static boolean wakes(Object via) {
        return HandedParts.canBeAwaited(via)
                || via instanceof Future
                || via instanceof Phaser
                || via instanceof CyclicBarrier
                || via instanceof Exchanger;
    }
}
