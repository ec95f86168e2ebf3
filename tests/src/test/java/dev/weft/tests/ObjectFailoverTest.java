package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.FAILURE_LIMIT;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Watch.endsWithin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.FailedCallsWritesTest.Stop;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** When a failed or refused call makes its one object fail over, and when it fails nobody else. */
@OnCluster(nodes = 1)
class ObjectFailoverTest {
    private static <T> T fresh(Class<T> type) {
        return Weft.get(type, UUID.randomUUID().toString());
    }

    private static void until(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }

    private static long failed(List<LogicalThread<?>> threads) {
        return threads.stream()
                .filter(thread -> catchThrowable(() -> thread.join(EVENTUALLY)) != null)
                .count();
    }

    /** Library code, in which nothing can stop a thread, and after which it does not poll. */
    record Library(String name) {
        private static final Set<String> ENDED = ConcurrentHashMap.newKeySet();
        private static final Map<String, Door> DOORS = new ConcurrentHashMap<>();

        @SuppressWarnings("serial")
        private static final class Door extends AbstractQueuedSynchronizer {
            @Override
            protected int tryAcquireShared(int unused) {
                return getState() - 1;
            }

            @Override
            protected boolean tryReleaseShared(int unused) {
                setState(1);
                return true;
            }
        }

        Library() {
            this(UUID.randomUUID().toString());
        }

        String fetch() {
            DOORS.computeIfAbsent(name, _ -> new Door()).acquireShared(1);
            return "stale";
        }

        /** Returns once the work is stuck in {@link #fetch}, and its caller has the error. */
        void failInside(Box.Code<?> work) throws Exception {
            String key = name;
            Victim victim = Victim.start(() -> {
                try {
                    return work.run();
                } finally {
                    ENDED.add(key);
                }
            });
            awaitCall();
            victim.kill();
            victim.awaitFailure();
        }

        void awaitCall() throws Exception {
            Box node = Box.fresh();
            until(() -> node.call(this::isInUseHere));
        }

        boolean isInUseHere() {
            return DOORS.containsKey(name) && DOORS.get(name).hasQueuedThreads();
        }

        void open() throws Exception {
            Box.fresh().call(this::openHere);
        }

        boolean openHere() {
            return DOORS.get(name).releaseShared(1);
        }

        /** Returns once the work has left its object. */
        void letOut() throws Exception {
            open();
            String key = name;
            Box node = Box.fresh();
            until(() -> node.call(() -> ENDED.contains(key)));
        }

        /** The same for the worker of {@link Lane#inParallel}. */
        void letWorkerOut() throws Exception {
            open();
            String key = name + " worker";
            Box node = Box.fresh();
            until(() -> node.call(() -> ENDED.contains(key)));
        }
    }

    /** Kestrel's Facility and Quote in one. */
    @Shared
    static class Hub {
        private final long[] recent = new long[16];
        private final Map<Integer, Integer> prices = new HashMap<>();
        private int visits;

        long visit(Box onward) throws InterruptedException {
            synchronized (this) {
                recent[visits++ % 16] = visits;
            }
            long count = onward.awaitCount(1);
            Staying.here();
            return count;
        }

        synchronized int ask() throws InterruptedException {
            visits++;
            prices.putIfAbsent(0, -1);
            try {
                while (prices.get(0) < 0) {
                    wait();
                }
                return 0;
            } finally {
                prices.remove(1);
            }
        }

        synchronized int hold(Stop stop) throws Exception {
            recent[visits++ % 16] = -1;
            prices.put(1, 1);
            return stop.stayAway();
        }

        synchronized int visits() {
            return visits;
        }

        synchronized void answer() {
            prices.put(0, 1);
            notifyAll();
        }
    }

