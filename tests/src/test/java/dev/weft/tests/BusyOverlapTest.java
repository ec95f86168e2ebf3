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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

/** Calls without the monitor race with holders, half of which are undone, until the object's node is killed. */
@OnCluster
class BusyOverlapTest {
    private static final int OBJECTS = 16;
    private static final int WAYS = 4;
    private static final int WRITES = 4_000;

    @Shared
    static class Inbox {
        private final Queue<Integer> queue = new ConcurrentLinkedQueue<>();
        private final Map<Integer, Queue<Integer>> groups = new ConcurrentHashMap<>();
        private final Lock lock = new ReentrantLock();
        private final List<Integer> guarded = new ArrayList<>();
        private final List<Integer> aliased = new ArrayList<>();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void add(int number, Box other) {
            switch (number % WAYS) {
                case 0 -> queue.add(number);
                case 1 ->
                    groups.computeIfAbsent(number / 500, _ -> new ConcurrentLinkedQueue<>())
                            .add(number);
                case 2 -> addUnderTheLock(guarded, number);
                default -> {
                    List<Integer> alias = aliased;
                    other.node();
                    addUnderTheLock(alias, number);
                }
            }
        }

        private void addUnderTheLock(List<Integer> list, int number) {
            lock.lock();
            try {
                list.add(number);
            } finally {
                lock.unlock();
            }
        }

        synchronized void hold(int number, Box other, boolean spoil) {
            add(number, other);
            other.node();
            spoiler = spoil ? new ThreadLocal<>() : null;
        }

        synchronized List<Integer> all() {
            List<Integer> all = new ArrayList<>(queue);
            groups.values().forEach(all::addAll);
            all.addAll(guarded);
            all.addAll(aliased);
            return all;
        }
    }

    private static Inbox inbox(int round, int number) {
        return Weft.get(Inbox.class, "{" + round + "}" + number);
    }

    @Test
    void whatWasAcknowledgedIsThereOnce() throws Exception {
        for (int round = 0; round < 3; round++) {
            int tag = round;
            Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
            AtomicInteger numbers = new AtomicInteger();
            AtomicBoolean stop = new AtomicBoolean();
            Box other = Box.fresh();
            List<LogicalThread<Object>> threads = Promises.startMany(2 * OBJECTS, () -> {
                while (!stop.get()) {
                    int number = numbers.incrementAndGet();
                    if (write(inbox(tag, ThreadLocalRandom.current().nextInt(OBJECTS)), number, other)) {
                        acknowledged.add(number);
                    }
                }
                return null;
            });
            while (acknowledged.size() < WRITES) {
                Thread.sleep(10);
            }
            String node = Weft.get(Box.class, "{" + tag + "}").node();
            Faults.kill(node);
            stop.set(true);
            Promises.joinAll(threads);

            List<Integer> all = new ArrayList<>();
            for (int i = 0; i < OBJECTS; i++) {
                all.addAll(retrying(inbox(tag, i)::all));
            }
            assertThat(all).doesNotHaveDuplicates();
            acknowledged.removeAll(new HashSet<>(all));
            assertThat(acknowledged).as("lost").isEmpty();
            Faults.start(node);
            Faults.awaitReady();
        }
    }

    /** On a thread of its own, since one that has failed stays dead. */
    private static boolean write(Inbox inbox, int number, Box other) throws InterruptedException {
        int choice = ThreadLocalRandom.current().nextInt(6);
        try {
            return Weft.start(() -> {
                        if (choice < 2) {
                            inbox.hold(number, other, choice == 0);
                        } else {
                            inbox.add(number, other);
                        }
                        return true;
                    })
                    .join();
        } catch (ExecutionException e) {
            assertThat(e.getCause()).isInstanceOfAny(RefusedError.class, ThreadFailedError.class);
            return false;
        }
    }
}
