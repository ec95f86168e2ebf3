package dev.weft.warmup;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.spi.Backend;
import dev.weft.spi.Backends;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Does once what most applications do. Loaded only by name, from a weaving loader. */
@Shared
public class Sample {
    private static final int WAITERS = 20;
    private static final long LOOK_MILLIS = 10_000;

    /** How long the load runs before the line is printed, and after the input has ended. */
    private static final long LEAD_MILLIS = 2_000;

    private static final long TRAIL_MILLIS = 4_000;

    private final Map<String, Entry> entries = new HashMap<>();
    private final List<Signal> signals = new ArrayList<>();
    private final long[] counts = new long[4];
    private int waiting;
    private @Nullable Sample next;

    private enum Kind {
        PLAIN
    }

    private record Entry(
            String text, int number, long time, double weight, Kind kind, List<Sample> others, List<String> notes) {}

    private static final class Signal {
        private final boolean given;

        Signal(boolean given) {
            this.given = given;
        }
    }

    /**
     * Runs as a client of a real cluster, with enough objects to meet every node of a small one. It prints a line
     * once its threads hold locks and wait amid a load, and goes on when its input ends, so that nodes can be drained and killed under them.
     */
    public static void main(String[] args) throws Exception {
        Backend api = Backends.current();
        List<LogicalThread<Entry>> waiting = new ArrayList<>();
        for (int i = 0; i < WAITERS; i++) {
            waiting.add(startWaiting(api, "before-" + i));
        }
        AtomicBoolean isOver = new AtomicBoolean();
        Thread load = Thread.ofPlatform().daemon().start(() -> load(isOver));
        Thread.sleep(LEAD_MILLIS);
        System.out.println("waiting");
        System.in.readAllBytes();
        Thread.sleep(TRAIL_MILLIS);
        isOver.set(true);
        load.join();
        for (LogicalThread<Entry> thread : waiting) {
            interrupt(thread);
        }
        for (int i = 0; i < WAITERS; i++) {
            try {
                interrupt(startWaiting(api, "after-" + i));
            } catch (ThreadFailedError _) {
                // A slow machine may take longer over the crash than a call waits.
            }
        }
    }

    private static void load(AtomicBoolean isOver) {
        try {
            SampleLoad.run(isOver);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    public static void runOnce(Backend api) throws Exception {
        Throwable thrown = interrupt(startWaiting(api, "only"));
        if (!(thrown instanceof InterruptedException)
                || api.get(Sample.class, "only").count(0) != 2) {
            throw new IllegalStateException("an interrupted wait went wrong", thrown);
        }
        api.get(Sample.class, "passing").meet(api.get(Sample.class, "only"));
    }

    /** Returns once the thread holds one object's lock and waits in another. */
    private static LogicalThread<Entry> startWaiting(Backend api, String key) throws InterruptedException {
        Sample one = api.get(Sample.class, key);
        Sample other = api.get(Sample.class, key + "-other");
        Entry entry = new Entry("entry " + api.nodeName(), 1, 2, 3, Kind.PLAIN, List.of(other), List.of());
        LogicalThread<Entry> thread = api.start(null, () -> one.put(entry, other));
        synchronized (other) {
            while (other.waiting == 0 && thread.isAlive()) {
                other.wait(LOOK_MILLIS);
            }
        }
        return thread;
    }

    /** Returns what the thread threw. */
    private static Throwable interrupt(LogicalThread<Entry> thread) throws InterruptedException {
        thread.interrupt();
        try {
            throw new IllegalStateException("an interrupted wait returned " + thread.join());
        } catch (ExecutionException e) {
            return Objects.requireNonNull(e.getCause());
        }
    }

    private synchronized void meet(Sample other) {
        next = other;
    }

    private synchronized Entry put(Entry entry, Sample other) throws InterruptedException {
        entries.put(entry.text(), entry);
        count(1);
        Thread.sleep(1);
        other.awaitSignal(this);
        return entry;
    }

    private synchronized void awaitSignal(Sample caller) throws InterruptedException {
        signals.add(new Signal(caller.count(1) < 0));
        waiting++;
        notifyAll();
        while (!signals.getLast().given) {
            wait(LOOK_MILLIS);
        }
    }

    /** Leaves with its call, when another member has called it. */
    @SuppressWarnings("UnusedMethod") // called by name
    private String pass() {
        String name = "count " + waiting;
        long count = Objects.requireNonNull(next).count(0);
        return name + count;
    }

    private synchronized long count(int more) {
        counts[0] += more;
        return counts[0];
    }
}
