package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.retrying;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultiset;
import com.google.gson.JsonObject;
import dev.weft.LogicalThread;
import dev.weft.PerProcess;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import dev.weft.tests.harness.Staying;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.Pipe;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Formatter;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.TreeMap;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.ObjectMapper;

/**
 * The rule for calls without the monitor. Each holder first sets {@code half}, and stays until the calls beside it have
 * returned, so one that waited for it would never end. Then it is undone, and {@code half} shows whether it was saved.
 */
@OnCluster(libraries = {ObjectMapper.class, JsonParser.class, JsonProperty.class, JsonObject.class, Table.class})
class BesideAHolderTest {
    /** What threads meet at on one node, without the runtime knowing. */
    private static final class Gates {
        private static final Map<String, CountDownLatch> ALL = new ConcurrentHashMap<>();
        private static final Map<String, CompletableFuture<String>> OUTCOMES = new ConcurrentHashMap<>();
        private static final ExecutorService POOL = Executors.newCachedThreadPool();
        private static final ObjectMapper JSON = new ObjectMapper();

        static CountDownLatch named(String name) {
            return ALL.computeIfAbsent(name, _ -> new CountDownLatch(1));
        }

        static CompletableFuture<String> outcome(String name) {
            return OUTCOMES.computeIfAbsent(name, _ -> new CompletableFuture<>());
        }

        /** No interrupt ends it, as with code that is stuck in a library. */
        static void stopAt(String name) {
            named(name + " reached").countDown();
            outcome(name + " open").join();
        }
    }

    static final class Item {
        public int level;

        @Override
        public String toString() {
            return "level " + level;
        }
    }

    enum Hold {
        NOTHING,
        HITS,
        EVENT,
        PROGRESS,
        CACHE,
        TAKE_THREE,
        JOIN_A_THREAD,
        MOVE_THE_STACK,
        LOCKED_LIST,
        ITEMS,
        READ_EVERYTHING,
        SPIN,
        CHURN,
        ASSIGN,
        ORDER_OF_USE,
        BATCH,
        STREAM,
        STREAM_OF_PARTS,
        EXECUTOR,
        TASK_CALLS_BY_HANDLE,
        LATE_TASK,
        LATE_CALL,
        SORT,
        HEAP
    }

    @Shared
    static class Planner {
        private int half;
        private volatile boolean cancelled;
        private int hits;
        private String note = "saved";
        private List<String> tags = new ArrayList<>();
        private volatile Queue<String> batch;
        private final AtomicBoolean stop = new AtomicBoolean();
        private final AtomicInteger progress = new AtomicInteger();
        private final Queue<String> events = new ConcurrentLinkedQueue<>();
        private final Map<String, String> cache = new ConcurrentHashMap<>();
        private final BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        private final AtomicReference<List<String>> stack = new AtomicReference<>(List.of("a", "b"));
        private final Lock lock = new ReentrantLock();
        private final List<String> done = new ArrayList<>();
        private final Set<String> names = new HashSet<>(Set.of("a"));
        private final Map<String, String> recent = new LinkedHashMap<>(4, 1, true);
        private final List<Item> items = new ArrayList<>(List.of(new Item(), new Item()));
        private final long[] squares = new long[2_000];
        private final List<Integer> numbers = new ArrayList<>();
        private final Queue<Integer> heap = new PriorityQueue<>(Comparator.comparingInt(Planner::stopAtSeven));

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        Planner() {
            recent.put("old", "");
            recent.put("new", "");
            IntStream.range(0, 200).forEach(i -> numbers.add(i * 37 % 200));
        }

