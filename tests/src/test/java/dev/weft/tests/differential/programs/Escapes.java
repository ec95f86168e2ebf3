package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A part of an object's state that another thread or a static gets hold of. */
public final class Escapes {
    private static final ExecutorService POOL = Executors.newVirtualThreadPerTaskExecutor();
    private static final Map<String, Callable<?>> JOINS = new ConcurrentHashMap<>();
    private static final Map<String, List<Integer>> CACHE = new ConcurrentHashMap<>();
    private static final List<Integer> SCRATCH = new ArrayList<>();
    private static final List<Integer> DEFAULTS = List.of(1, 2);
    private static volatile List<Integer> latest = List.of();

    private Escapes() {}

    @Shared
    static class Lender {
        private List<Integer> items = new ArrayList<>();

        synchronized String items() {
            return items.toString();
        }

        synchronized void toAPool(Box go) {
            List<Integer> alias = items;
            Future<?> done = POOL.submit(() -> append(go, alias));
            JOINS.put(Weft.keyOf(this), done::get);
        }

        void toAFuture(Box go) {
            List<Integer> alias = items;
            Future<?> done = CompletableFuture.supplyAsync(() -> append(go, alias), POOL);
            JOINS.put(Weft.keyOf(this), done::get);
        }

        void toAThread(Box go) {
            List<Integer> alias = items;
            Thread thread = new Thread(() -> append(go, alias), "appender");
            thread.start();
            JOINS.put(Weft.keyOf(this), () -> Run.thrownBy(thread::join));
        }

        LogicalThread<?> toAThreadThatThrows(Box go) {
            List<Integer> alias = items;
            return Weft.start(() -> {
                throw new Exception(append(go, alias));
            });
        }

        /** Uses no field, so it saves nothing. */
        void join() throws Exception {
            JOINS.get(Weft.keyOf(this)).call();
        }

        void toAStatic() {
            latest = items;
        }

        void toAStaticMap() {
            List<Integer> alias = items;
            CACHE.put("items", alias);
        }

        String copies(boolean copy) {
            List<Integer> kept = items;
            if (copy) {
                kept = new ArrayList<>(kept);
            }
            CACHE.put("copy", kept);
            items = DEFAULTS;
            latest = items;
            return kept + " " + items + (latest != null);
        }
    }

    @Shared
    static class Borrower {
        private final List<Integer> items = SCRATCH;

        int size() {
            return items.size();
        }
    }

    /** The constructor waits for its task, so the task must not wait for the constructor. */
    @Shared
    static class Prefilled {
        private final List<Integer> items = new ArrayList<>();

        Prefilled() {
            List<Integer> alias = items;
            CompletableFuture.runAsync(() -> alias.add(7), POOL).join();
        }

        String items() {
            return items.toString();
        }
    }

    private static String append(Box go, List<Integer> list) {
        return Run.thrownBy(() -> {
            go.awaitCount(1);
            list.add(list.size());
        });
    }

    /** Nothing uses the list after the task, so only the task's own save carries the write to the next round. */
    private static Object beforeATask(Run run, Run.Action start) throws Exception {
        Lender lender = run.get(Lender.class);
        String before = lender.items();
        start.run();
        run.box(1).add(1);
        lender.join();
        return before;
    }

    public static Object aPoolsTaskOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAPool(run.box(1)));
    }

    public static Object aFutureOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAFuture(run.box(1)));
    }

    public static Object aThreadOutlastsTheCall(Run run) throws Exception {
        return beforeATask(run, () -> run.get(Lender.class).toAThread(run.box(1)));
    }

    public static Object aTaskWritesAndThenThrows(Run run) {
        String before = run.get(Lender.class).items();
        LogicalThread<?> thread = run.get(Lender.class).toAThreadThatThrows(run.box(1));
        run.box(1).add(1);
        return before + Run.thrownBy(thread::join);
    }

    public static Object aConstructorJoinsItsTask(Run run) {
        return run.get(Prefilled.class).items();
    }

    @Differs({"RefusedError", "Lender.items", "Escapes.latest", "copy"})
    public static Object aListInAStatic(Run run) {
        run.get(Lender.class).toAStatic();
        return "kept";
    }

    @Differs({"RefusedError", "Lender.items", "Escapes.CACHE", "copy"})
    public static Object aListInAStaticMap(Run run) {
        run.get(Lender.class).toAStaticMap();
        return "kept";
    }

    @Differs({"RefusedError", "Borrower.items", "Escapes.SCRATCH", "copy"})
    public static Object aStaticListInAField(Run run) {
        return run.get(Borrower.class).size();
    }

    public static Object copiesAndConstantsMayBeInStatics(Run run) {
        return run.get(Lender.class).copies(true);
    }
}
