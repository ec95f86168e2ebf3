package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change to a callback's copy must reach the original or be refused, and a refusal must cost no other write. */
@OnCluster(nodes = 1)
class CallbackCopiesTest {
    private static volatile Booking leftOver;

    private final String key = UUID.randomUUID().toString();

    static final class Booking {
        String carrier = "nobody";
    }

    @Shared
    static class Dock {
        private final Booking booking = new Booking();
        private final List<Booking> waiting = new ArrayList<>();
        private final AtomicInteger visits = new AtomicInteger();
        private final List<Runnable> listeners = new ArrayList<>();
        private Booking latest;

        synchronized void book(Consumer<Booking> filler) {
            Booking made = new Booking();
            filler.accept(made);
            waiting.add(made);
        }

        void bookAsTheLatest(Consumer<Booking> filler) {
            Booking made = new Booking();
            latest = made;
            filler.accept(made);
        }

        String latestCarrier() {
            return latest.carrier;
        }

        synchronized void withBooking(Consumer<Booking> action) {
            action.accept(booking);
        }

        void withANewBooking(Consumer<Booking> action) {
            action.accept(new Booking());
        }

        void withBookingOf(Dock other, Consumer<Booking> action) {
            other.withBooking(action);
        }

        synchronized void withVisits(Consumer<AtomicInteger> action) {
            action.accept(visits);
        }

        synchronized void withAFormerPart(Consumer<Booking> action) {
            waiting.add(new Booking());
            action.accept(waiting.removeLast());
        }

        synchronized void withEachAsItIsAdded(Consumer<Booking> action) {
            for (int i = 0; i < 6; i++) {
                waiting.add(new Booking());
                action.accept(waiting.getLast());
            }
        }

        synchronized void drain(Consumer<Booking> action) {
            waiting.add(new Booking());
            waiting.forEach(action);
            waiting.clear();
        }

        synchronized void offerAndThen(String way, Consumer<Booking> action, Runnable next) {
            waiting.add(new Booking());
            switch (way) {
                case "in a task" -> {
                    CompletableFuture.runAsync(() -> {
                                action.accept(waiting.getLast());
                                next.run();
                            })
                            .join();
                    return;
                }
                case "in a stream" -> {
                    Thread caller = Thread.currentThread();
                    CompletableFuture<Void> offered = new CompletableFuture<>();
                    AtomicInteger workers = new AtomicInteger();
                    IntStream.range(0, 2).parallel().forEach(_ -> {
                        if (Thread.currentThread() == caller) {
                            offered.join();
                        } else if (workers.getAndIncrement() == 0) {
                            action.accept(waiting.getLast());
                            offered.complete(null);
                        }
                    });
                }
                default -> action.accept(waiting.getLast());
            }
            next.run();
            if (way.equals("and drained")) {
                waiting.clear();
            }
        }

        synchronized String lastCarrier() {
            return waiting.getLast().carrier;
        }

        synchronized String carrier() {
            return booking.carrier;
        }

        synchronized void listen(Runnable listener) {
            listeners.add(listener);
        }

        synchronized void fire() {
            listeners.forEach(Runnable::run);
        }
    }

    @Shared
    static class Carrier {
        private final List<Booking> own = new ArrayList<>();
        private int calls;
        private final transient CompletableFuture<Void> gate = new CompletableFuture<>();
        private transient CompletableFuture<Void> begins;
        private transient CompletableFuture<Void> lateTask;
        private final transient Queue<Booking> pending = new ArrayDeque<>();

        private final class Signer implements Runnable {
            private final Booking booking;

            Signer(Booking booking) {
                this.booking = booking;
            }

            @Override
            public void run() {
                booking.carrier = name();
            }
        }

        String name() {
            return "Kestrel";
        }

        String signWhatACallbackHasCollected(Dock dock) {
            List<Booking> collected = new ArrayList<>();
            synchronized (dock) {
                dock.withBooking(booking -> collected.add(booking));
                try {
                    collected.getFirst().carrier = name();
                } catch (RefusedError e) {
                    return "refused";
                }
            }
            return dock.carrier();
        }

        String collectAndSign(Dock dock, String way) {
            List<Booking> collected = new ArrayList<>();
            switch (way) {
                case "in the carrier" -> dock.withBooking(booking -> collected.add(calls, booking));
                case "by way of another dock" -> Weft.get(Dock.class, "other").withBookingOf(dock, collected::add);
                case "a new one" -> dock.withANewBooking(collected::add);
                default -> dock.withBooking(collected::add);
            }
            if (way.startsWith("kept")) {
                own.addAll(collected);
            }
            if (!way.equals("kept for later")) {
                collected.getFirst().carrier = dock.carrier().replace("nobody", name());
            }
            return collected.removeFirst().carrier;
        }

