package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** What others see of a callback's changes while it runs, and what it sees of theirs. */
public final class Exchanges {
    private static CountDownLatch changed;
    private static CountDownLatch seen;

    private Exchanges() {}

    static final class Bay {
        int pallets;
        Object extra;
        final List<Bay> annexes = new ArrayList<>();
        final Map<Integer, Bay> byNumber = new TreeMap<>();
        final Map<Integer, Integer> counts = new HashMap<>();

        /** Changes this bay or one beneath it. The links to other bays keep some that have been taken out within reach. */
        void change(Random random) {
            Bay bay = this;
            while (!bay.annexes.isEmpty() && random.nextBoolean()) {
                bay = bay.annexes.get(random.nextInt(bay.annexes.size()));
            }
            switch (random.nextInt(7)) {
                case 0, 1 -> bay.annexes.add(new Bay());
                case 2 -> bay.annexes.removeIf(annex -> annex.pallets % 3 == 1);
                case 3 -> byNumber.put(random.nextInt(4), bay == this ? new Bay() : bay);
                case 4 -> byNumber.values().forEach(numbered -> numbered.pallets++);
                case 5 -> bay.counts.merge(random.nextInt(3), 1, Integer::sum);
                default -> bay.pallets++;
            }
        }

        @Override
        public String toString() {
            return "" + pallets + annexes + byNumber + counts + extra;
        }
    }

    @Shared
    static class Dock {
        private final Bay bay = new Bay();

        synchronized void with(Consumer<Bay> action) {
            action.accept(bay);
        }

        void withUnlocked(Consumer<Bay> action) {
            action.accept(bay);
        }

        void withThrough(Relay relay, Consumer<Bay> action) {
            Bay same = bay;
            relay.run(() -> action.accept(same));
        }

        synchronized void repeat(int times, Consumer<Integer> action) {
            for (int i = 0; i < times; i++) {
                action.accept(i);
            }
        }

        synchronized void change(long seed) {
            bay.change(new Random(seed));
        }

        synchronized void load() {
            bay.pallets += 100;
        }

        synchronized void loadAndCount() {
            bay.pallets += 100;
            bay.extra = new AtomicInteger(1);
        }

        synchronized void loadAndIndex() {
            bay.pallets += 100;
            bay.extra = new ConcurrentHashMap<>();
        }

        synchronized void index() {
            if (bay.extra instanceof ConcurrentHashMap<?, ?> index) {
                index.clear();
            } else {
                bay.extra = new ConcurrentHashMap<>(Map.of("a", 1));
            }
        }

        synchronized String offer(Consumer<Bay> action, Bay given, Relay relay, Carrier caller) {
            action.accept(bay);
            action.accept(given);
            String sights = relay.look(caller);
            bay.pallets++;
            given.pallets += 10;
            sights += relay.look(caller);
            bay.pallets++;
            return sights;
        }

        void awaitAndLoad() throws InterruptedException {
            changed.await();
            bay.pallets += 100;
            seen.countDown();
        }

        void prepareLatches() {
            changed = new CountDownLatch(1);
            seen = new CountDownLatch(1);
        }

        String show() {
            return bay.toString();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Dock dock && Weft.keyOf(dock).equals(Weft.keyOf(this));
        }

        @Override
        public int hashCode() {
            return bay.byNumber.size() / 100;
        }
    }

    @Shared
    static class Relay {
        private int calls;

        void run(Runnable action) {
            action.run();
        }

        void load(Dock dock) {
            dock.load();
        }

        String look(Dock dock) {
            return dock.show();
        }

        String look(Carrier carrier) {
            return carrier.log().toString();
        }

        synchronized int count() {
            return ++calls;
        }
    }

    @Shared
    static class Carrier {
        private final List<Object> log = new ArrayList<>();

        private final Set<Dock> docks = new HashSet<>();

        /** Its release asks the lender for its hash. */
        private synchronized void enlist(Dock dock) {
            docks.add(dock);
        }

        void keepsItsLenderAsAKey(Dock dock, Relay relay) {
            dock.with(bay -> {
                enlist(dock);
                relay.load(dock);
                bay.pallets += docks.size();
                log.add(bay.pallets);
            });
        }

        synchronized List<Object> log() {
            return log;
        }

        void takesTurnsWithItsLender(Dock dock, Relay relay) {
            for (int seed = 0; seed < 6; seed++) {
                long first = seed * 1_000L;
                Consumer<Bay> action = bay -> {
                    Random random = new Random(first);
                    for (int step = 0; step < 25; step++) {
                        switch (random.nextInt(4)) {
                            case 0 -> dock.change(random.nextLong());
                            case 1 -> log.add(dock.show().equals(bay.toString()));
                            default -> bay.change(random);
                        }
                    }
                    log.add(bay.toString().hashCode());
                };
                if (seed % 2 == 0) {
                    dock.with(action);
                } else {
                    dock.withUnlocked(action);
                }
            }
        }

        void isSeenThroughAThirdObject(Dock dock, Relay relay) {
            dock.withThrough(relay, bay -> {
                bay.pallets++;
                log.add(relay.look(dock));
            });
        }