        synchronized void hold(Hold what, Box pause) throws Exception {
            half = 1;
            work(what);
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        private void work(Hold what) throws Exception {
            String key = Weft.keyOf(this);
            switch (what) {
                case NOTHING -> {}
                case HITS -> hits += 10;
                case EVENT -> events.add("planning");
                case PROGRESS -> progress.incrementAndGet();
                case CACHE -> cache.put("held", "by the holder");
                case TAKE_THREE -> {
                    Gates.named(key + " reached").countDown();
                    for (int i = 0; i < 3; i++) {
                        done.add(inbox.take());
                    }
                }
                case JOIN_A_THREAD ->
                    Thread.ofPlatform().start(() -> addLocked("thread")).join();
                case MOVE_THE_STACK -> done.addAll(stack.getAndSet(List.of()));
                case LOCKED_LIST -> addLocked("held");
                case ITEMS -> {
                    items.getFirst().level++;
                    items.add(new Item());
                    names.add("held");
                }
                case READ_EVERYTHING -> note = read() + events + progress.get() + hits;
                case SPIN -> {
                    Gates.named(key + " reached").countDown();
                    while (!stop.get()) {
                        items.getFirst().level++;
                    }
                }
                case CHURN -> {
                    while (!stop.get()) {
                        progress.set(1);
                        Gates.named(key + " reached").countDown();
                        Thread.sleep(1);
                    }
                }
                case ASSIGN -> {
                    cancelled = true;
                    note = "held";
                    tags.add("held");
                }
                case BATCH -> {
                    batch = new ConcurrentLinkedQueue<>();
                    Gates.stopAt(key);
                    done.addAll(batch);
                    batch = null;
                }
                case ORDER_OF_USE -> recent.put("held", "");
                case STREAM -> IntStream.range(0, squares.length).parallel().forEach(i -> squares[i] = (long) i * i);
                case STREAM_OF_PARTS -> {
                    IntStream.range(0, 2_000).forEach(_ -> items.add(new Item()));
                    var _ = items.stream().map(item -> item.level++).parallel().toList();
                    items.parallelStream().forEach(item -> item.level++);
                }
                case EXECUTOR -> {
                    List<String> alias = done;
                    Gates.POOL.submit(() -> alias.add("task")).get();
                    Gates.POOL
                            .submit(Executors.callable((Runnable) () -> hits++))
                            .get();
                    Gates.POOL.invokeAll(List.of(() -> alias.add("one of all")));
                }
                case TASK_CALLS_BY_HANDLE ->
                    Gates.POOL
                            .submit(() -> Weft.get(Planner.class, key).addLocked("task"))
                            .get();
                case LATE_TASK -> {
                    List<String> alias = done;
                    later(key, stop -> {
                        alias.add("early");
                        stop.run();
                        alias.add("late");
                    });
                }
                case LATE_CALL ->
                    later(key, stop -> {
                        stop.run();
                        Weft.get(Planner.class, key).addLocked("late");
                    });
                case SORT -> {
                    events.add("planning");
                    int[] steps = {0};
                    numbers.sort((one, other) -> {
                        if (++steps[0] == 1_100) {
                            Gates.stopAt(key);
                        }
                        return one - other;
                    });
                }
                case HEAP -> {
                    events.add("planning");
                    IntStream.of(7, 8, 9, 10, 11).forEach(heap::add);
                    STOPS.set(key);
                    heap.add(1);
                }
            }
        }

        @PerProcess
        private static final ThreadLocal<String> STOPS = new ThreadLocal<>();

        private static int stopAtSeven(int number) {
            if (number == 7 && STOPS.get() != null) {
                Gates.stopAt(STOPS.get());
            }
            return number;
        }

        /** The task stops where it likes, and the holder waits until then. */
        private static void later(String key, Consumer<Runnable> task) throws InterruptedException {
            CountDownLatch reached = new CountDownLatch(1);
            CompletableFuture<String> open = Gates.outcome(key + " open");
            var _ = Gates.POOL.submit(() -> {
                try {
                    task.accept(() -> {
                        reached.countDown();
                        open.join();
                    });
                    Gates.outcome(key).complete("done");
                } catch (Throwable e) {
                    Gates.outcome(key).complete(e.toString());
                    throw e;
                }
            });
            reached.await();
        }

        void spoil() {
            spoiler = new ThreadLocal<>();
        }

        void cancel() {
            cancelled = true;
        }

        void hit() {
            hits++;
        }

        void stop() {
            stop.set(true);
        }

        void log(String event) {
            events.add(event);
        }

        List<String> status() {
            return List.copyOf(events);
        }

        int progress() {
            return progress.get();
        }

        void advance() {
            progress.incrementAndGet();
        }

        String cached(String key, Box source) {
            return cache.computeIfAbsent(key, _ -> "from " + source.count());
        }

        String putIfAbsent(String key) {
            return cache.putIfAbsent(key, "by the call");
        }

        void produce(String job) throws InterruptedException {
            inbox.put(job);
        }

        void push(String top) {
            stack.updateAndGet(below -> below.isEmpty() ? List.of(top) : List.of());
        }

        void addLocked(String entry) {
            lock.lock();
            try {
                done.add(entry);
            } finally {
                lock.unlock();
            }
        }

        void assign(String text) {
            cancelled = true;
            note = text;
            List<String> fresh = new ArrayList<>();
            fresh.add(text);
            tags = fresh;
        }

        void dropByIterator() {
            var each = names.iterator();
            while (each.hasNext()) {
                if (each.next().equals("a")) {
                    each.remove();
                }
            }
        }

        void addToTheBatch(String gate) {
            batch.add("free");
            Gates.stopAt(gate);
        }

        void writeThroughASegment(int way) {
            MemorySegment segment = MemorySegment.ofArray(squares);
            long[] ones = {1};
            switch (way) {
                case 0 -> segment.asSlice(8).set(ValueLayout.JAVA_LONG, 0, 1);
                case 1 -> ValueLayout.JAVA_LONG.varHandle().set(segment, 0L, 1L);
                case 2 -> MemorySegment.copy(ones, 0, segment, ValueLayout.JAVA_LONG, 0, 1);
                default -> MemorySegment.copy(MemorySegment.ofArray(ones), ValueLayout.JAVA_LONG, 0, squares, 0, 1);
            }
        }

        void lookUp() {
            recent.get("old");
        }

        /** Every way to read, most of which change some object of their own. */
        String read() throws Exception {
            StringBuilder text = new StringBuilder(items.toString());
            for (Item item : items) {
                text.append(item.level);
            }
            List<Item> copy = new ArrayList<>(items);
            copy.sort(Comparator.comparingInt(item -> item.level));
            Collections.reverse(copy);
            copy.removeIf(item -> item.level == 0);
            Deque<String> taken = new ArrayDeque<>();
            names.forEach(taken::add);
            Map<Integer, List<Item>> byLevel = items.stream()
                    .collect(Collectors.groupingBy(item -> item.level, TreeMap::new, Collectors.toList()));
            return text + " " + copy + taken.size() + byLevel + Gates.JSON.writeValueAsString(items);
        }

        String readAround(String gate) throws Exception {
            List<Item> alias = items;
            Gates.stopAt(gate);
            return alias.size() + read();
        }

        /** A task of this object's, beside a hold that it is no part of. */
        void helpElsewhere(Planner other) throws Exception {
            Gates.POOL.submit(other::hit).get();
            IntStream.range(0, 100).parallel().forEach(i -> squares[i]++);
        }

        void await(String gate) throws InterruptedException {
            Gates.named(gate + " reached").await();
        }

        void open(String gate) {
            Gates.outcome(gate + " open").complete("");
        }

        String outcome(String name) throws Exception {
            return Gates.outcome(name).get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        }

        String node() {
            return Weft.nodeName();
        }

        /** The half, and then each field that is not as it was made. */
        synchronized String show() {
            Map<String, Object> fields = new TreeMap<>();
            fields.put("cancelled", cancelled ? true : "");
            fields.put("hits", hits == 0 ? "" : hits);
            fields.put("note", note.equals("saved") ? "" : note);
            fields.put("stop", stop.get() ? true : "");
            fields.put("progress", progress.get() == 0 ? "" : progress);
            fields.put("stack", stack.get().equals(List.of("a", "b")) ? "" : stack.get() + "!");
            fields.put("names", names.equals(Set.of("a")) ? "" : names + "!");
            fields.put("recent", recent.keySet().toString().equals("[old, new]") ? "" : recent.keySet());
            fields.put(
                    "items",
                    items.size() == 2 && items.getFirst().level + items.getLast().level == 0 ? "" : items.size());
            fields.put("squares", Arrays.stream(squares).anyMatch(square -> square != 0) ? true : "");
            fields.put("numbers", new HashSet<>(numbers).size() == 200 ? "" : numbers);
            fields.putAll(Map.of(
                    "tags", tags, "events", events, "cache", new TreeMap<>(cache), "inbox", inbox, "done", done));
            fields.put("heap", heap.stream().sorted().toList());
            fields.values().removeIf(value -> Set.of("", "[]", "{}").contains(value.toString()));
            return half + " " + fields;
        }
    }

