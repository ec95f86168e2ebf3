package dev.weft.thread.causality;

import dev.weft.loop.log.LoopLog;
import dev.weft.thread.api.Line;
import dev.weft.thread.base.Limits;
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
 * Only a quick line, which changes one of the JDK's counters, may pass others.
 *
 * <p>Everything runs under the loop lock, but for the lines that run the application's code. Those run on a thread of their own.
 */
public final class Outbox {
    private static final Logger LOG = LoopLog.of(Outbox.class);

    /** A thread that adds a line beyond this waits for it, so that a loop cannot fill the heap. */
    static final int ROOM = 16_384;

    /** The lines' threads go on only when a whole run is out. */
    private static final int LONGEST_RUN = 256;

    private static final int LOOKS_OF_A_DEADLOCK = 10;

    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("weft-lines").daemon().factory());

    /** Whether any outbox of this process may have a line. */
    private static volatile boolean isInUse;

    private static final class Entry {
        final ThreadSegment segment;
        final RecordSet seen;
        final Line line;

        /** Whether it is a quick line that has been run ahead of its turn. */
        boolean hasRun;

        /** Whether its thread need no longer wait for it. */
        boolean isLetGo;

        Entry(ThreadSegment segment, RecordSet seen, Line line) {
            this.segment = segment;
            this.seen = seen;
            this.line = line;
        }
    }

    private final LocalMember local;
    private final RecordSets sets;
    private final Executor threads;
    private final ArrayDeque<Entry> waiting = new ArrayDeque<>();
    private final Runnable saved = this::saved;

    /** Whether a run of lines is with its thread. No later line may pass those. */
    private boolean isRunning;

    private List<Entry> current = List.of();

    // What watch() has seen.
    private boolean isWatching;
    private long doneAtLook;
    private int blockedLooks;

    /** The thread that has the run. */
    private volatile @Nullable Thread runner;

    /** The quick lines among {@link #waiting} that have not run, in order. */
    private final ArrayDeque<Entry> quick = new ArrayDeque<>();

    /** How many lines have gone in, and how many are out. */
    private long added;

    private long done;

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

    long added() {
        return added;
    }

    /**
     * Whether a thread that needs that many lines to be out may go on. It also may while their code waits for something, since that
     * may be a lock which this thread holds, or this thread itself.
     */
    boolean mayPass(long lines) {
        Thread running = runner;
        return done >= lines
                || running == Thread.currentThread()
                || (running != null
                        && (running.getState() == Thread.State.BLOCKED || running.getState() == Thread.State.WAITING));
    }

    /**
     * Runs each quick line whose records are saved, even ahead of others. A thread whose own records are saved then finds every count
     * that came before it, by way of any monitor, since it has all the records that such a count had seen.
     */
    void runQuickLines() {
        for (int left = quick.size(); left > 0; left--) {
            Entry entry = quick.removeFirst();
            if (sets.isSaved(entry.seen)) {
                entry.hasRun = true;
                entry.line.run();
            } else {
                quick.add(entry);
            }
        }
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
        added++;
        Entry entry = new Entry(segment, seen, line);
        waiting.add(entry);
        if (line.isQuick()) {
            quick.add(entry);
        }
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
            if (quick.peekFirst() == first) {
                quick.removeFirst();
                first.hasRun = true;
                first.line.run();
            }
            if (run == null && first.hasRun) {
                finish(first);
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
        current = run;
        if (!isWatching) {
            isWatching = true;
            local.loop.schedule(Limits.TICK_NANOS, this::watch);
        }
        threads.execute(() -> {
            runner = Thread.currentThread();
            try {
                run.stream().filter(entry -> !entry.hasRun).forEach(entry -> runLine(entry.line));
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
        run.forEach(this::finish);
        isRunning = false;
        current = List.of();
        flush();
    }

    private void finish(Entry entry) {
        done++;
        letGo(entry);
    }

    private static void letGo(Entry entry) {
        if (!entry.isLetGo) {
            entry.isLetGo = true;
            entry.segment.lineIsOut();
        }
    }

    /**
     * A line's code may queue for a monitor whose holder waits for a thread that waits for its lines. So once it has queued for a
     * second, no thread waits for the lines that are here. They still come, once and in order.
     */
    private void watch() {
        Thread running = runner;
        boolean isBlocked = running != null && running.getState() == Thread.State.BLOCKED && done == doneAtLook;
        blockedLooks = isBlocked ? blockedLooks + 1 : 0;
        doneAtLook = done;
        if (blockedLooks >= LOOKS_OF_A_DEADLOCK) {
            current.forEach(Outbox::letGo);
            waiting.forEach(Outbox::letGo);
        }
        isWatching = isRunning;
        if (isWatching) {
            local.loop.schedule(Limits.TICK_NANOS, this::watch);
        }
    }
}
