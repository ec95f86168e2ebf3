package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Promises;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** As {@link BusyOverlapTest}, but threads also take out what others have only just put in. */
@Tag("long")
@OnCluster(minutes = 30)
class BusyTakersTest {
    private static final int ROUNDS = 12;
    private static final int OBJECTS = 16;
    private static final int WAYS = 7;
    private static final int WRITES = 4_000;

    @Shared
    static class Inbox {
        private final Queue<Integer> queue = new ConcurrentLinkedQueue<>();
        private final Map<Integer, Queue<Integer>> groups = new ConcurrentHashMap<>();
        private final BlockingQueue<Integer> blocking = new LinkedBlockingQueue<>();
        private final Object lock = new Object();
        private final Queue<Integer> guarded = new ArrayDeque<>();
        private final Queue<Integer> aliased = new ConcurrentLinkedQueue<>();
        private final Set<Integer> keys = ConcurrentHashMap.newKeySet();
        private final Map<Integer, List<Integer>> confined = new HashMap<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        boolean change(int number, boolean adds, Box other) throws InterruptedException {
            boolean done = switch (number % WAYS) {
                case 0 -> change(queue, number, adds);
                case 1 ->
                    change(groups.computeIfAbsent(number / 200, _ -> new ConcurrentLinkedQueue<>()), number, adds);
                case 2 -> adds ? blocking.offer(number, 1, TimeUnit.DAYS) : blocking.remove(number);
                case 3 -> {
                    synchronized (lock) {
                        yield change(guarded, number, adds);
                    }
                }
                case 4 -> {
                    Queue<Integer> alias = aliased;
                    other.node();
                    yield change(alias, number, adds);
                }
                case 5 -> change(keys, number, adds);
                default -> adds && change(ownList(number), number, true);
            };
            Thread.yield();
            return done;
        }

        private synchronized List<Integer> ownList(int number) {
            return confined.computeIfAbsent(number, _ -> new ArrayList<>());
        }

        private static boolean change(Collection<Integer> numbers, int number, boolean adds) {
            return adds ? numbers.add(number) : numbers.remove(number);
        }

        synchronized boolean hold(int number, boolean adds, Box other, int how) throws InterruptedException {
            boolean done = change(number, adds, other);
            if (how / 2 == 0) {
                other.node();
            }
            spoiler = how % 2 == 0 ? new ThreadLocal<>() : null;
            return done;
        }

        synchronized List<Integer> all() {
            List<Integer> all = new ArrayList<>();
            List.of(queue, blocking, guarded, aliased, keys).forEach(all::addAll);
            groups.values().forEach(all::addAll);
            confined.values().forEach(all::addAll);
            return all;
        }
    }

    private static final class Round {
        final int tag;
        final Box other = Box.fresh();
        final AtomicInteger numbers = new AtomicInteger();
        final AtomicIntegerArray latest = new AtomicIntegerArray(OBJECTS);
        final Set<Integer> added = ConcurrentHashMap.newKeySet();
        final Set<Integer> taken = ConcurrentHashMap.newKeySet();
        final Set<Integer> perhapsTaken = ConcurrentHashMap.newKeySet();

        Round(int tag) {
            this.tag = tag;
        }

        Inbox inbox(int index) {
            return Weft.get(Inbox.class, "{" + tag + "}" + index);
        }

        /** On a thread of its own, since one that has failed stays dead. */
        void step() throws InterruptedException {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            int index = random.nextInt(OBJECTS);
            int wanted = random.nextInt(3) == 0 ? latest.getAndSet(index, 0) : 0;
            boolean adds = wanted == 0;
            int number = adds ? numbers.incrementAndGet() : wanted;
            int how = random.nextInt(adds ? 10 : 6);
            if (adds) {
                latest.set(index, number);
            }
            Inbox inbox = inbox(index);
            try {
                if (Weft.start(() -> how < 4 ? inbox.hold(number, adds, other, how) : inbox.change(number, adds, other))
                        .join()) {
                    (adds ? added : taken).add(number);
                }
            } catch (ExecutionException e) {
                assertThat(e.getCause()).isInstanceOfAny(RefusedError.class, ThreadFailedError.class);
                // Another call may have saved a failed holder's taking. The last way never takes.
                if (!adds && number % WAYS != WAYS - 1) {
                    perhapsTaken.add(number);
                }
            }
        }
    }

    @Test
    void whatWasAcknowledgedIsThereOnceOrWasTaken() throws Exception {
        for (int tag = 0; tag < ROUNDS; tag++) {
            Round round = new Round(tag);
            AtomicBoolean stop = new AtomicBoolean();
            List<LogicalThread<Object>> threads = Promises.startMany(2 * OBJECTS, () -> {
                while (!stop.get()) {
                    round.step();
                }
                return null;
            });
            while (round.added.size() < WRITES) {
                Thread.sleep(10);
            }
            String node = Weft.get(Box.class, "{" + tag + "}").node();
            Faults.kill(node);
            stop.set(true);
            Promises.joinAll(threads);

            List<Integer> all = new ArrayList<>();
            for (int i = 0; i < OBJECTS; i++) {
                all.addAll(retrying(round.inbox(i)::all));
            }
            assertThat(all).doesNotHaveDuplicates();
            assertThat(all.stream().filter(round.taken::contains)).as("back").isEmpty();
            List.of(Set.copyOf(all), round.taken, round.perhapsTaken).forEach(round.added::removeAll);
            assertThat(round.added).as("lost").isEmpty();
            Faults.start(node);
            Faults.awaitReady();
        }
    }
}