    /** One hold of a fresh object, on the same node as all others of the test. */
    private final class Scene {
        final String key = "{" + tag + "}" + UUID.randomUUID();
        final Planner planner = Weft.get(Planner.class, key);
        final Box pause = Box.fresh();
        LogicalThread<?> holder;

        Scene start(Hold what) {
            holder = Weft.start(() -> {
                planner.hold(what, pause);
                return null;
            });
            return this;
        }

        Scene paused() throws InterruptedException {
            while (pause.count() == 0) {
                try {
                    holder.join(Duration.ofMillis(5));
                    throw new AssertionError("the holder returned before its pause");
                } catch (ExecutionException e) {
                    throw new AssertionError("the holder failed before its pause", e.getCause());
                } catch (TimeoutException _) {
                    // It is still on its way.
                }
            }
            return this;
        }

        void undo() throws InterruptedException {
            paused();
            pause.add(1);
            assertThatThrownBy(() -> holder.join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
        }

        void leaves(String state) throws InterruptedException {
            undo();
            isLeft(state);
        }

        void isLeft(String state) {
            assertThat(planner.show()).isEqualTo(state);
            expected.put(planner, state);
        }
    }

    private interface Call {
        void on(Planner planner) throws Exception;
    }

    private final String tag = UUID.randomUUID().toString();
    private final Map<Planner, String> expected = new LinkedHashMap<>();

    private void beside(Hold what, Call call, String state) throws Exception {
        Scene scene = new Scene().start(what).paused();
        call.on(scene.planner);
        scene.leaves(state);
    }