        String signWhatAStaticHas(Dock dock) {
            dock.withBooking(booking -> leftOver = calls == 0 ? booking : null);
            try {
                leftOver.carrier = name();
            } catch (RefusedError e) {
                return "refused";
            }
            return dock.carrier();
        }

        String signALeftover(Dock dock, String way) {
            Consumer<Booking> keeper = booking -> {
                leftOver = booking;
                if (way.equals("taken in")) {
                    own.add(booking);
                }
            };
            switch (way) {
                case "a new one" -> dock.withANewBooking(keeper);
                case "a former part" -> dock.withAFormerPart(keeper);
                case "in a loop" -> dock.withEachAsItIsAdded(keeper);
                default -> dock.withBooking(keeper);
            }
            own.clear();
            try {
                leftOver.carrier = name();
            } catch (RefusedError e) {
                return "refused";
            }
            return way.equals("in a loop") ? dock.lastCarrier() : leftOver.carrier;
        }

        String signWhatTheDockHasBookedSince(Dock dock) {
            dock.book(booking -> leftOver = calls == 0 ? booking : null);
            try {
                leftOver.carrier = name();
            } catch (RefusedError e) {
                return "refused";
            }
            return dock.lastCarrier();
        }

        String signTheLatestAndAsk(Dock dock) {
            String[] seen = {""};
            dock.bookAsTheLatest(booking -> {
                booking.carrier = name();
                seen[0] = dock.latestCarrier();
            });
            return seen[0];
        }

        String signByALateTask(Dock dock) {
            dock.withBooking(booking -> {
                calls++;
                lateTask = CompletableFuture.runAsync(() -> {
                    gate.join();
                    booking.carrier = "Kestrel";
                });
            });
            gate.complete(null);
            try {
                lateTask.join();
            } catch (CompletionException e) {
                return e.getCause().getClass().getSimpleName();
            }
            return dock.carrier();
        }

        /** The task has ended before the dock's call does. */
        void signByAnEarlyTask(Dock dock, String way) {
            Consumer<Booking> giver = booking -> {
                CompletableFuture<Void> begun = new CompletableFuture<>();
                begins = begun;
                lateTask = CompletableFuture.runAsync(() -> {
                    begun.join();
                    booking.carrier = "Kestrel";
                });
            };
            dock.offerAndThen(way, giver, this::awaitTheTask);
        }

        void awaitTheTask() {
            begins.complete(null);
            lateTask.join();
        }

        String countByALateTask(Dock dock) {
            List<String> carriers = new ArrayList<>();
            dock.withBooking(booking -> lateTask = gate.thenRunAsync(() -> carriers.add(booking.carrier)));
            gate.complete(null);
            try {
                lateTask.join();
            } catch (CompletionException e) {
                return e.getCause().getClass().getSimpleName();
            }
            return carriers.toString();
        }

        synchronized String keepAndSign(Dock dock) {
            dock.withBooking(booking -> {
                leftOver = null;
                var _ = Stream.of(booking).collect(Collectors.toCollection(() -> own));
            });
            own.getFirst().carrier = name();
            return own.getFirst().carrier;
        }

        String readByALateTask(Dock dock) {
            dock.withBooking(booking -> lateTask = gate.thenRunAsync(() -> own.add(booking)));
            gate.complete(null);
            lateTask.join();
            return takeOutAndSign();
        }

        synchronized void drainIntoAQueue(Dock dock) {
            dock.drain(booking -> pending.add(booking));
        }

        synchronized String signThePending() {
            Booking booking = pending.remove();
            booking.carrier = name();
            own.add(booking);
            return own.getLast().carrier;
        }

        String drainIntoATask(Dock dock) {
            dock.drain(booking -> {
                calls++;
                lateTask = CompletableFuture.runAsync(() -> {
                    gate.join();
                    booking.carrier = "Kestrel";
                    own.add(booking);
                });
            });
            gate.complete(null);
            lateTask.join();
            return own.getLast().carrier;
        }

        synchronized String takeOutAndSign() {
            Booking booking = own.removeLast();
            booking.carrier = name();
            return booking.carrier;
        }

        String signByAKeptListener(Dock dock) {
            Booking booking = new Booking();
            try {
                dock.listen(new Signer(booking));
                dock.fire();
            } catch (RefusedError e) {
                return "refused";
            }
            return booking.carrier;
        }

        private abstract static class Base implements Runnable {
            Booking booking;

