package dev.weft.check.workload;

import dev.weft.check.record.Event;
import dev.weft.check.record.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One client process of a check. Its arguments are a {@link Load}. */
public final class Client {
    /** Arrivals beyond this many unfinished operations of one kind are dropped, which bounds memory in an outage. */
    private static final int MAX_IN_FLIGHT = 4_000;

    private static final int RAMP_MILLIS = 3_000;
    private static final int PROBED_OBJECTS = 64;
    private static final int TELLERS = 2;

    private final Session session;
    private final SplittableRandom seeds;
    private final List<Thread> sources = new ArrayList<>();

    private Client(Session session) {
        this.session = session;
        seeds = new SplittableRandom(session.load.seed() * 1_000_003 + session.load.client());
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Load load = Load.parse(args);
        if (load.hasPlain() && load.isFirstStart()) {
            Bookings.warmUp(load.seed());
        }
        try (Session session = new Session(load)) {
            new Client(session).run();
        }
        System.exit(0);
    }

    private void run() throws InterruptedException {
        Load load = session.load;
        Cancels.warmUp(session);
        arrivals(load.rate(), Plans::run);
        arrivals(Math.clamp(load.rate() / 20, 5, 25), Holds::run);
        arrivals(Math.clamp(load.rate() / 10, 10, 100), Cancels::run);
        arrivals(Math.clamp(load.rate() / 40, 4, 25), Limits::run);
        arrivals(Math.clamp(load.rate() / 20, 10, 50), Client::probe);
        arrivals(Math.clamp(load.rate() / 20, 5, 50), Submissions::run);
        if (load.hasPlain()) {
            arrivals(Math.clamp(load.rate() / 10, 5, 50), Bookings::run);
        }
        for (int i = 0; i < load.waiters(); i++) {
            String name = load.lane() + "-" + i;
            repeat(random -> Waits.run(session, random, name));
        }
        for (int i = 0; i < Guards.COUNT; i++) {
            int number = i;
            repeat(random -> Guards.run(session, random, number));
        }
        for (int i = 0; i < TELLERS; i++) {
            repeat(new Teller(session, i)::work);
        }
        for (String followed : load.readsFeeds() ? Readers.classes(load) : List.<String>of()) {
            SplittableRandom random = seeds.split();
            session.spawn(() -> Readers.follow(session, random, followed));
        }
        while (!Files.exists(load.stopFile())) {
            Thread.sleep(100);
        }
        session.stop();
        for (Thread source : sources) {
            source.join();
        }
    }

    private static void probe(Session session, RandomGenerator random) {
        String name = "probe-" + random.nextInt(PROBED_OBJECTS);
        long op = session.begin(Event.Kind.PROBE, name);
        Booth booth = session.keys.booth(name);
        session.calls(op, List.of(booth));
        session.record(session.attempt(
                op, () -> session.visited(op, List.of(booth.probe(op).node()))));
    }

    /** Starts operations at random times, whether or not earlier ones have ended. */
    private void arrivals(double perSecond, BiConsumer<Session, RandomGenerator> operation) {
        SplittableRandom random = seeds.split();
        Semaphore room = new Semaphore(MAX_IN_FLIGHT);
        sources.add(Thread.ofPlatform().start(() -> {
            long start = System.nanoTime();
            for (long due = start; !session.isStopping(); ) {
                // Arrivals missed during a pause are not made up for.
                due = Math.max(due, System.nanoTime() - 200_000_000)
                        + (long) (random.nextExponential() * 1e9 / perSecond);
                LockSupport.parkNanos(due - System.nanoTime());
                if (random.nextLong(RAMP_MILLIS * 1_000_000L) < due - start && room.tryAcquire()) {
                    SplittableRandom own = random.split();
                    session.spawn(() -> {
                        operation.accept(session, own);
                        room.release();
                    });
                }
            }
        }));
    }

    /** Runs one operation after another. */
    private void repeat(Function<RandomGenerator, Event.Outcome> operation) {
        SplittableRandom random = seeds.split();
        session.spawn(() -> {
            Event.Outcome last = Event.Outcome.FAILED;
            while (!session.isStopping()) {
                if (last != Event.Outcome.RETURNED) {
                    LockSupport.parkNanos(random.nextLong(RAMP_MILLIS * 1_000_000L));
                }
                last = operation.apply(random.split());
            }
        });
    }
}