    private void allThatWasSeenIsSaved() throws Exception {
        Faults.kill(expected.keySet().iterator().next().node());
        for (var each : expected.entrySet()) {
            assertThat(retrying(each.getKey()::show)).isEqualTo(each.getValue());
        }
    }

    @Test
    void aReaderSavesNothing() throws Exception {
        beside(Hold.EVENT, planner -> assertThat(planner.status()).containsExactly("planning"), "0 {}");
        beside(Hold.PROGRESS, planner -> assertThat(planner.progress()).isOne(), "0 {}");
        beside(Hold.ITEMS, planner -> assertThat(planner.read()).contains("level 1", "{\"level\":1}"), "0 {}");

        Scene early = new Scene();
        LogicalThread<String> reader = Weft.start(() -> early.planner.readAround(early.key));
        early.planner.await(early.key);
        early.start(Hold.ITEMS).paused().planner.open(early.key);
        assertThat(reader.join(EVENTUALLY)).startsWith("3[level 1");
        early.leaves("0 {}");

        Scene busy = new Scene().start(Hold.SPIN);
        busy.planner.await(busy.key);
        for (int i = 0; i < 20; i++) {
            busy.planner.read();
        }
        busy.planner.stop();
        busy.leaves("0 {stop=true}");
        allThatWasSeenIsSaved();
    }

    @Test
    void aChangeToOtherFieldsIsSavedAlone() throws Exception {
        beside(Hold.NOTHING, Planner::cancel, "0 {cancelled=true}");
        beside(Hold.ITEMS, Planner::hit, "0 {hits=1}");
        beside(Hold.ITEMS, planner -> planner.cached("k", Box.fresh()), "0 {cache={k=from 0}}");
        beside(Hold.ASSIGN, planner -> planner.assign("call"), "0 {cancelled=true, note=call, tags=[call]}");
        beside(Hold.ASSIGN, planner -> planner.note = "outside", "0 {note=outside}");
        beside(
                Hold.READ_EVERYTHING,
                planner -> {
                    planner.log("free");
                    planner.advance();
                    planner.hit();
                    planner.dropByIterator();
                },
                "0 {events=[free], hits=1, names=[]!, progress=1}");
        beside(
                Hold.ITEMS,
                planner -> Weft.get(Planner.class, "{" + tag + "}helped").helpElsewhere(planner),
                "0 {hits=1}");

        // No undoing and no release comes between these calls and the kill, so each has saved its own write.
        Scene assigned = new Scene().start(Hold.ASSIGN).paused();
        assigned.planner.assign("call");
        expected.put(assigned.planner, "0 {cancelled=true, note=call, tags=[call]}");
        Scene counted = new Scene().start(Hold.ITEMS).paused();
        counted.planner.hit();
        counted.planner.log("free");
        expected.put(counted.planner, "0 {events=[free], hits=1}");
        for (int way = 0; way < 4; way++) {
            Scene scene = new Scene().start(Hold.ITEMS).paused();
            scene.planner.writeThroughASegment(way);
            expected.put(scene.planner, "0 {squares=true}");
        }
        allThatWasSeenIsSaved();
    }

