package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write is saved before its signal, also if that comes from a callback of a collection, or goes by a {@code StringBuffer}. */
@OnCluster
@SuppressWarnings("JdkObsolete")
class SignalsInUpdatesTest {
    private static final Map<String, Wire> WIRES = new ConcurrentHashMap<>();

    /** What one object's code shares with the rest of its node. */
    private static final class Wire {
        final CountDownLatch told = new CountDownLatch(1);
        final StringBuffer text = new StringBuffer();
        final CompletableFuture<Integer> news = new CompletableFuture<>();
        final Queue<Integer> steps = new ConcurrentLinkedQueue<>();
        final AtomicInteger metric = new AtomicInteger();
        CompletableFuture<?> stage;
        volatile boolean isOver;

        /** A spin is no signal, as a wait would be. */
        void stay() {
            while (!isOver) {
                Thread.onSpinWait();
            }
        }

        void tellAndStay() {
            told.countDown();
            stay();
        }
    }

    private static Wire wire(String key) {
        return WIRES.computeIfAbsent(key, _ -> new Wire());
    }

    enum Update {
        COMPUTE,
        REMOVE_IF,
        REPLACE_ALL,
        SORT,
        SORT_BY_A_STATIC,
        SORT_OF_AN_ARRAY
    }

    @Shared
    static class Ledger {
        private final List<Integer> items = new ArrayList<>(List.of(2, 1));
        private final Map<String, Integer> counts = new ConcurrentHashMap<>();
        private final Integer[] ranks = {2, 1};
        private int paid;

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        private void within(Update update, Runnable callback) {
            Comparator<Integer> order = (one, other) -> {
                callback.run();
                return one - other;
            };
            switch (update) {
                case COMPUTE -> counts.compute("a", (_, _) -> order.compare(1, 0));
                case REMOVE_IF -> items.removeIf(item -> order.compare(item, 1) == 0);
                case REPLACE_ALL -> items.replaceAll(item -> order.compare(item, -1));
                case SORT -> items.sort(order);
                case SORT_BY_A_STATIC -> Collections.sort(items, order);
                case SORT_OF_AN_ARRAY -> Arrays.sort(ranks, order);
            }
        }

        void pay(Update update) {
            Wire wire = wire(Weft.keyOf(this));
            within(update, () -> {
                paid = 1;
                wire.tellAndStay();
            });
        }

        void payByTask(Update update) {
            CompletableFuture.runAsync(() -> pay(update)).join();
        }

        void payByTaskAndAppend() {
            Wire wire = wire(Weft.keyOf(this));
            CompletableFuture.runAsync(() -> {
                        paid = 1;
                        wire.text.append("paid");
                        wire.stay();
                    })
                    .join();
        }

        void subscribe() {
            Wire wire = wire(Weft.keyOf(this));
            wire.stage = wire.news.thenAccept(amount -> paid = amount);
        }

        void publishAndStay(Update update) {
            Wire wire = wire(Weft.keyOf(this));
            within(update, () -> {
                wire.news.complete(1);
                wire.stay();
            });
        }

        synchronized void publishInVain(Update update) {
            Wire wire = wire(Weft.keyOf(this));
            within(update, () -> wire.news.complete(1));
            wire.stage.join();
            spoiler = new ThreadLocal<>();
        }

        /** Each of these would be a pass over the state, if it saved. */
        int signalOften(int times) {
            Wire wire = wire(Weft.keyOf(this));
            return CompletableFuture.supplyAsync(() -> {
                        items.addAll(IntStream.range(0, times).boxed().toList());
                        items.removeIf(item -> {
                            wire.told.countDown();
                            return item % 2 == 0;
                        });
                        items.sort((one, other) -> {
                            wire.told.countDown();
                            return other - one;
                        });
                        items.forEach(wire.text::append);
                        return items.size();
                    })
                    .join();
        }

        /** A task changes a field at each step, and then signals or fills a scratch buffer. */
        @SuppressWarnings("JdkObsolete")
        int payOften(int times, boolean inCallback) {
            Wire wire = wire(Weft.keyOf(this));
            return CompletableFuture.supplyAsync(() -> {
                        items.addAll(IntStream.range(2, times).boxed().toList());
                        if (inCallback) {
                            items.removeIf(_ -> {
                                paid++;
                                wire.told.countDown();
                                return false;
                            });
                        } else {
                            for (int item : items) {
                                paid += lengthIn(new StringBuffer(), item % 10);
                            }
                        }
                        return paid;
                    })
                    .join();
        }

