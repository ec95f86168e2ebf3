package dev.weft.tests;

import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.beans.PropertyChangeSupport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A thread outside any call changes a part of an object's state. A task of the object has saved that by the time it says
 * so, and the node halts at that moment. Any other thread is refused, and the part stays as it was.
 */
@OnCluster
class EscapeTest {
    /** One for each test, in a static of its node. */
    static final class Scene {
        private static final Map<String, Scene> ALL = new ConcurrentHashMap<>();

        final CountDownLatch go = new CountDownLatch(1);
        final CountDownLatch taken = new CountDownLatch(1);
        final CompletableFuture<String> done = new CompletableFuture<>();
        final CompletableFuture<String> later = new CompletableFuture<>();
        final BlockingQueue<List<String>> queue = new LinkedBlockingQueue<>();
        final PropertyChangeSupport beans = new PropertyChangeSupport("node");
        volatile List<String> kept = List.of();
        volatile boolean finished;

        static Scene of(String key) {
            return ALL.computeIfAbsent(key, _ -> new Scene());
        }

        String goAndAwait() {
            go.countDown();
            return done.join();
        }
    }

    static final class Crowd {
        static final Map<Integer, List<String>> LISTS = new HashMap<>();

        static {
            IntStream.range(0, 300_000).forEach(i -> LISTS.put(i, new ArrayList<>()));
        }

        private Crowd() {}
    }

    record Adder(List<String> to) implements Consumer<String> {
        @Override
        public void accept(String text) {
            to.add(text);
        }
    }

    @Shared
    static class Log {
        private final List<String> lines = new ArrayList<>();
        private List<String> adopted = List.of();
        private int count;
        private Object spoiler;

        private Scene scene() {
            return Scene.of(Weft.keyOf(this));
        }

        /** The worker takes it at once, so no static has it when the call returns. */
        void toAQueue() throws InterruptedException {
            scene().queue.put(lines);
            scene().taken.await();
        }

        void toABeanListener() {
            List<String> alias = lines;
            scene().beans.addPropertyChangeListener(_ -> alias.add("line"));
        }

        void fire() {
            scene().beans.firePropertyChange("level", 1, 2);
        }

        /** The calls before the one that takes a list look no different. */
        void maybeFromACrowd(int index, boolean takes) {
            List<String> found = Crowd.LISTS.get(index);
            adopted = takes ? found : new ArrayList<>(found);
        }

        void keepANewList() {
            adopted = new ArrayList<>(List.of("first"));
            scene().kept = adopted;
        }

        /** The release is refused, which puts a copy of the saved list in the field. */
        synchronized void changeAndBeUndone() {
            adopted.add("undone");
            spoiler = new Thread("unsavable");
        }

        void addThroughTheStatic() {
            scene().kept.add("line");
        }

        void toACallback() {
            var _ = scene().later.thenAccept(new Adder(lines));
        }

        void toATaskThatNeverEnds(String signal) {
            List<String> alias = lines;
            Scene scene = scene();
            work(() -> {
                scene.go.await();
                alias.add("line");
                switch (signal) {
                    case "future" -> scene.done.complete("");
                    case "flag" -> scene.finished = true;
                    default -> Files.createFile(Path.of(signal));
                }
                return null;
            });
        }

        void startALambdaThatNeverEnds() {
            Scene scene = scene();
            Thread.ofPlatform().daemon().start(() -> {
                while (scene.go.getCount() > 0) {
                    Thread.onSpinWait();
                }
                count++;
                scene.done.complete("");
                new CompletableFuture<>().join();
            });
        }

        String read() {
            return (adopted.isEmpty() ? lines : adopted) + " " + count + (spoiler == null ? "" : " spoilt");
        }
    }

    private final String key = "{" + UUID.randomUUID() + "}";

    private Log log() {
        return Weft.get(Log.class, key);
    }

