package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a callback's changes are stored in the originals, and those that cannot be. {@link Callbacks} has the shapes of callbacks. */
public final class Borrowing {
    private static final LocalDate DAY = LocalDate.of(2030, 1, 1);

    private static Berth escaped;

    private Borrowing() {}

    /** Its hash changes with it. */
    static final class Berth {
        int number;

        Berth(int number) {
            this.number = number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Berth berth && berth.number == number;
        }

        @Override
        public int hashCode() {
            return number;
        }
    }

    @SuppressWarnings("serial")
    static final class Berths extends HashSet<Berth> {}

    @SuppressWarnings("serial")
    static final class TooSmallException extends RuntimeException {
        final Berth berth;

        TooSmallException(Berth berth) {
            this.berth = berth;
        }
    }

    static final class Invoice {
        private final List<Integer> lines = new ArrayList<>();
        private transient Integer total;

        void add(int line) {
            lines.add(line);
            total = null;
        }

        int total() {
            if (total == null) {
                total = lines.stream().mapToInt(line -> line).sum();
            }
            return total;
        }
    }

    static final class Tally {
        private final List<Integer> all = new ArrayList<>();

        synchronized void add(int one) {
            all.add(one);
        }
    }

    static final class LockedTally {
        private final Lock lock = new ReentrantLock();
        private int sum;

        void add(int one) {
            lock.lock();
            try {
                sum += one;
            } finally {
                lock.unlock();
            }
        }
    }

    @Shared
    static class Dock {
        private final Berth berth = new Berth(0);
        private final Map<Integer, Berth> spares = new HashMap<>();
        private Runnable listener;

        synchronized <T> T call(Function<Dock, T> code) {
            return code.apply(this);
        }

        synchronized int offer(Consumer<Berth> action) {
            action.accept(berth);
            return berth.number;
        }

        int offerWithoutTheMonitor(Consumer<Berth> action) {
            action.accept(berth);
            return berth.number;
        }

        /** So many scratch values come first that a re-entry no longer walks the state. */
        synchronized void offerScratchAndThenANewPart(Consumer<Berth> action) {
            for (int i = 0; i < 10; i++) {
                action.accept(new Berth(0));
            }
            action.accept(spares.computeIfAbsent(1, Berth::new));
        }

        synchronized void dropSpares() {
            spares.clear();
        }

        synchronized void leak() {
            escaped = berth;
        }

        synchronized void listen(Runnable action) {
            listener = action;
        }

        synchronized void fire() {
            listener.run();
        }

        synchronized void fireIn(Dock other) {
            other.run(listener);
        }

        synchronized void run(Runnable action) {
            action.run();
        }

        synchronized void runIn(Dock other, Runnable action) {
            other.run(action);
        }

        synchronized int offerTo(Dock other, Carrier carrier) {
            return other.offer(carrier::assign);
        }
    }

    @Shared
    static class Carrier {
        private final Berth home = new Berth(0);
        private final transient List<Integer> recent = new ArrayList<>();
        private int size = 7;

        void assign(Berth berth) {
            berth.number = size;
        }

        synchronized int home() {
            return home.number;
        }

        Consumer<Berth> assigner() {
            return this::assign;
        }

        Consumer<Map<LocalDate, Integer>> pricer() {
            return prices -> prices.merge(DAY, size, Integer::sum);
        }

        Consumer<Map<Object, Integer>> shifter() {
            return prices -> {
                prices.remove(DAY);
                prices.put("A", size);
                for (int key = 3; key < 30; key++) {
                    prices.put(key, size);
                }
            };
        }

        Consumer<Berth> checker() {
            return berth -> {
                if (berth.number < size) {
                    throw new TooSmallException(berth);
                }
            };
        }

        Consumer<Berth> assignerUnder(Dock lock) {
            return berth -> {
                synchronized (lock) {
                    berth.number = size;
                }
            };
        }

        void changeAndDrop(Dock dock, int number) {
            dock.offerScratchAndThenANewPart(berth -> {
                berth.number = berth.number == number ? size : berth.number;
                dock.dropSpares();
            });
        }

        int countRecent(Dock dock) {
            List<Integer> same = recent;
            dock.run(() -> {
                same.add(size);
                size = recent.size();
            });
            return size;
        }

        Consumer<List<Integer>> setter() {
            return list -> list.set(1, size);
        }

        Consumer<Set<Berth>> equaliser() {
            return berths -> berths.forEach(this::assign);
        }

        Consumer<Set<Berth>> mover() {
            return berths -> {
                Berth berth = berths.iterator().next();
                berths.remove(berth);
                berth.number = size;
                berths.add(berth);
            };
        }

