package dev.weft.objects.hooks;

import dev.weft.objects.BorrowingCall;
import dev.weft.objects.SharedBlocks;
import dev.weft.objects.SharedBlocks.Hold;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.SharedObject;
import dev.weft.objects.task.TaskSignals;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.values.lending.LockWatch;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What woven code calls around monitors, and around waits on private locks. */
public final class MonitorHooks {
    /** As a {@link Hold}, for a scratch copy. */
    private record HoldOfCopy(ScratchCopy copy) {
        @SuppressWarnings("LockNotBeforeTry") // the woven block has the handler
        static HoldOfCopy take(ScratchCopy copy) {
            copy.monitor.lock();
            return new HoldOfCopy(copy);
        }
    }

    private MonitorHooks() {}

    /** Returns what the JVM is to lock. */
    public static @Nullable Object enter(@Nullable Object lock) {
        Identity identity = Identity.of(lock);
        if (identity == null) {
            if (lock instanceof SharedObject || lock instanceof Proxy) {
                Proxies.locking(lock);
            }
            LockWatch.locking(lock);
            locking();
            ThreadSegments.entering(lock);
            LockHooks.countPlainMonitors(1);
            if (lock instanceof Proxy proxy) {
                Proxies.locked(proxy);
            }
            return lock;
        }
        ScratchCopy copy = identity.scratchHere();
        if (copy != null) {
            return HoldOfCopy.take(copy);
        }
        return enterShared(identity);
    }

    /** Compiled apart, as {@link #exitShared} is, so that the frame of the application's method stays small. */
    private static Hold enterShared(Identity identity) {
        ClassInits.requireNone();
        identity.usingAsHandle();
        Hold hold = new Hold(CurrentThreads.require(), identity.ref);
        SharedBlocks.enter(hold.threads(), identity.ref);
        return hold;
    }

    /** Stands in for the JVM's locking of what {@link #enter} returned. */
    public static void requireLock(@Nullable Object locked) {
        Objects.requireNonNull(locked, "Cannot enter synchronized block because the lock is null");
    }

    /** Before the JVM unlocks, unless an exception is under way. */
    public static void releasing(Object locked) {
        if (!(locked instanceof Hold || locked instanceof HoldOfCopy)) {
            ThreadSegments.entering(null);
            unlocking(locked);
        }
    }

    public static void exited(Object locked) {
        if (locked instanceof Hold hold) {
            exitShared(hold);
        } else if (locked instanceof HoldOfCopy hold) {
            hold.copy.monitor.unlock();
        } else {
            if (locked instanceof Proxy) {
                Proxies.unlocked();
            }
            LockHooks.countPlainMonitors(-1);
        }
    }

    private static void exitShared(Hold hold) {
        SharedBlocks.exit(hold.threads(), hold.ref());
    }

    public static void exitedAbruptly(Object locked) {
        try {
            releasing(locked);
        } finally {
            exited(locked);
        }
    }

    public static void requireUnshared(@Nullable Object lock) {
        Identity identity = Identity.of(lock);
        if (identity != null) {
            ClassHooks.refuse(identity.ref
                    + " was locked by code that no Java compiler wrote, which Weft cannot follow. Lock it in"
                    + " a synchronized method, or from Java.");
        }
    }

    static void locking() {
        CurrentThreads.tell(Threads::locking);
    }

    /** Before a private lock is released. */
    public static void checkpoint() {
        unlocking(null);
    }

    /** The same, if the lock is known. */
    static void unlocking(@Nullable Object lock) {
        BorrowingCall.signallingBy(lock);
        TaskSignals.unlocking();
    }

    /** Before a wait on a private lock or its condition. */
    public static void awaiting() {
        awaitingOn(null);
    }

    /** The same, if the lock is known. */
    static void awaitingOn(@Nullable Object lock) {
        unlocking(lock);
        Frame frame = CurrentThreads.frame();
        if (frame != null) {
            FrameLocks.beginPrivateWait(frame);
        }
    }
}
