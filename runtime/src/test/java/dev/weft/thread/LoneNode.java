package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.link.Links;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.model.ThreadId;
import dev.weft.placement.ShardMap;
import dev.weft.replication.Shards;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One thread runtime with one shard and one object, a counter. The test plays the only other member, {@link #PEER}.
 * Records are saved, and condemned threads fenced, at once.
 */
final class LoneNode implements AutoCloseable {
    static final long SELF = 1;
    static final long PEER = 2;
    static final Ref COUNTER = Ref.of("Counter", "only");
    private static final long LIMIT_SECONDS = 30;

    /** The counter's body. */
    static final class Counter {
        volatile byte value;
    }

    final Threads threads;

    /** What each call runs in the counter. Its result is the call's. */
    volatile Function<Frame, Byte> method = frame -> ((Counter) frame.body()).value;

    volatile boolean restoreFails;

    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);
    private final BlockingQueue<Message> toPeer = new LinkedBlockingQueue<>();
    private final Map<ThreadId, String> condemned = new LinkedHashMap<>();
    private final Site site;
    private long primary = SELF;
    private long epoch = 10;
    private long written;
    private byte @Nullable [] stored;

    LoneNode() {
        ShardMap map = fake(ShardMap.class, (name, _) -> switch (name) {
            case "primary" -> (Object) primary;
            default -> 1;
        });
        View view = fake(View.class, (name, _) -> switch (name) {
            case "shards" -> map;
            case "member" -> fake(View.Member.class, (_, _) -> "a member");
            case "condemned" -> Map.copyOf(condemned);
            case "stuck", "members" -> List.of();
            case "hasUnclaimedLoans" -> false;
            default -> epoch;
        });
        List<Membership.Listener> listeners = new ArrayList<>();
        Membership membership = fake(Membership.class, (name, arguments) -> switch (name) {
            case "self" -> SELF;
            case "view" -> view;
            case "leased" -> true;
            case "listen" -> listeners.add((Membership.Listener) arguments[0]);
            case "condemn" -> condemn((ThreadId) arguments[0]);
            default -> true;
        });
        Links links = fake(Links.class, (name, arguments) -> switch (name) {
            case "send" -> toPeer.add((Message) arguments[2]);
            default -> 0L;
        });
        try (var _ = loop.lock()) {
            ThreadRuntime runtime = new ThreadRuntime(
                    loop,
                    links,
                    membership,
                    shards(),
                    new MonitorNames(new byte[0]),
                    getClass().getClassLoader(),
                    _ -> application());
            listeners.forEach(Membership.Listener::joined);
            threads = runtime;
            site = Objects.requireNonNull(runtime.site());
            site.ledger.advanced(0);
        }
    }

    private boolean condemn(ThreadId thread) {
        loop.execute(() -> {
            condemned.put(thread, "by the test");
            epoch++;
            site.viewChanged(site.view(), site.view());
        });
        return true;
    }

    private Shards shards() {
        return fake(Shards.class, (name, arguments) -> switch (name) {
            case "serves" -> primary == SELF;
            case "term" -> 1;
            case "read" -> stored;
            case "write" -> {
                stored = (byte[]) arguments[2];
                loop.execute(() -> site.ledger.advanced(0));
                yield Stamp.of(1, ++written);
            }
            case "saved", "written" -> Stamp.of(1, written);
            default -> false;
        });
    }

    private Application application() {
        return fake(Application.class, (name, arguments) -> switch (name) {
            case "construct" -> new Counter();
            case "load" -> put(new Counter(), arguments[1]);
            case "invoke" -> new byte[] {method.apply((Frame) arguments[0])};
            case "save" -> new byte[] {((Counter) arguments[0]).value};
            case "restore" -> {
                if (restoreFails) {
                    throw new IllegalStateException("a hashCode threw");
                }
                put((Counter) arguments[0], arguments[1]);
                yield 0L;
            }
            case "failure" -> throw new AssertionError(arguments[0]);
            default -> false;
        });
    }

    private static Counter put(Counter counter, Object state) {
        counter.value = ((byte[]) state)[0];
        return counter;
    }

    /** Calls the counter on a new logical thread. */
    Threads.Outcome call() {
        return threads.start(null, () -> threads.call(COUNTER, Reply.EMPTY)[0], _ -> Reply.EMPTY);
    }

    static Threads.Outcome ended(Threads.Outcome outcome) throws InterruptedException, TimeoutException {
        outcome.await(TimeUnit.SECONDS.toNanos(LIMIT_SECONDS));
        return outcome;
    }

    /** The counter's value in the log. */
    byte written() {
        try (var _ = loop.lock()) {
            return Objects.requireNonNull(stored)[0];
        }
    }

    void kill(ThreadId thread) {
        try (var _ = loop.lock()) {
            site.fence.kill(Objects.requireNonNull(site.strands.get(thread)), "by the test");
        }
    }

    /** Makes the peer the shard's primary. If the counter is in use, it stays here on loan. */
    void handOver() {
        try (var _ = loop.lock()) {
            site.loans.handOver(0);
            primary = PEER;
        }
    }

    void hear(Message message) {
        try (var _ = loop.lock()) {
            site.receive(PEER, message, false);
        }
    }

    /** The next message to the peer that is of one of these types. */
    Message next(Class<?>... types) throws InterruptedException {
        while (true) {
            Message message = toPeer.poll(LIMIT_SECONDS, TimeUnit.SECONDS);
            assertThat(message).as("one of %s", List.of(types)).isNotNull();
            if (List.of(types).contains(Objects.requireNonNull(message).getClass())) {
                return message;
            }
        }
    }

    @Override
    public void close() {
        try (var _ = loop.lock()) {
            site.expel("the test is over");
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