    @Test
    void aChangeToTheHoldersFieldsSavesTheObjectWhole() throws Exception {
        beside(Hold.HITS, Planner::hit, "1 {hits=11}");
        beside(Hold.CACHE, planner -> planner.cached("k", Box.fresh()), "1 {cache={held=by the holder, k=from 0}}");
        beside(Hold.CACHE, planner -> planner.putIfAbsent("held"), "1 {cache={held=by the holder}}");
        beside(Hold.MOVE_THE_STACK, planner -> planner.push("c"), "1 {done=[a, b], stack=[c]!}");
        beside(Hold.LOCKED_LIST, planner -> planner.addLocked("free"), "1 {done=[held, free]}");
        beside(Hold.ITEMS, Planner::dropByIterator, "1 {items=3, names=[held]!}");
        beside(Hold.ORDER_OF_USE, Planner::lookUp, "1 {recent=[new, held, old]}");

        // By the time that the call saves, what it changed is in no state, old or new.
        Scene batch = new Scene().start(Hold.BATCH);
        batch.planner.await(batch.key);
        LogicalThread<?> adder = Weft.start(() -> {
            batch.planner.addToTheBatch(batch.key + " call");
            return null;
        });
        batch.planner.await(batch.key + " call");
        batch.planner.open(batch.key);
        batch.paused().planner.open(batch.key + " call");
        adder.join(EVENTUALLY);
        batch.leaves("1 {done=[free]}");

        Scene cancelled = new Scene().start(Hold.EVENT).paused();
        cancelled.planner.log("cancelled");
        cancelled.holder.interrupt();
        assertThatThrownBy(() -> cancelled.holder.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
        cancelled.isLeft("1 {events=[planning, cancelled]}");

        // The consumer may have a job in hand when the producer saves. Whatever is saved, the order holds.
        Scene consumer = new Scene().start(Hold.TAKE_THREE);
        consumer.planner.await(consumer.key);
        for (String job : List.of("a", "b", "c")) {
            consumer.planner.produce(job);
        }
        consumer.paused().planner.produce("d");
        consumer.leaves("1 {done=[a, b, c], inbox=[d]}");
        allThatWasSeenIsSaved();
    }

    /** A wait of a second in any one of the three cases would take longer than the limit. */
    @Test
    void noCallWaitsForATimer() throws Exception {
        Scene scene = new Scene().start(Hold.CHURN);
        scene.planner.await(scene.key);
        long rounds = 2 * EVENTUALLY.toSeconds();
        Weft.start(() -> {
                    for (int i = 0; i < rounds; i++) {
                        scene.planner.status();
                        scene.planner.hit();
                        scene.planner.advance();
                    }
                    return null;
                })
                .join(EVENTUALLY);
        assertThat(scene.holder.isAlive()).isTrue();
        scene.planner.stop();
        scene.undo();
        assertThat(scene.planner.show()).startsWith("1 {hits=" + rounds + ", progress=");
    }

    enum Filler {
        PACKET,
        SCATTER,
        FORMATTER,
        CIPHER,
        DIGEST,
        ENCODER,
        DEFLATER
    }

    @Shared
    static class Buffers {
        private final IntSummaryStatistics counts = new IntSummaryStatistics();
        private int half;
        private final byte[] bytes = new byte[32];
        private final StringBuilder text = new StringBuilder();
        private final JsonObject json = new JsonObject();
        private final Multimap<String, String> routes = ArrayListMultimap.create();
        private final Table<String, String, Integer> rates = HashBasedTable.create();
        private final HashBiMap<String, String> codes = HashBiMap.create();
        private final TreeMultiset<String> visits = TreeMultiset.create();

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        synchronized void hold(Box pause) throws InterruptedException {
            half = 1;
            json.addProperty("a", "b");
            routes.put("a", "b");
            rates.put("a", "b", 1);
            codes.put("a", "b");
            visits.add("a");
            pause.awaitCount(pause.add(1) + 1);
            spoiler = new ThreadLocal<>();
        }

        /** Each of these getters keeps its view in a field the first time. */
        String read(int library) {
            return switch (library) {
                case 0 ->
                    "" + json + json.keySet() + json.entrySet() + json.asMap().values();
                case 1 -> "" + routes + routes.keys() + routes.entries() + routes.keySet() + routes.values();
                case 2 -> "" + rates + rates.columnMap() + rates.columnKeySet() + rates.cellSet();
                case 3 -> "" + codes + codes.inverse() + codes.values();
                default -> "" + visits + visits.elementSet() + visits.descendingMultiset();
            };
        }

        /** The JDK does the writing, by way of an object that it has made or been given. */
        void fill(Filler way) throws Exception {
            byte[] ones = new byte[16];
            Arrays.fill(ones, (byte) 1);
            switch (way) {
                case PACKET -> {
                    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
                        socket.send(new DatagramPacket(ones, ones.length, socket.getLocalSocketAddress()));
                        socket.receive(new DatagramPacket(bytes, bytes.length));
                    }
                }
                case SCATTER -> {
                    Pipe pipe = Pipe.open();
                    try (var sink = pipe.sink();
                            var source = pipe.source()) {
                        sink.write(ByteBuffer.wrap(ones));
                        source.read(new ByteBuffer[] {ByteBuffer.wrap(bytes)});
                    }
                }
                case FORMATTER -> {
                    Formatter formatter = new Formatter(text);
                    Box.fresh().count(); // a save comes between the formatter's making and its use
                    formatter.format("%d", 1);
                }
                case CIPHER -> {
                    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
                    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(ones, "AES"));
                    cipher.update(ones, 0, ones.length, bytes);
                }
                case DIGEST -> MessageDigest.getInstance("SHA-256").digest(bytes, 0, bytes.length);
                case ENCODER ->
                    StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap("a"), ByteBuffer.wrap(bytes), true);
                case DEFLATER -> {
                    try (Deflater deflater = new Deflater()) {
                        deflater.setInput(ones);
                        deflater.finish();
                        deflater.deflate(ByteBuffer.wrap(bytes));
                    }
                }
            }
        }

        void countLater() {
            var _ = counts.andThen(_ -> {});
        }

        void fillLater() throws Exception {
            try (var file = AsynchronousFileChannel.open(
                    Files.createTempFile("weft", null), StandardOpenOption.READ, StandardOpenOption.DELETE_ON_CLOSE)) {
                file.read(ByteBuffer.wrap(bytes), 0).get();
            }
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return half + (Arrays.equals(bytes, new byte[bytes.length]) && text.isEmpty() ? " empty" : " filled");
        }
    }

