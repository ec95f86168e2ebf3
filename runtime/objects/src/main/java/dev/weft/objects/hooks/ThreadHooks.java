package dev.weft.objects.hooks;

import dev.weft.loop.Attention;
import dev.weft.objects.BorrowingCall;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Constructions;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.task.TaskSignals;
import dev.weft.thread.ThreadPolls;
import dev.weft.thread.jvm.FrameMemo;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.lending.LockWatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What woven code calls where its thread may be stopped, may block, or may be seen from outside. */
public final class ThreadHooks {
    private static final BooleanSupplier IS_WELL = ThreadPolls::isWell;

    private ThreadHooks() {}

    /** Before a call on that object, or some other step, may tell another thread or the outside that this went on. */
    public static void publishing(@Nullable Object via) {
        publishing(via, false);
    }

    /** The same before a store into a volatile static, or a call that may be meant for another thread, as a queue's {@code add} is. */
    public static void sending(@Nullable Object via) {
        publishing(via, true);
    }

    private static void publishing(@Nullable Object via, boolean maySend) {
        boolean isSilent = via != null && (via.getClass() == ArrayList.class || via.getClass() == HashMap.class);
        if (!isSilent) {
            if (LockWatch.any()
                    && (via == null || JdkTypes.isConcurrent(via.getClass()) || TaskSignals.maySignal(via))) {
                BorrowingCall.signallingBy(via);
            }
            TaskSignals.publishing(via, maySend);
        }
    }

    /** The same before a call on such a lock. */
    public static void usingStamps(@Nullable Object via) {
        Frame frame = CurrentThreads.frame();
        if (frame != null && via instanceof StampedLock lock) {
            Constructions.identityIn(frame).using(lock);
            FrameLocks.useStamps(frame);
        }
        publishing(via);
    }

    /** Before a store into a volatile field of that object. */
    public static void publishingIn(@Nullable Object target) {
        BorrowingCall.signallingBy(target);
        TaskSignals.publishingIn(target, true);
    }

    public static void madeBuffer(Object buffer) {
        TaskSignals.made(buffer);
    }

    /** Before a change to a {@code StringBuffer}. */
    public static void appending(@Nullable Object buffer) {
        if (buffer != null) {
            TaskSignals.appending(buffer);
        }
    }

    public static void poll() {
        if (Attention.wanted()) {
            attend();
        }
    }

    private static void attend() {
        if (!Attention.isExcused()) {
            woke();
            Attention.excuseIf(IS_WELL);
        }
    }

    /** The compilers would give each frame of the recursion room for all that {@link #poll} inlines. */
    public static void pollInRecursion() {
        if (Attention.wantedLately()) {
            attend();
        }
    }

    public static void pollInHandler() {
        if (Attention.wanted()) {
            CurrentThreads.tell(CurrentThreads.POLL_IN_HANDLER);
        }
    }

    /** Before a call that may block in the JDK, or that hands work to another thread. */
    public static void pausing() {
        Attempt.endIfRunning();
        if (TaskSignals.any()) {
            TaskSignals.pausing();
        }
    }

    /** Before a use of an enum constant's changeable field. That belongs to the process, and can be reached without a static. */
    public static void usingEnumField() {
        Attempt.endIfRunning();
    }

    /** After a call that may have blocked for so long that the process has lost its lease. */
    public static void woke() {
        CurrentThreads.tell(CurrentThreads.POLL);
    }

    /** The same after a call of a blocking queue has returned, but a dead thread goes on to its next poll. */
    public static void wokeInQueue() {
        CurrentThreads.tell(CurrentThreads.POLL_WITHOUT_STOPPING);
    }

    /** Takes and gives whether this run of the calling method has been exposed. */
    public static boolean expose(boolean already) {
        if (!(already || FrameMemo.isExposed()) || Attention.wanted()) {
            attendBeforeExposure(already);
        }
        return true;
    }

    private static void attendBeforeExposure(boolean already) {
        if (!(already || FrameMemo.isExposed())) {
            Parts.expose();
        }
        LeaseHooks.pollLease();
    }
}