            Base(Booking booking) {
                this.booking = booking;
            }

            @Override
            public void run() {
                booking.carrier = "Kestrel";
            }
        }

        @SuppressWarnings("ClassCanBeStatic") // only an inner class is a callback
        private final class Heir extends Base {
            Heir(long unused, Booking booking) {
                super(booking);
            }
        }

        private Runnable heirFor(Booking booking) {
            return new Heir(0, booking);
        }

        private final class Settable implements Runnable {
            private Booking booking;

            void set(Booking next) {
                booking = next;
            }

            @Override
            public void run() {
                booking.carrier = name();
            }
        }

        private final class OfAList implements Runnable {
            private final List<Booking> bookings;

            OfAList(List<Booking> bookings) {
                this.bookings = bookings;
            }

            @Override
            public void run() {
                bookings.getFirst().carrier = name();
            }
        }

        private final class OfItsOwnList implements Runnable {
            private final List<Booking> bookings;

            OfItsOwnList(List<Booking> bookings) {
                this.bookings = bookings;
            }

            @Override
            public void run() {
                bookings.removeFirst().carrier = name();
            }
        }

        private record Order(Booking booking, int[] tries) {}

        private final class OfAnOrder implements Runnable {
            private final Order order;

            OfAnOrder(Order order) {
                this.order = order;
            }

            @Override
            public void run() {
                order.booking.carrier = name();
            }
        }

        private final class OfAFilledMap implements Runnable {
            private final Map<String, Booking> bookings;

            OfAFilledMap(Map<String, Booking> bookings) {
                this.bookings = bookings;
            }

            @Override
            public void run() {
                bookings.remove("first").carrier = name();
            }
        }

        private final class OfACopy implements Runnable {
            private final List<Booking> bookings;

            OfACopy(List<Booking> bookings) {
                this.bookings = new ArrayList<>(bookings);
            }

            @Override
            public void run() {
                Booking next = bookings.removeFirst();
                calls++;
                if (calls > 1) {
                    next.carrier = name();
                }
            }
        }

        private final class OfAFoundOne implements Runnable {
            private final Booking booking;

            OfAFoundOne(Booking booking) {
                this.booking = booking;
            }

            @Override
            public void run() {
                booking.carrier = name();
            }
        }

        String signByAWrappingListener(Dock dock, String way) {
            Booking booking = new Booking();
            List<Booking> both = List.of(new Booking(), booking);
            Map<String, Booking> byName = new HashMap<>();
            byName.put("first", booking);
            dock.listen(
                    switch (way) {
                        case "in a record" -> new OfAnOrder(new Order(booking, new int[1]));
                        case "in a map that was filled" -> new OfAFilledMap(byName);
                        case "from a list" -> new OfAFoundOne(both.getLast());
                        default -> new OfACopy(both);
                    });
            try {
                dock.fire();
                if (way.equals("in its own copy")) {
                    dock.fire();
                }
            } catch (RefusedError e) {
                return "refused after " + calls;
            }
            return both.getLast().carrier + booking.carrier;
        }

        String signByAnotherKeptListener(Dock dock, String way) {
            Booking booking = new Booking();
            Settable settable = new Settable();
            settable.set(booking);
            try {
                dock.listen(
                        switch (way) {
                            case "inherited, from a helper" -> heirFor(booking);
                            case "from a setter" -> settable;
                            case "in a new list" -> new OfItsOwnList(new ArrayList<>(List.of(booking)));
                            default -> new OfAList(List.of(booking));
                        });
                dock.fire();
            } catch (RefusedError e) {
                return "refused";
            }
            return booking.carrier;
        }

        private final class Job implements Runnable {
            private final List<String> steps;

            Job(List<String> steps) {
                this.steps = steps;
            }

            @Override
            public void run() {
                steps.removeFirst();
                calls += steps.size();
            }
        }

        int handOver(Dock dock, List<String> given) {
            dock.listen(new Job(given));
            dock.listen(new Job(new ArrayList<>(List.of("load", "seal"))));
            for (int i = 0; i < 2; i++) {
                List<String> steps = new ArrayList<>(List.of("load"));
                steps.add("seal");
                dock.listen(new Job(steps));
            }
            dock.fire();
            return calls;
        }

        void visit(Dock dock) {
            dock.withVisits(this::count);
        }

        synchronized void count(AtomicInteger visits) {
            calls++;
            visits.incrementAndGet();
        }

        synchronized int calls() {
            return calls;
        }
    }

    private Dock dock() {
        return Weft.get(Dock.class, key);
    }

    private Carrier carrier() {
        return Weft.get(Carrier.class, key);
    }

