package dev.weft.tests.seeded;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Promises;
import dev.weft.tests.seeded.Change.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** The object under test: three containers, at different depths, and two plain fields. */
@Shared
class Depot {
    private static final long PATIENCE_SECONDS = Promises.EVENTUALLY.toSeconds();

    private Object first;
    private Map<String, Object> second;
    private final Object[] third = new Object[1];
    private volatile int note;
    private int count;

    @SuppressWarnings("UnusedVariable")
    private Object spoiler;

    /** What a holder is told to do. After its changes it may go on, release by {@code wait}, return or be refused. */
    record Order(List<Change> changes, Then then) {}

    enum Then {
        STAY,
        /** It leaves a task behind that makes the change when it is told. */
        LEAVE_A_TASK,
        CALL_ANOTHER,
        WAIT,
        RETURN,
        SPOIL
    }

    /** What a depot has in the statics of its node. */
    static final class Outside {
        private static final Map<String, Outside> ALL = new ConcurrentHashMap<>();
        private static final ExecutorService POOL =
                Executors.newFixedThreadPool(8, Thread.ofPlatform().daemon().factory());
        private static final ExecutorService SLEEPERS = Executors.newVirtualThreadPerTaskExecutor();

        final BlockingQueue<Order> orders = new LinkedBlockingQueue<>();
        final BlockingQueue<Boolean> answers = new LinkedBlockingQueue<>();
        final Map<Integer, Object> containers = new ConcurrentHashMap<>();
        final Semaphore paused = new Semaphore(0);
        final Semaphore resumed = new Semaphore(0);
        volatile CountDownLatch go;
        volatile Future<?> task;

        static Outside of(String key) {
            return ALL.computeIfAbsent(key, _ -> new Outside());
        }

        /** False if the change was refused, or this node's static does not have the container. */
        boolean change(Change change) {
            Object container = containers.get(change.field());
            try {
                if (container != null) {
                    change.applyTo(container);
                }
                return container != null;
            } catch (RefusedError _) {
                return false;
            }
        }
    }

    /** For an object on the depot's node. */
    static boolean changeAsAStranger(String key, Change change) throws Exception {
        return change.route() == Route.STRANGER
                ? Outside.of(key).change(change)
                : Outside.POOL.submit(() -> Outside.of(key).change(change)).get();
    }

    private Outside outside() {
        return Outside.of(Weft.keyOf(this));
    }

    synchronized void setUp(List<Kind> kinds, boolean sharesOne) {
        first = kinds.get(0).make();
        second = new HashMap<>(Map.of("only", sharesOne ? first : kinds.get(1).make()));
        third[0] = kinds.get(2).make();
    }

    private Object container(int field) {
        return field == 0 ? first : field == 1 ? second.get("only") : third[0];
    }

    String node() {
        return Weft.nodeName();
    }

    void publish(int field) {
        outside().containers.put(field, container(field));
    }

    /** False if it was an escape, and was not made. */
    boolean change(Change change) throws Exception {
        switch (change.verb()) {
            case INCREMENT -> count++;
            case ASSIGN -> assign(change);
            case SWAP -> {
                Object moved = first;
                first = third[0];
                third[0] = moved;
            }
            default -> {
                if (change.route() == Route.STATIC) {
                    return outside().change(change);
                }
                changeContainer(change);
            }
        }
        return true;
    }

    private void assign(Change change) {
        if (change.field() == Change.NOTE) {
            note = change.token();
        } else {
            Object fresh = Kind.values()[change.token()].make();
            first = fresh;
        }
    }

