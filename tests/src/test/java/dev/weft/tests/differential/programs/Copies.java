package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a copy of the fields alone would get wrong: stored hash codes, transient fields, singletons and callbacks. */
public final class Copies {
    private Copies() {}

    @Shared
    static class Counts {
        private final Map<Object, Integer> counts = new HashMap<>();

        synchronized int count(Object key) {
            return counts.merge(key, 1, Integer::sum);
        }
    }

    static final class HashedKey {
        private final Libraries.Mode mode;
        private final int hash;

        HashedKey(Libraries.Mode mode) {
            this.mode = mode;
            this.hash = Objects.hash(mode, getClass());
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof HashedKey key && key.mode == mode;
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** Its hash depends on the process, as that of a protocol buffer does. */
    static final class LazyKey {
        private int hash;

        @Override
        public boolean equals(Object other) {
            return other instanceof LazyKey;
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = System.getProperties().getClass().hashCode()
                        + (int) ProcessHandle.current().pid();
            }
            return hash;
        }
    }

    public static Object aKeyKeepsItsHashInAField(Run run) {
        Counts counts = run.get(Counts.class);
        LazyKey hashed = new LazyKey();
        var _ = hashed.hashCode();
        return List.of(
                counts.count(new HashedKey(Libraries.Mode.SEA)), counts.count(hashed), counts.count(new LazyKey()));
    }

    @Shared
    static class Fleet {
        private final Object truck = new Libraries.Truck();
        private final Map<Integer, String> byHash = new HashMap<>();

        synchronized int register() {
            byHash.put(truck.hashCode(), "truck");
            return byHash.size();
        }
    }

    public static Object aPartKeepsItsIdentityHash(Run run) {
        Fleet fleet = run.get(Fleet.class);
        return List.of(fleet.register(), fleet.register());
    }

    @SuppressWarnings("serial")
    static class Route implements Serializable {
        private final List<String> stops;
        private transient Map<String, Integer> index;

        Route(List<String> stops) {
            this.stops = stops;
            reindex();
        }

        private void reindex() {
            index = new HashMap<>();
            stops.forEach(stop -> index.put(stop, index.size()));
        }

        private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
            in.defaultReadObject();
            reindex();
        }
    }

    @SuppressWarnings("serial")
    static final class Unit implements Serializable {
        private static final Map<String, Unit> ALL = new ConcurrentHashMap<>();
        private final String name;

        private Unit(String name) {
            this.name = name;
        }

        static Unit of(String name) {
            return ALL.computeIfAbsent(name, Unit::new);
        }

        private Object readResolve() {
            return of(name);
        }
    }

    @Shared
    static class Routes {
        private final List<Route> routes = new ArrayList<>();

        synchronized List<Integer> add(Route route) {
            routes.add(route);
            return routes.stream().map(each -> each.index.get("York")).toList();
        }

        Object echo(Object value) {
            return value;
        }
    }

    public static Object readObjectRebuildsAnIndex(Run run) {
        return run.get(Routes.class).add(new Route(List.of("Hull", "York")));
    }

    public static Object readResolveGivesTheOneInstance(Run run) {
        return List.of(
                run.get(Routes.class).echo(Unit.of("kg")) == Unit.of("kg"),
                run.get(Counts.class).count(Unit.of("kg")));
    }

    static final class Job {
        static final Job STOP = new Job();

        int attempts;
    }

    @Differs({"RefusedError", "Job.STOP", "compared with =="})
    public static Object aPoisonPillThatCanChange(Run run) {
        return run.get(Routes.class).echo(Job.STOP) == Job.STOP;
    }

    @Shared
    static class Prices {
        private int asked;
        private final transient Map<String, Integer> cache = make();

        private Map<String, Integer> make() {
            return new HashMap<>(Map.of("base", 3));
        }

        synchronized int price() {
            return cache.get("base") + ++asked;
        }
    }

    public static Object aTransientFieldIsMadeByAnInstanceMethod(Run run) {
        return run.get(Prices.class).price();
    }

    @Shared
    static class SetUp {
        private transient Map<String, Integer> cache;

        SetUp() {
            reset();
        }

        private void reset() {
            cache = new HashMap<>();
        }

        int size() {
            return cache.size();
        }
    }

    @Differs({"RefusedError", "sets the transient field", "SetUp.cache", "initialiser"})
    public static Object aTransientFieldIsSetByAHelper(Run run) {
        return run.get(SetUp.class).size();
    }

