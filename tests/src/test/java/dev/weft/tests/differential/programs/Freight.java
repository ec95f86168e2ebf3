package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Run;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.ListIterator;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Everyday application code. Each round goes on from the state that the last one saved. */
public final class Freight {
    private Freight() {}

    enum Mode {
        ROAD,
        RAIL,
        SEA
    }

    record Leg(String from, String to, Mode mode, BigDecimal price) {}

    sealed interface Event {
        record Booked(String id, List<Leg> legs) implements Event {}

        record Delayed(String id, Duration by) implements Event {}

        enum Closed implements Event {
            FOR_THE_DAY
        }
    }

    private static List<Leg> legs(int round) {
        return IntStream.range(0, 6)
                .mapToObj(i -> new Leg(
                        "p" + i % 2, "p" + (i + round) % 4, Mode.values()[i % 3], BigDecimal.valueOf(i + round, 1)))
                .toList();
    }

    @Shared
    static class Journal {
        private final Deque<Event> events = new ArrayDeque<>();
        private Map<Mode, Map<Boolean, List<Leg>>> groups = Map.of();
        private Map<String, Optional<Leg>> dearest = Map.of();
        private Map.Entry<String, Long> busiest = Map.entry("", 0L);

        synchronized String apply(Event event) {
            events.addLast(event);
            String before = groups + " " + dearest + " " + busiest;
            if (event instanceof Event.Booked(String _, List<Leg> legs)) {
                groups = legs.stream()
                        .collect(Collectors.groupingBy(
                                Leg::mode,
                                () -> new EnumMap<>(Mode.class),
                                Collectors.partitioningBy(leg -> leg.price().signum() > 0)));
                dearest = legs.stream()
                        .collect(Collectors.groupingBy(Leg::from, Collectors.maxBy(Comparator.comparing(Leg::price))));
                busiest = legs.stream()
                        .collect(Collectors.groupingBy(Leg::to, TreeMap::new, Collectors.counting()))
                        .firstEntry();
            }
            return before
                    + events.stream()
                            .map(each -> switch (each) {
                                case Event.Booked booked -> booked.id();
                                case Event.Delayed(String id, Duration by) when by.toHours() > 1 -> id + " late";
                                case Event.Delayed delayed -> delayed.id();
                                case Event.Closed.FOR_THE_DAY -> "closed";
                            })
                            .toList();
        }

        synchronized List<List<Event>> windows() {
            return events.stream().gather(Gatherers.windowSliding(2)).toList();
        }
    }

    public static Object sealedEventsAndCollectors(Run run) {
        Journal journal = run.get(Journal.class);
        return journal.apply(new Event.Booked("b" + run.round(), legs(run.round())))
                + journal.apply(new Event.Delayed("d", Duration.ofHours(run.round() + 1)))
                + journal.apply(Event.Closed.FOR_THE_DAY)
                + journal.windows().size();
    }

    @Shared
    static class Rates {
        private final int capacity = 3;
        private final Map<String, Integer> recent = new LinkedHashMap<>(4, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
                return size() > capacity;
            }
        };
        private final Set<String> seen = Collections.newSetFromMap(new LinkedHashMap<>());
        private int misses;

        synchronized int rate(String lane) {
            seen.add(lane);
            return recent.computeIfAbsent(lane, key -> key.length() + misses++);
        }

        synchronized Integer peek(String lane) {
            return recent.get(lane);
        }

