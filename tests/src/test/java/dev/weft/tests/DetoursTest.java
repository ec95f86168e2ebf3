package dev.weft.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The long ways round by which news of a task's write may leave its hold, and some that look like them and stay inside. */
@OnCluster
class DetoursTest {
    private static final ExecutorService POOL =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    static final class Cell {
        Object value;

        Cell() {
            set("new");
        }

        void set(Object next) {
            value = next;
        }
    }

    record Letter(String text) {}

    /** What any thread of the process can see. */
    static final class Outside {
        static final PrintStream OUT = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
        static final Queue<Object> OUTBOX = new ConcurrentLinkedQueue<>();

        @SuppressWarnings("JdkObsolete")
        static final StringBuffer TEXT = new StringBuffer();

        static final Phaser PHASER = new Phaser(1);
        static final Cell CELL = new Cell();
        static final boolean[] FLAGS = new boolean[1];
        static final Map<String, Object> PLAIN = new HashMap<>();
        static final List<Runnable> LISTENERS = List.of(() -> OUT.println("booked"), () -> {});
    }

    @Shared
    static class Notes {
        private final List<Object> all = new ArrayList<>();

        synchronized void add(Object note) {
            all.add(note);
        }

        int count() {
            return all.size();
        }

        void printInATask() throws Exception {
            POOL.submit(() -> Outside.OUT.println("booked")).get();
        }

        synchronized void wake() {
            notifyAll();
        }
    }

    /** What a task does after its write. */
    enum Step {
        STARTED_THREAD,
        SECOND_TASK,
        TASK_ELSEWHERE,
        INTERRUPT,
        STATIC_METHOD,
        STRING_BUFFER,
        DELETE,
        CONSTRUCT,
        NOTIFY,
        METHOD_REFERENCE,
        LISTENER,
        PLAIN_FIELD,
        PLAIN_ARRAY,
        PLAIN_MAP,
        // The rest tell nobody but the holder.
        SILENT_TASK,
        SILENT_LISTENER,
        SCRATCH;

        boolean tells() {
            return compareTo(SILENT_TASK) < 0;
        }

        void take(Notes notes, LogicalThread<?> sleeper) throws Exception {
            switch (this) {
                case STARTED_THREAD ->
                    Weft.start(() -> {
                                notes.add("booked");
                                return null;
                            })
                            .join();
                case SECOND_TASK ->
                    POOL.submit(() -> Outside.OUT.println("booked")).get();
                case TASK_ELSEWHERE -> notes.printInATask();
                case INTERRUPT -> sleeper.interrupt();
                case STATIC_METHOD -> Collections.addAll(Outside.OUTBOX, "booked");
                case STRING_BUFFER -> Outside.TEXT.append("booked");
                case DELETE -> Weft.delete(Notes.class, Weft.keyOf(notes));
                case CONSTRUCT -> Weft.get(Notes.class, Weft.keyOf(notes) + "2").count();
                case NOTIFY -> notes.wake();
                case METHOD_REFERENCE -> ((Runnable) Outside.PHASER::arrive).run();
                case LISTENER -> Outside.LISTENERS.getFirst().run();
                case PLAIN_FIELD -> Outside.CELL.set("booked");
                case PLAIN_ARRAY -> Outside.FLAGS[0] = true;
                case PLAIN_MAP -> Outside.PLAIN.put("job", "booked");
                case SILENT_TASK -> POOL.submit(notes::count).get();
                case SILENT_LISTENER -> Outside.LISTENERS.getLast().run();
                case SCRATCH -> scratch();
            }
        }

        private static void scratch() {
            Map<String, List<Cell>> cells = new TreeMap<>();
            cells.computeIfAbsent("a", _ -> new ArrayList<>()).add(new Cell());
            cells.get("a").getFirst().set(new int[1]);
            ((int[]) cells.get("a").getFirst().value)[0]++;
            Stream.of(1).collect(Collectors.toList()).add(2);
            cells.keySet().removeIf(_ -> true);
        }
    }

    /** What a holder does with a task that writes. */
    enum Holder {
        PASSES_THE_RESULT,
        PASSES_IT_IN_A_LETTER,
        PASSES_IT_UNDER_A_LOCK,
        PASSES_IT_IN_A_CALL,
        PASSES_THE_FUTURE,
        PASSES_THE_FUTURE_FIRST,
        PASSES_THE_LATCH_FIRST,
        PASSES_A_PLAIN_FLAG_FIRST,
        CACHES_IT_FIRST,
        PASSES_WHAT_THE_TASK_HAS_FILLED,
        // The rest keep it to themselves.
        KEEPS_THE_RESULT,
        READS_ITS_OWN_LIST,
        SPEAKS_OF_OTHER_THINGS;

        boolean tells() {
            return compareTo(KEEPS_THE_RESULT) < 0;
        }