        @SuppressWarnings("JdkObsolete")
        void payAfterManySteps() {
            Wire wire = wire(Weft.keyOf(this));
            CompletableFuture.runAsync(() -> {
                        for (int step = 0; step < 100; step++) {
                            paid -= lengthIn(new StringBuffer(), 0);
                        }
                        paid = 1;
                        wire.text.append("paid");
                        wire.stay();
                    })
                    .join();
        }

        /** A buffer that is passed on may be one that another thread reads. */
        private static int lengthIn(StringBuffer text, int number) {
            return text.append(number).length();
        }

        synchronized void fill(int count) {
            items.addAll(IntStream.range(2, count).boxed().toList());
        }

        /** Only the last buffer is one that another thread can read. */
        void payAfterScratchWork() {
            Wire wire = wire(Weft.keyOf(this));
            CompletableFuture.runAsync(() -> {
                        for (int i = 0; i < 1_000; i++) {
                            StringBuffer text = new StringBuffer();
                            text.append("L-").append(i);
                            paid = new StringBuffer()
                                    .append(text.toString())
                                    .append('.')
                                    .length();
                        }
                        paid = 1;
                        wire.text.append("paid");
                        wire.stay();
                    })
                    .join();
        }

        /** Its last signal comes when it has used up its saves. */
        void payOftenAndStay(boolean appends) {
            Wire wire = wire(Weft.keyOf(this));
            CompletableFuture.runAsync(() -> {
                        if (appends) {
                            for (int item : items) {
                                paid++;
                                lengthIn(new StringBuffer(), item);
                            }
                            wire.text.append("paid");
                            wire.stay();
                        } else {
                            items.removeIf(_ -> {
                                wire.metric.set(++paid);
                                if (paid == items.size()) {
                                    wire.tellAndStay();
                                }
                                return false;
                            });
                        }
                    })
                    .join();
        }

        /** Each step tells of its payment, and only the last is listened to. */
        void payAndSendOften(boolean byTask) {
            Wire wire = wire(Weft.keyOf(this));
            Runnable work = () -> items.removeIf(_ -> {
                wire.steps.add(++paid);
                if (paid == items.size()) {
                    wire.tellAndStay();
                }
                return false;
            });
            CompletableFuture.runAsync(work, byTask ? ForkJoinPool.commonPool() : Runnable::run)
                    .join();
        }

        void payAndAppend() {
            Wire wire = wire(Weft.keyOf(this));
            paid = 1;
            wire.text.append("paid");
            wire.stay();
        }

        void payInABulkChange() {
            Wire wire = wire(Weft.keyOf(this));
            items.subList(0, 2).sort((one, other) -> {
                paid = 1;
                wire.told.countDown();
                return one - other;
            });
        }

        int paid() {
            return paid;
        }

        synchronized String show() {
            return paid + " " + items + " " + counts;
        }
    }

    private final String tag = "{" + UUID.randomUUID() + "}";

    private Ledger fresh() {
        Ledger ledger = Weft.get(Ledger.class, tag + UUID.randomUUID());
        ledger.show();
        return ledger;
    }

    /** What a crash would leave of the payment, once another object has heard of it. */
    private int savedOnceHeard(Ledger ledger, Runnable call) throws Exception {
        return savedOnceHeard(ledger, call, () -> {});
    }

    private int savedOnceHeard(Ledger ledger, Runnable call, Runnable onHearing) throws Exception {
        String key = Weft.keyOf(ledger);
        Box neighbour = Weft.get(Box.class, tag);
        LogicalThread<?> caller = Weft.start(() -> {
            call.run();
            return null;
        });
        try {
            neighbour.call(() -> {
                Wire wire = wire(key);
                while (wire.told.getCount() > 0
                        && wire.text.isEmpty()
                        && (wire.stage == null || !wire.stage.isDone())) {
                    Thread.sleep(1);
                }
                return null;
            });
            onHearing.run();
            return Weft.scan(Ledger.class, it -> Weft.keyOf(it).equals(key), it -> it.paid)
                    .findFirst()
                    .orElseThrow();
        } finally {
            neighbour.call(() -> wire(key).isOver = true);
            caller.join();
        }
    }

    private interface Scene {
        int saved(Ledger ledger, Update update) throws Exception;
    }

    private void assertSavedIn(List<Update> updates, Scene scene) throws Exception {
        List<Update> unsaved = new ArrayList<>();
        for (Update update : updates) {
            if (scene.saved(fresh(), update) != 1) {
                unsaved.add(update);
            }
        }
        assertThat(unsaved).as("the updates that kept a write unsaved").isEmpty();
    }

