package dev.weft.objects;

import dev.weft.ThreadFailedError;
import dev.weft.values.Values;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Walks the statics that are too large to walk in a call. It also saves what a thread has changed and has told nobody of
 * yet, by comparing each body that outside code may refer to with its last save. Its thread starts with the first such
 * body.
 */
final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
    private static final Duration SHORTEST_REST = Duration.ofMillis(50);

    /** It rests this many times as long as it has looked. A look is slow on a busy core too, so the factor is small. */
    private static final int REST_FACTOR = 5;

    private final ObjectSpace space;
    private final Values values;
    private final Queue<WeakReference<Identity>> bodies = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean started = new AtomicBoolean();

    /** Bodies that a root may lead into. */
    private record Suspicion(String route, List<Identity> bodies) {}

    Sweeper(ObjectSpace space, Values values) {
        this.space = space;
        this.values = values;
    }

    /** Sweeps the body for as long as it must stay in the heap. */
    void keep(Identity identity) {
        if (identity.loosen().swept.compareAndSet(false, true)) {
            bodies.add(new WeakReference<>(identity));
            if (started.compareAndSet(false, true)) {
                Thread.ofPlatform()
                        .name("weft-sweeper")
                        .daemon()
                        .inheritInheritableThreadLocals(false)
                        .start(() -> Outsiders.guarded(this::run));
            }
        }
    }

    private void run() {
        Duration rest = Duration.ZERO;
        while (ObjectSpace.installed() == space) {
            try {
                Thread.sleep(SHORTEST_REST.plus(rest));
            } catch (InterruptedException _) {
                // The runtime wakes a thread that has failed, and this one goes on under a new ID.
            }
            List<Identity> due = new ArrayList<>();
            long start = System.nanoTime();
            attempt(() -> look(due));
            rest = Duration.ofNanos(System.nanoTime() - start).multipliedBy(REST_FACTOR);
            for (Identity identity : due) {
                attempt(() -> space.escapes.save(identity, 0, null, "a static or a thread that had it"));
            }
        }
    }

    private void look(List<Identity> due) {
        IdentityHashMap<Object, Suspicion> suspicions = new IdentityHashMap<>();
        for (int left = bodies.size(); left > 0; left--) {
            WeakReference<Identity> entry = bodies.remove();
            Identity identity = entry.get();
            if (identity == null || identity.deleted) {
                continue;
            }
            if (identity.body == null) {
                bodies.add(entry); // its constructor has only just begun
                continue;
            }
            Loose loose = identity.loosen();
            loose.swept.set(false);
            if (identity.mustStay()) {
                keep(identity);
            }
            synchronized (loose.suspects) {
                loose.suspects.forEach((root, route) -> suspicions
                        .computeIfAbsent(root, _ -> new Suspicion(route, new ArrayList<>()))
                        .bodies
                        .add(identity));
            }
            // A suspect is visited in any case, which lets it leave the heap.
            byte[] state = encode(identity);
            if (state != null && (!loose.suspects.isEmpty() || hasChanged(state, loose))) {
                due.add(identity);
            }
        }
        suspicions.forEach((root, suspicion) -> attempt(() -> examine(root, suspicion)));
    }

    /** A thread outside any frame cannot be stopped for a snapshot, so the change must have come to rest. */
    private static boolean hasChanged(byte[] state, Loose loose) {
        if (Arrays.equals(state, loose.saved)) {
            return false;
        }
        int before = loose.seen;
        loose.seen = Arrays.hashCode(state);
        return loose.seen == before;
    }

    private byte @Nullable [] encode(Identity identity) {
        try {
            return values.peek(Escapes.body(identity));
        } catch (RuntimeException | Error _) {
            return null; // it is being changed, or else the object's next release is refused
        }
    }

    /** Suspicions are cleared before the walk, so that a newer one stays. A stand-in keeps the bodies in the heap. */
    private void examine(Object root, Suspicion suspicion) {
        IdentityHashMap<Object, List<Identity>> owners = new IdentityHashMap<>();
        Object keeper = new Object();
        for (Identity identity : suspicion.bodies) {
            identity.loosen().suspects.put(keeper, suspicion.route);
            identity.loosen().suspects.remove(root);
        }
        try {
            for (Identity identity : suspicion.bodies) {
                for (Object part : space.escapes.partsOf(identity)) {
                    owners.computeIfAbsent(part, _ -> new ArrayList<>(1)).add(identity);
                }
            }
            space.escapes.search.scanAll(root, suspicion.route, owners::get);
        } finally {
            for (Identity identity : suspicion.bodies) {
                identity.loosen().suspects.remove(keeper);
                space.escapes.examined(identity);
            }
        }
    }

    /** Application code runs in a sweep, and nothing that it throws may end the sweeps of other objects. */
    private static void attempt(Runnable work) {
        try {
            work.run();
        } catch (ThreadFailedError e) {
            LOG.debug("a sweep failed, and the next tries again", e);
        } catch (RuntimeException | Error e) {
            LOG.error("a change that was made outside any call could not be saved", e);
        }
    }
}