    private Buffers held(Box pause, List<LogicalThread<?>> holders) throws InterruptedException {
        Buffers buffers = Weft.get(Buffers.class, "{" + tag + "}" + UUID.randomUUID());
        holders.add(Weft.start(() -> {
            buffers.hold(pause);
            return null;
        }));
        pause.awaitCount(1);
        return buffers;
    }

    @Test
    void aGetterThatKeepsItsViewReadsAndAnArrayThatTheJdkFillsIsChanged() throws Exception {
        List<LogicalThread<?>> holders = new ArrayList<>();
        List<String> left = new ArrayList<>();
        for (int library = 0; library < 5; library++) {
            Box pause = Box.fresh();
            Buffers read = held(pause, holders);
            assertThat(read.read(library)).contains("a");
            pause.add(1);
            assertThatThrownBy(() -> holders.getLast().join(EVENTUALLY)).hasCauseInstanceOf(RefusedError.class);
            left.add(read.show());
        }
        assertThat(left).containsOnly("0 empty");
        Buffers lent = held(Box.fresh(), holders);
        assertThatThrownBy(lent::fillLater).isInstanceOf(RefusedError.class).hasMessageContaining("fills it later");
        assertThatThrownBy(lent::countLater).isInstanceOf(RefusedError.class).hasMessageContaining("fills it later");

        Map<Filler, Buffers> filled = new LinkedHashMap<>();
        for (Filler way : Filler.values()) {
            filled.put(way, held(Box.fresh(), holders));
            filled.get(way).fill(way);
        }
        Faults.kill(lent.node());
        for (Filler way : Filler.values()) {
            assertThat(retrying(filled.get(way)::show)).as("%s", way).isEqualTo("0 filled");
        }
    }

    @Test
    void aHoldersStreamsAreUndoneWithItAndItsTasksAreStopped() throws Exception {
        beside(Hold.STREAM, _ -> {}, "0 {}");
        beside(Hold.STREAM_OF_PARTS, _ -> {}, "0 {}");
        beside(Hold.JOIN_A_THREAD, _ -> {}, "0 {done=[thread]}");
        beside(Hold.TASK_CALLS_BY_HANDLE, _ -> {}, "0 {done=[task]}");
        beside(Hold.EXECUTOR, _ -> {}, "0 {done=[task, one of all], hits=1}");
        beside(Hold.EXECUTOR, Planner::hit, "0 {done=[task, one of all], hits=2}");
        for (Hold late : List.of(Hold.LATE_TASK, Hold.LATE_CALL)) {
            Scene scene = new Scene().start(late);
            scene.undo();
            scene.planner.open(scene.key);
            assertThat(scene.planner.outcome(scene.key)).containsAnyOf("RefusedError", "ThreadFailedError");
            scene.isLeft(late == Hold.LATE_TASK ? "0 {done=[early]}" : "0 {}");
        }

        Scene released = new Scene().start(Hold.LATE_TASK).paused();
        released.holder.interrupt();
        assertThatThrownBy(() -> released.holder.join(EVENTUALLY)).hasCauseInstanceOf(InterruptedException.class);
        released.planner.open(released.key);
        assertThat(released.planner.outcome(released.key)).isEqualTo("done");
        released.isLeft("1 {done=[early, late]}");
        allThatWasSeenIsSaved();
    }

    @Test
    void soAreThoseOfABlockInAnotherProcess() throws Exception {
        Scene shared = new Scene();
        FutureTask<?> madeBeforeAnyHold = new FutureTask<>(shared.planner::advance, null);

        Scene undone = new Scene();
        assertThatThrownBy(() -> {
                    synchronized (undone.planner) {
                        startTasks(undone);
                        undone.planner.spoil();
                    }
                })
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Planner.spoiler");
        Gates.outcome(undone.key + " open").complete("");
        assertThat(Gates.outcome(undone.key).get()).contains("RefusedError");
        undone.isLeft("0 {done=[thread]}");

        // A worker that the holder started runs another thread's task, which is no part of the hold.
        BlockingQueue<Runnable> work = new LinkedBlockingQueue<>();
        Future<?> stranger = Gates.POOL.submit(() -> {
            Gates.stopAt(shared.key);
            work.add(madeBeforeAnyHold);
            return CompletableFuture.runAsync(() -> shared.planner.hit(), work::add)
                    .get();
        });
        assertThatThrownBy(() -> {
                    synchronized (shared.planner) {
                        var _ = Gates.POOL.submit(() -> {
                            work.take().run();
                            work.take().run();
                            return null;
                        });
                        Gates.outcome(shared.key + " open").complete("");
                        stranger.get();
                        shared.planner.spoil();
                    }
                })
                .hasMessageContaining("Planner.spoiler");
        shared.isLeft("0 {hits=1, progress=1}");

        // The holder is itself a task, which works for nobody.
        Scene pooled = new Scene();
        Future<?> holder = Gates.POOL.submit(() -> {
            synchronized (pooled.planner) {
                IntStream.range(0, 50).parallel().forEach(_ -> pooled.planner.advance());
                pooled.planner.spoil();
            }
        });
        assertThatThrownBy(holder::get).hasMessageContaining("Planner.spoiler");
        pooled.isLeft("0 {}");

        // An undone task does not take its timer with it.
        Scene timed = new Scene();
        Timer timer = new Timer(true);
        assertThatThrownBy(() -> {
                    synchronized (timed.planner) {
                        runOn(timer, () -> {
                            Gates.stopAt(timed.key);
                            timed.planner.advance();
                        });
                        timed.planner.spoil();
                    }
                })
                .hasMessageContaining("Planner.spoiler");
        FutureTask<?> next = new FutureTask<>(timed.planner::hit, null);
        Gates.named(timed.key + " reached").await();
        runOn(timer, next);
        Gates.outcome(timed.key + " open").complete("");
        next.get(EVENTUALLY.toSeconds(), TimeUnit.SECONDS);
        timed.isLeft("0 {hits=1}");

        Scene released = new Scene();
        synchronized (released.planner) {
            startTasks(released);
        }
        Gates.outcome(released.key + " open").complete("");
        assertThat(Gates.outcome(released.key).get()).isEqualTo("done");
        released.isLeft("0 {done=[thread, late], progress=50}");
        allThatWasSeenIsSaved();
    }

