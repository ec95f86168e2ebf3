package dev.weft.tests.differential.programs;

import dev.weft.PerProcess;
import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Code that one process would run, and that a cluster either runs alike or refuses with the class, cause and fix. */
public final class Refusals {
    private Refusals() {}

    @Shared
    static class Counting {
        static int next;

        int next() {
            return next++;
        }
    }

    @Differs({"RefusedError", "Counting", "static field next", "@PerProcess"})
    public static Object aMutableStatic(Run run) {
        return run.get(Counting.class).next();
    }

    @Shared
    static class Caching {
        static final Map<String, String> CACHE = new HashMap<>();
    }

    @Differs({"RefusedError", "Caching", "CACHE", "@PerProcess"})
    public static Object aStaticCollection(Run run) {
        return run.get(Caching.class).getClass();
    }

    @Shared
    static class Contextual {
        static final ThreadLocal<String> USER = new ThreadLocal<>();
    }

    @Differs({"RefusedError", "Contextual", "thread-local USER", "argument"})
    public static Object aThreadLocal(Run run) {
        return run.get(Contextual.class).getClass();
    }

    @Shared
    static class ClassLocked {
        static synchronized int once() {
            return 1;
        }
    }

    @Differs({"RefusedError", "ClassLocked", "static synchronized", "Lock a shared object"})
    public static Object aClassLock(Run run) {
        return ClassLocked.once();
    }

    @Shared
    static class Allowed {
        static final System.Logger LOG = System.getLogger("allowed");
        static final List<String> UNITS = List.of("kg", "t");
        private static final int[] FACTORS = {1, 1000};
        static final Duration LIMIT = Duration.ofHours(1);
        static final Comparator<String> ORDER = Comparator.comparing(String::length);
        static final java.util.regex.Pattern WORD = java.util.regex.Pattern.compile("\\w+");
        static final java.time.format.DateTimeFormatter DAY = java.time.format.DateTimeFormatter.ISO_DATE;

        @PerProcess
        static final AtomicInteger CALLS = new AtomicInteger();

        String use() {
            LOG.log(System.Logger.Level.DEBUG, "used");
            return UNITS.get(1)
                    + FACTORS[1]
                    + LIMIT
                    + ORDER.compare("a", "bb")
                    + WORD
                    + (CALLS.incrementAndGet() > 0)
                    + DAY.format(LocalDate.EPOCH);
        }
    }

    public static Object constantsLoggersAndPerProcess(Run run) {
        return run.get(Allowed.class).use();
    }

    static final class Address {
        String street = "old";
    }

    @Shared
    static class Depot implements Iterable<String> {
        final List<String> items = new ArrayList<>(List.of("a"));
        final int[] counts = new int[1];
        final Address address = new Address();
        final Map<String, List<String>> routes = new HashMap<>(Map.of("north", new ArrayList<>()));
        final AtomicInteger hits = new AtomicInteger();
        final Object lock = new Object();
        final ReentrantLock reentrant = new ReentrantLock();
        final CountDownLatch opened = new CountDownLatch(1);
        final BlockingQueue<String> inbox = new LinkedBlockingQueue<>();

        class Ticket {
            void punch() {
                items.add("punched");
            }
        }

        @Override
        public Iterator<String> iterator() {
            return items.iterator();
        }

        Set<String> names() {
            return routes.keySet();
        }

        List<String> items() {
            return items;
        }

        Ticket ticket() {
            return new Ticket();
        }

        Runnable adder() {
            return () -> items.add("added");
        }

        Object lock() {
            return lock;
        }

        Lock reentrant() {
            return reentrant;
        }

        CountDownLatch opened() {
            return opened;
        }
    }

    @Differs({"RefusedError", "Depot.items", "method of the object"})
    public static Object changingAnothersList(Run run) {
        return run.get(Depot.class).items.add("b");
    }

    @Differs({"RefusedError", "Depot.counts"})
    public static Object changingAnothersArray(Run run) {
        return run.get(Depot.class).counts[0]++;
    }

    @Differs({"RefusedError", "Depot.address"})
    public static Object changingAnothersValue(Run run) {
        return run.get(Depot.class).address.street = "new";
    }

    @Differs({"RefusedError", "Depot.routes"})
    public static Object changingAListInAnothersMap(Run run) {
        return run.get(Depot.class).routes.get("north").add("x");
    }

    @Differs({"RefusedError", "Depot.hits"})
    public static Object changingAnothersAtomic(Run run) {
        return run.get(Depot.class).hits.incrementAndGet();
    }

    @Differs({"RefusedError", "Depot.lock"})
    public static Object lockingAnothersField(Run run) {
        synchronized (run.get(Depot.class).lock) {
            return "locked";
        }
    }

    public static Object readingAnothersFields(Run run) {
        Depot depot = run.get(Depot.class);
        return depot.items.size() + depot.items.get(0) + depot.counts[0] + depot.hits.get() + depot.address.street;
    }

    @Differs({"RefusedError", "Depot.names", "new ArrayList"})
    public static Object aLiveView(Run run) {
        return run.get(Depot.class).names();
    }

    @Differs({"RefusedError", "Depot.iterator"})
    public static Object aLiveIterator(Run run) {
        return run.get(Depot.class).iterator().next();
    }

    public static Object anEscapedInnerObjectThatChangesAList(Run run) {
        run.get(Depot.class).ticket().punch();
        return run.get(Depot.class).items();
    }

    public static Object anEscapedLambda(Run run) {
        run.get(Depot.class).adder().run();
        return run.get(Depot.class).items();
    }

    @Differs({"RefusedError", "Depot.lock", "shared object"})
    public static Object aPrivateLockThatEscapes(Run run) {
        synchronized (run.get(Depot.class).lock()) {
            return "locked";
        }
    }

    @Differs({"RefusedError", "Depot.reentrant", "shared object"})
    public static Object aReentrantLockThatEscapes(Run run) {
        return run.get(Depot.class).reentrant().tryLock();
    }

    @Differs({"RefusedError", "Depot.opened", "shared object"})
    public static Object aLatchThatEscapes(Run run) {
        run.get(Depot.class).opened().countDown();
        return run.get(Depot.class).opened().getCount();
    }

    @Differs({"RefusedError", "CountDownLatch", "shared object"})
    public static Object aLatchInACallback(Run run) throws Exception {
        CountDownLatch done = new CountDownLatch(1);
        run.box(0).call(() -> Run.thrownBy(done::countDown));
        return done.getCount();
    }

    @Differs({"RefusedError", "Depot", "Weft.get"})
    public static Object newOnASharedClass(Run run) {
        return new Depot().items();
    }

    @Differs({"RefusedError", "Thread", "Weft.start"})
    public static Object aThreadAsAResult(Run run) throws Exception {
        return run.box(0).call(Thread::currentThread).isAlive();
    }

    @Differs("[a]")
    public static Object aResultIsACopy(Run run) {
        run.get(Depot.class).items().add("b");
        return run.get(Depot.class).items();
    }

    @Differs("[]")
    public static Object anArgumentIsACopy(Run run) throws Exception {
        List<String> mine = new ArrayList<>();
        run.box(0).call(() -> mine.add("x"));
        return mine;
    }
}