        synchronized String show() {
            return recent + " " + seen + misses;
        }
    }

    public static Object aLeastRecentlyUsedCache(Run run) {
        Rates rates = run.get(Rates.class);
        String before = rates.show();
        Stream.of("a", "bb", "c" + run.round(), "d").forEach(rates::rate);
        return before + rates.peek("bb");
    }

    @Shared
    static class Carrier {
        private int quotes;

        synchronized int quote(int weight) {
            if (weight < 0) {
                throw new IllegalArgumentException("weight " + weight);
            }
            return weight + quotes++;
        }
    }

    @Shared
    static class Broker {
        private final List<Carrier> carriers = new CopyOnWriteArrayList<>();
        private final Map<String, Integer> best = new ConcurrentSkipListMap<>();
        private final LongAdder failures = new LongAdder();

        void enlist(Carrier carrier) {
            if (!carriers.contains(carrier)) {
                carriers.add(carrier);
            }
        }

        synchronized String tender(String id, int weight) {
            try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
                List<CompletableFuture<Integer>> bids = carriers.stream()
                        .map(carrier -> CompletableFuture.supplyAsync(() -> carrier.quote(weight), pool)
                                .orTimeout(1, TimeUnit.MINUTES)
                                .exceptionally(_ -> {
                                    failures.increment();
                                    return 99;
                                })
                                .whenComplete((bid, _) -> best.merge(id, bid, Math::min)))
                        .toList();
                CompletableFuture.allOf(bids.toArray(CompletableFuture<?>[]::new))
                        .join();
            }
            return best + " " + failures;
        }

        int total(int weight) throws Exception {
            try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
                int total = 0;
                for (Future<Integer> bid : pool.invokeAll(carriers.stream()
                        .<Callable<Integer>>map(carrier -> () -> carrier.quote(weight))
                        .toList())) {
                    total += bid.get();
                }
                return total;
            }
        }
    }

    public static Object futuresFanOutUnderTheMonitor(Run run) throws Exception {
        Broker broker = run.get(Broker.class);
        IntStream.range(0, 3).forEach(i -> broker.enlist(run.get(Carrier.class, i)));
        return broker.tender("ok" + run.round(), 5) + broker.tender("bad" + run.round(), -1) + broker.total(1);
    }

    static final class Booking {
        private final List<Leg> legs;
        private final LocalDate day;

        private Booking(Builder builder) {
            legs = Collections.unmodifiableList(new ArrayList<>(builder.legs));
            day = builder.day;
        }

        static final class Builder {
            private final List<Leg> legs = new ArrayList<>();
            private LocalDate day = LocalDate.EPOCH;

            Builder leg(Leg leg) {
                legs.add(leg);
                return this;
            }

            Builder on(LocalDate date) {
                day = date;
                return this;
            }
        }

        @Override
        public String toString() {
            return legs.size() + "@" + day;
        }
    }

    abstract static class Account<T extends Account<T>> {
        protected final Booking.Builder draft = new Booking.Builder();
        private final NavigableMap<LocalDate, Booking> booked = new TreeMap<>(Comparator.reverseOrder());

        abstract T self();

        synchronized T with(UnaryOperator<Booking.Builder> step) {
            step.apply(draft);
            return self();
        }

        synchronized SortedMap<LocalDate, Booking> book() {
            booked.put(draft.day, new Booking(draft));
            return new TreeMap<>(booked.headMap(LocalDate.EPOCH, true));
        }
    }

    @Shared
    static class Customer extends Account<Customer> {
        @Override
        Customer self() {
            return this;
        }
    }

    public static Object aFluentBuilderInAGenericSuperclass(Run run) {
        Leg leg = legs(0).getFirst();
        LocalDate day = LocalDate.EPOCH.plusDays(run.round());
        return run.get(Customer.class)
                .with(draft -> draft.leg(leg))
                .with(draft -> draft.on(day))
                .book();
    }

    @Shared
    static class Dispatcher {
        private record Job(int due, String name) implements Comparable<Job> {
            @Override
            public int compareTo(Job other) {
                return Integer.compare(due, other.due);
            }
        }

        private final PriorityQueue<Job> jobs = new PriorityQueue<>();
        private final Map<String, int[]> tries = new HashMap<>();
        private final LinkedList<String> done = new LinkedList<>();
        private final ChronoUnit unit = ChronoUnit.HOURS;
        private final BitSet doors = new BitSet();

        synchronized String step(int round) {
            IntStream.range(0, 5).forEach(i -> jobs.add(new Job(i % 2, "j" + round + i)));
            for (int i = 0; i < 3; i++) {
                done.add(jobs.remove().name());
            }
            jobs.forEach(job -> tries.computeIfAbsent(job.name(), _ -> new int[1])[0]++);
            for (var each = tries.entrySet().iterator(); each.hasNext(); ) {
                if (each.next().getValue()[0] > 1) {
                    each.remove();
                }
            }
            for (ListIterator<String> each = done.listIterator(); each.hasNext(); ) {
                each.set(each.next().toUpperCase(Locale.ROOT));
            }
            doors.set(doors.nextClearBit(0));
            return done + " " + tries.keySet() + jobs + unit + doors;
        }

        synchronized void trim() {
            done.subList(0, 1).clear();
        }
    }

    public static Object iteratorsAndViewsChangeTheState(Run run) {
        String outcome = run.get(Dispatcher.class).step(run.round());
        run.get(Dispatcher.class).trim();
        return outcome;
    }

    static final class Overweight extends Exception {
        private static final long serialVersionUID = 1;
        final int excess;

        Overweight(int excess) {
            super("by %d".formatted(excess));
            this.excess = excess;
        }
    }

    @Shared
    static class Hold implements AutoCloseable {
        private int load;
        private int open;
        private Exception last;

        synchronized Hold open() {
            open++;
            return this;
        }

        synchronized void put(int weight) throws Overweight {
            load += weight;
            if (load > 10) {
                Overweight error = new Overweight(load - 10);
                last = error;
                throw error;
            }
        }

        @Override
        public synchronized void close() {
            throw new IllegalStateException(--open + " " + last);
        }
    }

    public static Object tryWithResourcesAndCheckedExceptions(Run run) {
        try (Hold hold = run.get(Hold.class).open()) {
            hold.put(6);
            hold.put(6);
            return "fits";
        } catch (Overweight e) {
            return e.excess + " " + Arrays.toString(e.getSuppressed());
        }
    }

    enum Stage {
        NEW {
            @Override
            Stage next() {
                return MOVING;
            }
        },
        MOVING {
            @Override
            Stage next() {
                return NEW;
            }
        };

        abstract Stage next();
    }

    @Shared
    static class Parcel {
        private static final DateTimeFormatter DAY = DateTimeFormatter.ISO_LOCAL_DATE;
        private static final Comparator<Leg> BY_PRICE =
                Comparator.comparing(Leg::price).thenComparing(Leg::to);
        private static final Map<Mode, Integer> SPEEDS = Map.of(Mode.ROAD, 60, Mode.RAIL, 80, Mode.SEA, 20);
        private static final Predicate<Leg> DRY = leg -> leg.mode() != Mode.SEA;

        private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.NEW);
        private final Map<Stage, List<Consumer<Parcel>>> hooks = new EnumMap<>(Stage.class);
        private final SortedSet<Leg> legs = new TreeSet<>(BY_PRICE);
        private final List<String> trail = new ArrayList<>();
        private final Supplier<String> label = () -> "parcel " + trail.size();

        synchronized void on(Stage when, Consumer<Parcel> hook) {
            hooks.computeIfAbsent(when, _ -> new ArrayList<>()).add(hook);
        }

        synchronized void note(String text) {
            trail.add(text);
        }

        synchronized String advance(List<Leg> more) {
            more.stream().filter(DRY).forEach(legs::add);
            hooks.getOrDefault(stage.updateAndGet(Stage::next), List.of()).forEach(hook -> hook.accept(this));
            return label.get() + trail + SPEEDS.get(legs.last().mode()) + DAY.format(LocalDate.EPOCH);
        }
    }

    public static Object aStateMachineWithHooksAndConstants(Run run) {
        Parcel parcel = run.get(Parcel.class);
        Carrier carrier = run.get(Carrier.class, 1);
        parcel.on(Stage.MOVING, moved -> moved.note("q" + carrier.quote(1)));
        return parcel.advance(legs(run.round()));
    }

    @Shared
    static class Network {
        private final Map<String, Map<String, Integer>> roads = new TreeMap<>();
        private final Map<String, Integer> memo = new HashMap<>();

        private final class Longest extends RecursiveTask<Integer> {
            private static final long serialVersionUID = 1;
            private final String from;

            Longest(String from) {
                this.from = from;
            }

            @Override
            protected Integer compute() {
                Map<String, Integer> next = roads.getOrDefault(from, Map.of());
                List<Longest> tasks = next.keySet().stream().map(Longest::new).toList();
                return invokeAll(tasks).stream()
                        .mapToInt(task -> next.get(task.from) + task.join())
                        .max()
                        .orElse(0);
            }
        }

        synchronized int extend(int round) {
            for (int i = 0; i < 4; i++) {
                for (int j = i + 1; j < 5; j++) {
                    roads.computeIfAbsent("n" + i, _ -> new TreeMap<>()).merge("n" + j, round + j, Integer::sum);
                }
            }
            try (ForkJoinPool pool = new ForkJoinPool(3)) {
                memo.put("r" + round, pool.invoke(new Longest("n0")));
            }
            return memo.values().stream().mapToInt(Integer::intValue).sum();
        }
    }

    public static Object forkAndJoinOverTheState(Run run) {
        return run.get(Network.class).extend(run.round());
    }

    @Shared
    static class Batcher {
        private List<String> batch = new ArrayList<>();
        private final List<List<String>> flushed = Collections.synchronizedList(new ArrayList<>());
        private transient ScheduledExecutorService timer;

        synchronized void add(String item) {
            batch.add(item);
            if (timer == null) {
                timer = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().factory());
                var _ = timer.scheduleWithFixedDelay(this::flush, 5, 5, TimeUnit.MILLISECONDS);
            }
        }

        private void flush() {
            List<String> full;
            synchronized (this) {
                if (batch.size() < 2) {
                    return;
                }
                full = batch;
                batch = new ArrayList<>();
            }
            full.sort(Comparator.reverseOrder());
            flushed.add(full);
        }

        int flushes() {
            return flushed.size();
        }

        synchronized String stop() {
            timer.shutdown();
            timer = null;
            return flushed.toString();
        }
    }

    public static Object aTimerFlushesBatches(Run run) throws Exception {
        Batcher batcher = run.get(Batcher.class);
        batcher.add("a" + run.round());
        batcher.add("b" + run.round());
        Run.until(() -> batcher.flushes() > run.round());
        return batcher.stop();
    }

    @Shared
    static class Manifest {
        private final List<String> lines = new ArrayList<>();

        void stampAll(int round) throws Exception {
            List<String> alias = lines;
            ExecutorService pool = Executors.newSingleThreadExecutor();
            pool.invokeAny(List.<Callable<Boolean>>of(() -> alias.add("any" + round)));
            CompletionService<Boolean> service = new ExecutorCompletionService<>(pool);
            var _ = service.submit(() -> alias.add("service"));
            service.take();
            pool.shutdown();
        }

        Optional<String[]> array() {
            return Optional.of(lines.toArray(String[]::new));
        }

        String join(Object... values) {
            return Arrays.deepToString(values);
        }
    }

    public static Object completionServicesAndVarargs(Run run) throws Exception {
        Manifest manifest = run.get(Manifest.class);
        manifest.stampAll(run.round());
        return manifest.join(manifest.array().orElseThrow(), 3L);
    }
}
