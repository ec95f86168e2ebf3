package dev.weft.objects;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What is known of a body whose state may be changed from outside its frames; see {@link Escapes}. */
final class Loose {
    /** The state as it was last encoded for a save. Null until then. */
    volatile byte @Nullable [] saved;

    volatile long savedNanos = System.nanoTime();

    /** The parts that statics lead to. */
    final Set<Object> parts = Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>(2)));

    /** Whether a copy of the body would cut a tie with outside code, so that it must stay in the heap. */
    volatile boolean tied;

    /** Roots that may lead into the state, and that are left to {@link Suspects}; as in {@link Reach#roots}. */
    final Map<Object, String> suspects = Collections.synchronizedMap(new IdentityHashMap<>(2));

    /** Whether it has had such a root since the sweeper last visited it. */
    volatile boolean suspected;

    /** Its {@link Tasks} that are running. */
    final AtomicInteger running = new AtomicInteger();

    /** Those of them that may hold parts of the state. */
    final AtomicInteger holding = new AtomicInteger();

    /** How often an undoing has replaced parts of the state. */
    final AtomicInteger replacements = new AtomicInteger();

    /** Whether the sweeper has it. */
    final AtomicBoolean swept = new AtomicBoolean();

    /** The hash of the unsaved state that the sweeper saw last. */
    int seen;

    boolean mustStay() {
        return tied || !suspects.isEmpty();
    }
}
