package dev.weft.rehearsal;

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
import java.util.concurrent.TimeUnit;

/** Does once what most applications do. Loaded only by name, from a weaving loader. */
@Shared
public class Understudy {
    private static final int PERFORMANCES = 20;
    private static final long LOOK_MILLIS = 10_000;
    private static final long LOAD_MILLIS = 10_000;

    private final Map<String, Line> lines = new HashMap<>();
    private final List<Cue> cues = new ArrayList<>();
    private final long[] counts = new long[4];
    private int waiting;

    private enum Tone {
        PLAIN
    }

    private record Line(
            String text,
            int number,
            long time,
            double weight,
            Tone tone,
            List<Understudy> others,
            List<String> notes) {}

    private static final class Cue {
        private final boolean given;

        Cue(boolean given) {
            this.given = given;
        }
    }

    /**
     * Performs as a client of a real cluster, with enough objects to meet every node of a small one. It prints a line
     * once its threads hold locks and wait amid a load, and goes on when its input ends, so that a node can be killed under them.
     */
    public static void main(String[] args) throws Exception {
        Backend api = Backends.current();
        List<LogicalThread<Line>> waiting = new ArrayList<>();
        for (int i = 0; i < PERFORMANCES; i++) {
            waiting.add(startWaiting(api, "before-" + i));
        }
        Thread load = Thread.ofPlatform().daemon().start(Understudy::load);
        Thread.sleep(LOAD_MILLIS / 2);
        System.out.println("waiting");
        System.in.readAllBytes();
        load.join();
        for (LogicalThread<Line> thread : waiting) {
            interrupt(thread);
        }
        for (int i = 0; i < PERFORMANCES; i++) {
            try {
                interrupt(startWaiting(api, "after-" + i));
            } catch (ThreadFailedError _) {
                // A slow machine may take longer over the crash than a call waits.
            }
        }
        System.out.println(Rehearsal.DONE);
    }

    private static void load() {
        try {
            UnderstudyLoad.run(TimeUnit.MILLISECONDS.toNanos(LOAD_MILLIS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    public static void perform(Backend api) throws Exception {
        Throwable thrown = interrupt(startWaiting(api, "only"));
        if (!(thrown instanceof InterruptedException)
                || api.get(Understudy.class, "only").count(0) != 2) {
            throw new IllegalStateException("an interrupted wait went wrong", thrown);
        }
    }

    /** Returns once the thread holds one object's lock and waits in another. */
    private static LogicalThread<Line> startWaiting(Backend api, String key) throws InterruptedException {
        Understudy one = api.get(Understudy.class, key);
        Understudy other = api.get(Understudy.class, key + "-other");
        Line line = new Line("line " + api.nodeName(), 1, 2, 3, Tone.PLAIN, List.of(other), List.of());
        LogicalThread<Line> thread = api.start(null, () -> one.say(line, other));
        synchronized (other) {
            while (other.waiting == 0 && thread.isAlive()) {
                other.wait(LOOK_MILLIS);
            }
        }
        return thread;
    }

    /** Returns what the thread threw. */
    private static Throwable interrupt(LogicalThread<Line> thread) throws InterruptedException {
        thread.interrupt();
        try {
            throw new IllegalStateException("an interrupted wait returned " + thread.join());
        } catch (ExecutionException e) {
            return Objects.requireNonNull(e.getCause());
        }
    }

    private synchronized Line say(Line line, Understudy other) throws InterruptedException {
        lines.put(line.text(), line);
        count(1);
        Thread.sleep(1);
        other.answer(this);
        return line;
    }

    private synchronized void answer(Understudy caller) throws InterruptedException {
        cues.add(new Cue(caller.count(1) < 0));
        waiting++;
        notifyAll();
        while (!cues.getLast().given) {
            wait(LOOK_MILLIS);
        }
    }

    private synchronized long count(int more) {
        counts[0] += more;
        return counts[0];
    }
}
