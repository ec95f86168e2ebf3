package dev.weft.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Unwoven;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringWriter;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A task's write outlives the hold that started the task, by whichever way news of it gets out, or if none does. */
@OnCluster
@SuppressWarnings("JdkObsolete")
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

    /** What any thread of the process can see. */
    static final class Outside {
        static final PrintStream OUT = new PrintStream(OutputStream.nullOutputStream(), true, UTF_8);
        static final Queue<Object> OUTBOX = new ConcurrentLinkedQueue<>();

        static final Phaser PHASER = new Phaser(1);
        static final StringBuffer LOG = new StringBuffer();
        static final StringWriter TEXT = new StringWriter();
        static final Cell CELL = new Cell();
        static final boolean[] FLAGS = new boolean[1];
        static final Map<String, Object> PLAIN = new HashMap<>();
        static final List<Runnable> LISTENERS = List.of(() -> OUT.println("booked"), () -> {});

        static final Phaser MEETING = new Phaser(2);
        static volatile Future<?> task;

        /** Returns the kind of error with which the task ends. */
        static String letTheTaskGoOn() {
            MEETING.arrive();
            return catchThrowable(task::get).getCause().getClass().getSimpleName();
        }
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
        DELETE,
        CONSTRUCT,
        NOTIFY,
        METHOD_REFERENCE,
        LISTENER,
        STRING_BUFFER,
        // These change an object that is not made for signals.
        PLAIN_FIELD,
        PLAIN_ARRAY,
        PLAIN_MAP,
        STRING_WRITER,
        // The rest reach nobody but the holder.
        SILENT_TASK,
        SILENT_LISTENER,
        SCRATCH,
        SCRATCH_BUFFER;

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
                case DELETE -> Weft.delete(Notes.class, Weft.keyOf(notes));
                case CONSTRUCT -> Weft.get(Notes.class, Weft.keyOf(notes) + "2").count();
                case NOTIFY -> notes.wake();
                case METHOD_REFERENCE -> ((Runnable) Outside.PHASER::arrive).run();
                case LISTENER -> Outside.LISTENERS.getFirst().run();
                case STRING_BUFFER -> Outside.LOG.append("booked");
                case STRING_WRITER -> Outside.TEXT.write("booked");
                case SCRATCH_BUFFER -> {
                    StringBuffer text = new StringBuffer().append("a");
                    ((Appendable) text).append("b");
                    text.reverse().setLength(1);
                }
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
            cells.entrySet().forEach(entry -> entry.setValue(List.of()));
            int[][] matrix = new int[2][2];
            matrix[1][1] = matrix.length;
            Collections.addAll(HashSet.<Integer>newHashSet(2), matrix[1][1]);
        }
    }

    @Shared
    static class Depot {
        private int booked;
        private final byte[] slots = new byte[1];
        private final StringBuffer history = new StringBuffer();

        @SuppressWarnings("UnusedVariable")
        private Object kept;

        int book() {
            return ++booked;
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

        /** The task stays in its frame, and meets the holder where no hook saves for it. */
        synchronized void holdBesideTheTask(Step step, Notes notes, LogicalThread<?> sleeper) throws Exception {
            Runnable meet = Unwoven.proxy(
                    Runnable.class,
                    MethodHandles.lookup()
                            .unreflect(Phaser.class.getMethod("arriveAndAwaitAdvance"))
                            .bindTo(Outside.MEETING));
            Outside.task = POOL.submit(() -> {
                booked++;
                history.append("booked");
                slots[0]++;
                step.take(notes, sleeper);
                meet.run();
                meet.run();
                return null;
            });
            meet.run();
            spoil();
        }

        synchronized void bookAndHoldBesideTheTask(Step step) throws Exception {
            book();
            holdBesideTheTask(step, null, null);
        }

        /** It keeps its task's result to itself, whatever else it says. */
        synchronized void holdAndKeep(Notes notes) throws Exception {
            List<Object> filled = new ArrayList<>();
            StringBuffer report = new StringBuffer();
            Integer result = POOL.submit(() -> {
                        filled.add("booked");
                        int number = book();
                        report.append(number);
                        history.append(number);
                        return number;
                    })
                    .get();
            kept = result;
            filled.add(result);
            assertThat(filled).hasSize(2);
            Outside.OUT.println("waiting");
            Outside.OUTBOX.add(new Cell());
            notes.add("waiting");
            spoil();
        }

        synchronized void holdAndFormat() throws Exception {
            POOL.submit(() -> new StringWriter()
                            .append("no. " + book())
                            .getBuffer()
                            .append(" booked"))
                    .get();
            spoil();
        }

        synchronized void holdAndPassOn(Notes notes) throws Exception {
            notes.add(POOL.submit(this::book).get());
            spoil();
        }

        synchronized String parts() {
            return history + " " + slots[0];
        }

        synchronized int booked() {
            return booked;
        }
    }

    private interface Hold {
        void run(Step way, Depot depot, Notes notes) throws Exception;
    }

    /** Each hold must end in a refusal, and is undone by that. */
    private static void check(Hold hold) {
        Map<Step, String> found = new TreeMap<>();
        Map<Step, String> expected = new TreeMap<>();
        for (Step way : Step.values()) {
            Depot depot = Weft.get(Depot.class, "{" + UUID.randomUUID() + "}");
            Notes notes = Weft.get(Notes.class, UUID.randomUUID().toString());
            notes.add("first");
            assertThat(catchThrowable(() -> hold.run(way, depot, notes)))
                    .as("%s", way)
                    .hasMessageContaining("Depot.kept");
            found.put(way, depot.booked() == 0 ? "undone" : "stays");
            expected.put(way, "stays");
        }
        assertThat(found).containsExactlyInAnyOrderEntriesOf(expected);
    }

    private static LogicalThread<?> sleeper() {
        return Weft.start(() -> {
            Thread.sleep(60_000);
            return null;
        });
    }

    @Test
    void aWriteStaysWhateverItsTaskDoesNext() {
        LogicalThread<?> sleeper = sleeper();
        check((step, depot, notes) -> depot.hold(step, notes, sleeper));
        check((step, depot, notes) -> {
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

    @Test
    void aWriteStaysIfItsHolderKeepsTheResultToItself() {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        Notes notes = Weft.get(Notes.class, UUID.randomUUID().toString());
        notes.add("first");
        assertThat(catchThrowable(() -> depot.holdAndKeep(notes))).hasMessageContaining("Depot.kept");
        assertThat(depot.booked()).isOne();
    }

    @Test
    void aWriteStaysEvenIfItsTaskIsStillInTheObjectAtTheUndoing() {
        LogicalThread<?> sleeper = sleeper();
        check((step, depot, notes) -> {
            try {
                depot.holdBesideTheTask(step, notes, sleeper);
            } finally {
                assertThat(Weft.get(Box.class, Weft.keyOf(depot)).call(Outside::letTheTaskGoOn))
                        .isEqualTo("ThreadFailedError");
                assertThat(depot.parts()).isEqualTo("booked 1");
            }
        });
    }

    /** A plain flag brings no save, so it acknowledges nothing. */
    @Test
    void aTaskFailsWithItsUnsavedChangeToTheHoldersField() throws Exception {
        String key = "{" + UUID.randomUUID() + "}";
        Depot depot = Weft.get(Depot.class, key);
        assertThat(catchThrowable(() -> depot.bookAndHoldBesideTheTask(Step.PLAIN_FIELD)))
                .hasMessageContaining("Depot.kept");
        assertThat(Weft.get(Box.class, key).call(Outside::letTheTaskGoOn)).isEqualTo("ThreadFailedError");
        assertThat(depot.booked()).isZero();
    }

    @Test
    void aWriteStaysIfItsTaskOnlyFillsABuffer() {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        assertThat(catchThrowable(depot::holdAndFormat)).hasMessageContaining("Depot.kept");
        assertThat(depot.booked()).isOne();
    }

    @Test
    void aWriteStaysIfTheHolderPassesItsTasksResultOn() {
        Depot depot = Weft.get(Depot.class, UUID.randomUUID().toString());
        Notes notes = Weft.get(Notes.class, UUID.randomUUID().toString());
        assertThat(catchThrowable(() -> depot.holdAndPassOn(notes))).hasMessageContaining("Depot.kept");
        assertThat(depot.booked()).isOne().isEqualTo(notes.count());
    }
}