    @Test
    void oneDeadHolderFailsNoneOf1000WaitersAnd2000ParkedFrames() throws Exception {
        Hub hub = fresh(Hub.class);
        Box onward = Box.fresh();
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            threads.add(i < 1000 ? Weft.start(hub::ask) : Weft.start(() -> hub.visit(onward)));
        }
        Victim waiter = Victim.start(hub::ask);
        Victim parked = Victim.start(() -> hub.visit(onward));
        until(() -> hub.visits() == 3002);
        Stop stop = new Stop();
        Victim holder = stop.start(() -> hub.hold(stop));
        // A lost node also ends these two kinds of thread. The waiter cannot get the monitor, so its handler is
        // skipped.
        for (Victim victim : List.of(waiter, parked, holder)) {
            victim.kill();
            victim.awaitFailure();
            Thread.sleep(victim.equals(waiter) ? 400 : 0);
        }
        assertThat(hub.visits()).isEqualTo(3002);
        hub.answer();
        onward.add(1);
        assertThat(failed(threads)).isZero();
    }

    enum Late {
        FIELD,
        BY_REFLECTION,
        MAP,
        VIEW,
        REPLACE,
        COMPUTE,
        ARRAY,
        PART,
        FIELD_OF_A_SEMAPHORE
    }

    @SuppressWarnings("serial")
    static final class Quota extends Semaphore {
        String owner = "none";

        Quota() {
            super(1);
        }
    }

    static final class Tag {
        String text = "none";

        synchronized String fetch(Library library) {
            return library.fetch();
        }

        synchronized String text() {
            return text;
        }
    }

    @Shared
    static class Lane {
        private String rate = "none";
        private Map<String, String> rates = new ConcurrentHashMap<>();
        private final Map<String, String> plain = new HashMap<>(Map.of("rate", "none"));
        private final int[] lengths = {0};
        private final byte[] code = new byte[2];
        private final Tag tag = new Tag();
        private final Quota quota = new Quota();
        private final List<String> todo = new ArrayList<>(List.of("job"));
        private final List<String> done = new ArrayList<>();
        private final AtomicInteger active = new AtomicInteger();
        private final Semaphore permits = new Semaphore(10);

        int refresh(Late way, Library library) throws ReflectiveOperationException {
            switch (way) {
                case FIELD -> rate = library.fetch();
                case BY_REFLECTION -> Lane.class.getDeclaredField("rate").set(this, library.fetch());
                case MAP -> rates.put("rate", library.fetch());
                case VIEW -> plain.entrySet().iterator().next().setValue(library.fetch());
                case REPLACE -> rates = new ConcurrentHashMap<>(Map.of("rate", library.fetch()));
                case COMPUTE -> plain.compute("rate", (_, _) -> library.fetch());
                case ARRAY -> lengths[0] = library.fetch().length();
                case PART -> tag.text = library.fetch();
                case FIELD_OF_A_SEMAPHORE -> quota.owner = library.fetch();
            }
            return 0;
        }

        /** The call leaves when it fails, and its worker is in the object by then. */
        int refreshInAStream(Late way, Library library) {
            return inParallel(library, new Stop()::stayAway, () -> refresh(way, library));
        }

        /** The worker comes into the object only for its store. */
        int fetchInAStream(Library library, Box.Code<?> own) {
            Consumer<String> store = text -> rate = text;
            return inParallel(library, own, () -> {
                store.accept(library.fetch());
                return 0;
            });
        }

        private int inParallel(Library library, Box.Code<?> own, Callable<?> workers) {
            long caller = Thread.currentThread().threadId();
            IntStream.range(0, 2).parallel().forEach(_ -> {
                boolean isWorker = Thread.currentThread().threadId() != caller;
                try {
                    var _ = isWorker ? workers.call() : own.run();
                } catch (Exception e) {
                    throw new IllegalStateException(e);
                } finally {
                    Library.ENDED.add(library.name() + (isWorker ? " worker" : " caller"));
                }
            });
            return 0;
        }

        /** Its save takes the whole object along. */
        int writeBeside(Stop stop) throws InterruptedException {
            active.incrementAndGet();
            stop.stay();
            return 0;
        }

        int move(Library library) {
            synchronized (todo) {
                String job = todo.removeFirst();
                library.fetch();
                done.add(job);
            }
            return 0;
        }

        /** The JDK stores the first job, and calls back for the second with no barrier between. */
        int renameJobs(Library first, Library second) {
            todo.add("another");
            todo.replaceAll(job -> (job.equals("another") ? second : first).fetch());
            return 0;
        }

        @SuppressWarnings("InputStreamSlowMultibyteRead") // the JDK's own loop is to fill the array
        int readCode(Library first, Library second) throws IOException {
            InputStream slow = new InputStream() {
                private int reads;

                @Override
                public int read() {
                    return (reads++ == 0 ? first : second).fetch().length();
                }
            };
            return slow.read(code);
        }

        synchronized int setCode(int value) {
            int before = code[0];
            code[0] = (byte) value;
            return before;
        }

        synchronized String rename(String job) {
            return todo.set(0, job);
        }

        long count(Box gate) throws InterruptedException {
            active.incrementAndGet();
            try {
                gate.add(1);
                return gate.awaitCount(1_000);
            } finally {
                active.decrementAndGet();
            }
        }

        int countAndHold(Stop stop) throws Exception {
            List<String> taken = new ArrayList<>();
            active.incrementAndGet();
            try {
                synchronized (this) {
                    taken.add(todo.removeFirst());
                    return stop.stayAway();
                }
            } finally {
                done.addAll(taken);
                active.decrementAndGet();
            }
        }

        long limit(Box gate) throws InterruptedException {
            permits.acquire();
            try {
                return gate.awaitCount(1);
            } finally {
                permits.release();
            }
        }

        int active() {
            return active.get();
        }

        int free() {
            return permits.availablePermits() - permits.getQueueLength();
        }

        synchronized int set() {
            rate = "manual";
            rates.put("rate", rate);
            plain.put("rate", rate);
            lengths[0] = rate.length();
            tag.text = rate;
            quota.owner = rate;
            return 0;
        }

        String show() {
            return rate + " " + rates.get("rate") + " " + plain.get("rate") + " " + lengths[0] + " " + tag.text + " "
                    + quota.owner;
        }

        List<Integer> jobs() {
            return List.of(letters(todo), letters(done));
        }

        private static int letters(List<String> jobs) {
            int letters = 0;
            for (String job : jobs) {
                letters += job.length();
            }
            return letters;
        }
    }

    @Test
    void noKindOfLateStoreOverwritesAWriteThatFollowedTheError() throws Exception {
        Map<Late, String> found = new TreeMap<>();
        for (Late way : Late.values()) {
            Lane lane = fresh(Lane.class);
            Library library = new Library();
            library.failInside(() -> lane.refresh(way, library));
            lane.set();
            Stop busy = new Stop();
            Victim other = busy.start(() -> lane.writeBeside(busy));
            library.letOut();
            busy.open();
            found.put(way, failed(List.of(other.thread())) + " failed, " + lane.show());
        }
        assertThat(found)
                .allSatisfy((way, state) ->
                        assertThat(state).as("%s", way).isEqualTo("1 failed, manual manual manual 6 manual manual"));
    }

    @Test
    void norDoesAStepOfTheFailedCallsParallelStream() throws Exception {
        Map<Late, String> found = new TreeMap<>();
        for (Late way : Late.values()) {
            Lane lane = fresh(Lane.class);
            Library library = new Library();
            library.failInside(() -> lane.refreshInAStream(way, library));
            setBesideAFailOver(lane);
            library.letWorkerOut();
            found.put(way, retrying(lane::show));
        }
        assertThat(found.entrySet())
                .filteredOn(each -> !each.getValue().equals("manual manual manual 6 manual manual"))
                .isEmpty();
    }

    /** The failed call's leaving fails the object over, once. That may be just as this enters, and nothing else may fail it. */
    private static void setBesideAFailOver(Lane lane) throws Exception {
        try {
            Weft.start(lane::set).join();
        } catch (ExecutionException e) {
            assertThat(e.getCause())
                    .isInstanceOf(ThreadFailedError.class)
                    .hasMessageFindingMatch(
                            "stream of a failed call may still be changing it|broken off as it entered");
            lane.set();
        }
    }

    @Test
    void norDoesAStepThatComesInAfterTheCallHasLeft() throws Exception {
        Lane lane = fresh(Lane.class);
        Library library = new Library();
        library.failInside(() -> lane.fetchInAStream(library, () -> new Stop().stayAway()));
        lane.set();
        library.letWorkerOut();
        assertThat(retrying(lane::show)).startsWith("manual");
    }

    @Test
    void norDoesAStepThatComesInWhileTheCallIsStuck() throws Exception {
        for (boolean afterAFailover : List.of(false, true)) {
            Lane lane = fresh(Lane.class);
            Library library = new Library();
            Library own = new Library();
            Victim victim = Victim.start(() -> lane.fetchInAStream(library, own::fetch));
            library.awaitCall();
            own.awaitCall();
            victim.kill();
            victim.awaitFailure();
            if (afterAFailover) {
                Library other = new Library();
                other.failInside(() -> lane.refresh(Late.FIELD, other));
                lane.set();
                other.letOut();
            }
            retrying(lane::set);
            library.letWorkerOut();
            own.open();
            assertThat(retrying(lane::show))
                    .as("after a failover: %s", afterAFailover)
                    .startsWith("manual");
        }
    }

    @Test
    void aStepsLateStoreStaysIfNobodyHasChangedItsField() throws Exception {
        Lane lane = fresh(Lane.class);
        Library library = new Library();
        library.failInside(() -> lane.refreshInAStream(Late.MAP, library));
        library.letWorkerOut();
        assertThat(lane.show()).startsWith("none stale");
    }

    @Test
    void norDoesABulkUpdateThatGetsStuckAgain() throws Exception {
        Lane lane = fresh(Lane.class);
        Library first = new Library();
        Library second = new Library();
        first.failInside(() -> lane.renameJobs(first, second));
        retrying(() -> lane.rename("manual"));
        first.open();
        second.awaitCall();
        String found = lane.rename("last");
        second.open();
        assertThat(found).isEqualTo("manual");
    }

    @Test
    void norDoesAReadThatHasFilledHalfOfAnArray() throws Exception {
        Lane lane = fresh(Lane.class);
        Library first = new Library();
        Library second = new Library();
        first.failInside(() -> lane.readCode(first, second));
        retrying(() -> lane.setCode(42));
        first.open();
        second.awaitCall();
        int found = lane.setCode(0);
        second.open();
        assertThat(found).isEqualTo(42);
    }

    /** Other ways in which the JDK stores into a part between two callbacks. */
    enum Filler {
        COLLECTOR,
        SET_ALL,
        TO_ARRAY,
        READ_THAT_READS,
        INHERITED_READ
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // the JDK's own loop is to fill the array
    static final class FetchedBytes extends InputStream {
        private final InputStream source = new ByteArrayInputStream(new byte[2]);
        private final byte[] buffer = new byte[1];
        private final IntFunction<String> fetch;
        private int reads;

        FetchedBytes(IntFunction<String> fetch) {
            this.fetch = fetch;
        }

        @Override
        public int read() throws IOException {
            return source.read(buffer) + fetch.apply(reads++).length();
        }
    }

    @Shared
    static class Sheet {
        private final Map<Integer, String> map = new HashMap<>();
        private final String[] array = new String[2];
        private final byte[] code = new byte[2];

        int fill(Filler way, Library first, Library second) throws IOException {
            IntFunction<String> fetch = index -> (index == 0 ? first : second).fetch();
            switch (way) {
                case COLLECTOR -> {
                    var _ = Stream.of(0, 1)
                            .collect(Collectors.toMap(index -> index, fetch::apply, (_, later) -> later, () -> map));
                }
                case SET_ALL -> Arrays.setAll(array, fetch);
                case TO_ARRAY -> {
                    var _ = Stream.of(0, 1).map(fetch::apply).toArray(_ -> array);
                }
                case READ_THAT_READS -> {
                    InputStream input = new FetchedBytes(fetch);
                    return input.read(code);
                }
                case INHERITED_READ -> {
                    return new FetchedBytes(fetch).read(code);
                }
            }
            return 0;
        }

        /** Returns what it has replaced. */
        synchronized String set(String value) {
            String before = map.put(0, value) + " " + array[0] + " " + code[0];
            array[0] = value;
            code[0] = 42;
            return before;
        }
    }

    @Test
    void norDoesAnythingElseThatTheJdkFillsBetweenCallbacks() throws Exception {
        Map<Filler, String> found = new TreeMap<>();
        for (Filler way : Filler.values()) {
            Sheet sheet = fresh(Sheet.class);
            Library first = new Library();
            Library second = new Library();
            first.failInside(() -> sheet.fill(way, first, second));
            retrying(() -> sheet.set("manual"));
            first.open();
            second.awaitCall();
            found.put(way, sheet.set("last"));
            second.open();
        }
        assertThat(found.entrySet())
                .filteredOn(each -> !each.getValue().equals("manual manual 42"))
                .isEmpty();
    }

    @Shared
    static class Quotes {
        private final transient Map<String, String> cache = new ConcurrentHashMap<>();
        private final Map<String, String> saved = new ConcurrentHashMap<>();

        String quote(boolean saves, Library library) {
            return (saves ? saved : cache).computeIfAbsent("a", _ -> {
                throw new IllegalStateException(library.fetch());
            });
        }

        synchronized int add() {
            saved.put("b", "manual");
            return saved.size();
        }
    }

    @Test
    void aFailedCallThatIsComputingAnEntryFailsNoWriter() throws Exception {
        for (boolean saves : List.of(false, true)) {
            Quotes quotes = fresh(Quotes.class);
            Library library = new Library();
            library.failInside(() -> quotes.quote(saves, library));
            assertThat(quotes.add()).isOne();
            library.letOut();
        }
    }

    @Shared
    static class Refresher {
        private transient volatile boolean busy;

        int refresh(Stop stop) throws Exception {
            busy = true;
            try {
                try {
                    return stop.stayAway();
                } finally {
                    new Stop().stay(); // this outlasts the time that handlers have
                }
            } finally {
                busy = false;
            }
        }

        boolean isBusy() {
            return busy;
        }
    }

    @Test
    void aSkippedHandlerLeavesNoTransientFlagSet() throws Exception {
        Refresher refresher = fresh(Refresher.class);
        Stop stop = new Stop();
        Victim victim = stop.start(() -> refresher.refresh(stop));
        victim.kill();
        victim.awaitFailure();
        long deadline = System.nanoTime() + FAILURE_LIMIT.toNanos();
        until(() -> !retrying(refresher::isBusy) || System.nanoTime() - deadline > 0);
        assertThat(refresher.isBusy()).isFalse();
    }

    /** The handler takes back what its call did before the hold. What it derives from the hold must go with that. */
    @Test
    @KnownBug(value = "handler-outside-the-block", failsWith = "the calls that count as running")
    void aFinallyAroundAFailedHoldStillCountsDown() throws Exception {
        Lane lane = fresh(Lane.class);
        Stop stop = new Stop();
        Victim victim = stop.start(() -> lane.countAndHold(stop));
        victim.kill();
        victim.awaitFailure();
        lane.set();
        assertThat(lane.jobs()).as("the job is in one list only").containsExactly(3, 0);
        assertThat(lane.active()).as("the calls that count as running").isZero();
    }

    @Test
    void aLateStoreStaysIfOthersHaveOnlyReadItsFieldAndChangedOthers() throws Exception {
        Lane lane = fresh(Lane.class);
        Library library = new Library();
        library.failInside(() -> lane.move(library));
        assertThat(lane.jobs()).containsExactly(0, 0);
        lane.set();
        library.letOut();
        assertThat(lane.jobs()).containsExactly(0, 3);
    }

    @Test
    void aWriteBeforeTheFailureDoesNotCountThoughAnEarlierFailedCallIsStillThere() throws Exception {
        Lane lane = fresh(Lane.class);
        Library earlier = new Library();
        earlier.failInside(() -> lane.move(earlier));
        lane.set();
        Library library = new Library();
        library.failInside(() -> lane.refresh(Late.FIELD, library));
        library.letOut();
        earlier.letOut();
        assertThat(lane.show()).startsWith("stale manual");
    }

    @Test
    void aFailedCallsFinallyCountsDownAndFailsNobody() throws Exception {
        Lane lane = fresh(Lane.class);
        Box gate = Box.fresh();
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            threads.add(Weft.start(() -> lane.count(gate)));
        }
        gate.awaitCount(200);
        Victim victim = Victim.start(() -> lane.count(gate));
        gate.awaitCount(201);
        victim.kill();
        victim.awaitFailure();
        until(() -> lane.active() == 200 || !threads.getFirst().isAlive());
        gate.add(1_000);
        assertThat(failed(threads)).isZero();
        assertThat(lane.active()).isZero();
    }

    @Test
    void aFailedBorrowerFailsNoneOf200InTheQueue() throws Exception {
        Lane lane = fresh(Lane.class);
        Box gate = Box.fresh();
        Victim victim = Victim.start(() -> lane.limit(gate));
        until(() -> lane.free() == 9);
        List<LogicalThread<?>> threads = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            threads.add(Weft.start(() -> lane.limit(gate)));
        }
        until(() -> lane.free() == -191);
        victim.kill();
        victim.awaitFailure();
        gate.add(1);
        assertThat(failed(threads)).isZero();
        assertThat(lane.free()).isEqualTo(10);
    }

    /** Its cache makes every undoing a failover. */
    @Shared
    static class Counter {
        private final transient Map<String, Integer> cache = new ConcurrentHashMap<>();
        private final List<Object> items = new ArrayList<>();
        private final Semaphore permit = new Semaphore(1);
        private final StampedLock stamps = new StampedLock();
        private final Tag tag = new Tag();

        synchronized void spoil() {
            cache.put("spoiled", 1);
            items.add(new ThreadLocal<>());
        }

        private void swallow() {
            try {
                spoil();
            } catch (RefusedError _) {
                // The call goes on in the old body.
            }
        }

        void swallowAndWrite() {
            swallow();
            items.add("after");
        }

        long swallowAndTell(Box told) {
            swallow();
            return told.add(1);
        }

        String swallowAndLock() {
            swallow();
            return show();
        }

        String fetch(Guard guard, Library library) {
            if (guard == Guard.METHOD) {
                return tag.fetch(library);
            }
            synchronized (tag) {
                if (guard == Guard.BLOCK) {
                    return library.fetch();
                }
            }
            return tag.text() + library.fetch();
        }

        <T> T exclusively(boolean byStamp, Box.Code<T> work) throws Exception {
            if (byStamp) {
                long stamp = stamps.writeLock();
                try {
                    return work.run();
                } finally {
                    stamps.unlockWrite(stamp);
                }
            }
            permit.acquire();
            try {
                return work.run();
            } finally {
                permit.release();
            }
        }

        synchronized String show() {
            return items + " " + cache;
        }
    }

    enum Guard {
        LEFT,
        BLOCK,
        METHOD
    }

    /** refusal-as-failure */
    @Test
    void aSwallowedRefusalComesAgainAndAcknowledgesNothing() {
        Counter counter = fresh(Counter.class);
        Box told = Box.fresh();
        assertThatThrownBy(counter::swallowAndWrite).isInstanceOf(RefusedError.class);
        assertThatThrownBy(() -> counter.swallowAndTell(told)).isInstanceOf(RefusedError.class);
        assertThatThrownBy(counter::swallowAndLock).isInstanceOf(RefusedError.class);
        assertThat(counter.show()).isEqualTo("[] {}");
        assertThat(told.count()).isZero();
    }

    @Test
    void aStuckThreadKeepsItsObjectOnlyWhileItHasALockThere() throws Exception {
        Map<Guard, Library> libraries = new TreeMap<>();
        Map<Guard, LogicalThread<String>> callers = new TreeMap<>();
        for (Guard guard : List.of(Guard.BLOCK, Guard.METHOD, Guard.LEFT)) {
            Counter counter = fresh(Counter.class);
            Library library = new Library();
            libraries.put(guard, library);
            library.failInside(() -> counter.fetch(guard, library));
            assertThatThrownBy(counter::spoil).isInstanceOf(RefusedError.class);
            callers.put(guard, Weft.start(Retry.DEFAULT, counter::show));
        }
        assertThat(callers.get(Guard.LEFT).join(EVENTUALLY)).isEqualTo("[] {}");
        assertThat(callers.get(Guard.BLOCK).isAlive()).isTrue();
        assertThat(callers.get(Guard.METHOD).isAlive()).isTrue();
        for (Guard guard : Guard.values()) {
            libraries.get(guard).open();
            assertThat(callers.get(guard).join(EVENTUALLY)).isEqualTo("[] {}");
        }
    }

    private static void assertAStuckThreadStaysTheOnlyHolder(boolean byStamp) throws Exception {
        Counter counter = fresh(Counter.class);
        Library library = new Library();
        library.failInside(() -> counter.exclusively(byStamp, library::fetch));
        assertThatThrownBy(counter::spoil).isInstanceOf(RefusedError.class);
        LogicalThread<Boolean> second =
                Weft.start(() -> retrying(() -> counter.exclusively(byStamp, library::isInUseHere)));
        endsWithin(FAILURE_LIMIT.multipliedBy(2), second);
        library.letOut();
        assertThat(second.join(EVENTUALLY))
                .as("whether the first holder was still at work")
                .isFalse();
    }

    @Test
    void aStuckThreadKeepsItsPermitThroughAFailover() throws Exception {
        assertAStuckThreadStaysTheOnlyHolder(false);
    }

    @Test
    void aStuckThreadKeepsItsStampThroughAFailover() throws Exception {
        assertAStuckThreadStaysTheOnlyHolder(true);
    }
}
