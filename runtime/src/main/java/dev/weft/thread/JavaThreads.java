package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.thread.Message.ToHead;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Thread} stand for its logical thread, wherever the head is: its state, its interrupt status and its
 * permit for {@link LockSupport}. Each method works for any Java thread, also in a process that is in no cluster.
 */
public final class JavaThreads {

    private JavaThreads() {}

    /** Null if the thread's own methods tell the truth. If the head is on another member, this asks it. */
    public static @Nullable ThreadStatus status(Thread thread) {
        Strand strand = thread == Thread.currentThread() ? null : Strands.of(thread);
        if (strand == null) {
            return null;
        }
        CompletableFuture<ThreadStatus> status;
        try (var _ = strand.site.loop.lock()) {
            if (strand.thread != thread || strand.death != null || !thread.isAlive()) {
                return null;
            }
            status = Wiring.of(strand).interrupts.requests.ask(strand);
        }
        return status.join();
    }

    /**
     * Returns once the head has the status, so that whatever the caller does next comes after the interrupt. Like the
     * JDK's method it never fails, and so it waits only briefly for a head that is out of reach.
     */
    public static void interrupt(Thread thread) {
        Strand strand = thread == Thread.currentThread() ? null : Strands.of(thread);
        if (strand == null) {
            thread.interrupt();
            return;
        }
        CompletableFuture<Void> over = new CompletableFuture<>();
        try (var _ = strand.site.loop.lock()) {
            if (strand.hasHead() || strand.calls.outcall == null || strand.thread != thread || strand.death != null) {
                thread.interrupt();
                return;
            }
            Loop.Timer limit = strand.site.loop.schedule(HeadRequests.ANSWER_NANOS, () -> over.complete(null));
            var _ = Wiring.of(strand).interrupts.follow(strand).whenComplete((_, _) -> {
                limit.cancel();
                over.complete(null);
            });
        }
        over.join();
    }

    public static void unpark(Thread thread) {
        Strand strand = thread == Thread.currentThread() ? null : Strands.of(thread);
        if (strand == null) {
            Permits.give(thread);
            return;
        }
        try (var _ = strand.site.loop.lock()) {
            if (strand.hasHead() || strand.thread != thread || strand.death != null) {
                Permits.give(thread);
            } else {
                Wiring.of(strand).interrupts.requests.receive(ToHead.unpark(strand.id));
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
