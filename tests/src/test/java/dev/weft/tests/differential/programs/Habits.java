package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Habits of real code that have no chapter of their own. */
public final class Habits {
    private Habits() {}

    @Shared
    static class Catalogue {
        private final List<String> names = new ArrayList<>();
        private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();
        private transient Map<String, Integer> index;
        private volatile List<String> sorted;
        private int letters;

        synchronized void add(String name) {
            names.add(name);
            index = null;
            sorted = null;
            listeners.forEach(listener -> listener.accept(name));
        }

        synchronized int find(String name) {
            if (index == null) {
                index = new HashMap<>();
                names.forEach(each -> index.put(each, index.size()));
            }
            return index.get(name);
        }

        List<String> sorted() {
            if (sorted == null) {
                synchronized (this) {
                    if (sorted == null) {
                        sorted = names.stream().sorted().toList();
                    }
                }
            }
            return sorted;
        }

        void listen(Consumer<String> listener) {
            listeners.add(listener);
        }

        void unlisten(Consumer<String> listener) {
            listeners.remove(listener);
        }

        synchronized void each(Consumer<String> action) {
            names.forEach(action);
        }

        synchronized int countLettersOf(Catalogue other) {
            other.each(name -> letters += name.length());
            return letters;
        }

        synchronized void mirror(Catalogue other) {
            other.listen(name -> names.add("copy of " + name));
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Catalogue that && names.equals(that.names);
        }

        @Override
        public int hashCode() {
            return names.hashCode();
        }

        synchronized void takeAllFrom(Catalogue other) {
            synchronized (other) {
                names.addAll(other.names);
                other.names.stream().map(String::length).forEach(length -> letters += length);
            }
        }
    }

    public static Object cachesAndDoubleCheckedLocking(Run run) {
        Catalogue catalogue = run.get(Catalogue.class);
        catalogue.add("z" + run.round());
        catalogue.add("a" + run.round());
        return catalogue.find("a0") + " " + catalogue.find("z" + run.round()) + catalogue.sorted();
    }

    public static Object callbacksWriteTheirOwnObjectsFields(Run run) {
        Catalogue source = run.get(Catalogue.class, 1);
        Catalogue mirror = run.get(Catalogue.class, 0);
        mirror.mirror(source);
        source.add("abc");
        return mirror.countLettersOf(source) + " " + mirror.sorted();
    }

    public static Object methodsReadAnotherInstancesCollections(Run run) {
        Catalogue one = run.get(Catalogue.class, 0);
        Catalogue other = run.get(Catalogue.class, 1);
        other.add("abc");
        boolean before = one.equals(other);
        one.takeAllFrom(other);
        return before + " " + one.equals(other) + one.names + one.letters;
    }

    /** A copy of a lambda equals nothing, so the listener stays. */
    @Differs("1")
    public static Object aListenerIsRemovedByIdentity(Run run) {
        Catalogue catalogue = run.fresh(Catalogue.class, 0);
        Box heard = run.box(1);
        Consumer<String> listener = _ -> heard.add(1);
        catalogue.listen(listener);
        catalogue.unlisten(listener);
        catalogue.add("a");
        return heard.count();
    }

    abstract static class Entity {
        private static int nextId;
        final int id = nextId++;
    }

    @Shared
    static class Invoice extends Entity {}

    @Differs({"RefusedError", "nextId", "@PerProcess"})
    public static Object aCounterInTheSuperclass(Run run) {
        return run.get(Invoice.class).id;
    }

    @Shared
    static class Service {
        private final List<String> log = new ArrayList<>();
        private boolean ready;

        Service() {
            Thread.ofVirtual().start(() -> {
                synchronized (this) {
                    log.add("warmed up");
                    ready = true;
                    notifyAll();
                }
            });
        }

        synchronized String use() throws InterruptedException {
            while (!ready) {
                wait();
            }
            log.add("used");
            return log.toString();
        }

        private List<String> log() {
            return log;
        }

