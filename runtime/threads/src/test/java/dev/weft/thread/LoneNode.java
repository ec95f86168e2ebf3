package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.CarrierLoop;
import dev.weft.loop.Loop;
import dev.weft.membership.Levels;
import dev.weft.membership.Membership;
import dev.weft.membership.Restoration;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.model.Draft;
import dev.weft.model.Horizon;
import dev.weft.model.Records;
import dev.weft.model.Ref;
import dev.weft.model.Replaced;
import dev.weft.model.Round;
import dev.weft.model.Stamp;
import dev.weft.model.StateDiff;
import dev.weft.model.ThreadId;
import dev.weft.placement.ShardMap;
import dev.weft.replication.Room;
import dev.weft.replication.Shards;
import dev.weft.store.Store;
import dev.weft.store.delta.Edits;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.disk.Spool;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.api.Encoding;
import dev.weft.thread.api.Invoking;
import dev.weft.thread.api.Lifecycle;
import dev.weft.thread.api.Moving;
import dev.weft.thread.api.ThreadContext;
import dev.weft.thread.api.Undoing;
import dev.weft.thread.api.Viewer;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.base.Retention;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One thread runtime with one shard and one object, a counter. The test plays the only other member, {@link #PEER}.
 * Records are saved, and barriers end, at once unless the test holds that up.
 */
final class LoneNode implements AutoCloseable {
    static final long SELF = 1;
    static final long PEER = 2;
    static final Ref COUNTER = Ref.of("Counter", "only");
    static final Baggage NO_BAGGAGE = baggage(0, Bytes.NONE);

    static final long FOREIGN = Stamp.of(1, 100);

    /** The cluster time of a voucher that outlasts any test. */
    static final long FOR_EVER = 1;

    /** Another cluster time. All but these two are unknown here. */
    static final long THREE_SECONDS_AGO = 2;

    private static final long LIMIT_SECONDS = 30;

    final List<Membership.Listener> listeners = new ArrayList<>();

    /** The counter's body. */
    static final class Counter {
        volatile byte value;
    }

    final ThreadRuntime threads;

    /** What each call runs in the counter. Its result is the call's. */
    volatile Function<Frame, Byte> method = frame -> ((Counter) frame.body()).value;

    /** If set, it runs in place of that, and gives the reply. */
    volatile @Nullable Function<Frame, byte[]> unwindingMethod;

    /** Null if every call needs a thread. */
    volatile @Nullable BriefCall brief;

    volatile Supplier<Counter> constructor = Counter::new;
    volatile Viewer viewer = (_, state) -> state;
    volatile List<Ref> listed = List.of(COUNTER);
    volatile Runnable whileLoading = () -> {};

    /** Null if every load needs a maker. */
    volatile @Nullable Runnable afterLoadingAhead;

    volatile Runnable afterDrafting = () -> {};
    final AtomicInteger saves = new AtomicInteger();
    volatile boolean isPlain;
    volatile boolean restoreFails;
    volatile boolean isFirstByteUnreadable;
    volatile boolean isSynchronized;
    volatile boolean leased = true;
    volatile long leaseLeftNanos = Long.MAX_VALUE;

    /** For how long it has not reached the controllers, while it has no lease. */
    volatile long cutOffNanos = Timing.LEASE;

    volatile boolean lacksQuorum;
    volatile int failedDisks;
    volatile boolean recovering;
    volatile boolean draining;
    volatile boolean peerIsClient;
    private volatile Room room = Room.UNLIMITED;

    /** The stamps of the records that the log has taken as guests. */
    final List<Long> guests = new CopyOnWriteArrayList<>();

    /** The epochs that the node has reported to the barrier. */
    final BlockingQueue<Long> reports = new LinkedBlockingQueue<>();

    /** Whether every node has noticed the last fence. */
    volatile boolean noticed = true;

    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private final BlockingQueue<Message> toPeer = new LinkedBlockingQueue<>();
    private final Wiring wiring;
    private long primary;
    private long epoch = 10;
    private long stableUpTo = Long.MAX_VALUE;
    private boolean peerEvicted;
    private List<View.Member> members = List.of();
    private Map<ThreadId, String> condemned = Map.of();
    private long written;
    private long lastSavable = Long.MAX_VALUE;
    private byte @Nullable [] stored;

    LoneNode() {
        this(false, UnaryOperator.identity());
    }

    /** A client instead, which has no shard. */
    static LoneNode client() {
        return new LoneNode(true, UnaryOperator.identity());
    }

    /** A node whose runtime reads that clock. Its timers still go by the real one. */
    static LoneNode withClock(LongSupplier nanoTime) {
        return withLoopAnswering("nanoTime", nanoTime);
    }

    /** A node whose runtime is told that its batches are being spaced out. */
    static LoneNode shortOfCores() {
        return withLoopAnswering("paceNanos", () -> 1_000_000);
    }

    private static LoneNode withLoopAnswering(String method, LongSupplier answer) {
        return new LoneNode(false, real -> (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (_, called, arguments) ->
                        called.getName().equals(method) ? answer.getAsLong() : called.invoke(real, arguments)));
    }

    private LoneNode(boolean isClient, UnaryOperator<Loop> wrapLoop) {
        primary = isClient ? PEER : SELF;
        ShardMap map = fake(ShardMap.class, (name, _) -> switch (name) {
            case "primary" -> (Object) primary;
            case "isRecovering" -> recovering;
            case "isDraining" -> draining;
            case "isClosed" -> false;
            case "laggingNodes" -> LongSet.of();
            case "failedDisks" -> failedDisks;
            case "lacksQuorum" -> lacksQuorum;
            default -> 1;
        });
        View view = fake(View.class, (name, arguments) -> switch (name) {
            case "shards" -> map;
            case "restoration" -> Restoration.NEVER;
            case "member" -> isEvicted(arguments[0]) ? null : member(arguments[0]);
            case "isFenced" -> isEvicted(arguments[0]) && stableUpTo >= epoch;
            case "describeGone" -> "evicted by the test";
            case "condemned" -> condemned;
            case "stuck" -> List.of();
            case "members" -> members;
            case "stableEpoch" -> Math.min(epoch, stableUpTo);
            case "hasUnclaimedLoans" -> false;
            default -> epoch;
        });
        Membership membership = fake(Membership.class, (name, arguments) -> switch (name) {
            case "self" -> SELF;
            case "view" -> view;
            case "leased", "evictsInTime" -> leased;
            case "leasedAt" -> leased && (Long) arguments[0] - loop.nanoTime() < leaseLeftNanos;
            case "listen" -> listeners.add((Membership.Listener) arguments[0]);
            case "noticedEpoch" -> noticed ? epoch : 0L;
            case "round" -> Round.of(epoch, 0);
            case "horizon" -> Horizon.NONE;
            case "isExpulsionNoticed" -> false;
            case "renewalOverdueNanos" -> -500 * Limits.MILLI; // it has just renewed
            case "cutOffNanos" -> leased ? 0L : cutOffNanos;
            case "level" -> Levels.OWN.newest();
            case "agreedMillis" -> arguments[0];
            case "toClusterTime", "toLatestClusterTime" -> FOR_EVER;
            case "nanosUntil" -> arguments[0].equals(FOR_EVER) ? TimeUnit.HOURS.toNanos(1) : 0L;
            case "nanosSince" -> arguments[0].equals(THREE_SECONDS_AGO) ? TimeUnit.SECONDS.toNanos(3) : 0L;
            case "report" -> reports.add((Long) arguments[0]);
            default -> true;
        });
        Links links = fake(Links.class, (name, arguments) -> switch (name) {
            case "send" -> send((Long) arguments[0], (Message) arguments[2]);
            default -> 0L;
        });
        try (var _ = loop.lock()) {
            ThreadRuntime runtime = new ThreadRuntime(
                    wrapLoop.apply(loop),
                    links,
                    membership,
                    isClient ? null : shards(),
                    new MonitorNames(new byte[0]),
                    getClass().getClassLoader(),
                    _ -> application());
            listeners.forEach(Membership.Listener::joined);
            threads = runtime;
            wiring = Objects.requireNonNull(runtime.wiring());
            if (!isClient) {
                wiring.shardEvents().read(0, List.of());
            }
        }
    }

    private boolean send(long to, Message message) {
        if (to == SELF && message instanceof Heartbeat) {
            loop.execute(() -> wiring.receive(SELF, onWire(message)));
            return true;
        }
        return toPeer.add(asReceived(message));
    }

    /** The runtime uses the buffer of a head's records again. */
    private Message asReceived(Message message) {
        In in = onWire(message);
        return switch (in.u8()) {
            case Call.TAG -> Call.read(in, wiring.operations::withTag);
            case Return.TAG -> Return.read(in);
            default -> message;
        };
    }

    private static In onWire(Message message) {
        Out out = new Out();
        message.write(out);
        return new In(out.toBytes());
    }

    private View.Member member(Object incarnation) {
        boolean isNode = !(peerIsClient && incarnation.equals(PEER));
        return fake(View.Member.class, (name, _) -> switch (name) {
            case "isNode" -> isNode;
            case "incarnation" -> incarnation;
            default -> "a member";
        });
    }

    /** The view lists that many from now on. It lists none otherwise, so that no eviction is searched for. */
    void hasMembers(int count) {
        try (var _ = loop.lock()) {
            members = LongStream.rangeClosed(1, count).mapToObj(this::member).toList();
            wiring.memberEvents().viewChanged(wiring.local.view(), wiring.local.view());
        }
    }

    private byte[] invoke(Frame frame) {
        Function<Frame, byte[]> unwinding = unwindingMethod;
        return unwinding != null ? unwinding.apply(frame) : new byte[] {method.apply(frame)};
    }

    private boolean isEvicted(Object member) {
        return peerEvicted && member.equals(PEER);
    }

    private Shards shards() {
        return fake(Shards.class, (name, arguments) -> switch (name) {
            case "room" -> room;
            case "guestBytes" -> 0L;
            case "spool" -> new Spool(new MemoryDisk(), new Background(loop, _ -> {}), () -> 0); // it is stalled
            case "serves", "isRead" -> primary == SELF;
            case "term" -> 1;
            case "read" -> stored;
            case "refs" -> listed;
            case "size", "count" -> 1L;
            case "isAtHand", "fetch" -> true;
            case "firstByte" -> {
                if (isFirstByteUnreadable) {
                    throw new UncheckedIOException(new IOException("a bad sector"));
                }
                yield stored == null ? -1 : stored[0] & 0xFF;
            }
            case "version" -> stored == null ? 0L : 1L;
            case "length" -> stored == null ? 0 : stored.length;
            case "coldUse" -> Store.ColdUse.NONE;
            case "view" -> stored == null ? null : new In(stored);
            case "write" -> {
                stored = (byte[]) arguments[2];
                yield record(0, Stamp.index(append()), (Long) arguments[3], (Long) arguments[4], 1);
            }
            case "edit" -> {
                stored = Objects.requireNonNull(stored).clone();
                ((Edits) arguments[2]).applyTo(stored);
                yield record(0, Stamp.index(append()), 0, (Long) arguments[3], 1);
            }
            case "writePrivately" -> {
                stored = (byte[]) arguments[2];
                yield append();
            }
            case "keep" -> {
                guests.addAll(stamps(Arrays.copyOf((byte[]) arguments[1], (Integer) arguments[2])));
                yield append();
            }

            case "saved" -> Stamp.of(1, Math.min(written, lastSavable));
            case "written" -> Stamp.of(1, written);
            default -> false;
        });
    }

    private long append() {
        loop.execute(this::reportSaved);
        return Stamp.of(1, ++written);
    }

    private void reportSaved() {
        if (primary == SELF) {
            wiring.shardEvents().saved(0);
        }
    }

    /** A set of one unsaved record from a shard of the peer's, whose stamp is {@link #FOREIGN}. */
    static byte[] foreignRecord(int changeBytes) {
        return record(1, Stamp.index(FOREIGN), FOREIGN - 1, Round.of(10, 0), changeBytes);
    }

    private static byte[] record(int shard, long index, long after, long round, int changeBytes) {
        return Records.encode(
                0, shard, Stamp.of(1, index), after, round, new Out().raw(new byte[changeBytes], 0, changeBytes), 0);
    }

    static List<Long> stamps(byte[] set) {
        List<Long> stamps = new ArrayList<>();
        for (Records records = new Records().over(set); records.next(); ) {
            stamps.add(records.stamp());
        }
        return stamps;
    }

    private Application application() {
        Answers answers = (name, arguments) -> switch (name) {
            case "construct" -> constructor.get();
            case "load" -> {
                whileLoading.run();
                yield put(new Counter(), arguments[1]);
            }
            case "invoke" -> invoke((Frame) arguments[0]);
            case "maybeLoadAhead" -> {
                Runnable after = afterLoadingAhead;
                if (after == null) {
                    yield null;
                }
                Counter loaded = put(new Counter(), arguments[1]);
                after.run();
                yield loaded;
            }
            case "save" -> {
                saves.incrementAndGet();
                yield new byte[] {((Counter) arguments[0]).value};
            }
            case "maybeDraft" -> {
                byte[] state = {((Counter) arguments[0]).value};
                afterDrafting.run();
                yield (Draft) () -> state;
            }
            case "tentatively" -> ((Supplier<?>) arguments[2]).get();
            case "compare" -> compare((Counter) arguments[0], (byte[]) arguments[1]);
            case "edit", "runnerOf" -> null;
            case "heldLocks", "stampsOut" -> 0;
            case "retention" -> Retention.NOT_AT_ALL;
            case "viewer" -> viewer;
            case "context" -> ThreadContext.NONE;
            case "moving" -> Moving.NONE;
            case "wasPart" -> arguments[2] == arguments[0];
            case "restore" -> {
                if (restoreFails) {
                    throw new IllegalStateException("a hashCode threw");
                }
                if (((Long) arguments[2] & 1) == 0) {
                    put((Counter) arguments[0], arguments[1]);
                }
                yield Replaced.NOTHING;
            }
            case "maybeBrief" -> brief;
            case "keepPlain", "keepsPartsToItself" -> isPlain;
            case "isSynchronized" -> isSynchronized;
            case "failure" -> throw new AssertionError(arguments[0]);
            default -> false;
        };
        return new Application(
                fake(Invoking.class, answers),
                fake(Lifecycle.class, answers),
                fake(Encoding.class, answers),
                fake(Undoing.class, answers));
    }

    /** The counter's one field is also its one part. */
    private static StateDiff compare(Counter counter, byte[] state) {
        return new StateDiff() {
            @Override
            public long differing(long fields) {
                return counter.value == state[0] ? 0 : fields & 1;
            }

            @Override
            public byte[] save(long fields, Map<Integer, @Nullable Object> values) {
                return (fields & 1) == 0 ? state : new byte[] {counter.value};
            }

            @Override
            public long fieldsWith(Collection<Object> objects, long asSaved, long suspects) {
                return objects.contains(counter) ? 1 : 0;
            }
        };
    }

    private static Counter put(Counter counter, Object state) {
        counter.value = ((byte[]) state)[0];
        return counter;
    }

    /** Calls the counter on a new logical thread. */
    Outcome call() {
        return threads.start(null, () -> threads.call(COUNTER, Reply.EMPTY)[0], _ -> Reply.EMPTY);
    }

    static Outcome ended(Outcome outcome) throws InterruptedException, TimeoutException {
        outcome.await(TimeUnit.SECONDS.toNanos(LIMIT_SECONDS));
        return outcome;
    }

    /** The counter's value in the log. */
    byte written() {
        try (var _ = loop.lock()) {
            return Objects.requireNonNull(stored)[0];
        }
    }

    void underLock(Consumer<Wiring> action) {
        try (var _ = loop.lock()) {
            action.accept(wiring);
        }
    }

    void kill(ThreadId thread) {
        try (var _ = loop.lock()) {
            Objects.requireNonNull(wiring.segments.get(thread)).kill("by the test");
        }
    }

    /** Makes the peer the shard's primary. If the counter is in use, it stays here on loan. */
    void handOver() {
        try (var _ = loop.lock()) {
            primary = PEER;
            wiring.loans.handOver(0);
            wiring.shardEvents().ended(0);
        }
    }

    /** Raises the fence, and returns its epoch. */
    long openBarrier() {
        try (var _ = loop.lock()) {
            stableUpTo = Math.min(epoch, stableUpTo);
            epoch++;
            wiring.memberEvents().viewChanged(wiring.local.view(), wiring.local.view());
            return epoch;
        }
    }

    /** Leaves the barrier open. */
    void evictPeer() {
        try (var _ = loop.lock()) {
            peerEvicted = true;
            openBarrier();
        }
    }

    /** Leaves the barrier open. */
    void condemn(ThreadId thread) {
        try (var _ = loop.lock()) {
            condemned = Map.of(thread, "by the test");
            openBarrier();
        }
    }

    void endBarrier() {
        try (var _ = loop.lock()) {
            stableUpTo = Long.MAX_VALUE;
            wiring.memberEvents().viewChanged(wiring.local.view(), wiring.local.view());
        }
    }

    /** While saves are held, later records stay unsaved. */
    void holdSaves(boolean hold) {
        try (var _ = loop.lock()) {
            lastSavable = hold ? written : Long.MAX_VALUE;
            reportSaved();
        }
    }

    /** Waits until the loop has done all that is due within that many of the runtime's ticks. */
    void awaitTicks(int ticks) {
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        try (var _ = loop.lock()) {
            loop.schedule(ticks * Limits.TICK_NANOS, () -> over.complete(true));
        }
        over.join();
    }

    /** Leaves the memory budget no room. */
    void fillMemory() {
        MemoryBudget budget = Room.UNLIMITED.budget();
        budget.limit(MemoryBudget.Amount.NONE);
        room = fake(Room.class, (name, _) -> name.equals("budget") ? budget : null);
    }

    void skipSent() {
        toPeer.clear();
    }

    <T> List<T> sent(Class<T> type) {
        return toPeer.stream().filter(type::isInstance).map(type::cast).toList();
    }

    boolean hasSent(Class<?> type) {
        return toPeer.stream().anyMatch(type::isInstance);
    }

    /** The peer calls the counter. */
    void hearCall(ThreadId thread, int delayMillis) {
        Baggage baggage = baggage(0, Bytes.NONE);
        hear(new Call(thread, 1, delayMillis, fromPeer(), baggage, Op.INVOKE, COUNTER, Reply.EMPTY));
    }

    /** The call comes on a clock that the node does not know, so it must ask. */
    void hearCallWithoutVoucher(ThreadId thread) {
        hear(new Call(thread, 1, 0, fromPeer(), baggage(0, Bytes.NONE, 0), Op.INVOKE, COUNTER, Reply.EMPTY));
    }

    static CallChain fromPeer() {
        CallChain callChain = new CallChain(1);
        callChain.push(PEER, 0);
        return callChain;
    }

    static Baggage baggage(int contended, byte[] records) {
        return baggage(contended, records, FOR_EVER);
    }

    static Baggage baggage(int contended, byte[] records, long vouchedUntil) {
        Baggage baggage = new Baggage();
        baggage.setRecords(records, records.length);
        return baggage.fill(
                false,
                false,
                false,
                false,
                false,
                0,
                contended,
                Baggage.NONE,
                0,
                Baggage.NONE,
                Reply.EMPTY,
                vouchedUntil);
    }

    void hear(Message message) {
        hearFrom(PEER, message);
    }

    void hearFrom(long member, Message message) {
        try (var _ = loop.lock()) {
            wiring.receive(member, onWire(message));
        }
    }

    /** The next message to the peer that is of one of these types. */
    Message next(Class<?>... types) throws InterruptedException {
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(LIMIT_SECONDS);
        while (true) {
            Message message = toPeer.poll(end - System.nanoTime(), TimeUnit.NANOSECONDS);
            assertThat(message).as("one of %s", List.of(types)).isNotNull();
            if (List.of(types).contains(Objects.requireNonNull(message).getClass())) {
                return message;
            }
        }
    }

    @Override
    public void close() {
        try (var _ = loop.lock()) {
            wiring.memberEvents().expel("the test is over");
        }
        loop.close();
        assertThat(bug).isNotDone();
    }

    private interface Answers {
        @Nullable
        Object to(String method, Object[] arguments);
    }

    private static <T> T fake(Class<T> type, Answers answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answers.to(method.getName(), arguments)));
    }
}
