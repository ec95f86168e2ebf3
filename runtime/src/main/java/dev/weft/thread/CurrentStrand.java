package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.loop.Loop;
import dev.weft.loop.VirtualThreads;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ties each Java thread to its strand, and stops it when it is dead, too deep or has had its turn. */
final class CurrentStrand {

    private static final ScopedValue<Boolean> ASIDE = ScopedValue.newInstance();

    private final Loop loop;
    private final CurrentSite current;
    private final ClassLoader loader;

    /** Only for the application's own threads. The scheduler knows the strands of ours, which then need no map. */
    @SuppressWarnings("ThreadLocalUsage") // the simulation runs many runtimes in one JVM
    private final ThreadLocal<@Nullable Strand> ordinary = new ThreadLocal<>();

    CurrentStrand(Loop loop, CurrentSite current, ClassLoader loader) {
        this.loop = loop;
        this.current = current;
        this.loader = loader;
    }

    /** Null if the calling Java thread is no logical thread yet. */
    @Nullable
    Strand get() {
        Strand strand = VirtualThreads.gateOf(Thread.currentThread()) instanceof Strand own && own.site.loop == loop
                ? own
                : ordinary.get();
        return strand == null || strand.aside ? null : strand;
    }

    Thread newThread(Strand strand, Runnable body) {
        Thread thread = loop.newThread(body, strand);
        thread.setContextClassLoader(loader);
        return thread;
    }

    /** See {@link Threads#aside}. */
    <T extends @Nullable Object> T aside(Supplier<T> observer) {
        Strand strand = get();
        if (strand != null) {
            strand.setAside(true);
        }
        try {
            return ScopedValue.where(ASIDE, true).call(observer::get);
        } finally {
            if (strand != null) {
                strand.setAside(false);
            }
        }
    }

    /** The calling thread's strand. An ordinary thread that has left its failure behind gets a new one. */
    Strand require() {
        Strand strand = get();
        if (strand != null && (strand.death == null || !isReborn(strand, strand.death))) {
            strand.step();
            return strand;
        }
        if (ASIDE.isBound()) {
            throw new RefusedError("Code that carries a thread's context or records its spans cannot use Weft.");
        }
        long askedNanos = loop.nanoTime();
        Strand attached = current.await(wiring -> wiring.origin.attach());
        attached.calls.waitedToJoin((int) ((loop.nanoTime() - askedNanos) / Limits.MILLI));
        ordinary.set(attached);
        Strands.attached(Thread.currentThread(), attached);
        return attached;
    }

    private boolean isReborn(Strand strand, Death death) {
        try (var _ = loop.lock()) {
            if (strand.life == null || !strand.life.ordinary || strand.isInside()) {
                death.forgetError();
                return false;
            }
            strand.takeBackWakingInterrupt(death);
            return true;
        }
    }

    /** See {@link Threads#poll}. */
    void poll() {
        Strand strand = get();
        if (strand != null) {
            Death death = strand.death;
            if (death == null) {
                // Mostly the flag is up for another thread's slice. Every spinner comes here then, so take no lock.
                boolean held = strand.site.lapsed || strand.mustKeepOut();
                if (held && (strand.frame != null || strand.footprint.size() > 0)) {
                    strand.await(() -> true);
                }
            } else if (death.mustStop(strand, loop.nanoTime())) {
                death.forgetError();
                throw strand.failure(death);
            }
        }
        if (loop.sliceUsed()) {
            if (strand != null) {
                strand.stack.yielded();
            }
            Thread.yield();
        }
    }

    void pollInHandler() {
        Strand strand = get();
        Death death = strand == null ? null : strand.death;
        if (strand != null && death != null && strand.isInside() && death.skipsHandlers(loop.nanoTime())) {
            throw strand.failure(death);
        }
    }
}