    @Test
    void aChangeToAKeptArgumentThatNoStateHasTakenInIsNotLost() {
        assertThat(carrier().signWhatACallbackHasCollected(dock()))
                .as("the dock's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void aCollectedPartIsGuardedWhereverTheCallbackHasRun() {
        for (String way : List.of("in the dock", "in the carrier", "by way of another dock")) {
            assertThatThrownBy(() -> carrier().collectAndSign(dock(), way), way)
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("Booking.carrier", "only a copy");
        }
    }

    @Test
    void aCollectedValueThatIsTheCallersOwnMayBeChanged() {
        assertThat(carrier().collectAndSign(dock(), "a new one")).isEqualTo("Kestrel");
        assertThat(carrier().collectAndSign(dock(), "kept")).isEqualTo("Kestrel");
        assertThat(carrier().collectAndSign(dock(), "kept for later")).isEqualTo("nobody");
        assertThat(carrier().takeOutAndSign()).isEqualTo("Kestrel");
    }

    @Test
    void aChangeToAnArgumentThatAStaticHasKeptIsNotLost() {
        assertThat(carrier().signWhatAStaticHas(dock()))
                .as("the dock's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void norIsATasksAfterTheCallbackHasEnded() {
        assertThat(carrier().signByALateTask(dock())).as("the dock's booking").isIn("Kestrel", "RefusedError");
    }

    @Test
    void norOneToAPartThatALoopHasJustAdded() {
        assertThat(carrier().signALeftover(dock(), "in a loop"))
                .as("the dock's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void norOneToAValueThatBecomesAPartAfterTheCallback() {
        assertThat(carrier().signWhatTheDockHasBookedSince(dock()))
                .as("the dock's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void aChangeToAValueThatWasJustAssignedIsStoredBeforeTheNextCall() {
        assertThat(carrier().signTheLatestAndAsk(dock())).isEqualTo("Kestrel");
    }

    @Test
    void alsoInATransaction() {
        assertThat(Weft.atomically(() -> carrier().signWhatAStaticHas(dock()))).isEqualTo("refused");
    }

    @Test
    void norOneToACapturedValue() {
        assertThat(carrier().countByALateTask(dock())).isIn("[nobody]", "RefusedError");
    }

    @Test
    void aChangeBeforeTheEndOfTheLendersCallFailsThat() {
        for (String way : List.of("in the call", "in a task", "in a stream")) {
            assertThatThrownBy(() -> carrier().signByAnEarlyTask(dock(), way), way)
                    .hasMessageContainingAll("Booking", "only a copy");
        }
    }

    @Test
    void unlessTheLenderThenGivesTheOriginalUp() {
        assertThatNoException().isThrownBy(() -> carrier().signByAnEarlyTask(dock(), "and drained"));
    }

    @Test
    void aCopyThatTheJdkHasPutIntoTheStateMayBeChanged() {
        assertThat(carrier().keepAndSign(dock())).isEqualTo("Kestrel");
    }

    @Test
    void aTaskMayTakeItsCopyIntoTheStateLater() {
        assertThat(carrier().readByALateTask(dock())).isEqualTo("Kestrel");
    }

    @Test
    void aKeptArgumentThatWasHandedOverOrTakenInMayBeChanged() {
        for (String way : List.of("a new one", "a former part", "taken in")) {
            assertThat(carrier().signALeftover(dock(), way)).as(way).isEqualTo("Kestrel");
        }
    }

    @Test
    void soMayOneThatWasDrainedIntoAQueue() {
        Carrier carrier = carrier();
        carrier.drainIntoAQueue(dock());
        assertThat(carrier.signThePending()).isEqualTo("Kestrel");
    }

    @Test
    void orIntoATask() {
        assertThat(carrier().drainIntoATask(dock())).isEqualTo("Kestrel");
    }

    @Test
    void norIsAKeptListenersChangeToWhatItsOwnFieldHolds() {
        assertThat(carrier().signByAKeptListener(dock()))
                .as("the sender's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void howeverThatFieldWasFilled() {
        for (String way : List.of("inherited, from a helper", "from a setter", "in a list")) {
            assertThat(carrier().signByAnotherKeptListener(Weft.get(Dock.class, key + way), way))
                    .as(way)
                    .isIn("Kestrel", "refused");
        }
    }

    @Test
    void alsoIfTheValueIsInsideAListThatMayChange() {
        assertThat(carrier().signByAnotherKeptListener(dock(), "in a new list"))
                .as("the sender's booking")
                .isIn("Kestrel", "refused");
    }

    @Test
    void orInsideAnyOtherValue() {
        for (String way : List.of("in a record", "in a map that was filled")) {
            assertThat(carrier().signByAWrappingListener(Weft.get(Dock.class, key + way), way))
                    .as(way)
                    .startsWith("refused");
        }
    }

    @Test
    void aListenerMayChangeItsOwnCopyOfAListButNotTheElements() {
        assertThat(carrier().signByAWrappingListener(dock(), "in its own copy")).isEqualTo("refused after 2");
    }

    @Test
    @KnownBug(value = "kept-listener", failsWith = "\\[the sender's booking].*\"nobodynobody\"")
    void norIsAChangeLostToWhatItsMakerHasGotFromACall() {
        assertThat(carrier().signByAWrappingListener(dock(), "from a list"))
                .as("the sender's booking")
                .isIn("KestrelKestrel", "refused after 0");
    }

    @Test
    void aKeptJobMayChangeWhatItsMakerHasHandedOver() {
        assertThat(carrier().handOver(dock(), new ArrayList<>(List.of("load", "seal"))))
                .isEqualTo(4);
    }

    @Test
    void aRefusedChangeLeavesTheOtherWritesOfASynchronizedCallback() {
        assertThatThrownBy(() -> carrier().visit(dock())).isInstanceOf(RefusedError.class);
        assertThat(carrier().calls()).as("the callback's other write").isOne();
    }

    @Shared
    static class Recorder {
        private final List<IntSupplier> counters = new ArrayList<>();

        synchronized void listen(IntSupplier counter) {
            counters.add(counter);
        }

        synchronized int fire() {
            return counters.getFirst().getAsInt();
        }
    }

    @Shared
    static class Subscriber {
        private final String event = "fired";

        String event() {
            return event;
        }

        final class Collector implements IntSupplier {
            private final List<String> seen;

            Collector(List<String> seen) {
                this.seen = seen;
            }

            @Override
            public int getAsInt() {
                seen.add(event());
                return seen.size();
            }
        }

        void subscribe(Recorder recorder) {
            List<String> seen = new ArrayList<>();
            Collector collector = new Collector(seen);
            seen.add("subscribed");
            recorder.listen(collector);
        }

        final class Retried implements IntSupplier {
            private final List<String> seen;

            Retried(List<String> seen) {
                this.seen = seen;
            }

            @Override
            public int getAsInt() {
                seen.add(event());
                return seen.size();
            }
        }

        void subscribeWithRetries(Recorder recorder) {
            List<String> seen = new ArrayList<>(List.of("subscribed"));
            for (int tries = 1; ; tries++) {
                try {
                    recorder.listen(new Retried(seen));
                    return;
                } catch (ThreadFailedError e) {
                    if (tries == 3) {
                        throw e;
                    }
                }
            }
        }

        final class Watched implements IntSupplier {
            private final List<String> seen;

            Watched(List<String> seen) {
                this.seen = seen;
            }

            @Override
            public int getAsInt() {
                seen.add(event());
                return seen.size();
            }
        }

        void handOverToAWatched(Recorder recorder) {
            recorder.listen(new Watched(new ArrayList<>()));
        }

        int watchThroughAView(Recorder recorder) {
            List<String> seen = new ArrayList<>();
            Watched watched = new Watched(seen);
            List<String> view = Collections.unmodifiableList(seen);
            recorder.listen(watched);
            recorder.fire();
            return view.size();
        }
    }

    @Test
    void aKeptListenerMayChangeAListThatItsMakerFilledBeforeSendingIt() {
        Recorder recorder = Weft.get(Recorder.class, key);
        Weft.get(Subscriber.class, key).subscribe(recorder);
        assertThat(recorder.fire()).isEqualTo(2);
    }

    @Test
    void orThatItsMakerWouldSendAgainOnlyAfterAnError() {
        Recorder recorder = Weft.get(Recorder.class, key);
        Weft.get(Subscriber.class, key).subscribeWithRetries(recorder);
        assertThat(recorder.fire()).isEqualTo(2);
    }

    @Test
    @KnownBug(value = "listeners-own-list", failsWith = "RefusedError")
    void norDoesOneMakersUseGuardAnothersList() {
        Recorder recorder = Weft.get(Recorder.class, key);
        Weft.get(Subscriber.class, key).handOverToAWatched(recorder);
        assertThat(recorder.fire()).isOne();
    }

    @Test
    void butNotOneThatItsMakerStillSeesInAnotherWay() {
        assertThatThrownBy(() -> Weft.get(Subscriber.class, key).watchThroughAView(Weft.get(Recorder.class, key)))
                .isInstanceOf(RefusedError.class);
    }
}