    @Shared
    static class Quote {
        private final transient Timer timer = new Timer(true);

        Quote() {
            timer.schedule(new Idle(), 3_600_000);
        }

        int price() {
            return 3;
        }
    }

    static final class Idle extends TimerTask {
        @Override
        public void run() {}
    }

    @Differs({"RefusedError", "starts the transient field", "Quote.timer"})
    public static Object aConstructorStartsATransientTimer(Run run) {
        return run.get(Quote.class).price();
    }

    // Lambdas of one shared object that another one runs

    static final class Booking {
        String note = "new";
        private final List<String> words = new ArrayList<>();

        List<String> words() {
            if (words.isEmpty()) {
                words.addAll(List.of(note.split(" ", -1)));
            }
            return words;
        }

        @Override
        public String toString() {
            return note;
        }
    }

    @Shared
    static class Dock {
        private final List<Booking> bookings = new ArrayList<>(List.of(new Booking()));

        synchronized String each(Consumer<Booking> action) {
            bookings.forEach(action);
            return bookings.toString();
        }

        void publish(Consumer<List<String>> listener) {
            listener.accept(new ArrayList<>(List.of("b", "a")));
        }

        synchronized String adopt(Supplier<Booking> source) {
            bookings.add(source.get());
            bookings.getLast().note = "adopted";
            return bookings.toString();
        }

        synchronized boolean remove(Function<List<Booking>, Booking> choice) {
            return bookings.remove(choice.apply(bookings));
        }
    }

    @Shared
    static class Carrier {
        private String name = "Kestrel";
        private final List<Booking> bookings = new ArrayList<>(List.of(new Booking()));

        private Booking first() {
            return bookings.getFirst();
        }

        private Booking takeFirst() {
            return bookings.removeFirst();
        }

        synchronized String claim(Dock dock) {
            return dock.each(booking -> booking.note = name);
        }

        synchronized String settle(Dock dock) {
            return dock.each(booking -> first().note = "paid with " + booking) + bookings;
        }

        synchronized String giveUp(Dock dock) {
            return dock.adopt(() -> {
                        String before = first().note;
                        Booking taken = takeFirst();
                        taken.note = before + " and taken";
                        return taken;
                    })
                    + bookings;
        }

        synchronized String claimAndKeep(Dock dock) {
            return dock.each(booking -> {
                booking.note = name;
                bookings.add(booking);
            });
        }

        private void sign(Booking booking) {
            booking.note = name;
        }

        synchronized String claimByReference(Dock dock) {
            return dock.each(this::sign);
        }

        private void hear(List<String> news) {
            news.sort(null);
            name += news;
        }

        synchronized String listen(Dock dock) {
            dock.publish(this::hear);
            return name;
        }

        synchronized String read(Dock dock) {
            return dock.each(booking -> name += booking.words()) + name;
        }

        synchronized boolean pick(Dock dock) {
            return dock.remove(all -> all.get(bookings.size() - 1));
        }
    }

    public static Object aLambdaThatUsesAFieldChangesItsParameter(Run run) {
        return run.get(Carrier.class).claim(run.get(Dock.class));
    }

    public static Object aLambdaChangesAPartThatItsOwnObjectReturns(Run run) {
        return run.get(Carrier.class).settle(run.get(Dock.class));
    }

    public static Object aLambdaMayChangeWhatItHasTakenOut(Run run) {
        return run.fresh(Carrier.class, 0).giveUp(run.fresh(Dock.class, 1));
    }

    public static Object aLambdaChangesAndKeepsItsParameter(Run run) {
        return run.fresh(Carrier.class, 0).claimAndKeep(run.fresh(Dock.class, 1));
    }

    public static Object aLambdaThatUsesAFieldPicksFromItsParameter(Run run) {
        return run.fresh(Carrier.class, 0).pick(run.fresh(Dock.class, 1));
    }

    public static Object aReferenceToAnOwnMethodChangesItsParameter(Run run) {
        return run.fresh(Carrier.class, 0).claimByReference(run.fresh(Dock.class, 1));
    }

    public static Object aReferenceToAnOwnMethodMaySortWhatWasHandedOver(Run run) {
        return run.fresh(Carrier.class, 0).listen(run.fresh(Dock.class, 1));
    }

    public static Object aLambdaUsesAGetterThatFillsAList(Run run) {
        return run.fresh(Carrier.class, 0).read(run.fresh(Dock.class, 1));
    }
}
