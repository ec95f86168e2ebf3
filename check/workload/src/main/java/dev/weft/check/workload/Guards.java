package dev.weft.check.workload;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A lock that guards something outside Weft: a semaphore in a node's memory, two hops away. The holder's head blocks on
 * it in library code, which nothing can stop. So if the middle node dies and the lock is freed too soon, the next
 * holder finds the orphan still there.
 */
final class Guards {
    static final int COUNT = 6;
    private static final int LONGEST_BLOCK_MILLIS = 4_000;

    private static final Map<String, Semaphore> OCCUPIED = new ConcurrentHashMap<>();
    private static final Map<String, Overlap> OVERLAPS = new ConcurrentHashMap<>();

    private record Overlap(String node, Moment at) {}

    /** Has the last overlap on the head's node, whoever found it, since the finder itself may fail. */
    private record Report(List<Overlap> overlaps, List<String> trail) {}

    private record Occupy(String guard, int millis) implements Errand<Report> {
        @Override
        public Report run(List<String> trail) {
            Semaphore gate = new Semaphore(0);
            Semaphore earlier = OCCUPIED.put(guard, gate);
            if (earlier != null && earlier.hasQueuedThreads()) {
                OVERLAPS.put(guard, new Overlap(Weft.nodeName(), Moment.now()));
            }
            if (!Thread.interrupted()) {
                CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS).execute(gate::release);
                gate.acquireUninterruptibly();
            }
            return new Report(Stream.ofNullable(OVERLAPS.get(guard)).toList(), trail);
        }
    }

    private Guards() {}

    static Event.Outcome run(Session session, RandomGenerator random, int number) {
        String name = "guard-" + number;
        Keys keys = session.keys;
        long op = session.begin(Event.Kind.GUARD, name);
        Event.Ended ended = session.attempt(op, () -> {
            Occupy occupy = new Occupy(keys.key(name), random.nextInt(LONGEST_BLOCK_MILLIS));
            List<Relay> relays = List.of(keys.someRelays(1, random).getFirst(), keys.relay(number));
            session.calls(op, List.of(keys.booth(name)), relays);
            LogicalThread<Report> holder = Weft.start(() -> keys.booth(name).holdDuring(occupy, relays));
            Report report = join(holder, session);
            session.visited(op, report.trail);
            for (Overlap overlap : report.overlaps) {
                session.record(new Event.Overlapped(op, overlap.node, overlap.at.on(session.load.clock())));
            }
        });
        session.record(ended);
        return ended.outcome();
    }

    /** When the check is over, a holder that is still queueing is told not to block. */
    private static <T> T join(LogicalThread<T> holder, Session session)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                return holder.join(Duration.ofMillis(250));
            } catch (TimeoutException e) {
                if (session.isStopping()) {
                    holder.interrupt();
                    return holder.join();
                }
            }
        }
    }
}
