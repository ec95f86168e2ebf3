package dev.weft.thread;

import dev.weft.loop.VirtualThreads;
import dev.weft.model.ThreadId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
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

    /** Those whose origin this member is. */
    private final Map<ThreadId, Strand> own = new HashMap<>();

    private final Map<ThreadId, Strand> visitors = new HashMap<>();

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
        tableOf(id).put(id, strand);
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
        return tableOf(id).get(id);
    }

    private Map<ThreadId, Strand> tableOf(ThreadId id) {
        return id.origin() == site.self ? own : visitors;
    }

    /** A copy. */
    Collection<Strand> values() {
        List<Strand> all = new ArrayList<>(own.values());
        all.addAll(visitors.values());
        return all;
    }

    /** The threads that began here. */
    Collection<Strand> own() {
        return own.values();
    }

    /** Forgets the strand, unless a newer one of the same thread has taken its place. */
    void remove(Strand strand) {
        tableOf(strand.id).remove(strand.id, strand);
    }

    int size() {
        return own.size() + visitors.size();
    }

    boolean isEmpty() {
        return own.isEmpty() && visitors.isEmpty();
    }

    /** Visits the strands that are here now, in {@link Slices}. One that has left by its turn holds and awaits nothing. */
    void scan(Consumer<Strand> visit, Runnable then) {
        new Slices<>(site.loop, visit, then).run(values());
    }
}
