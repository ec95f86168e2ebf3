package dev.weft.objects;

import dev.weft.thread.Frame;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that a static may lead into, because it was too large to walk in their call. Until it has been walked, whoever
 * may have changed one compares them all with their last saves. The {@link Sweeper} walks as soon as the comparing has cost
 * as much as a walk, so the two costs stay even.
 *
 * <p>Invariant: a body stays a suspect until the parts that were found in it are noted, and it has been saved since.
 */
final class Suspects {
    private final ObjectSpace space;
    private final Escapes escapes;
    private final Map<Loose, Identity> all = new ConcurrentHashMap<>();
    private final AtomicLong comparingNanos = new AtomicLong();
    private volatile long walkNanos;

    /** Bodies that a root may lead into. */
    private record Suspicion(String route, List<Identity> bodies) {}

    Suspects(ObjectSpace space, Escapes escapes) {
        this.space = space;
        this.escapes = escapes;
    }

    boolean any() {
        return !all.isEmpty();
    }

    void add(Identity identity, Object root, String route) {
        Outsiders.any = true;
        Loose loose = identity.loosen();
        loose.suspects.put(root, route);
        loose.suspected = true;
        all.put(loose, identity);
        space.sweeper.keep(identity);
    }

    void forget(Loose loose) {
        loose.suspects.clear();
        all.remove(loose);
    }

    /** Saves those that have changed. A null reach is that of a thread which may have changed one at any time. */
    void check(@Nullable Frame frame, @Nullable Reach reach) {
        if (all.isEmpty()) {
            return;
        }
        long start = System.nanoTime();
        all.forEach((loose, suspect) -> {
            if (frame != null && frame.body() == suspect.body) {
                frame.doubt();
            } else if (!suspect.constructing && (escapes.hasChanged(suspect) || mayBeOnItsWay(suspect, loose, reach))) {
                save(suspect);
            }
        });
        if (comparingNanos.addAndGet(System.nanoTime() - start) > walkNanos) {
            space.sweeper.hurry();
        }
    }

    /** Another thread's save may have taken the change along, and may not be on disk yet. */
    private boolean mayBeOnItsWay(Identity suspect, Loose loose, @Nullable Reach reach) {
        return (reach == null || loose.savedNanos - reach.startNanos >= 0) && !space.threads.isAtRest(suspect.ref);
    }

    /** A change to a body that has been dropped is refused only if a static really leads there. */
    private void save(Identity suspect) {
        if (suspect.body != null && !space.calls.save(suspect)) {
            walk(List.of(suspect));
        }
    }

    boolean isWalkDue() {
        return comparingNanos.get() > walkNanos;
    }

    void walk() {
        long start = System.nanoTime();
        try {
            walk(List.copyOf(all.values()));
        } finally {
            walkNanos = System.nanoTime() - start;
            comparingNanos.set(0);
        }
    }

    private void walk(List<Identity> suspects) {
        IdentityHashMap<Object, Suspicion> suspicions = new IdentityHashMap<>();
        for (Identity identity : suspects) {
            Map<Object, String> roots = identity.loosen().suspects;
            if (identity.body != null) { // otherwise its constructor has only just begun
                synchronized (roots) {
                    roots.forEach((root, route) -> suspicions
                            .computeIfAbsent(root, _ -> new Suspicion(route, new ArrayList<>()))
                            .bodies
                            .add(identity));
                }
            }
        }
        suspicions.forEach(this::walk);
    }

    /** Suspicions are cleared before the walk, so that a newer one stays. A stand-in keeps the bodies suspect. */
    private void walk(Object root, Suspicion suspicion) {
        IdentityHashMap<Object, List<Identity>> owners = new IdentityHashMap<>();
        Object keeper = new Object();
        for (Identity identity : suspicion.bodies) {
            identity.loosen().suspects.put(keeper, suspicion.route);
            identity.loosen().suspects.remove(root);
        }
        try {
            for (Identity identity : suspicion.bodies) {
                for (Object part : escapes.partsOf(identity)) {
                    owners.computeIfAbsent(part, _ -> new ArrayList<>(1)).add(identity);
                }
            }
            escapes.search.scanAll(root, suspicion.route, owners::get);
            for (Identity identity : suspicion.bodies) {
                if (!identity.constructing && !identity.loosen().parts.isEmpty() && escapes.hasChanged(identity)) {
                    escapes.save(identity, null, suspicion.route);
                }
            }
        } finally {
            for (Identity identity : suspicion.bodies) {
                Loose loose = identity.loosen();
                loose.suspects.remove(keeper);
                all.computeIfPresent(loose, (_, _) -> loose.suspects.isEmpty() ? null : identity);
            }
        }
    }
}
