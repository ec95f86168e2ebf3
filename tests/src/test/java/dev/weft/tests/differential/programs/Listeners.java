package dev.weft.tests.differential.programs;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Callbacks that outlast the call that has copied them. They may read what they have captured, and may not change it. */
public final class Listeners {
    private static final String KEPT = "has been kept or returned";

    private Listeners() {}

    static final class Booking {
        int price;
        final List<String> notes = new ArrayList<>();

        void raise() {
            price++;
        }
    }

    /** Its transient field is saved, as those of many libraries' collections are. */
    static final class Tally implements Serializable {
        private static final long serialVersionUID = 1;

        transient int count;

        private void writeObject(ObjectOutputStream out) throws IOException {
            out.writeInt(count);
        }

        private void readObject(ObjectInputStream in) throws IOException {
            count = in.readInt();
        }
    }

    record Raise(Booking booking) implements Runnable {
        @Override
        public void run() {
            booking.raise();
        }
    }

    record RaiseAll(List<Booking> bookings) implements Runnable {
        @Override
        public void run() {
            bookings.forEach(Booking::raise);
        }
    }

    record Worker(BlockingQueue<Booking> queue) implements Runnable {
        /** The worker starts before the queue has the booking. */
        static void raise(Booking booking) {
            BlockingQueue<Booking> queue = new LinkedBlockingQueue<>();
            CompletableFuture<Void> worker = CompletableFuture.runAsync(new Worker(queue));
            queue.add(booking);
            worker.join();
        }

