package dev.weft.tests.operations;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** A client that puts threads into the state that its first argument names, says so, and reports how they end. */
public final class Scenes {
    static final String SET = "set: ";
    static final String SURPLUS = "logical threads beyond one for each Java thread: ";

    /** How many threads the scene "crowd" has, and at how many yards they wait. */
    static final int CROWD = 2_000;

    static final int GATES = 80;

    private static final List<LogicalThread<?>> THREADS = new ArrayList<>();

    private Scenes() {}

    private interface Work {
        void run() throws Exception;
    }

    /** The second argument is the threads' name, and starts the keys. */
    public static void main(String[] args) throws Exception {
        String name = args[1];
        List<Yard> yards = Yard.apart(name + "/", 3);
        Yard a = yards.get(0);
        Yard b = yards.get(1);
        Yard c = yards.get(2);
        switch (args[0]) {
            case "chain" -> start(name, () -> a.relay(List.of(b, a), c));
            case "retry" -> {
                AtomicInteger runs = new AtomicInteger();
                THREADS.add(Weft.start(name, Retry.DEFAULT, () -> {
                    if (runs.incrementAndGet() == 1) {
                        throw new ThreadFailedError("a node is gone");
                    }
                    a.relay(List.of(b), c);
                    return null;
                }));
            }
            case "hang" ->
                start(name, () -> {
                    synchronized (a) {
                        b.hang();
                    }
                });
            case "transaction" ->
                start(
                        name,
                        () -> Weft.atomically(() -> {
                            a.load();
                            Thread.sleep(Long.MAX_VALUE);
                            return true;
                        }));
            case "deadlock", "deadlock that no cancel ends" -> {
                Yard meeting = Weft.get(Yard.class, name + "/meeting");
                Work first = () -> a.swap(meeting, 3, b);
                start(name, args[0].equals("deadlock") ? first : () -> runUncancellably(first));
                start(name, () -> b.swap(meeting, 3, c));
                start(name, () -> c.swap(meeting, 3, a));
                while (meeting.loads() < 3) {
                    Thread.sleep(10);
                }
                start(name + " behind", a::load);
            }
            case "queue" -> {
                Yard near = a.neighbour();
                CountDownLatch held = new CountDownLatch(1);
                start(name, () -> {
                    held.await();
                    a.swap(a, 1, near);
                });
                start("holder", () -> {
                    synchronized (near) {
                        held.countDown();
                        c.awaitOpen();
                    }
                });
            }
            case "crowd" -> {
                for (int i = 0; i < CROWD; i++) {
                    start(name + "-" + i, Weft.get(Yard.class, name + "/gate" + i % GATES)::awaitOpen);
                }
            }
            case "stubborn" -> start(name, () -> outlastInterrupts(a));
            case "spread" -> start(name, () -> spread(name));
            case "churn" -> {
                for (int i = 0; i < 24; i++) {
                    start(name, () -> churn(yards));
                }
            }
            case "pool" -> {
                Box.Code<Integer> surplus = () -> useTheCommonPool(a);
                System.out.println(SURPLUS + surplus.run() + " " + Box.fresh().call(surplus));
            }
            case "log" -> start(name, () -> a.log("a line of the application's"));
            default -> throw new IllegalArgumentException(args[0]);
        }
        System.out.println(SET + yards.stream().map(Yard::node).collect(Collectors.joining(" ")) + " "
                + THREADS.stream().map(LogicalThread::id).collect(Collectors.joining(" ")));
        THREADS.forEach(thread -> Thread.ofVirtual().start(() -> report(thread)));
        Thread.currentThread().join();
    }

    /** Takes one lock at a time, so that no deadlock is possible, though each thread often queues behind each other. */
    private static void churn(List<Yard> yards) throws InterruptedException {
        for (int i = 0; ; i++) {
            synchronized (yards.get(i % yards.size())) {
                Thread.sleep(1);
            }
            yards.getFirst().load();
        }
    }

    private static void runUncancellably(Work work) throws Exception {
        Weft.uncancellable(() -> {
            work.run();
            return true;
        });
    }

    private static void outlastInterrupts(Yard gate) {
        for (int count = 1; ; count++) {
            try {
                gate.awaitOpen();
            } catch (InterruptedException _) {
                System.out.println("interrupt " + count);
            }
        }
    }

    /** Calls many yards, and the one named "cool" a quarter as often as each of the others. */
    private static void spread(String name) {
        for (int round = 0; ; round++) {
            for (int i = 0; i < GATES; i++) {
                Weft.get(Yard.class, name + "/hot" + i).loads();
            }
            if (round % 4 == 0) {
                Weft.get(Yard.class, name + "/cool").loads();
            }
        }
    }

    /** The pool wipes a worker's thread-locals whenever it runs out of tasks. */
    private static int useTheCommonPool(Yard yard) throws InterruptedException {
        Set<Thread> workers = ConcurrentHashMap.newKeySet();
        Set<String> logical = ConcurrentHashMap.newKeySet();
        for (int i = 0; i < 50; i++) {
            CountDownLatch done = new CountDownLatch(1);
            ForkJoinPool.commonPool().execute(() -> {
                yard.loads();
                workers.add(Thread.currentThread());
                logical.add(Weft.currentThread().id());
                done.countDown();
            });
            done.await();
            Thread.sleep(2);
        }
        return logical.size() - workers.size();
    }

    private static void start(String name, Work work) {
        THREADS.add(Weft.start(name, () -> {
            work.run();
            return null;
        }));
    }

    private static void report(LogicalThread<?> thread) {
        try {
            thread.join();
            System.out.println(thread.id() + " returned");
        } catch (ExecutionException | InterruptedException e) {
            System.out.println(thread.id() + " threw " + e.getCause());
        }
    }
}
