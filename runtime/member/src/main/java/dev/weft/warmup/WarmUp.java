package dev.weft.warmup;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.spi.Backend;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Outcome;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the real weaver, codec and thread runtime as a node and a client of a {@link MemoryCluster}.
 *
 * <p>Nothing of the application's can reach that cluster, and be lost with it: only a process's first member warms up, so
 * no handles exist yet, and the public API, which makes them, is not pointed at it.
 */
public final class WarmUp implements AutoCloseable {
    /** Woven like an application's, with the classes nested in it. */
    public static final String SAMPLE_CLASS = AppLoader.SAMPLE_CLASS;

    private static final Duration LIMIT = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final AtomicBoolean BEGUN = new AtomicBoolean();
    private static final CompletableFuture<Void> OVER = new CompletableFuture<>();

    /** Its steps have limits of their own, but not every wait inside them has. */
    private static final Duration GIVE_UP = Duration.ofSeconds(60);

    /** The cluster that woven code is pointed at, and whether it is too late for one. Guarded by the class's monitor. */
    private static @Nullable MemoryCluster open;

    private static boolean isGivenUp;

    private WarmUp() {}

    /** Returns at once, so that it overlaps the rest of the start. The loop must stay open until this is closed. */
    public static WarmUp begin(Loop loop, boolean isNode) {
        if (BEGUN.compareAndSet(false, true)) {
            Thread warming = Thread.ofPlatform().name("weft-warm-up").daemon().start(() -> {
                try {
                    if (isNode) {
                        Rehearsal.scheduleIfWanted();
                    }
                    run(loop);
                } catch (Exception | Error e) {
                    LOG.warn("could not warm up; this process's first calls will be slow", e);
                } finally {
                    OVER.complete(null);
                }
            });
            Thread.ofPlatform().name("weft-warm-up-limit").daemon().start(() -> limit(warming));
        }
        return new WarmUp();
    }

    /** This node has come back from a roll. It is about to get its load while it is cold, and needs its cores for that. */
    public static void putOffRehearsal() {
        Rehearsal.putOff();
    }

    /** Waits for the end, or until it is given up. Only then may a member be made. */
    @Override
    public void close() {
        OVER.join();
        ProtocolClasses.initialiseIfWanted();
    }

    static void run(Loop loop) throws Exception {
        AppCode code = AppCode.load(List.of());
        Class<?> sample = Class.forName(SAMPLE_CLASS, false, code.loader());
        MemoryCluster cluster = new MemoryCluster(loop, code);
        try {
            Backend api = point(cluster);
            api.start(null, () -> sample.getMethod("runOnce", Backend.class).invoke(null, api))
                    .join(LIMIT);
            betweenMembers(cluster.client(), cluster.node(), Ref.of(SAMPLE_CLASS, "remote"));
            travel(cluster);
            var _ = cluster.client()
                    .refs(SAMPLE_CLASS); // a list goes to each node in turn, so their first would add up
        } finally {
            closeCluster();
        }
    }

    private static synchronized Backend point(MemoryCluster cluster) throws TimeoutException {
        if (isGivenUp) {
            throw new TimeoutException("the process has started without it");
        }
        open = cluster;
        return cluster.api();
    }

    /** That fails its threads. It happens once, so that it cannot take away the hooks of the real member. */
    private static synchronized void closeCluster() {
        if (open != null) {
            open.close();
            open = null;
        }
    }

    private static void limit(Thread warming) {
        try {
            if (!warming.join(GIVE_UP)) {
                giveUp();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void giveUp() {
        LOG.warn(
                "The warm-up has not ended after {} s, so this process starts without it. Its threads: {}",
                GIVE_UP.toSeconds(),
                Thread.getAllStackTraces().entrySet().stream()
                        .map(thread -> "\n" + thread.getKey().getName() + " " + List.of(thread.getValue()))
                        .toList());
        synchronized (WarmUp.class) {
            isGivenUp = true;
            closeCluster();
        }
        OVER.complete(null);
    }

    /** Only a frame that another member has called can leave its object. */
    private static void travel(MemoryCluster cluster) {
        cluster.space().letFramesTravelTo(_ -> false);
        Ref passing = Ref.of(SAMPLE_CLASS, "passing");
        String method = SAMPLE_CLASS.replace('.', '/') + ".pass()Ljava/lang/String;";
        Object result = cluster.space().callFrom(cluster.client(), passing, method);
        if (!"count 02".equals(result)) {
            throw new IllegalStateException("a frame that had left gave " + result);
        }
    }

    /** Woven code knows only one member, so the messages between two are sent without it. */
    private static void betweenMembers(Threads client, Threads node, Ref ref) throws Exception {
        CountDownLatch inside = new CountDownLatch(1);
        Callable<Boolean> waits = () -> {
            client.enter(ref);
            try {
                inside.countDown();
                client.await(ref, 0);
                return false;
            } catch (InterruptedException e) {
                return true;
            } finally {
                client.exit(ref);
            }
        };
        Outcome waiter = client.start(null, waits, _ -> new byte[0]);
        if (!inside.await(LIMIT.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new TimeoutException("a monitor was not granted");
        }
        // Granted only once the other waits.
        client.enter(ref);
        client.exit(ref);
        client.interrupt(waiter.thread());
        node.join(waiter.thread(), LIMIT.toNanos());
        if (!Boolean.TRUE.equals(waiter.value())) {
            throw new IllegalStateException("a wait was not interrupted", waiter.thrown());
        }
    }
}
