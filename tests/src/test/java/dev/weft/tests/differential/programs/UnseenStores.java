package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a callback does to its copies, and a comparison of each with its former self does not show. */
public final class UnseenStores {
    private UnseenStores() {}

    /** The runtime knows Error Prone's mark by its simple name. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface LazyInit {}

    static final class Bay {
        String state = "free";
        final int[] pallets = {0};
        final Map<String, Integer> queues = new HashMap<>(Map.of("north", 0));
    }

    static final class Load {
        private final List<Integer> weights = new ArrayList<>(List.of(100));
        private int hash;

        @LazyInit
        private Integer total;

        @LazyInit
        private String label;

        @LazyInit
        private List<String> remarks;

        List<String> remarks() {
            if (remarks == null) {
                remarks = new ArrayList<>();
            }
            return remarks;
        }

        void add(int weight) {
            weights.add(weight);
            total = null;
            hash = 0;
        }

        int total() {
            if (total == null) {
                total = weights.stream().mapToInt(weight -> weight).sum();
            }
            return total;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Load load && load.weights.equals(weights);
        }

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = weights.hashCode();
            }
            return hash;
        }
    }

    static final class Numbers implements Iterator<Integer> {
        private int last;

        @Override
        public boolean hasNext() {
            return true;
        }

        @Override
        public Integer next() {
            return ++last;
        }
    }

    record Lane(List<String> name) {}

    record Parcel(String label) {}

    @SuppressWarnings("serial")
    static final class RejectedException extends RuntimeException {
        final Parcel parcel;

        RejectedException(Parcel parcel) {
            this.parcel = parcel;
        }
    }

    @Shared
    static class Dock {
        private final Bay bay = new Bay();
        private final Load load = new Load();
        private transient Consumer<String> listener;
        private Supplier<Integer> source;

        synchronized void keep(Supplier<Integer> next) {
            source = next;
        }

        synchronized int draw() {
            return source.get();
        }

        synchronized Bay assign(Bay wanted, Runnable done) {
            wanted.state = "assigned";
            done.run();
            return wanted;
        }

        synchronized void assignBy(Carrier other, Bay wanted, Runnable done) {
            wanted.state = "assigned";
            other.run(done);
        }

        synchronized void with(Consumer<Bay> action) {
            action.accept(bay);
        }

        synchronized void withByATask(Consumer<Bay> action) {
            CompletableFuture.runAsync(() -> action.accept(bay)).join();
        }

        synchronized void withLoad(Consumer<Load> action) {
            action.accept(load);
        }

        synchronized void occupy() {
            bay.state = "occupied";
            bay.pallets[0]++;
            bay.queues.put("north", 1);
        }

        synchronized boolean findsAfter(Consumer<Load> action) {
            Set<Load> loads = new HashSet<>(List.of(load));
            loads.remove(load);
            action.accept(load);
            loads.add(load);
            Load equal = new Load();
            equal.add(50);
            return loads.contains(equal);
        }

        synchronized int lanesAfter(Consumer<Set<Lane>> action) {
            Set<Lane> lanes = new HashSet<>(List.of(new Lane(new ArrayList<>())));
            action.accept(lanes);
            return lanes.containsAll(List.copyOf(lanes)) ? lanes.size() : -1;
        }

        @SuppressWarnings("ReferenceEquality") // an equal copy will not do
        synchronized boolean getsItsOwnBack(Consumer<Parcel> action) {
            Parcel parcel = new Parcel("glass");
            try {
                action.accept(parcel);
                return false;
            } catch (RejectedException e) {
                return e.parcel == parcel;
            }
        }

        synchronized void listen(Consumer<String> action) {
            listener = action;
            fire();
        }

        synchronized void fire() {
            listener.accept(bay.state);
        }

        synchronized String show() {
            return bay.state + load.total() + load.label + load.remarks;
        }
    }

    @Shared
    static class Carrier {
        private final Set<String> pending = new HashSet<>();
        private final Map<String, List<String>> events = new HashMap<>();
        private final Bay wanted = new Bay();
        private Iterator<Integer> numbers = new Numbers();
        private int loads;

        synchronized void begin(String job) {
            pending.add(job);
        }

        void run(Runnable action) {
            action.run();
        }

        synchronized String show() {
            return "" + pending + events + loads;
        }

        synchronized void aFieldGetsItsOldValue(Dock dock) {
            dock.with(bay -> {
                dock.occupy();
                loads++;
                bay.state = "free";
            });
        }

        synchronized void aTaskGivesAFieldItsOldValue(Dock dock) {
            dock.with(bay -> {
                dock.occupy();
                loads++;
                CompletableFuture.runAsync(() -> bay.state = "free").join();
            });
        }

        synchronized void aFurtherCallbackGivesAFieldItsOldValue(Dock dock) {
            Carrier other = Weft.get(Carrier.class, Weft.keyOf(this) + "x");
            dock.with(bay -> {
                dock.occupy();
                loads++;
                other.run(() -> bay.state = "free");
            });
        }

        synchronized void anElementGetsItsOldValue(Dock dock) {
            dock.with(bay -> {
                dock.occupy();
                bay.pallets[0] = loads;
            });
        }

        synchronized void aMapsEntryGetsItsOldValue(Dock dock) {
            dock.with(bay -> {
                dock.occupy();
                bay.queues.entrySet().iterator().next().setValue(loads);
            });
        }

        synchronized void aRemovalFindsNothingInTheCopy(Dock dock) {
            Set<String> same = pending;
            dock.with(_ -> {
                begin("job");
                same.remove("job");
            });
        }

        synchronized void anOldValueWhoseOriginalStillHasIt(Dock dock) {
            dock.with(bay -> {
                loads = dock.show().length();
                bay.state = "free";
            });
        }

        synchronized void aReaderBesideAChange(Dock dock) {
            dock.with(bay -> {
                loads = bay.state.length() + bay.pallets[0] + bay.queues.get("north");
                dock.occupy();
            });
        }

        synchronized void aClearedCache(Dock dock) {
            var _ = dock.show();
            dock.withLoad(load -> load.add(loads + 50));
        }

        synchronized void aFilledCacheIsNoChange(Dock dock) {
            dock.withLoad(load -> loads = load.total() + dock.show().length());
        }

        synchronized void anEmptyCacheIsAssigned(Dock dock) {
            dock.withLoad(load -> load.label = "label" + loads);
        }

        synchronized void aNewCacheIsChanged(Dock dock) {
            dock.withLoad(load -> load.remarks().add("remark" + loads));
        }

        synchronized void aClearedHash(Dock dock) {
            loads = dock.findsAfter(load -> load.add(loads + 50)) ? 1 : -1;
        }

        synchronized void aKeysOldNameIsUsedAgain(Dock dock) {
            loads = dock.lanesAfter(lanes -> {
                Lane lane = lanes.iterator().next();
                lanes.remove(lane);
                lane.name().add("old" + loads);
                lanes.add(lane);
                lanes.add(new Lane(new ArrayList<>()));
            });
        }

        synchronized void aThrownValueThatCannotChange(Dock dock) {
            loads = dock.getsItsOwnBack(parcel -> {
                        if (loads == 0) {
                            throw new RejectedException(parcel);
                        }
                    })
                    ? 1
                    : -1;
        }

        synchronized void aPartThatAnEarlierCallbackHasAttached(Dock dock) {
            for (int i = 0; i < 3; i++) {
                List<Bay> seen = new ArrayList<>();
                dock.with(bay -> {
                    bay.state += seen.add(bay);
                });
                dock.withByATask(bay -> {
                    bay.state += seen.add(bay);
                });
                dock.with(bay -> {
                    bay.state += seen.add(bay) ? loads : -1;
                });
            }
        }

        synchronized void aKeptListenerAdvancesAPart(Dock dock) {
            Iterator<Integer> same = numbers;
            dock.keep(same::next);
            loads = dock.draw() + numbers.next();
        }

        synchronized void aKeptListenerAdvancesAnIteratorOfTheJdks(Dock dock) {
            numbers = List.of(1, 2).iterator();
            dock.keep(numbers::next);
            loads = dock.draw() + numbers.next();
        }

        synchronized void aKeptListenerReordersAMap(Dock dock) {
            Map<String, Integer> recent = new LinkedHashMap<>(4, 1, true);
            recent.put("north", 1);
            recent.put("south", 2);
            dock.keep(() -> recent.get("north"));
            loads = dock.draw() + recent.values().iterator().next();
        }

        synchronized void aKeptListenerUsesUpAnIteratorOfItsOwn(Dock dock) {
            dock.keep(List.of(1, 2).iterator()::next);
            loads = dock.draw() + dock.draw();
        }

        synchronized void aCalleeChangesAnArgumentThatItsCallbackReads(Dock dock) {
            Bay bay = wanted;
            pending.add(dock.assign(bay, () -> begin("pallets" + bay.pallets[0])).state);
        }

        synchronized void thatChangeStaysInTheCopy(Dock dock) {
            Bay bay = new Bay();
            var _ = dock.assign(bay, () -> begin(bay.state.replace("assigned", "free")));
            pending.add(bay.state);
        }

        synchronized void aCalleeAndItsCallbackChangeAnArgument(Dock dock) {
            Bay bay = new Bay();
            var _ = dock.assign(bay, () -> bay.state += " and paid");
            pending.add(bay.state);
        }

        synchronized void aThirdObjectRunsTheCallbackBesideAnArgument(Dock dock) {
            Bay bay = new Bay();
            dock.assignBy(Weft.get(Carrier.class, Weft.keyOf(this) + "x"), bay, () -> bay.state += " and paid");
            pending.add(bay.state);
        }

        synchronized void aValueThatAnUnsavedListenerHasAttached(Dock dock) {
            Map<String, List<String>> same = events;
            dock.listen(event -> {
                if (same.isEmpty()) {
                    same.put("dock", new ArrayList<>());
                }
                same.get("dock").add(event);
            });
            dock.fire();
        }
    }

    private static Object show(Run run, BiConsumer<Carrier, Dock> way) {
        way.accept(run.fresh(Carrier.class, 1), run.fresh(Dock.class, 0));
        Run first = new Run(run.program(), 0, run.tags()); // what round 0 wrote must outlast the kill and the restart
        return run.fresh(Carrier.class, 1).show()
                + run.fresh(Dock.class, 0).show()
                + first.fresh(Dock.class, 0).show();
    }

    public static Object aFieldGetsItsOldValue(Run run) {
        return show(run, Carrier::aFieldGetsItsOldValue);
    }

    public static Object aTaskGivesAFieldItsOldValue(Run run) {
        return show(run, Carrier::aTaskGivesAFieldItsOldValue);
    }

    public static Object aFurtherCallbackGivesAFieldItsOldValue(Run run) {
        return show(run, Carrier::aFurtherCallbackGivesAFieldItsOldValue);
    }

    public static Object anElementGetsItsOldValue(Run run) {
        return show(run, Carrier::anElementGetsItsOldValue);
    }

    public static Object aMapsEntryGetsItsOldValue(Run run) {
        return show(run, Carrier::aMapsEntryGetsItsOldValue);
    }

    public static Object aRemovalFindsNothingInTheCopy(Run run) {
        return show(run, Carrier::aRemovalFindsNothingInTheCopy);
    }

    public static Object anOldValueWhoseOriginalStillHasIt(Run run) {
        return show(run, Carrier::anOldValueWhoseOriginalStillHasIt);
    }

    public static Object aReaderBesideAChange(Run run) {
        return show(run, Carrier::aReaderBesideAChange);
    }

    public static Object aClearedCache(Run run) {
        return show(run, Carrier::aClearedCache);
    }

    public static Object aFilledCacheIsNoChange(Run run) {
        return show(run, Carrier::aFilledCacheIsNoChange);
    }

    public static Object anEmptyCacheIsAssigned(Run run) {
        return show(run, Carrier::anEmptyCacheIsAssigned);
    }

    public static Object aNewCacheIsChanged(Run run) {
        return show(run, Carrier::aNewCacheIsChanged);
    }

    public static Object aClearedHash(Run run) {
        return show(run, Carrier::aClearedHash);
    }

    public static Object aKeysOldNameIsUsedAgain(Run run) {
        return show(run, Carrier::aKeysOldNameIsUsedAgain);
    }

    public static Object aThrownValueThatCannotChange(Run run) {
        return show(run, Carrier::aThrownValueThatCannotChange);
    }

    @Differs({"RefusedError", "has been kept"})
    public static Object aValueThatAnUnsavedListenerHasAttached(Run run) {
        return show(run, Carrier::aValueThatAnUnsavedListenerHasAttached);
    }

    public static Object aPartThatAnEarlierCallbackHasAttached(Run run) {
        return show(run, Carrier::aPartThatAnEarlierCallbackHasAttached);
    }

    @Differs({"RefusedError", "has been kept"})
    public static Object aKeptListenerAdvancesAPart(Run run) {
        return show(run, Carrier::aKeptListenerAdvancesAPart);
    }

    @Differs({"RefusedError", "has been kept"})
    public static Object aKeptListenerAdvancesAnIteratorOfTheJdks(Run run) {
        return show(run, Carrier::aKeptListenerAdvancesAnIteratorOfTheJdks);
    }

    @Differs({"RefusedError", "has been kept"})
    public static Object aKeptListenerReordersAMap(Run run) {
        return show(run, Carrier::aKeptListenerReordersAMap);
    }

    public static Object aKeptListenerUsesUpAnIteratorOfItsOwn(Run run) {
        return show(run, Carrier::aKeptListenerUsesUpAnIteratorOfItsOwn);
    }

    public static Object aCalleeChangesAnArgumentThatItsCallbackReads(Run run) {
        return show(run, Carrier::aCalleeChangesAnArgumentThatItsCallbackReads);
    }

    @Differs("[free]")
    public static Object thatChangeStaysInTheCopy(Run run) {
        return show(run, Carrier::thatChangeStaysInTheCopy);
    }

    public static Object aCalleeAndItsCallbackChangeAnArgument(Run run) {
        return show(run, Carrier::aCalleeAndItsCallbackChangeAnArgument);
    }

    public static Object aThirdObjectRunsTheCallbackBesideAnArgument(Run run) {
        return show(run, Carrier::aThirdObjectRunsTheCallbackBesideAnArgument);
    }
}