    private void changeContainer(Change change) throws Exception {
        if (change.route() == Route.CALLBACK) {
            Depot handle = Weft.get(Depot.class, Weft.keyOf(this));
            Change direct = new Change(Route.DIRECT, change.verb(), change.field(), change.token(), change.flips());
            join(Outside.SLEEPERS.submit(() -> change.token() % 2 == 0 ? change(direct) : handle.change(direct)));
            return;
        }
        Object container = container(change.field());
        switch (change.route()) {
            case THREAD -> {
                CompletableFuture<Void> done = new CompletableFuture<>();
                Thread thread = new Thread(() -> {
                    change.applyTo(container);
                    done.complete(null);
                });
                thread.setUncaughtExceptionHandler((_, e) -> done.completeExceptionally(e));
                thread.start();
                thread.join();
                join(done);
            }
            case EXECUTOR -> join(Outside.POOL.submit(() -> change.applyTo(container)));
            case STREAM ->
                IntStream.range(0, 16).parallel().filter(i -> i == 0).forEach(_ -> change.applyTo(container));
            default -> change.applyTo(container);
        }
    }

    private static void join(Future<?> task) throws Exception {
        try {
            task.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e;
        }
    }

    /** Keeps a container in a local variable, and stops before the last of its changes to it. */
    boolean changeSlowly(List<Change> changes, Box another) throws InterruptedException {
        Object container = container(changes.getFirst().field());
        changes.subList(0, changes.size() - 1).forEach(change -> change.applyTo(container));
        if (changes.getLast().token() % 2 == 0) {
            another.node();
        }
        outside().paused.release();
        outside().resumed.acquire();
        changes.getLast().applyTo(container);
        return true;
    }

    boolean awaitPause() throws InterruptedException {
        return outside().paused.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    /** Also takes back the last one's permit, if that call failed before it used it. */
    boolean resume(boolean goesOn) {
        outside().resumed.drainPermits();
        outside().resumed.release(goesOn ? 1 : 0);
        return true;
    }

    int read(int field, int way) {
        return field == Change.NOTE ? note : field == Change.COUNT ? count : Kind.read(container(field), way);
    }

    synchronized List<Integer> state() {
        return IntStream.rangeClosed(0, Change.COUNT)
                .mapToObj(field -> read(field, 0))
                .toList();
    }

    synchronized void hold(Box another) throws Exception {
        Outside outside = outside();
        while (true) {
            Order order = outside.orders.take();
            boolean made = true;
            if (order.then == Then.LEAVE_A_TASK) {
                leaveATask(outside, order.changes.getFirst());
            } else {
                for (Change change : order.changes) {
                    made &= change(change);
                }
            }
            switch (order.then) {
                case CALL_ANOTHER -> another.node();
                case WAIT -> wait(1);
                case SPOIL -> spoiler = new ThreadLocal<>();
                default -> {}
            }
            outside.answers.add(made);
            if (order.then == Then.RETURN || order.then == Then.SPOIL) {
                return;
            }
        }
    }

    private void leaveATask(Outside outside, Change change) {
        Object container = container(change.field());
        CountDownLatch go = new CountDownLatch(1);
        outside.go = go;
        outside.task = Outside.SLEEPERS.submit(() -> {
            go.await();
            change.applyTo(container);
            return null;
        });
    }

    /** Has the holder carry out an order. It uses no field. */
    boolean tell(Order order) throws InterruptedException, TimeoutException {
        outside().orders.add(order);
        Boolean answer = outside().answers.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
        if (answer == null) {
            throw new TimeoutException("the holder did not answer");
        }
        return answer;
    }

    enum Fate {
        ENDED,
        FAILED,
        /** The depot has moved, so nobody tells the task to go on. */
        ELSEWHERE
    }

    /** Lets the task that was left behind go on. */
    Fate finishTheTask() throws InterruptedException, TimeoutException {
        Outside outside = outside();
        Future<?> task = outside.task;
        if (task == null) {
            return Fate.ELSEWHERE;
        }
        outside.task = null;
        outside.go.countDown();
        try {
            task.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
            return Fate.ENDED;
        } catch (ExecutionException _) {
            return Fate.FAILED;
        }
    }
}
