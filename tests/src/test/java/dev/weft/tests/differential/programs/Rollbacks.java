package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What is undone when a release cannot be saved, and what other threads keep. One JVM saves and undoes nothing. */
public final class Rollbacks {
    private Rollbacks() {}

    @Shared
    static class Desk {
        private int count;
        private final List<Object> items = new ArrayList<>();
        private volatile boolean flag;
        private final AtomicInteger hits = new AtomicInteger();
        private final Map<String, Integer> seen = new ConcurrentHashMap<>();
        private final Object lock = new Object();

        synchronized void add(Object item) {
            count++;
            items.add(item);
            notifyAll();
        }

        synchronized void spoil(Box pause) throws InterruptedException {
            count += 100;
            items.add(new ThreadLocal<>());
            seen.size();
            pause.awaitCount(pause.add(1) + 1);
        }

        void spoilWithoutTheMonitor() {
            synchronized (lock) {
                count += 100;
                items.add(new ThreadLocal<>());
            }
        }

        synchronized void spoilAndWait() throws InterruptedException {
            items.add(new ThreadLocal<>());
            wait(1);
        }

        synchronized int awaitItems(Box arrived, int least) throws InterruptedException {
            List<Object> alias = items;
            arrived.add(1);
            while (alias.size() < least) {
                wait();
            }
            alias.add("waiter");
            return alias.size();
        }

        void note() {
            flag = true;
            hits.incrementAndGet();
            seen.merge("k", 1, Integer::sum);
        }

        @Override
        public synchronized String toString() {
            return count + " " + items + " " + flag + " " + hits + " " + seen;
        }
    }

    private static String refusal(Run.Action action) throws Exception {
        try {
            action.run();
            return "saved";
        } catch (RefusedError e) {
            return e.getMessage();
        }
    }

    @Differs({"Desk.items[1]", "then 1 [a] true 1 {k=1}"})
    public static Object writesBesideTheHolderOutliveItsRollback(Run run) throws Exception {
        Desk desk = run.fresh(Desk.class, 0);
        desk.add("a");
        var holder = Weft.start(() -> refusal(() -> desk.spoil(run.box(1))));
        run.box(1).awaitCount(1);
        desk.note();
        run.box(1).add(1);
        return holder.join() + " then " + desk;
    }

    @Differs({"Desk.items[0]", "then 1 [a] false"})
    public static Object aPrivateLocksReleaseIsUndone(Run run) throws Exception {
        Desk desk = run.fresh(Desk.class, 0);
        String message = refusal(desk::spoilWithoutTheMonitor);
        desk.add("a");
        return message + " then " + desk;
    }

    @Differs({"Desk.items[0]", "then 1 [a] false"})
    public static Object aWaitIsARelease(Run run) throws Exception {
        Desk desk = run.fresh(Desk.class, 0);
        String message = refusal(desk::spoilAndWait);
        Run.together(1, () -> desk.add("a"));
        return message + " then " + desk;
    }

    @Differs({"Desk.items[0]", "then false 1 [a] false"})
    public static Object aClientsBlockIsUndone(Run run) throws Exception {
        Desk desk = run.fresh(Desk.class, 0);
        run.box(1).add(0);
        String message = refusal(() -> {
            synchronized (desk) {
                desk.spoilWithoutTheMonitor();
            }
        });
        Run.together(1, () -> desk.add("a"));
        return message + " then " + Thread.holdsLock(desk) + " " + desk;
    }

    @Shared
    static class Counter {
        private final transient Map<String, Integer> cache = new ConcurrentHashMap<>();
        private final List<Object> items = new ArrayList<>();

        /** Scala 3 compiles each of its synchronized methods so. */
        void spoil(boolean privately) {
            synchronized (privately ? items : this) {
                cache.put("spoiled", 1);
                items.add(new ThreadLocal<>());
            }
        }

        @Override
        public synchronized String toString() {
            return items + " " + cache;
        }
    }

    private static String errorOf(Counter counter, boolean privately) {
        try {
            counter.spoil(privately);
            return "saved";
        } catch (RefusedError | ThreadFailedError e) {
            return e.getClass().getSimpleName() + ": " + e.getMessage() + " then " + counter;
        }
    }

    @Differs({"Counter.items[0]", "then [] {}"})
    public static Object aRefusedBlockBesideACacheNamesTheField(Run run) {
        return errorOf(run.fresh(Counter.class, 0), false);
    }

    @Differs({"Counter.items[0]", "then [] {}"})
    public static Object soDoesOneOnAPrivateLock(Run run) {
        return errorOf(run.fresh(Counter.class, 0), true);
    }

    @Differs("RefusedError: ")
    public static Object aRefusedBlockBesideACacheFailsNoThread(Run run) {
        return errorOf(run.fresh(Counter.class, 0), false);
    }

    @Differs("3 then 2 [a, b, waiter]")
    public static Object aWaiterGoesOnWithTheRestoredState(Run run) throws Exception {
        Desk desk = run.fresh(Desk.class, 0);
        var waiter = Weft.start(() -> desk.awaitItems(run.box(1), 2));
        run.box(1).awaitCount(1);
        refusal(desk::spoilAndWait);
        desk.add("a");
        desk.add("b");
        return waiter.join() + " then " + desk;
    }
}