        void hold(Depot depot, Notes notes) throws Exception {
            CountDownLatch go = new CountDownLatch(1);
            CountDownLatch booked = new CountDownLatch(1);
            boolean[] flag = new boolean[1];
            List<Object> filled = new ArrayList<>();
            switch (this) {
                case PASSES_THE_LATCH_FIRST -> Outside.OUTBOX.add(booked);
                case PASSES_A_PLAIN_FLAG_FIRST -> Outside.CELL.value = flag;
                case CACHES_IT_FIRST -> Outside.PLAIN.compute("flag", (_, _) -> flag);
                default -> {}
            }
            Future<String> future = POOL.submit(() -> {
                go.await();
                return depot.book() + " " + report(flag, filled, booked);
            });
            if (this == PASSES_THE_FUTURE_FIRST) {
                Outside.OUTBOX.add(future);
            }
            go.countDown();
            String result = future.get();
            switch (this) {
                case PASSES_THE_RESULT -> Outside.OUTBOX.add(result);
                case PASSES_IT_IN_A_LETTER -> Outside.OUTBOX.add(new Letter(result));
                case PASSES_IT_UNDER_A_LOCK -> {
                    synchronized (Outside.PLAIN) {
                        Outside.PLAIN.put("result", result);
                    }
                }
                case PASSES_IT_IN_A_CALL -> notes.add(result);
                case PASSES_THE_FUTURE -> Outside.OUTBOX.add(future);
                case PASSES_WHAT_THE_TASK_HAS_FILLED -> Outside.OUTBOX.add(filled);
                case KEEPS_THE_RESULT -> {
                    new Cell().set(future);
                    depot.keep(result);
                }
                case READS_ITS_OWN_LIST -> filled.add(result);
                case SPEAKS_OF_OTHER_THINGS -> {
                    Outside.OUT.println("waiting");
                    Outside.OUTBOX.add(new Cell());
                    notes.add(new Letter("waiting"));
                }
                default -> {}
            }
        }

        private static int report(boolean[] flag, List<Object> filled, CountDownLatch booked) {
            flag[0] = true;
            filled.add("booked");
            booked.countDown();
            return filled.size();
        }
    }

    @Shared
    static class Depot {
        private final List<Integer> bays = new ArrayList<>(List.of(3, 1, 2));
        private int booked;

        @SuppressWarnings("UnusedVariable")
        private Object kept;

        int book() {
            return ++booked;
        }

        void keep(Object value) {
            kept = value;
        }

        void spoil() {
            kept = new ThreadLocal<>();
        }

        /** The task is still in its frame when it takes the step. */
        synchronized void hold(Step step, Notes notes, LogicalThread<?> sleeper) throws Exception {
            POOL.submit(() -> {
                        booked++;
                        step.take(notes, sleeper);
                        return null;
                    })
                    .get();
            spoil();
        }

        synchronized void hold(Holder holder, Notes notes) throws Exception {
            holder.hold(this, notes);
            spoil();
        }

        synchronized void sort() throws Exception {
            POOL.submit(() -> {
                        booked++;
                        bays.add(0);
                        bays.sort(Comparator.comparing(bay -> {
                            Outside.FLAGS[0] = true;
                            return bay;
                        }));
                    })
                    .get();
            spoil();
        }

        /** The holder sees the comparator's store, as any other thread might, and then fails. */
        synchronized Object refusedInASort() {
            boolean[] seen = Outside.FLAGS;
            seen[0] = false;
            var _ = POOL.submit(() -> {
                bays.add(0);
                bays.sort(Comparator.comparing(bay -> {
                    seen[0] = true;
                    LockSupport.parkNanos(1_000_000_000);
                    return bay;
                }));
            });
            while (!seen[0]) {
                LockSupport.parkNanos(1_000_000);
            }
            return new ThreadLocal<>();
        }

        synchronized int booked() {
            return booked;
        }

        synchronized String bays() {
            return bays.toString();
        }
    }

    private interface Hold<T> {
        void run(T way, Depot depot, Notes notes) throws Exception;
    }

    /** Each hold must end in a refusal, and is undone by that. */
    private static <T extends Enum<T>> void check(Class<T> ways, Predicate<T> tells, Hold<T> hold) {
        Map<T, String> found = new TreeMap<>();
        Map<T, String> expected = new TreeMap<>();
        for (T way : ways.getEnumConstants()) {
            Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
            Notes notes = Weft.get(Notes.class, UUID.randomUUID().toString());
            notes.add("first");
            assertThat(catchThrowable(() -> hold.run(way, depot, notes)))
                    .as("%s", way)
                    .hasMessageContaining("Depot.kept");
            found.put(way, depot.booked() == 0 ? "undone" : "stays");
            expected.put(way, tells.test(way) ? "stays" : "undone");
        }
        assertThat(found).containsExactlyInAnyOrderEntriesOf(expected);
    }

    private static LogicalThread<?> sleeper() {
        return Weft.start(() -> {
            Thread.sleep(60_000);
            return null;
        });
    }

    /** recheck/24 */
    @Test
    void aWriteStaysIfItsTaskTellsByADetour() {
        LogicalThread<?> sleeper = sleeper();
        check(Step.class, Step::tells, (step, depot, notes) -> depot.hold(step, notes, sleeper));
        check(Step.class, Step::tells, (step, depot, notes) -> {
            synchronized (depot) {
                POOL.submit(() -> {
                            depot.book();
                            step.take(notes, sleeper);
                            return null;
                        })
                        .get();
                depot.spoil();
            }
        });
    }

    /** signal-passed-on */
    @Test
    void aWriteStaysIfItsHolderPassesOnWhatTellsOfIt() {
        check(Holder.class, Holder::tells, (holder, depot, notes) -> depot.hold(holder, notes));
        check(Holder.class, Holder::tells, (holder, depot, notes) -> {
            synchronized (depot) {
                holder.hold(depot, notes);
                depot.spoil();
            }
        });
    }

    /** recheck/24 */
    @Test
    void aWriteStaysIfAComparatorTellsByAPlainStore() {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        assertThat(catchThrowable(depot::sort)).hasMessageContaining("Depot.kept");
        assertThat(depot.booked() + " " + depot.bays()).isEqualTo("1 [0, 1, 2, 3]");
    }

    @Test
    @KnownBug(value = "told-in-a-sort", racy = true)
    void alsoIfTheHoldFailsBeforeTheSortHasEnded() {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        assertThat(catchThrowable(depot::refusedInASort)).isInstanceOf(RefusedError.class);
        assertThat(depot.bays()).contains("0");
    }
}