    /** Runs the code on a thread that then stays for ever. */
    private static boolean work(Box.Code<?> code) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                code.run();
                new CountDownLatch(1).await();
            } catch (Exception e) {
                throw new AssertionError(e);
            }
        });
        return true;
    }

    private <T> T beside(Box.Code<T> code) throws Exception {
        return Weft.get(Box.class, key).call(code);
    }

    /** Halts the node as soon as the code has returned there. */
    private void assertOutlivesAHaltAfter(Box.Code<?> code, String expected) throws Exception {
        Box box = Weft.get(Box.class, key);
        String node = box.node();
        try {
            box.call(() -> {
                code.run();
                Runtime.getRuntime().halt(1);
                return null;
            });
        } catch (ThreadFailedError _) {
            Faults.kill(node);
        }
        assertThat(retrying(log()::read)).isEqualTo(expected);
    }

    /** A thread that the log did not start gets a list, waits for the word, and adds to it. */
    private void assertAStrangerIsRefused(Box.Code<List<String>> source, Box.Code<?> escape, String expected)
            throws Exception {
        String name = key;
        beside(() -> work(() -> {
            Scene scene = Scene.of(name);
            List<String> list = source.run();
            scene.taken.countDown();
            scene.go.await();
            try {
                list.add("line");
                return scene.done.complete("added");
            } catch (RefusedError refused) {
                return scene.done.complete(list + " " + refused.getMessage());
            }
        }));
        escape.run();
        assertThat(beside(() -> Scene.of(name).goAndAwait())).contains(expected, "Log", "method of the object");
        assertThat(log().read()).doesNotContain("line");
    }

    @Test
    void aWorkerThatTookItFromAStaticQueueIsRefused() throws Exception {
        String name = key;
        assertAStrangerIsRefused(
                () -> Scene.of(name).queue.take(),
                () -> {
                    log().toAQueue();
                    return null;
                },
                "[] A java.util.ArrayList may not be changed here: it is in Log.lines");
    }

    @Test
    void soIsOneThatHadWhatALaterCallTookFromALargeStatic() throws Exception {
        log().maybeFromACrowd(7, false);
        assertAStrangerIsRefused(
                () -> Crowd.LISTS.get(7),
                () -> {
                    log().maybeFromACrowd(7, true);
                    return null;
                },
                "Log.adopted");
    }

    @Test
    void soIsOneWhosePartAnUndoingHasReplaced() throws Exception {
        String name = key;
        log().keepANewList();
        assertAStrangerIsRefused(
                () -> Scene.of(name).kept,
                () -> assertThatThrownBy(log()::changeAndBeUndone).isInstanceOf(RefusedError.class),
                "");
        try {
            log().addThroughTheStatic();
            Faults.kill(Weft.get(Box.class, key).node());
            assertThat(retrying(log()::read))
                    .as("the list was refilled in place")
                    .isEqualTo("[first, line] 0");
        } catch (RefusedError refused) {
            assertThat(refused).hasMessageContaining("writes undone");
            assertThat(log().read()).isEqualTo("[first] 0");
        }
    }

    @Test
    void soIsACallOfAnotherObject() {
        log().maybeFromACrowd(8, true);
        assertThatThrownBy(() -> beside(() -> Crowd.LISTS.get(8).add("line")))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Log.adopted");
        assertThat(log().read()).isEqualTo("[] 0");
    }

    @Test
    void aFutureRunsACallbackObject() throws Exception {
        String name = key;
        log().toACallback();
        beside(() -> work(() -> {
            Scene scene = Scene.of(name);
            scene.go.await();
            return scene.later.complete("line") && scene.done.complete("");
        }));
        assertOutlivesAHaltAfter(() -> Scene.of(name).goAndAwait(), "[line] 0");
    }

    @Test
    void aTaskGoesOnAfterItsSignal() throws Exception {
        String name = key;
        log().toATaskThatNeverEnds("future");
        assertOutlivesAHaltAfter(() -> Scene.of(name).goAndAwait(), "[line] 0");
    }

    @Test
    void aTaskSetsAFlag() throws Exception {
        String name = key;
        log().toATaskThatNeverEnds("flag");
        assertOutlivesAHaltAfter(
                () -> {
                    Scene.of(name).go.countDown();
                    while (!Scene.of(name).finished) {
                        Thread.onSpinWait();
                    }
                    return null;
                },
                "[line] 0");
    }

    @Test
    void aTaskWritesAFile() throws Exception {
        String name = key;
        String file = Files.createTempDirectory("escape").resolve("done").toString();
        log().toATaskThatNeverEnds(file);
        assertOutlivesAHaltAfter(
                () -> {
                    Scene.of(name).go.countDown();
                    while (!Files.deleteIfExists(Path.of(file))) {
                        Thread.onSpinWait();
                    }
                    return null;
                },
                "[line] 0");
    }

    @Test
    void aLambdaOfTheObjectGoesOnAfterItsSignal() throws Exception {
        String name = key;
        log().startALambdaThatNeverEnds();
        assertOutlivesAHaltAfter(() -> Scene.of(name).goAndAwait(), "[] 1");
    }

    @Test
    void aCallFiresABeanListener() throws Exception {
        Log log = log();
        log.toABeanListener();
        assertOutlivesAHaltAfter(
                () -> {
                    log.fire();
                    return null;
                },
                "[line] 0");
    }
}