        void logInTheBackground(Box done) {
            Thread.ofPlatform().start(() -> {
                log().add("background");
                done.add(1);
            });
        }
    }

    public static Object aConstructorStartsAThread(Run run) throws Exception {
        return run.get(Service.class).use();
    }

    public static Object aThreadWritesThroughAGetter(Run run) throws Exception {
        Service service = run.get(Service.class);
        service.use();
        service.logInTheBackground(run.box(1));
        run.box(1).awaitCount(1);
        return service.use();
    }

    @Shared
    static class Tree {
        private final Branch root = new Branch(null);

        private static final class Branch {
            final Branch parent;
            final List<Branch> children = new ArrayList<>();
            int weight;

            Branch(Branch parent) {
                this.parent = parent;
            }
        }

        /** One local variable leads into the state, across releases, waits and calls. */
        int grow(Box other) throws InterruptedException {
            Branch branch = root;
            for (int i = 0; i < 3; i++) {
                synchronized (this) {
                    branch.children.add(new Branch(branch));
                    wait(1);
                    branch = branch.children.getFirst();
                }
                other.add(1);
                branch.weight++;
            }
            return branch.weight + 10 * branch.parent.weight + 100 * root.children.size();
        }
    }

    public static Object aLocalVariableOutlivesReleases(Run run) throws Exception {
        return run.get(Tree.class).grow(run.box(1));
    }

    @Shared
    static class Pool {
        private final Deque<Seat> free = new ArrayDeque<>();
        private int made;

        final class Seat implements AutoCloseable {
            final int number = ++made;

            @Override
            public void close() {
                giveBack(this);
            }
        }

        synchronized Seat take() {
            return free.isEmpty() ? new Seat() : free.pop();
        }

        private synchronized void giveBack(Seat seat) {
            free.push(seat);
        }
    }

    public static Object anInnerObjectIsLentAndGivenBack(Run run) {
        Pool pool = run.get(Pool.class);
        try (Pool.Seat first = pool.take();
                Pool.Seat second = pool.take()) {
            return first.number + " " + second.number;
        }
    }

    @Shared
    static class Rendezvous {
        private final Map<String, Mailbox> boxes = new HashMap<>();

        private static final class Mailbox {
            String letter;

            synchronized void put(String text) {
                letter = text;
                notifyAll();
            }

            synchronized String take() throws InterruptedException {
                while (letter == null) {
                    wait();
                }
                return letter;
            }
        }

        private synchronized Mailbox box(String name) {
            return boxes.computeIfAbsent(name, _ -> new Mailbox());
        }

        void send(String name, String text) {
            box(name).put(text);
        }

        String receive(String name) throws InterruptedException {
            return box(name).take();
        }
    }

    public static Object plainObjectsInTheStateAreMonitors(Run run) throws Exception {
        Rendezvous rendezvous = run.get(Rendezvous.class);
        var receiver = Weft.start(() -> rendezvous.receive("r" + run.round()));
        Thread.sleep(20);
        rendezvous.send("r" + run.round(), "letter " + run.round());
        return receiver.join() + rendezvous.receive("r0");
    }

    @Shared
    static class Busy {
        private final Map<Integer, Integer> guarded = new HashMap<>();
        private final Map<Integer, Integer> concurrent = new ConcurrentHashMap<>();
        private final Object lock = new Object();
        private final List<Integer> privately = new LinkedList<>();

        void work(int i) {
            concurrent.merge(i % 7, 1, Integer::sum);
            synchronized (this) {
                guarded.merge(i % 5, 1, Integer::sum);
                Thread.yield();
            }
            synchronized (lock) {
                privately.add(i);
            }
        }

        @Override
        public synchronized String toString() {
            return guarded + " " + concurrent + " " + privately.size();
        }
    }

    public static Object threeKindsOfLockingAtOnce(Run run) throws Exception {
        Busy busy = run.get(Busy.class);
        String before = busy.toString();
        Run.together(12, () -> IntStream.range(0, 25).forEach(busy::work));
        return before;
    }
}
