package dev.weft.thread;

import dev.weft.loop.VirtualThreads;
import dev.weft.model.ThreadId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logical threads that are present on this member. Used under the loop lock. */
final class Strands {
    /** The application's own threads. The runtime's are found through their scheduler, which costs a call nothing. */
    private static final ThreadMap<Strand> ORDINARY = new ThreadMap<>();

    private final Site site;
    private final Upcalls upcalls;
    private final BiFunction<Strand, Runnable, Thread> javaThreads;
    private final Map<ThreadId, Strand> table = new HashMap<>();

    /** @param javaThreads makes a Java thread that runs as the strand, and does not start it */
    Strands(Site site, Upcalls upcalls, BiFunction<Strand, Runnable, Thread> javaThreads) {
        this.site = site;
        this.upcalls = upcalls;
        this.javaThreads = javaThreads;
    }

    /** The strand that the Java thread runs, in any runtime of this process. Needs no lock. */
    static @Nullable Strand of(Thread thread) {
        return VirtualThreads.gateOf(thread) instanceof Strand strand ? strand : ORDINARY.get(thread);
    }

    /** One of the application's own threads has become a logical thread. Needs no lock. */
    static void attached(Thread thread, Strand strand) {
        ORDINARY.put(thread, strand);
    }

    Strand create(ThreadId id, Footprint footprint) {
        Strand strand = new Strand(site, upcalls, id, footprint);
        table.put(id, strand);
        upcalls.created(strand);
        return strand;
    }

    /** Gives the strand a Java thread, which the caller must start. */
    Thread newThread(Strand strand, Runnable body) {
        Thread thread = javaThreads.apply(strand, body);
        strand.attachThread(thread);
        return thread;
    }

    @Nullable
    Strand get(ThreadId id) {
        return table.get(id);
    }

    Collection<Strand> values() {
        return table.values();
    }

    /** Forgets the strand, unless a newer one of the same thread has taken its place. */
    void remove(Strand strand) {
        table.remove(strand.id, strand);
    }

    int size() {
        return table.size();
    }

    boolean isEmpty() {
        return table.isEmpty();
    }

    /** Visits the strands that are here now, in {@link Slices}. One that has left by its turn holds and awaits nothing. */
    void scan(Consumer<Strand> visit, Runnable then) {
        new Slices<>(site.loop, visit, then).run(table.values());
    }
}