        Consumer<Map<Berth, Integer>> keyMover() {
            return berths -> {
                Berth berth = berths.keySet().iterator().next();
                berths.remove(berth);
                berth.number = size;
                berths.put(berth, size);
            };
        }

        Consumer<Object> adder() {
            return target -> {
                switch (target) {
                    case Invoice invoice -> invoice.add(size);
                    case Tally tally -> tally.add(size);
                    case LockedTally tally -> tally.add(size);
                    default -> {
                        synchronized (target) {
                            ((int[]) target)[0] += size;
                        }
                    }
                }
            };
        }

        synchronized int referenceInAnInnerClass(Dock dock) {
            return new Supplier<Integer>() {
                @Override
                public Integer get() {
                    return dock.offer(Carrier.this::assign);
                }
            }.get();
        }

        Runnable listener(String kind) {
            Berth mine = home;
            return switch (kind) {
                case "field" -> () -> mine.number = size;
                case "helper" -> () -> assign(mine);
                case "alone" -> () -> mine.number = 7;
                case "reader" -> () -> home.number = mine.number + size;
                case "counter" ->
                    new Runnable() {
                        private final int[] calls = {0};

                        @Override
                        public void run() {
                            home.number = ++calls[0];
                        }
                    };
                default ->
                    new Runnable() {
                        @Override
                        public void run() {
                            List.of(mine).forEach(Carrier.this::assign);
                        }
                    };
            };
        }

        void subscribe(Dock dock, String kind) {
            dock.listen(listener(kind));
        }

        int lendOnwards(Dock dock, Dock other) {
            Berth mine = new Berth(0);
            dock.runIn(other, () -> mine.number = size);
            return mine.number;
        }
    }

    private static Carrier carrier(Run run) {
        return run.fresh(Carrier.class, 0);
    }

    private static Dock dock(Run run) {
        return run.fresh(Dock.class, 1);
    }

    public static Object aMapsEntriesOutlastANewValue(Run run) {
        var pricer = carrier(run).pricer();
        return dock(run).call(_ -> {
            Map<LocalDate, Integer> prices = new HashMap<>(Map.of(DAY, 1));
            for (var price : prices.entrySet()) {
                pricer.accept(prices);
                price.setValue(price.getValue() * 10);
            }
            return prices;
        });
    }

    public static Object alsoANewKeyAndOneThatHasGone(Run run) {
        var shifter = carrier(run).shifter();
        return dock(run).call(_ -> {
            List<Object> outcomes = new ArrayList<>();
            List<Map<Object, Integer>> maps = List.of(
                    new HashMap<>(), new LinkedHashMap<>(), new TreeMap<>(Comparator.comparingInt(Object::hashCode)));
            for (Map<Object, Integer> prices : maps) {
                List.of(1, new Berth(2), "A", DAY).forEach(key -> prices.put(key, 1));
                List<Map.Entry<Object, Integer>> entries = new ArrayList<>(prices.entrySet());
                shifter.accept(prices);
                entries.forEach(entry -> entry.setValue(entry.getValue() * 10));
                prices.forEach((key, price) -> outcomes.add(key.hashCode() + "=" + price + " " + prices.get(key)));
            }
            return outcomes;
        });
    }

    public static Object aListsIteratorsAndViewsOutlastANewElement(Run run) {
        var setter = carrier(run).setter();
        return dock(run).call(_ -> {
            List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
            List<Integer> view = list.subList(0, 2);
            list.forEach(_ -> setter.accept(list));
            return "" + view;
        });
    }

    public static Object keysThatHaveBecomeEqualAllStay(Run run) {
        var equaliser = carrier(run).equaliser();
        return dock(run).call(_ -> {
            Set<Berth> berths = new HashSet<>(List.of(new Berth(1), new Berth(2)));
            equaliser.accept(berths);
            return berths.size();
        });
    }

    public static Object aChangedKeyWithANewValue(Run run) {
        var mover = carrier(run).keyMover();
        return dock(run).call(_ -> {
            Map<Berth, Integer> berths = new HashMap<>(Map.of(new Berth(0), 1));
            mover.accept(berths);
            return berths.get(new Berth(7));
        });
    }

    @Differs({"IllegalStateException", "Berths", "no longer finds", "new key"})
    public static Object aChangedKeyOfASubclass(Run run) {
        var mover = carrier(run).mover();
        return dock(run).call(_ -> {
            Set<Berth> berths = new Berths();
            berths.add(new Berth(1));
            mover.accept(berths);
            return berths.contains(new Berth(7));
        });
    }