    private static void runOn(Timer timer, Runnable work) {
        timer.schedule(
                new TimerTask() {
                    @Override
                    public void run() {
                        work.run();
                    }
                },
                0);
    }

    private static void startTasks(Scene scene) throws Exception {
        Planner planner = scene.planner;
        IntStream.range(0, 50).parallel().forEach(_ -> planner.advance());
        Thread.ofPlatform().start(() -> planner.addLocked("thread")).join();
        Planner.later(scene.key, stop -> {
            stop.run();
            planner.addLocked("late");
        });
    }

    @Test
    void noSaveFindsAnUpdateHalfDone() throws Exception {
        for (Hold update : List.of(Hold.SORT, Hold.HEAP)) {
            Scene scene = new Scene().start(update);
            scene.planner.await(scene.key);
            scene.planner.cancel();
            scene.planner.advance();
            scene.planner.read();
            LogicalThread<?> writer = Weft.start(() -> {
                scene.planner.log("free");
                return null;
            });
            assertThatThrownBy(() -> writer.join(Duration.ofMillis(300))).isInstanceOf(TimeoutException.class);
            scene.planner.open(scene.key);
            writer.join(EVENTUALLY);
            String heap = update == Hold.HEAP ? " heap=[1, 7, 8, 9, 10, 11]," : "";
            scene.leaves("1 {cancelled=true, events=[planning, free]," + heap + " progress=1}");
        }
        allThatWasSeenIsSaved();
    }

    @Shared
    static class Store {
        private final List<String> items = new ArrayList<>(List.of("a", "b", "c"));

        static final class Unsendable extends RuntimeException {
            private static final long serialVersionUID = 1;

            @SuppressWarnings({"UnusedVariable", "ThreadLocalUsage"})
            private final Object inside = new ThreadLocal<>();
        }

        synchronized List<String> takeTwo() {
            List<String> taken = new ArrayList<>(List.of(items.removeFirst(), items.removeFirst()));
            return taken.subList(0, 2);
        }

        List<String> takeTwoInABlock() {
            synchronized (this) {
                return takeTwo();
            }
        }

        synchronized void takeAndThrow() {
            items.removeFirst();
            throw new Unsendable();
        }

        synchronized byte[] takeAndSendTooMuch() {
            items.removeFirst();
            return new byte[33 << 20];
        }

        String node() {
            return Weft.nodeName();
        }

        synchronized String show() {
            return items.toString();
        }
    }

    @Test
    void aRefusedResultUndoesItsHoldAlsoAfterAReentry() throws Exception {
        Store store = Weft.get(Store.class, tag);
        assertThatThrownBy(store::takeTwo).isInstanceOf(RefusedError.class);
        assertThatThrownBy(store::takeAndThrow).isInstanceOf(RefusedError.class);
        assertThatThrownBy(store::takeAndSendTooMuch).isInstanceOf(RefusedError.class);
        assertThat(store.show()).isEqualTo("[a, b, c]");
        assertThatThrownBy(() -> {
                    synchronized (store) {
                        assertThatThrownBy(store::takeTwo).isInstanceOf(RefusedError.class);
                    }
                })
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("re-entered");
        Faults.kill(store.node());
        assertThat(retrying(store::show)).isEqualTo("[a, b, c]");
    }