    @Test
    void aTaskSavesBeforeItSignalsFromACallback() throws Exception {
        assertSavedIn(
                List.of(Update.values()), (ledger, update) -> savedOnceHeard(ledger, () -> ledger.payByTask(update)));
    }

    @Test
    void soDoesACall() throws Exception {
        assertSavedIn(List.of(Update.values()), (ledger, update) -> savedOnceHeard(ledger, () -> ledger.pay(update)));
    }

    @Test
    void soDoesATaskThatIsSortingAListOfTheState() throws Exception {
        assertSavedIn(List.of(Update.SORT), (ledger, update) -> savedOnceHeard(ledger, () -> ledger.payByTask(update)));
    }

    @Test
    void aStageThatACallbackRunsIsSavedWhenItEnds() throws Exception {
        assertSavedIn(List.of(Update.values()), (ledger, update) -> {
            ledger.subscribe();
            return savedOnceHeard(ledger, () -> ledger.publishAndStay(update));
        });
    }

    @Test
    void aStageThatAHoldersCallbackRunsIsNotUndoneWithTheHold() {
        for (Update update : List.of(Update.values())) {
            Ledger ledger = fresh();
            ledger.subscribe();
            assertThatThrownBy(() -> ledger.publishInVain(update)).hasMessageContaining("Ledger.spoiler");
            assertThat(ledger.show()).as("%s", update).isEqualTo("1 [2, 1] {}");
        }
    }

    @Test
    void aTaskSavesBeforeItAppendsToAStringBuffer() throws Exception {
        Ledger ledger = fresh();
        assertThat(savedOnceHeard(ledger, ledger::payByTaskAndAppend)).isOne();
    }

    @Test
    void localBuffersDoNotUseUpATasksSaves() throws Exception {
        Ledger ledger = fresh();
        assertThat(savedOnceHeard(ledger, ledger::payAfterScratchWork)).isOne();
    }

    @Test
    void aReaderSavesForATaskThatHasUsedUpItsSaves() throws Exception {
        for (boolean appends : new boolean[] {false, true}) {
            Ledger ledger = fresh();
            ledger.fill(1_000);
            assertThat(savedOnceHeard(ledger, () -> ledger.payOftenAndStay(appends), ledger::paid))
                    .as("by a buffer: %s", appends)
                    .isEqualTo(1_000);
        }
    }

    @Test
    void alsoAfterManySuchSaves() throws Exception {
        Ledger ledger = fresh();
        assertThat(savedOnceHeard(ledger, ledger::payAfterManySteps))
                .as("the saved payment")
                .isOne();
    }

    @Test
    void everySendHasItsSave() throws Exception {
        for (boolean byTask : new boolean[] {false, true}) {
            Ledger ledger = fresh();
            ledger.fill(500);
            assertThat(savedOnceHeard(ledger, () -> ledger.payAndSendOften(byTask)))
                    .as("by a task: %s", byTask)
                    .isEqualTo(500);
        }
    }

    @Test
    void aCallSavesBeforeItAppendsToAStringBuffer() throws Exception {
        Ledger ledger = fresh();
        assertThat(savedOnceHeard(ledger, ledger::payAndAppend)).isOne();
    }

    @Test
    void aSignalFromAnUpdateThatCannotBeSavedIsRefused() {
        assertThatThrownBy(fresh()::payInABulkChange)
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Signal after the update");
    }

    @Test
    void aCallbackThatWritesAndSignalsDoesNotSaveForEachElement() {
        assertPaysOftenInTime(true);
    }

    @Test
    void norDoesALoopThatWritesAndFillsAScratchBuffer() {
        assertPaysOftenInTime(false);
    }

    private void assertPaysOftenInTime(boolean inCallback) {
        Ledger ledger = fresh();
        assertThat(CompletableFuture.supplyAsync(() -> ledger.payOften(200_000, inCallback)))
                .succeedsWithin(EVENTUALLY)
                .isEqualTo(200_000);
        assertThat(ledger.show()).startsWith("200000 ");
    }

    @Test
    void aTaskThatOnlyGoesOnSignallingDoesNotSaveEachTime() {
        Ledger ledger = fresh();
        assertThat(CompletableFuture.supplyAsync(() -> ledger.signalOften(200_000)))
                .succeedsWithin(EVENTUALLY)
                .isEqualTo(100_001);
    }
}
