package dev.weft.thread.causality;

import dev.weft.loop.log.LoopLog;
import dev.weft.thread.api.Line;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The log lines and counts that threads have put off until the records that they had seen are saved. All are called <em>lines</em>
 * here. They come out once each, in the order in which they went in, so also in the order of any monitor that their threads have held.
 *
 * <p>Everything runs under the loop lock, but for the lines that run the application's code. Those run on a thread of their own.
 */
public final class Outbox {
    private static final Logger LOG = LoopLog.of(Outbox.class);

    /** A thread that adds a line beyond this waits for it, so that a loop cannot fill the heap. */
    static final int ROOM = 16_384;

    /** The lines' threads go on only when a whole run is out. */
    private static final int LONGEST_RUN = 256;

    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("weft-lines").daemon().factory());

    /** Whether any outbox of this process may have a line. */
    private static volatile boolean isInUse;

    /** It only keeps a place, for a thread that waits for all earlier lines. */
    static final Line MARK = new Line() {
        @Override
        public boolean isQuick() {
            return true;
        }

        @Override
        public void run() {}
    };

    private record Entry(ThreadSegment segment, RecordSet seen, Line line) {}

    private final LocalMember local;
    private final RecordSets sets;
    private final Executor threads;
    private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
    private final Runnable saved = this::saved;

    /** Whether a run of lines is with its thread. No later line may pass those. */
    private boolean isRunning;

    /** The thread that has the run. If a line's code calls a shared object, that call must not wait for the line. */
    private volatile @Nullable Thread runner;

    /** How many saves it has asked for that are not over. */
    private int saving;

    public Outbox(LocalMember local, RecordSets sets) {
        this(local, sets, THREADS);
    }

    Outbox(LocalMember local, RecordSets sets, Executor threads) {
        this.local = local;
        this.sets = sets;
        this.threads = threads;
    }

    /** Any thread may ask, without the lock. It is true from before a line goes in until it is out. */
    public static boolean isInUse() {
        return isInUse;
    }

    boolean isRunBy(Thread thread) {
        return runner == thread;
    }

    boolean isFull() {
        return waiting.size() > ROOM;
    }

    /** The line may come out once these records are saved. */
    void add(ThreadSegment segment, RecordSet seen, Line line) {
        boolean isFirst = waiting.isEmpty();
        boolean isAskedFor = !isFirst && waiting.getLast().seen == seen;
        if (!isInUse) {
            isInUse = true;
        }
        segment.addLine();
        waiting.add(new Entry(segment, seen, line));
        if (!isAskedFor && !sets.isSaved(seen)) {
            save(seen);
        } else if (isFirst) {
            flush();
        }
    }

    private void save(RecordSet seen) {
        saving++;
        sets.save(seen, saved);
    }

    private void saved() {
        saving--;
        flush();
    }

    private void flush() {
        List<Entry> run = null;
        while (!isRunning && !waiting.isEmpty() && (run == null || run.size() < LONGEST_RUN)) {
            Entry first = waiting.getFirst();
            if (!sets.isSaved(first.seen)) {
                if (saving == 0 && local.expelled() == null) {
                    save(first.seen); // its first save has given up
                }
                break;
            }
            waiting.removeFirst();
            if (run == null && first.line.isQuick()) {
                first.line.run();
                first.segment.lineIsOut();
            } else {
                run = run == null ? new ArrayList<>() : run;
                run.add(first);
            }
        }
        if (run != null) {
            begin(run);
        } else if (!isRunning && waiting.isEmpty()) {
            isInUse = false;
        }
    }

    private void begin(List<Entry> run) {
        isRunning = true;
        threads.execute(() -> {
            runner = Thread.currentThread();
            try {
                run.forEach(entry -> runLine(entry.line));
            } finally {
                runner = null;
                local.loop.execute(() -> end(run));
            }
        });
    }

    private void runLine(Line line) {
        try {
            line.run();
        } catch (RuntimeException | Error e) {
            local.loop.execute(() -> LOG.warn("the application's logger or meter has thrown", e));
        }
    }

    private void end(List<Entry> run) {
        run.forEach(entry -> entry.segment.lineIsOut());
        isRunning = false;
        flush();
    }
}
