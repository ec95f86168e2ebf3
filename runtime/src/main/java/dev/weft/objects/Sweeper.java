package dev.weft.objects;

import dev.weft.ThreadFailedError;
import dev.weft.values.Values;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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
    private final Semaphore hurried = new Semaphore(0);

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

    /** Has the walk for the suspects done without a rest. */
    void hurry() {
        if (hurried.availablePermits() == 0) {
            hurried.release();
        }
    }

    private void run() {
        Duration rest = Duration.ZERO;
        while (ObjectSpace.installed() == space) {
            rest(System.nanoTime() + SHORTEST_REST.plus(rest).toNanos());
            List<Identity> due = new ArrayList<>();
            long start = System.nanoTime();
            attempt(space.escapes.suspects::walk);
            attempt(() -> look(due));
            rest = Duration.ofNanos(System.nanoTime() - start).multipliedBy(REST_FACTOR);
            for (Identity identity : due) {
                attempt(() -> space.escapes.save(identity, null, "a static or a thread that had it"));
            }
        }
    }

    private void rest(long untilNanos) {
        Suspects suspects = space.escapes.suspects;
        try {
            for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
                if (hurried.tryAcquire(left, TimeUnit.NANOSECONDS) && suspects.isWalkDue()) {
                    attempt(suspects::walk);
                }
            }
        } catch (InterruptedException _) {
            // The runtime wakes a thread that has failed, and this one goes on under a new ID.
        }
    }

    private void look(List<Identity> due) {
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
            // One that is no longer a suspect is visited in any case, which lets it leave the heap.
            boolean cleared = loose.suspected && loose.suspects.isEmpty();
            byte[] state = encode(identity);
            if (state != null && (cleared || hasChanged(state, loose))) {
                loose.suspected = !loose.suspects.isEmpty();
                due.add(identity);
            }
        }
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
