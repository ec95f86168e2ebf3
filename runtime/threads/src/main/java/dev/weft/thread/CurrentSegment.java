package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import dev.weft.model.Ref;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.Limits;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.SegmentSignals;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calling Java thread's segment, and makes one for an application's thread at its first use.
 */
final class CurrentSegment {

    private static final ScopedValue<Boolean> ASIDE = ScopedValue.newInstance();

    /** Where each of the application's threads last became a logical one. */
    private static final ThreadLocal<@Nullable CurrentSegment> LAST = new ThreadLocal<>();

    private final Loop loop;
    private final CurrentIncarnation current;
    private final ClassLoader loader;

    /** Only for the application's own threads. The scheduler knows the segments of ours, which then need no map. */
    @SuppressWarnings("ThreadLocalUsage") // the simulation runs many runtimes in one JVM
    private final ThreadLocal<@Nullable ThreadSegment> ordinary = ThreadLocal.withInitial(CurrentSegment::leftOver);

    CurrentSegment(Loop loop, CurrentIncarnation current, ClassLoader loader) {
        this.loop = loop;
        this.current = current;
        this.loader = loader;
    }

    /** A thread that an earlier session left dead, and that has not got over it, is dead in this one too. */
    private static @Nullable ThreadSegment leftOver() {
        ThreadSegment known = ThreadSegments.of(Thread.currentThread());
        return known != null && known.death() != null && (known.isStarted() || known.isInside()) ? known : null;
    }

    /** Null if the calling Java thread is no logical thread yet. */
    @Nullable
    ThreadSegment get() {
        ThreadSegment segment =
                VirtualThreads.gateOf(Thread.currentThread()) instanceof ThreadSegment own && own.loop() == loop
                        ? own
                        : ofOrdinaryThread();
        return segment == null || segment.isAside() ? null : segment;
    }

    private @Nullable ThreadSegment ofOrdinaryThread() {
        Attempt.endIfRunning();
        // The runtime's own threads must get no thread-local, since they are used again.
        return VirtualThreads.gateOf(Thread.currentThread()) == null ? ordinary.get() : maybeAttached();
    }

    private @Nullable ThreadSegment maybeAttached() {
        return ThreadSegments.of(Thread.currentThread()) == null ? null : ordinary.get();
    }

    Thread newThread(ThreadSegment segment, Runnable body) {
        Thread thread = loop.newThread(body, segment);
        thread.setContextClassLoader(loader);
        return thread;
    }

    /** See {@link Threads#aside}. */
    <T extends @Nullable Object> T aside(Supplier<T> observer) {
        Attempt attempt = Attempt.current();
        if (attempt != null) {
            return attempt.aside(() -> aside(observer));
        }
        ThreadSegment segment = get();
        if (segment != null) {
            segment.setAside(true);
        }
        try {
            return ScopedValue.where(ASIDE, true).call(observer::get);
        } finally {
            if (segment != null) {
                segment.setAside(false);
            }
        }
    }

    /** The calling thread's segment. An ordinary thread that has left its failure behind gets a new one. */
    ThreadSegment require() {
        return require(null);
    }

    /** The same, perhaps for a call of that object. */
    ThreadSegment require(@Nullable Ref target) {
        ThreadSegment segment = get();
        if (segment != null && (segment.death() == null || !isReborn(segment, segment.death(), target))) {
            segment.checkStack();
            return segment;
        }
        if (ASIDE.isBound()) {
            throw new RefusedError("Code that carries a thread's context or records its spans cannot use Weft.");
        }
        long askedNanos = loop.nanoTime();
        ThreadSegment attached = current.awaitThreadParts(here -> here.origin().attach());
        attached.waitedToJoin((int) ((loop.nanoTime() - askedNanos) / Limits.MILLI));
        if (segment != null && segment.signals() != null) {
            SegmentSignals.passOn(segment, attached);
        }
        ordinary.set(attached);
        ThreadSegments.attached(Thread.currentThread(), attached);
        forgetClosedSession();
        return attached;
    }

    /** A segment leads back to its own thread-local, so the thread would keep each session that it has ever used. */
    private void forgetClosedSession() {
        CurrentSegment last = LAST.get();
        LAST.set(this);
        if (last != null && last != this && last.current.isClosed()) {
            last.ordinary.remove();
        }
    }

    /** Others may have taken a thread whose handle is out for failed, and its interrupts miss it. So it must hear of that first. */
    private static boolean isReborn(ThreadSegment segment, Death death, @Nullable Ref target) {
        try (var _ = segment.loop().lock()) {
            boolean isCleaningUp = death.noteUse(segment, target);
            Lifetime lifetime = segment.lifetime();
            if (lifetime == null
                    || isCleaningUp
                    || !lifetime.ordinary
                    || segment.isInside()
                    || (lifetime.isNamed() && !death.wasThrown())) {
                death.forgetError();
                return false;
            }
            death.takeBackWakingInterrupt(segment);
            return true;
        }
    }

    /** See {@link Threads#poll}. */
    void poll() {
        ThreadPolls.poll();
        if (loop.sliceUsed()) {
            ThreadSegment segment = get();
            if (segment != null) {
                segment.noteYielded();
            }
            Thread.yield();
        }
    }

    void pollInHandler() {
        ThreadPolls.pollInHandler();
    }
}
