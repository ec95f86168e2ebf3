package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import dev.weft.spi.Signals;
import dev.weft.thread.interrupt.HeadRequests;
import dev.weft.thread.interrupt.InterruptMessages.ToHead;
import dev.weft.thread.jvm.Permits;
import dev.weft.thread.jvm.ThreadStatus;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Thread} stand for its logical thread, wherever the head is: its state, its interrupt status and its
 * permit for {@link LockSupport}. Each method works for any Java thread, also in a process that is in no cluster.
 */
public final class JavaThreads {

    private JavaThreads() {}

    /** The application may keep what this gives, so no other Java thread may take that one's place. */
    public static Thread current() {
        Thread thread = Thread.currentThread();
        if (VirtualThreads.gateOf(thread) instanceof ThreadSegment segment) {
            segment.keepThread();
        }
        return thread;
    }

    /** Null if the thread's own methods tell the truth. If the head is on another member, this asks it. */
    public static @Nullable ThreadStatus status(Thread thread) {
        ThreadSegment segment = thread == Thread.currentThread() ? null : ThreadSegments.of(thread);
        if (segment == null) {
            return null;
        }
        CompletableFuture<ThreadStatus> status;
        try (var _ = segment.loop().lock()) {
            if (segment.thread() != thread || segment.death() != null || !thread.isAlive()) {
                return null;
            }
            status = ThreadParts.of(segment).interrupts().requests.ask(segment);
        }
        return status.join();
    }

    /**
     * Returns once the head has the status, so that whatever the caller does next comes after the interrupt. Like the
     * JDK's method it never fails, and so it waits only briefly for a head that is out of reach.
     */
    public static void interrupt(Thread thread) {
        ThreadSegment segment = thread == Thread.currentThread() ? null : ThreadSegments.of(thread);
        if (segment == null) {
            Signals own = thread == Thread.currentThread() ? ownSignals() : null;
            if (own == null) {
                thread.interrupt();
            } else {
                own.interruptSelf();
            }
            return;
        }
        CompletableFuture<Void> over = new CompletableFuture<>();
        try (var _ = segment.loop().lock()) {
            Signals signals = segment.signals();
            if (segment.transaction() != null) {
                segment.ownInterrupts().noteDirect();
            }
            if (signals != null && segment.hasHead() && segment.thread() == thread && !segment.isDead()) {
                signals.interrupt();
                return;
            }
            if (segment.waitsForLock() && segment.thread() == thread) {
                segment.interruptJavaThread();
                return;
            }
            if (segment.hasHead()
                    || segment.outcall() == null
                    || segment.thread() != thread
                    || segment.death() != null) {
                thread.interrupt();
                return;
            }
            Loop.Timer limit = segment.loop().schedule(HeadRequests.ANSWER_NANOS, () -> over.complete(null));
            var _ = ThreadParts.of(segment).interrupts().follow(segment).whenComplete((_, _) -> {
                limit.cancel();
                over.complete(null);
            });
        }
        over.join();
    }

    /** Follows a call in which the thread may have blocked in a channel or a selector. */
    public static void listenAgain() {
        Signals own = ownSignals();
        if (own != null) {
            own.listenAgain();
        }
    }

    /** Comes before the calling thread reads its own status, which another signal may be waiting to set, and after it has cleared that. */
    public static void refreshStatus() {
        Signals own = ownSignals();
        if (own != null && own.mayBeStale()) {
            own.refresh();
        }
    }

    private static @Nullable Signals ownSignals() {
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        return segment == null || (segment.isDead() && !Death.livesOn(segment)) ? null : segment.signals();
    }

    public static void unpark(Thread thread) {
        ThreadSegment segment = thread == Thread.currentThread() ? null : ThreadSegments.of(thread);
        if (segment == null) {
            Permits.give(thread);
            return;
        }
        try (var _ = segment.loop().lock()) {
            if (segment.hasHead() || segment.thread() != thread || segment.death() != null) {
                Permits.give(thread);
            } else {
                ThreadParts.of(segment).interrupts().requests.receive(ToHead.unpark(segment.id));
            }
        }
    }

    /** Runs one of the JDK's parks, which returns at once if the application has given the thread a permit. */
    public static void park(Runnable jdkPark) {
        if (Permits.take()) {
            LockSupport.unpark(Thread.currentThread());
            jdkPark.run();
        } else {
            jdkPark.run();
            Permits.take();
        }
    }
}