        void signalsByALatch(Dock dock) {
            dock.withUnlocked(bay -> {
                bay.pallets += 1 + log.size();
                changed.countDown();
                try {
                    seen.await();
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            });
        }

        void changesWhatItHasAttached(Dock dock, Relay relay) {
            dock.with(bay -> {
                AtomicInteger visits = new AtomicInteger();
                bay.extra = visits;
                log.add(relay.count());
                visits.incrementAndGet();
                log.add(relay.count());
            });
        }

        void fillsASynchronizedListOfItsOwn(Dock dock, Relay relay) {
            dock.with(bay -> {
                List<Integer> visits = Collections.synchronizedList(new ArrayList<>());
                bay.extra = visits;
                log.add(relay.count());
                visits.add(relay.count());
            });
        }

        void collectsInALongLoop(Dock dock, Relay relay) {
            List<String> lines = new ArrayList<>();
            dock.repeat(2_000, i -> lines.add(i + " " + relay.count()));
            log.add(lines.hashCode());
        }

        void readsAfterAnIndirectReentry(Dock dock, Relay relay) {
            dock.with(bay -> {
                relay.load(dock);
                log.add(bay.pallets);
            });
        }

        void readsAfterItsLenderHasAttachedAnAtomic(Dock dock, Relay relay) {
            dock.with(bay -> {
                dock.loadAndCount();
                log.add(bay.pallets);
            });
        }

        void readsAfterItsLenderHasAttachedAConcurrentMap(Dock dock, Relay relay) {
            dock.with(bay -> {
                dock.loadAndIndex();
                log.add(bay.pallets);
            });
        }

        void readsAfterItsLenderHasChangedAConcurrentMap(Dock dock, Relay relay) {
            dock.index();
            dock.with(bay -> {
                dock.index();
                log.add(bay.extra.toString());
            });
        }

        void readsAnotherThreadsChange(Dock dock, Relay relay) {
            dock.withUnlocked(bay -> {
                CompletableFuture.runAsync(dock::load).join();
                log.add(bay.pallets);
            });
        }

        void isSeenWithWhatItHasCollected(Dock dock, Relay relay) {
            String sights = dock.offer(log::add, new Bay(), relay, this);
            log.add(sights);
        }

        void changesAfterAnIndirectReentry(Dock dock, Relay relay) {
            dock.with(bay -> {
                relay.load(dock);
                bay.pallets += 1 + log.size();
            });
        }

        void storesTheOldValueAfterAnIndirectReentry(Dock dock, Relay relay) {
            dock.with(bay -> {
                relay.load(dock);
                bay.pallets = log.size();
            });
        }
    }

    private interface Way {
        void go(Carrier carrier, Dock dock, Relay relay);
    }

    private static Object show(Run run, Way way) {
        way.go(run.fresh(Carrier.class, 1), run.fresh(Dock.class, 0), run.fresh(Relay.class, 2));
        Run first = new Run(run.program(), 0, run.tags()); // what round 0 wrote must outlast the kill and the restart
        return run.fresh(Carrier.class, 1).log()
                + run.fresh(Dock.class, 0).show()
                + first.fresh(Dock.class, 0).show();
    }

    public static Object takesTurnsWithItsLender(Run run) {
        return show(run, Carrier::takesTurnsWithItsLender);
    }

    public static Object alsoOnOneNode(Run run) {
        Dock dock = run.fresh(Dock.class, 0);
        run.fresh(Carrier.class, 0).takesTurnsWithItsLender(dock, run.fresh(Relay.class, 0));
        return run.fresh(Carrier.class, 0).log() + dock.show();
    }

    public static Object isSeenThroughAThirdObject(Run run) {
        return show(run, Carrier::isSeenThroughAThirdObject);
    }

    public static Object signalsByALatch(Run run) throws Exception {
        Dock dock = run.fresh(Dock.class, 0);
        dock.prepareLatches();
        var loader = Weft.start(() -> {
            dock.awaitAndLoad();
            return null;
        });
        run.fresh(Carrier.class, 0).signalsByALatch(dock);
        loader.join();
        return dock.show();
    }

    public static Object changesWhatItHasAttached(Run run) {
        return show(run, Carrier::changesWhatItHasAttached);
    }

    public static Object fillsASynchronizedListOfItsOwn(Run run) {
        return show(run, Carrier::fillsASynchronizedListOfItsOwn);
    }

    public static Object collectsInALongLoop(Run run) {
        return show(run, Carrier::collectsInALongLoop);
    }

    public static Object readsAfterAnIndirectReentry(Run run) {
        return show(run, Carrier::readsAfterAnIndirectReentry);
    }

    public static Object readsAfterItsLenderHasAttachedAConcurrentMap(Run run) {
        return show(run, Carrier::readsAfterItsLenderHasAttachedAConcurrentMap);
    }

    public static Object readsAfterItsLenderHasChangedAConcurrentMap(Run run) {
        return show(run, Carrier::readsAfterItsLenderHasChangedAConcurrentMap);
    }

    @KnownBug(value = "callback-reads-a-stale-copy", failsWith = "but was: \"\\[0]100")
    public static Object readsAnotherThreadsChange(Run run) {
        return show(run, Carrier::readsAnotherThreadsChange);
    }

    public static Object keepsItsLenderAsAKey(Run run) {
        return show(run, Carrier::keepsItsLenderAsAKey);
    }

    public static Object isSeenWithWhatItHasCollected(Run run) {
        return show(run, Carrier::isSeenWithWhatItHasCollected);
    }

    public static Object readsAfterItsLenderHasAttachedAnAtomic(Run run) {
        return show(run, Carrier::readsAfterItsLenderHasAttachedAnAtomic);
    }

    public static Object changesAfterAnIndirectReentry(Run run) {
        return show(run, Carrier::changesAfterAnIndirectReentry);
    }

    public static Object storesTheOldValueAfterAnIndirectReentry(Run run) {
        return show(run, Carrier::storesTheOldValueAfterAnIndirectReentry);
    }
}
