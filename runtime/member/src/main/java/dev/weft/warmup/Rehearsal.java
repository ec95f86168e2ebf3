package dev.weft.warmup;

import dev.weft.ThreadFailedError;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a busy node practise the loss of another, so that the code for it is compiled by then. A crash runs that code for thousands of threads
 * at once, and on few cores compiling it would cost more than running it. See {@code journal/rehearsal.md}.
 *
 * <p>Each round is a small cluster in memory. It has its own loop and application, so it shares only code with the real member.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    static final int THREADS = 100;
    private static final int NODES = 6;

    /** Enough for the optimising compiler to take what runs once for each dead segment. */
    private static final int ROUNDS = 64;

    /** A node is busy once it has used a tenth of a core for this long. Only then does it have much to lose. */
    private static final Duration BUSY_FOR = Duration.ofSeconds(10);

    private static final int BUSY_SHARE = 10;
    /** No round begins after this. A machine that is too full to finish by then has more need of its cores. */
    private static final Duration LONGEST = Duration.ofSeconds(30);

    private static final Duration LOOK = Duration.ofMillis(20);
    private static final Duration LIMIT = Duration.ofSeconds(30);

    /** A node that is rolled has its shards back by then, and their code compiled. */
    private static final Duration AFTER_A_ROLL = Duration.ofMinutes(3);

    private static volatile long notBeforeNanos = System.nanoTime();

    private final Loop loop;
    private final MemoryMembers members;
    private final List<ThreadRuntime> runtimes = new ArrayList<>();
    private final AtomicInteger waiting = new AtomicInteger();

    private Rehearsal(Loop loop) {
        this.loop = loop;
        members = new MemoryMembers(loop, NODES, Rehearsal.class.getClassLoader());
        try (var _ = loop.lock()) {
            for (int shard = 0; shard < NODES; shard++) {
                runtimes.add(members.joinNode(shard, threads -> StandIn.on(threads, waiting::incrementAndGet)));
            }
            runtimes.add(members.joinClient(threads -> StandIn.on(threads, () -> {})));
        }
    }

    static void scheduleIfWanted() {
        if (Boolean.getBoolean("weft.rehearseCrash")) {
            // A second kind of application that is loaded later would undo the code that was compiled for only one.
            var _ = StandIn.class.getDeclaredClasses();
            Thread.ofPlatform().name("weft-rehearsal").daemon().start(Rehearsal::runOnceBusy);
        }
    }

    static void putOff() {
        notBeforeNanos = System.nanoTime() + AFTER_A_ROLL.toNanos();
    }

    private static void runOnceBusy() {
        try {
            awaitLoad();
            // After a failure the loop is left open, since dead threads keep all polls on their slow path until they
            // have stopped.
            CarrierLoop loop = CarrierLoop.startBeside(_ -> {});
            long start = System.nanoTime();
            int rounds = 0;
            for (; rounds < ROUNDS && System.nanoTime() - start < LONGEST.toNanos(); rounds++) {
                long began = System.nanoTime();
                round(loop);
                // So it takes about a tenth of a core, and less when cores are full.
                Thread.sleep(Duration.ofNanos(System.nanoTime() - began));
            }
            loop.close();
            LOG.info(
                    "Rehearsed the loss of a node in memory, over {} ms, in {} rounds",
                    (System.nanoTime() - start) / 1_000_000,
                    rounds);
        } catch (Exception | ThreadFailedError e) {
            LOG.info("Could not rehearse the loss of a node, so the first will take longer: {}", e.toString());
        }
    }

    private static void awaitLoad() throws InterruptedException {
        Thread.sleep(BUSY_FOR); // starting is no load
        Duration before;
        do {
            before = cpuTime();
            Thread.sleep(BUSY_FOR);
        } while (cpuTime().minus(before).multipliedBy(BUSY_SHARE).compareTo(BUSY_FOR) < 0
                || System.nanoTime() - notBeforeNanos < 0);
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** Returns how many threads the crash has failed. The others are interrupted. */
    static int round(Loop loop) throws InterruptedException, TimeoutException {
        Rehearsal rehearsal = new Rehearsal(loop);
        try {
            return rehearsal.crashUnderThreads();
        } finally {
            try (var _ = loop.lock()) {
                rehearsal.runtimes.forEach(ThreadRuntime::close);
            }
        }
    }

    private int crashUnderThreads() throws InterruptedException, TimeoutException {
        ThreadRuntime client = runtimes.getLast();
        List<Outcome> threads = new ArrayList<>();
        for (int i = 0; i < THREADS; i++) {
            threads.add(client.start(null, () -> StandIn.travel(client), _ -> new byte[0]));
        }
        await(() -> waiting.get() == THREADS);
        loop.execute(() -> members.evictNode(0));
        await(() -> threads.stream().anyMatch(Outcome::isDone));
        for (Outcome thread : threads) {
            client.start(null, () -> interrupt(client, thread), _ -> new byte[0]);
        }
        await(() ->
                threads.stream().allMatch(Outcome::isDone) && runtimes.stream().allMatch(ThreadRuntime::isIdle));
        return (int) threads.stream()
                .filter(thread -> thread.thrown() instanceof ThreadFailedError)
                .count();
    }

    private static boolean interrupt(ThreadRuntime client, Outcome thread) {
        client.interrupt(thread.thread());
        return true;
    }

    private void await(BooleanSupplier condition) throws InterruptedException, TimeoutException {
        for (long left = LIMIT.dividedBy(LOOK); left > 0; left--) {
            Thread.sleep(LOOK);
            try (var _ = loop.lock()) {
                if (condition.getAsBoolean()) {
                    return;
                }
            }
        }
        throw new TimeoutException("its threads did not get on");
    }
}