        @Override
        public void run() {
            try {
                queue.take().raise();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    abstract static class Raiser implements Runnable {
        private final Booking booking;

        Raiser(Booking booking) {
            this.booking = booking;
        }

        @Override
        public final void run() {
            booking.raise();
        }
    }

    @Shared
    static class Dock {
        private final Deque<Runnable> listeners = new ArrayDeque<>();
        private final transient Deque<Runnable> unsaved = new ArrayDeque<>();
        private final List<Booking> bookings = new ArrayList<>();
        private int shown;

        @SuppressWarnings("UnusedVariable") // it makes a save fail
        private Object unsaveable;

        synchronized void listen(Runnable listener) {
            listeners.add(listener);
        }

        synchronized void listenAndRun(Runnable listener) {
            listeners.add(listener);
            listener.run();
        }

        void listenUnsaved(Runnable listener) {
            unsaved.add(listener);
        }

        synchronized void book(Booking booking, Runnable listener) {
            bookings.add(booking);
            listeners.add(listener);
        }

        synchronized void book(Supplier<Booking> maker) {
            bookings.add(maker.get());
        }

        synchronized void withBookings(Consumer<List<Booking>> action) {
            action.accept(bookings);
        }

        synchronized void withListeners(Consumer<Deque<Runnable>> action) {
            action.accept(listeners);
        }

        synchronized boolean isNew() {
            return listeners.isEmpty();
        }

        synchronized int fire() {
            listeners.forEach(Runnable::run);
            return shown;
        }

        void fireWithoutTheMonitor() {
            shown++;
            listeners.forEach(Runnable::run);
        }

        void listenUnsaved(List<Runnable> several) {
            unsaved.addAll(several);
        }

        synchronized void dropLastUnsaved() {
            WeakReference<Runnable> dropped = new WeakReference<>(unsaved.removeLast());
            for (int tries = 0; tries < 3 && !dropped.refersTo(null); tries++) {
                System.gc();
            }
        }

        synchronized void fireUnsavedOnce() {
            unsaved.remove().run();
        }

        synchronized void fireIn(Dock other) {
            other.listenAndRun(listeners.getFirst());
        }

        synchronized Runnable first() {
            return listeners.getFirst();
        }

        synchronized void spoil() {
            listeners.clear();
            unsaveable = new Socket();
        }

        synchronized int raiseAll() {
            bookings.forEach(Booking::raise);
            return bookings.stream().mapToInt(booking -> booking.price).sum();
        }

        synchronized void raise(Booking booking) {
            booking.raise();
        }

        synchronized void add(Booking booking) {
            bookings.add(booking);
        }

        synchronized void show(int number) {
            shown = number;
        }
    }

    @Shared
    static class Carrier {
        private final Booking booking = new Booking();
        private final Map<String, Integer> prices = new HashMap<>(Map.of("a", 1));
        private final AtomicInteger calls = new AtomicInteger();
        private Runnable listener;
        private final Line line = new Line();

        /** It is only data, though it is an inner class. */
        final class Line {
            private final List<String> notes = new ArrayList<>();

            int note(String text) {
                notes.add(text);
                return notes.size();
            }

            Carrier carrier() {
                return Carrier.this;
            }
        }

        Runnable make(String kind) {
            Booking mine = booking;
            List<String> notes = booking.notes;
            Map<String, Integer> table = prices;
            List<Booking> some = List.of(mine);
            Tally tally = new Tally();
            return switch (kind) {
                case "tally" -> () -> tally.count++;
                case "reset" -> () -> mine.price = 0;
                case "at home" -> () -> notes.remove("" + prices);
                case "task at home" ->
                    () -> CompletableFuture.runAsync(mine::raise)
                            .thenRun(prices::size)
                            .join();
                case "reference" -> mine::raise;
                case "clear" -> notes::clear;
                case "atomic" -> calls::incrementAndGet;
                case "deep" -> () -> mine.notes.add("paid");
                case "entry" -> () -> table.entrySet().forEach(entry -> entry.setValue(2));
                case "wrapped" -> () -> some.forEach(Booking::raise);
                case "task" -> () -> CompletableFuture.runAsync(mine::raise).join();
                case "record" ->
                    () -> CompletableFuture.runAsync(new Raise(mine)).join();
                case "queue" -> () -> Worker.raise(mine);
                case "boxed" ->
                    () -> CompletableFuture.runAsync(new RaiseAll(List.of(mine)))
                            .join();
                case "inherited" -> new Raiser(mine) {};
                case "declared" ->
                    new Runnable() {
                        private final List<Booking> own = new ArrayList<>(List.of(booking));

                        @Override
                        public void run() {
                            own.removeFirst().raise();
                        }
                    };
                default -> throw new IllegalArgumentException(kind);
            };
        }

        void subscribeTwice(Dock dock) {
            dock.listenUnsaved(List.of(make("reset"), make("reset")));
        }

        void subscribe(Dock dock, String kind) {
            dock.listen(make(kind));
        }

        void subscribeUnsaved(Dock dock, String kind) {
            dock.listenUnsaved(make(kind));
        }

        void subscribeThroughTheKeeper(Dock dock) {
            Booking mine = booking;
            dock.listen(() -> dock.raise(mine));
        }

        void bookLater(Dock dock) {
            Booking fresh = new Booking();
            dock.listen(() -> dock.add(fresh));
        }

        void subscribeByACallback(Dock dock) {
            Booking mine = booking;
            dock.withListeners(listeners -> listeners.add(() -> mine.price = 7));
        }

        void subscribeAPart(Dock dock) {
            listener = new Runnable() {
                private int runs;

                @Override
                public void run() {
                    dock.show(++runs);
                }
            };
            dock.listen(listener);
        }

        void subscribeOneThatAttaches(Dock dock) {
            Booking[] box = {null};
            dock.listenAndRun(() -> (box[0] == null ? (box[0] = new Booking()) : box[0]).raise());
        }

        void subscribeCounter(Dock dock) {
            dock.listen(new Runnable() {
                private final Booking read = booking;
                private final int[] runs = {0};

                @Override
                public void run() {
                    dock.show(read.price + ++runs[0]);
                }
            });
        }

        void bookAndWatch(Dock dock) {
            Booking fresh = new Booking();
            dock.book(fresh, () -> dock.show(dock.raiseAll() + 100 * fresh.price));
        }

        void bookByCallbacks(Dock dock) {
            Booking first = new Booking();
            dock.book(() -> first);
            for (int i = 0; i < 3; i++) {
                Booking next = new Booking();
                dock.withBookings(all -> {
                    all.add(next);
                    all.removeFirst().raise();
                });
            }
            for (int i = 0; i < 3; i++) {
                Booking next = new Booking();
                dock.withBookings(all -> {
                    all.add(next);
                    all.forEach(one -> one.price += 10);
                });
            }
        }

        synchronized void subscribeTo(Carrier keeper) {
            keeper.listen(make("reference"));
        }

        synchronized void listen(Runnable first) {
            listener = listener == null ? first : listener;
        }

        synchronized int fire() {
            listener.run();
            return booking.price;
        }

        Consumer<String> noter() {
            return booking.notes::add;
        }

        Supplier<Booking> getter() {
            Booking mine = booking;
            return () -> mine;
        }

        Supplier<String> keys() {
            Iterator<String> keys = new Countdown();
            return keys::next;
        }

        Line line() {
            return line;
        }
    }

    static final class Countdown implements Iterator<String> {
        private int left = 3;

        @Override
        public boolean hasNext() {
            return left > 0;
        }

        @Override
        public String next() {
            return "" + left--;
        }
    }

    private static Carrier carrier(Run run) {
        return run.get(Carrier.class, 1);
    }

    /** Only the first round subscribes, so the later ones have a listener that has been loaded. */
    private static Dock dock(Run run, Consumer<Dock> subscription) {
        Dock dock = run.get(Dock.class);
        if (dock.isNew()) {
            subscription.accept(dock);
        }
        return dock;
    }

    private static Dock dock(Run run, String kind) {
        return dock(run, dock -> carrier(run).subscribe(dock, kind));
    }

    @Differs({"RefusedError", "Listeners$Carrier", "Booking.price", KEPT, "field of its shared object"})
    public static Object aStoreThatLeavesTheCopyAsItWas(Run run) {
        return dock(run, "reset").fire();
    }

    @Differs({"RefusedError", "ArrayList", KEPT})
    public static Object theSameOnItsMakersNode(Run run) {
        return dock(run, "at home").fire();
    }

    @Differs({"RefusedError", "Booking.price", KEPT})
    public static Object aTaskOnItsMakersNode(Run run) {
        return dock(run, "task at home").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aReferenceToAPartsMethod(Run run) {
        return dock(run, "reference").fire();
    }

    @Differs({"ArrayList in a captured variable", KEPT})
    public static Object aReferenceToAMethodOfTheJdk(Run run) {
        return dock(run, "clear").fire();
    }

    @Differs({"AtomicInteger", KEPT})
    public static Object anAtomic(Run run) {
        return dock(run, "atomic").fire();
    }

    @Differs({"ArrayList in the field", "Booking.notes", KEPT})
    public static Object aListInsideAPart(Run run) {
        return dock(run, "deep").fire();
    }

    @Differs({"HashMap", KEPT})
    public static Object aMapsEntry(Run run) {
        return dock(run, "entry").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aPartInAnImmutableList(Run run) {
        return dock(run, "wrapped").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aTaskOfTheListener(Run run) {
        return dock(run, "task").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object anInheritedMethodAndField(Run run) {
        return dock(run, "inherited").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aPartAmongTheListenersOwnData(Run run) {
        Dock dock = run.fresh(Dock.class, 0);
        carrier(run).subscribe(dock, "declared");
        return dock.fire();
    }

    @Differs({".runs", KEPT})
    public static Object aListenerThatIsItselfAPart(Run run) {
        return dock(run, carrier(run)::subscribeAPart).fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aListenerThatACallbackHasMade(Run run) {
        return dock(run, carrier(run)::subscribeByACallback).fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aValueThatWasAttachedDuringTheLoan(Run run) {
        return dock(run, carrier(run)::subscribeOneThatAttaches).fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aListenerThatIsTakenFromATransientField(Run run) {
        Dock dock = run.fresh(Dock.class, 0);
        carrier(run).subscribeUnsaved(dock, "reference");
        dock.fireUnsavedOnce();
        return "fired";
    }

    @Differs({"Booking.price", KEPT})
    public static Object aKeeperOfTheMakersClass(Run run) {
        carrier(run).subscribeTo(run.get(Carrier.class));
        return run.get(Carrier.class).fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aRunInAThirdObject(Run run) {
        dock(run, "reset").fireIn(run.fresh(Dock.class, 2));
        return "fired";
    }

    @Differs({"ArrayList", KEPT})
    public static Object aReturnedReference(Run run) {
        carrier(run).noter().accept("paid");
        return "noted";
    }

    @Differs({"Booking.price", KEPT})
    public static Object aListenerThatItsKeeperReturns(Run run) {
        dock(run, "inherited").first().run();
        return "ran";
    }

    @Differs("refused 3 times")
    public static Object aRefusalOutlastsAnUndoingAndASaveWithoutTheMonitor(Run run) {
        Dock dock = run.fresh(Dock.class, 0);
        carrier(run).subscribe(dock, "inherited");
        int refusals = 0;
        for (Runnable step : List.<Runnable>of(dock::fireWithoutTheMonitor, dock::spoil, dock::fire, dock::fire)) {
            try {
                step.run();
            } catch (RefusedError e) {
                refusals += e.getMessage().contains(KEPT) ? 1 : 0;
            }
        }
        return "refused " + refusals + " times";
    }

    @Differs({"Booking.price", KEPT})
    public static Object aCopyThatPassesThroughAQueue(Run run) {
        return dock(run, "queue").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aCopyThatIsWrappedForATask(Run run) {
        return dock(run, "boxed").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object theSameByAListenerThatWasNeverSaved(Run run) {
        Dock dock = run.fresh(Dock.class, 0);
        carrier(run).subscribeUnsaved(dock, "boxed");
        dock.fireUnsavedOnce();
        return "fired";
    }

    @Differs({"Booking.price", "has handed on", KEPT})
    public static Object aCopyThatIsHandedToTheKeeper(Run run) {
        return dock(run, carrier(run)::subscribeThroughTheKeeper).fire();
    }

    public static Object aCopyThatTheKeeperHasMadeItsOwn(Run run) {
        Dock dock = dock(run, carrier(run)::bookLater);
        dock.fire();
        return dock.raiseAll();
    }

    @Differs({"Booking.price", "has handed on", KEPT})
    public static Object whatAListenerReturnsIsACopy(Run run) {
        carrier(run).getter().get().raise();
        return "price " + carrier(run).getter().get().price;
    }

    public static Object aListenerThatItsMakerKeeps(Run run) {
        Carrier carrier = run.get(Carrier.class);
        carrier.subscribeTo(carrier);
        return carrier.fire();
    }

    public static Object aListenerThatReadsAPartAndChangesItsOwnData(Run run) {
        return dock(run, carrier(run)::subscribeCounter).fire();
    }

    public static Object theKeeperChangesWhatItsListenerReads(Run run) {
        Dock dock = dock(run, carrier(run)::bookAndWatch);
        return List.of(dock.raiseAll(), dock.fire());
    }

    public static Object whatDroppedCallbacksHaveLeftIsTheKeepersOwn(Run run) {
        Dock dock = run.get(Dock.class);
        carrier(run).bookByCallbacks(dock);
        return dock.raiseAll();
    }

    @Differs({"Booking.price", KEPT})
    public static Object oneOfTwoOverTheSameCopyIsDropped(Run run) {
        Dock dock = run.get(Dock.class);
        run.get(Carrier.class).subscribeTwice(dock);
        dock.dropLastUnsaved();
        dock.fireUnsavedOnce();
        return "fired";
    }

    @Differs({"Tally.count", KEPT})
    public static Object aTransientFieldThatIsSaved(Run run) {
        return dock(run, "tally").fire();
    }

    @Differs({"Booking.price", KEPT})
    public static Object aTaskOfAStaticClass(Run run) {
        return dock(run, "record").fire();
    }

    public static Object aCapturedIteratorIsUsedUp(Run run) {
        Supplier<String> keys = carrier(run).keys();
        return keys.get() + keys.get();
    }

    public static Object anInnerObjectThatIsOnlyData(Run run) {
        return run.fresh(Carrier.class, 0).line().note("paid");
    }
}
