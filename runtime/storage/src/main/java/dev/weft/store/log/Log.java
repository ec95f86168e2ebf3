package dev.weft.store.log;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.placement.Trips;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.wire.Bytes;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Appends records, and commits them in groups. Records gather in one buffer while the other is written as a frame.
 * A commit starts when one is asked for, when much has gathered, or when a record has waited through a whole
 * {@link #LAZY_NANOS}.
 *
 * <p>At most one frame is ever unsynced, so only the last can be torn. After a failed write or sync the file is never
 * written again: the same frame goes to a fresh one, and recovery skips it if it finds it twice.
 */
final class Log {
    private static final Logger LOG = LoopLog.of(Log.class);
    private static final long STALL_NANOS = 1_000_000_000L;
    private static final long LAZY_NANOS = 250_000_000;

    /**
     * A commit costs about as much CPU as a hundred records. So above 10,000 records a second, which no one caller who
     * waits for each can reach, commits start no closer together than this.
     */
    private static final long BUSY_GAP_NANOS = 2_000_000;

    /** A thread waits for a commit once, and for a batch at every hop. So short of cores, commits are spaced wider. */
    private static final int PACES_PER_COMMIT = 4;

    /** A commit of this much does not wait for more. */
    private static final int AMPLE_BYTES = 256 << 10;

    /** A larger commit may be slow on a sound disk. */
    private static final int SMALL_BYTES = 256 << 10;

    private static final long BUSY_WINDOW_NANOS = 20_000_000;
    private static final int BUSY_RECORDS = 200;

    private final Loop loop;
    private final Disk disk;
    private final Background writer;
    private final LogStore.Sizes sizes;
    private final int owner;
    private final long salt;
    private final Contents contents;
    private final LongConsumer onDurable;
    private final Runnable flush = this::flush;
    private final Runnable syncOld = this::syncOld;
    private final Runnable cut = this::cut;
    private final Background.Work writeFrame = this::writeFrame;
    private final Consumer<@Nullable Throwable> written = this::written;
    private final int ampleBytes;
    private final long stalledLimit;
    final Segments segments;

    private Runnable beforeCut = () -> {};
    private FrameBuffer gathering = new FrameBuffer();

    /** The frame from {@link #durable} on, from when it is cut until it is on disk. Otherwise it has no records. */
    private FrameBuffer writing = new FrameBuffer();

    private boolean writingAwaited;
    private long writingFloor;
    private long cutAtNanos;
    private long appended;
    private long durable;
    private State state = State.IDLE;
    private @Nullable Segment current;
    private @Nullable String failure;

    /** A commit is asked for that has not been cut, and whether its end is awaited. */
    private boolean wanted;

    private boolean wantedAwaited;
    private boolean timerSet;

    /** What had been appended when the timer was set. */
    private long timerPosition;

    private long windowStartNanos;
    private int windowRecords;
    private boolean busy;
    private long smallCommits;
    private long smallCommitNanos;

    /** Set by the writer, since the loop may hear of it much later. */
    private long committedAtNanos;

    /** Touched only by the writer. */
    private Disk.@Nullable File file;

    private long fileNumber;

    private enum State {
        /** No commit is under way or asked for. */
        IDLE,
        /** A flush will run, at the end of the batch or after a delay. */
        DUE,
        /** The writer has a frame. */
        WRITING,
        /** A frame waits for a file. */
        BLOCKED
    }

    Log(
            Loop loop,
            Disk disk,
            Background writer,
            Background janitor,
            LogStore.Sizes sizes,
            Recovery recovered,
            LongConsumer onDurable) {
        this.loop = loop;
        this.disk = disk;
        this.writer = writer;
        this.sizes = sizes;
        this.ampleBytes = Math.min(AMPLE_BYTES, sizes.congested() / 4);
        this.stalledLimit = 4L * sizes.congested();
        this.owner = recovered.identity.mark();
        this.salt = recovered.salt();
        this.contents = recovered.contents;
        this.onDurable = onDurable;
        this.appended = recovered.end;
        this.durable = recovered.end;
        this.windowStartNanos = loop.nanoTime();
        this.cutAtNanos = windowStartNanos;
        this.segments = new Segments(loop, disk, janitor, sizes, recovered, this::janitorDone);
    }

    /** The action appends what others still hold back, so that each frame ends a prefix of all changes. */
    void beforeEachCut(Runnable action) {
        beforeCut = action;
    }

    /** Returns the record's position. */
    long append(RecordType type, int shard, Slice body) {
        return append(type, shard, body.array(), body.offset(), body.length(), Bytes.NONE);
    }

    /** The record's body is that range, and then the rest. */
    long append(RecordType type, int shard, byte[] head, int offset, int length, byte[] rest) {
        long position = appended;
        int before = gathering.size();
        gathering.add(type, shard, head, offset, length, rest);
        appended += gathering.size() - before;

        if (gathering.size() >= ampleBytes) {
            commit(false);
            awaitCommits();
        }
        setTimer();
        return position;
    }

    /** Counts changes towards {@link #isBusy}. */
    void count(int records) {
        windowRecords += records;
    }

    /** @param hasMore whether records are held back */
    void commit(boolean hasMore) {
        if (wanted || (gathering.recordBytes() == 0 && !hasMore)) {
            return;
        }
        wanted = true;
        if (state == State.IDLE) {
            flushSoon();
        } else {
            writer.await();
        }
    }

    void awaitCommits() {
        wantedAwaited = wanted;
        writingAwaited = true;
        writer.await();
    }

    private void setTimer() {
        if (!timerSet) {
            timerSet = true;
            timerPosition = appended;
            loop.schedule(LAZY_NANOS, syncOld);
        }
    }

    private void syncOld() {
        timerSet = false;
        if (durable + writing.recordBytes() < timerPosition) {
            commit(false);
        }
        if (durable < timerPosition) {
            awaitCommits();
        }
        if (appended > timerPosition) {
            setTimer();
        }
    }

    private void flushSoon() {
        state = State.DUE;
        loop.atBatchEnd(flush);
    }

    boolean isBusy() {
        long now = loop.heldNanos();
        if (now - windowStartNanos >= BUSY_WINDOW_NANOS) {
            busy = windowRecords > BUSY_RECORDS * ((now - windowStartNanos) / BUSY_WINDOW_NANOS);
            windowStartNanos = now;
            windowRecords = 0;
        }
        return busy;
    }

    long appended() {
        return appended;
    }

    long durable() {
        return durable;
    }

    Trips smallCommits() {
        return new Trips(smallCommits, smallCommitNanos / 1_000);
    }

    @Nullable
    String failure() {
        return failure;
    }

    boolean congested() {
        return appended - durable > sizes.congested();
    }

    /** One huge value on a healthy disk is not a reason to stop, so the lower limit applies only to a stall. */
    boolean full() {
        long waiting = appended - durable;
        return waiting > stalledLimit && (waiting > 16 * stalledLimit || isStalled());
    }

    private boolean isStalled() {
        return writing.recordBytes() > 0
                && (state != State.WRITING || writer.running())
                && loop.nanoTime() - cutAtNanos > STALL_NANOS;
    }

    private void flush() {
        long now = loop.nanoTime();
        long gap = Math.max(isBusy() ? BUSY_GAP_NANOS : 0, PACES_PER_COMMIT * loop.paceNanos());
        if (now - cutAtNanos < gap && gathering.size() < ampleBytes) {
            loop.schedule(cutAtNanos + gap - now, cut);
        } else {
            cut();
        }
    }

    private void cut() {
        beforeCut.run();
        FrameBuffer empty = writing;
        writing = gathering;
        gathering = empty;
        writingAwaited = wantedAwaited;
        wanted = false;
        wantedAwaited = false;
        writingFloor = contents.floor(appended);
        cutAtNanos = loop.nanoTime();
        write();
    }

    private void write() {
        // With no spare ready, the frame lengthens the present file: slower, but no reason to wait.
        if (current == null || (current.offset > 0 && current.offset + writing.size() > current.size)) {
            Segment spare = segments.takeSpare();
            if (spare != null) {
                closeCurrent();
                current = spare;
            }
        }
        if (current == null) {
            state = State.BLOCKED;
            return;
        }
        state = State.WRITING;
        writer.start(writeFrame, written);
        if (writingAwaited || wanted) {
            writer.await();
        }
    }

    /** Runs on the writer. The loop changes none of what it reads until it has heard the outcome. */
    private void writeFrame() throws IOException {
        Segment segment = Objects.requireNonNull(current);
        writing.commit(open(segment), segment.offset, segment.number, owner, salt, durable, writingFloor);
        committedAtNanos = loop.nanoTime();
    }

    private void written(@Nullable Throwable thrown) {
        Segment segment = Objects.requireNonNull(current);
        if (thrown != null) {
            fail(thrown);
            segment.reusable = false;
            closeCurrent();
            state = State.DUE;
            loop.schedule(Segments.RETRY_NANOS, this::write);
            return;
        }
        if (failure != null) {
            LOG.info("The disk of {} takes writes again", disk);
            failure = null;
        }
        if (writing.size() < SMALL_BYTES) {
            smallCommits++;
            smallCommitNanos += committedAtNanos - cutAtNanos;
        }
        durable += writing.recordBytes();
        segment.offset += LogFrame.span(writing.size());
        segment.size = Math.max(segment.size, segment.offset);
        segment.end = durable;
        writing.clear();
        state = State.IDLE;
        if (wanted) {
            flushSoon();
        }
        segments.release(writingFloor);
        onDurable.accept(durable);
    }

    private void janitorDone(@Nullable Throwable thrown) {
        if (state == State.BLOCKED) {
            if (thrown == null) {
                write();
            } else {
                fail(thrown);
            }
        }
    }

    private void fail(Throwable thrown) {
        if (failure == null) {
            LOG.error(
                    "Cannot write to {}: {}. Nothing more is saved here until the disk has room and works",
                    disk,
                    "" + thrown);
        }
        failure = thrown.toString();
    }

    private void closeCurrent() {
        if (current != null) {
            segments.close(current);
            current = null;
        }
    }

    private Disk.File open(Segment segment) throws IOException {
        if (file == null || fileNumber != segment.number) {
            closeFile();
            file = disk.open(segment.name());
            fileNumber = segment.number;
        }
        return file;
    }

    /** Only for the writer, or once it has ended. */
    void closeFile() throws IOException {
        Disk.File open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }
}