    /** A release is saved (P5), whatever the method does next. */
    @Test
    void aRefusedResultDoesNotUndoABlockThatHasBeenReleased() {
        Store store = Weft.get(Store.class, tag);
        assertThatThrownBy(store::takeTwoInABlock).isInstanceOf(RefusedError.class);
        assertThat(store.show()).isEqualTo("[c]");
        assertThatThrownBy(store::takeAndThrow).isInstanceOf(RefusedError.class); // goes back to the last save
        assertThat(store.show()).isEqualTo("[c]");
    }

    @Shared
    static class Pool {
        private final Semaphore permits = new Semaphore(6);
        private int uses;

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void borrow(Box pause) throws InterruptedException {
            permits.acquire();
            try {
                stay(pause);
            } finally {
                permits.release();
            }
        }

        void borrowThroughHelpers(Box pause) throws InterruptedException {
            if (tryTwo()) {
                try {
                    stay(pause);
                } finally {
                    giveBack(2);
                }
            }
        }

        synchronized void borrowAndWait(Box pause) throws InterruptedException {
            permits.acquireUninterruptibly();
            try {
                pause.add(1);
                while (uses < 100) {
                    wait();
                }
            } finally {
                permits.release();
            }
        }

        private boolean tryTwo() {
            return permits.tryAcquire(2);
        }

        private void giveBack(int count) {
            permits.release(count);
        }

        private static void stay(Box pause) throws InterruptedException {
            pause.add(1);
            pause.awaitCount(100);
            Staying.here();
        }

        void keepOne() throws InterruptedException {
            permits.acquire();
            uses++;
        }

        synchronized void spoil() {
            permits.release();
            spoiler = new ThreadLocal<>();
        }

        int free() {
            return permits.availablePermits();
        }

        String node() {
            return Weft.nodeName();
        }
    }

    @Test
    void aPermitThatACallHasOnlyBorrowedIsSavedAsFree() throws Exception {
        Pool pool = Weft.get(Pool.class, tag);
        Box pause = Box.fresh();
        List<Box.Code<?>> borrowers = List.of(
                () -> {
                    pool.borrow(pause);
                    return null;
                },
                () -> {
                    pool.borrowThroughHelpers(pause);
                    return null;
                },
                () -> {
                    pool.borrowAndWait(pause);
                    return null;
                });
        borrowers.forEach(borrower -> Weft.start(borrower::run));
        pause.awaitCount(3);
        pool.keepOne();
        assertThat(pool.free()).isOne();
        assertThatThrownBy(pool::spoil).isInstanceOf(RefusedError.class);
        assertThat(pool.free()).isOne();
        Faults.kill(pool.node());
        assertThat(retrying(pool::free)).isEqualTo(5);
    }

    @Shared
    @SuppressWarnings("JdkObsolete")
    static class Legacy {
        private final Vector<String> vector = new Vector<>();
        private final Properties properties = new Properties();
        private final StringBuffer buffer = new StringBuffer();
        private final BlockingQueue<Integer> fair = new ArrayBlockingQueue<>(1, true);
        private int count;

        @SuppressWarnings("UnusedVariable")
        private Object spoiler;

        void stayInTheirMonitors(String gate) {
            synchronized (vector) {
                synchronized (properties) {
                    synchronized (buffer) {
                        vector.add("a");
                        properties.put("b", "c");
                        buffer.append("d");
                        Gates.stopAt(gate);
                    }
                }
            }
        }

        int take() throws InterruptedException {
            return fair.take();
        }

        void put(int number) throws InterruptedException {
            fair.put(number);
        }

        void countAroundARefusal() {
            count++;
            try {
                synchronized (this) {
                    count += 10;
                    spoiler = new ThreadLocal<>();
                }
            } catch (RefusedError _) {
                count += 100;
            }
        }

        void await(String gate) throws InterruptedException {
            Gates.named(gate + " reached").await();
        }

        void open(String gate) {
            Gates.outcome(gate + " open").complete("");
        }

        synchronized int count() {
            return ++count;
        }

        synchronized String show() {
            return "" + vector + properties + buffer + fair + count;
        }
    }

    @Test
    void aSaveNeedsNoLockThatAStoppedThreadHas() throws Exception {
        Legacy legacy = Weft.get(Legacy.class, tag);
        LogicalThread<?> stayer = Weft.start(() -> {
            legacy.stayInTheirMonitors(tag);
            return null;
        });
        legacy.await(tag);
        assertThat(Weft.start(legacy::count).join(EVENTUALLY)).isOne();
        legacy.open(tag);
        stayer.join(EVENTUALLY);
        for (int i = 0; i < 20; i++) {
            LogicalThread<Integer> taker = Weft.start(legacy::take);
            Thread.sleep(5);
            legacy.put(i);
            assertThat(taker.join(EVENTUALLY)).isEqualTo(i);
        }
        legacy.countAroundARefusal();
        assertThat(legacy.show()).isEqualTo("[a]{b=c}d[]102");
    }
}
