package dev.weft.warmup;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.spi.Backend;
import dev.weft.spi.Backends;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A busy mix of what applications do, for the JVM to profile: chains of calls, locks that are held, contended and entered
 * again, waits, interrupts and exceptions. Loaded only by name, from a weaving loader.
 */
@Shared
public class SampleLoad {
    private static final int LIVE_THREADS = 600;
    private static final int KEYS = 2_000;
    private static final int DEEPEST = 6;
    private static final int BULK_BYTES = 5_000;

    private final Map<Long, Boolean> released = new HashMap<>();
    private final List<String> notes = new ArrayList<>();
    private final long[] recent = new long[8];
    private long visits;

    /** A few states are too large for the store's cells. */
    private byte[] bulk = new byte[0];

    /** The keys rise, so locks are taken in one order. */
    private record Trip(long id, int[] keys, boolean holds, boolean waits, String note) {}

    private record Started(Trip trip, LogicalThread<Long> thread) {}

    /** Keeps a cluster busy until it is told to end, whatever fails meanwhile. */
    static void run(AtomicBoolean isOver) throws InterruptedException {
        Backend api = Backends.current();
        Random random = new Random();
        ArrayDeque<Started> live = new ArrayDeque<>();
        while (!isOver.get() || !live.isEmpty()) {
            if (live.size() < LIVE_THREADS && !isOver.get()) {
                Trip trip = trip(random);
                live.add(new Started(trip, api.start(null, () -> at(trip, 0).begin(trip))));
            } else {
                finish(api, live.remove(), random.nextInt(8) == 0);
            }
        }
    }

    private static Trip trip(Random random) {
        int[] keys = new int[2 + random.nextInt(DEEPEST - 1)];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = i * KEYS + (int) (KEYS * Math.pow(random.nextDouble(), 3));
        }
        long id = random.nextLong();
        boolean holds = random.nextInt(4) == 0;
        keys[0] = -1 - random.nextInt(holds ? KEYS : Integer.MAX_VALUE);
        return new Trip(id, keys, holds, !holds && random.nextInt(4) > 0, "trip " + id);
    }

    private static void finish(Backend api, Started started, boolean cancel) throws InterruptedException {
        Trip trip = started.trip();
        try {
            if (cancel) {
                started.thread().interrupt();
            } else if (trip.waits() && trip.id() % 8 != 1) { // the rest wait long enough for heartbeats
                api.start(null, () -> at(trip, trip.keys().length - 1).release(trip.id()));
            }
            if (trip.id() % 64 == 0) {
                started.thread().join();
            }
        } catch (ExecutionException | ThreadFailedError _) {
            // Interrupts and the crash are part of the load.
        }
    }

    private static SampleLoad at(Trip trip, int step) {
        return Backends.current().get(SampleLoad.class, "load" + trip.keys()[step]);
    }

    private synchronized long begin(Trip trip) throws InterruptedException {
        note(trip);
        return at(trip, 1).pass(trip, 1);
    }

    private long pass(Trip trip, int step) throws InterruptedException {
        synchronized (this) {
            note(trip);
            if (trip.holds()) {
                return goOn(trip, step + 1);
            }
        }
        return goOn(trip, step + 1);
    }

    private long goOn(Trip trip, int step) throws InterruptedException {
        if (step < trip.keys().length) {
            return 1 + at(trip, step).pass(trip, step);
        }
        at(trip, 0).note(trip);
        return trip.waits() ? await(trip.id()) : 0;
    }

    private synchronized void note(Trip trip) {
        recent[(int) (visits++ % recent.length)] = trip.id();
        if (trip.id() % 16 == 0) {
            notes.clear();
            notes.add(trip.note());
            bulk = new byte[bulk.length == 0 && trip.id() % 256 == 0 ? BULK_BYTES : 0];
        }
    }

    /** Its release may have been lost in the crash, so it waits only once. */
    @SuppressWarnings("WaitNotInLoop")
    private synchronized long await(long id) throws InterruptedException {
        if (!released.containsKey(id)) {
            wait(2_000);
        }
        return released.remove(id) == null ? 0 : 1;
    }

    private synchronized int release(long id) {
        if (released.size() > recent.length) {
            released.clear();
        }
        released.put(id, true);
        notifyAll();
        return released.size();
    }
}