    @Differs({"RefusedError", "Invoice.lines", "Invoice has transient fields"})
    public static Object aPartBeneathATransientCache(Run run) {
        var adder = carrier(run).adder();
        return dock(run).call(_ -> {
            Invoice invoice = new Invoice();
            int before = invoice.total();
            adder.accept(invoice);
            return invoice.total() - before;
        });
    }

    private static Object addTo(Run run, Object target) {
        carrier(run).adder().accept(target);
        return "added";
    }

    @Differs({"RefusedError", "Tally.all", "lock"})
    public static Object aValueWithSynchronizedMethods(Run run) {
        return addTo(run, new Tally());
    }

    @Differs({"RefusedError", "LockedTally.sum", "lock"})
    public static Object aValueWithALock(Run run) {
        return addTo(run, new LockedTally());
    }

    @Differs({"RefusedError", "int[]", "lock"})
    public static Object aValueThatTheCallbackLocks(Run run) {
        return addTo(run, new int[1]);
    }

    public static Object aPartWhoseMonitorOnlyTheCallbackTakes(Run run) {
        return dock(run).offerWithoutTheMonitor(carrier(run).assignerUnder(dock(run)));
    }

    public static Object aPartWhoseMonitorItsLenderHoldsToo(Run run) {
        return dock(run).offer(carrier(run).assignerUnder(dock(run)));
    }

    @Differs({"RefusedError", "Dock.berth", "would not be saved"})
    public static Object aPartOfAnotherObject(Run run) {
        var assigner = carrier(run).assigner();
        run.fresh(Dock.class, 4).leak();
        return dock(run).call(_ -> {
            assigner.accept(escaped);
            return escaped.number;
        });
    }

    public static Object anExceptionBringsBackTheOriginal(Run run) {
        Berth berth = new Berth(1);
        try {
            carrier(run).checker().accept(berth);
            return "passed";
        } catch (TooSmallException e) {
            e.berth.number++;
            return berth.number;
        }
    }

    @Differs({"IllegalStateException", "ArrayList", "entered again"})
    public static Object aTransientFieldsValueAndAReentry(Run run) {
        return carrier(run).countRecent(dock(run));
    }

    public static Object scratchValuesAndReentries(Run run) {
        return Run.thrownBy(() -> carrier(run).changeAndDrop(dock(run), 0));
    }

    public static Object aNewPartAfterScratchValuesAndReentries(Run run) {
        return Run.thrownBy(() -> carrier(run).changeAndDrop(dock(run), 1));
    }

    public static Object aReferenceInAnInnerClass(Run run) {
        return carrier(run).referenceInAnInnerClass(dock(run));
    }

    public static Object aReferenceToAnObjectOfAnotherClass(Run run) {
        return dock(run).offerTo(run.fresh(Dock.class, 2), carrier(run));
    }

    public static Object aBorrowedCallbackIsLentOnwards(Run run) {
        return carrier(run).lendOnwards(dock(run), run.fresh(Dock.class, 2));
    }

    private static Object fireTwice(Run run, String kind) {
        carrier(run).subscribe(dock(run), kind);
        dock(run).fire();
        dock(run).fire();
        return carrier(run).home();
    }

    @Differs({"RefusedError", "Berth.number", "has been kept", "field of its shared object"})
    public static Object aKeptListener(Run run) {
        return fireTwice(run, "field");
    }

    @Differs({"Berth.number", "has been kept"})
    public static Object aKeptListenerWithAHelper(Run run) {
        return fireTwice(run, "helper");
    }

    @Differs({"Berth.number", "has been kept"})
    public static Object aKeptInnerObject(Run run) {
        return fireTwice(run, "inner");
    }

    public static Object aKeptInnerObjectWithDataOfItsOwn(Run run) {
        return fireTwice(run, "counter");
    }

    @Differs({"RefusedError", "Berth.number", "has been kept", "field of its shared object"})
    public static Object aKeptListenerThatRunsInItsKeeper(Run run) {
        return fireTwice(run, "alone");
    }

    @Differs({"Berth.number", "has been kept"})
    public static Object aKeptListenerThatIsLentOnwards(Run run) {
        carrier(run).subscribe(dock(run), "field");
        dock(run).fireIn(run.fresh(Dock.class, 2));
        return carrier(run).home();
    }

    @Differs({"Berth.number", "has been kept"})
    public static Object aReturnedListener(Run run) {
        carrier(run).listener("field").run();
        return carrier(run).home();
    }

    public static Object aReturnedListenerThatOnlyReadsItsCopy(Run run) {
        carrier(run).listener("reader").run();
        return carrier(run).home();
    }
}
