package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.spi.Attempts;
import dev.weft.thread.Message.Join;
import dev.weft.thread.Message.Joined;
import dev.weft.thread.Message.Unjoin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads that begin on this member: admits and starts them, and tells others how they ended. */
final class Origin {
    /** The name of the runtime's own threads. */
    static final String CHORE = "weft-chore";

    final StartQueue waiting;

    private final Site site;
    private final Strands strands;
    private final Cells cells;
    private final Meters meters;
    private final Obituaries obituaries = new Obituaries();
    private final List<Strand> ordinary = new ArrayList<>();
    private @Nullable Function<Outcome, byte[]> encoder;
    private long lastNumber;
    private int live;
    private int notBegun;
    private final Admission admission;
    private final long joinedNanos;

    Origin(Site site, Strands strands, Cells cells, Meters meters) {
        this.site = site;
        this.strands = strands;
        this.cells = cells;
        this.meters = meters;
        this.waiting = new StartQueue(site.loop, this::hasRoom);
        this.joinedNanos = site.loop.nanoTime();
        this.admission = new Admission(joinedNanos);
    }

    /** Makes the calling Java thread a logical thread. It may be one already: some pools wipe thread-locals between tasks. */
    Strand attach() {
        Thread thread = Thread.currentThread();
        Strand known = Strands.of(thread);
        if (known != null && known.site == site && known.death == null) {
            return known;
        }
        Strand strand = create(true, thread.getName());
        strand.attachThread(thread);
        ordinary.add(strand);
        return strand;
    }

    /** Overload is met here, where a thread starts, and never in mid-chain. */
    boolean admits() {
        return waiting.isEmpty() && hasRoom();
    }

    boolean hasRoom() {
        return admission.admits(site.loop.heldNanos(), live) && notBegun < Limits.BACKLOG && live < Limits.LIVE_THREADS;
    }

    void queued(long millis) {
        admission.queued(site.loop.nanoTime(), millis);
    }

    /** If the starter asked before this member had joined, the thread's first call counts that wait as its own. */
    Life start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> outcomeEncoder, long askedNanos) {
        encoder = outcomeEncoder;
        admission.started();
        Strand started = spawn(name, strand -> task);
        started.calls.waitedToJoin((int) (Math.max(0, joinedNanos - askedNanos) / Limits.MILLI));
        return Objects.requireNonNull(started.life);
    }

    /** See {@link Threads#startStandIn}. */
    Life startStandIn(Strand caller, String name, Callable<?> task, Function<Outcome, byte[]> outcomeEncoder) {
        caller.checkAlive();
        Life life = start(name, wasInterrupted(caller) ? Attempts.cancelled() : task, outcomeEncoder, joinedNanos);
        Objects.requireNonNull(caller.life).setStandIn(strands.get(life.thread()));
        return life;
    }

    static boolean wasInterrupted(Strand strand) {
        return strand.interrupts.anyRaised();
    }

    /** Starts a thread for work of the runtime's own that runs application code. It is never held back. */
    Strand chore(Consumer<Strand> work) {
        return chore(CHORE, work);
    }

    Strand chore(String name, Consumer<Strand> work) {
        return spawn(name, strand -> () -> {
            try {
                work.accept(strand);
            } catch (OutOfMemoryError e) {
                OutOfMemory.inRuntime(e);
                throw e;
            }
            return null;
        });
    }

    private Strand spawn(@Nullable String name, Function<Strand, Callable<?>> task) {
        Strand strand = create(false, name);
        meters.started();
        live++;
        notBegun++;
        strands.newThread(strand, () -> run(strand, task.apply(strand))).start();
        return strand;
    }

    private Strand create(boolean isOrdinary, @Nullable String name) {
        Strand strand = strands.create(new ThreadId(site.self, ++lastNumber), new Footprint(1));
        strand.beginHere(new Life(strand.id, isOrdinary, name, site.loop.heldNanos()));

        return strand;
    }

    private void run(Strand strand, Callable<?> task) {
        Object value = null;
        Throwable thrown = null;
        try {
            begin(strand);
            try {
                value = task.call();
            } finally {
                if (strand.death == null && strand.inherit()) {
                    strand.resume(); // it fails if its interrupter's writes are lost
                }
            }
        } catch (Throwable e) {
            OutOfMemory.inApplication(e);
            thrown = e;
        }
        finish(strand, value, thrown);
    }

    private void begin(Strand strand) {
        try (var _ = site.loop.lock()) {
            notBegun--;
        }
        strand.checkAlive();
        strand.label();
    }

    private void finish(Strand strand, @Nullable Object value, @Nullable Throwable thrown) {
        try (var _ = site.loop.lock()) {
            live--;
            Life life = Objects.requireNonNull(strand.life);
            life.exit();
            strand.detachThread();
            if (strand.death == null) {
                strands.remove(strand);
                cells.unpinAll(strand);
                end(life, value, thrown);
            } else if (thrown instanceof ThreadFailedError) {
                end(life, null, thrown);
            } else {
                failed(strand);
            }
        }
    }

    void failed(Strand strand) {
        Life life = Objects.requireNonNull(strand.life);
        if (!life.isDone()) {
            end(life, null, new ThreadFailedError(strand.describe(Objects.requireNonNull(strand.death))));
        }
    }

    private void end(Life life, @Nullable Object value, @Nullable Throwable thrown) {
        if (life.isDone()) {
            return;
        }
        life.end(value, thrown);
        life.wakeJoiners(site.loop);
        if (thrown instanceof ThreadFailedError) {
            admission.failed(site.loop.heldNanos());
        } else if (!life.ordinary) {
            admission.ended(site.loop.heldNanos());
        }
        meters.ended(life);
        obituaries.add(life);
        life.dismissStandIn();
        life.takeJoiners().forEach(joiner -> answer(joiner, life));
    }

    /** Null if the thread is not remembered. */
    @Nullable
    Life find(ThreadId thread) {
        Strand strand = strands.get(thread);
        if (strand == null) {
            return obituaries.find(thread);
        }
        endIfOver(strand);
        return strand.life;
    }

    void join(long from, Join join) {
        Life life = find(join.thread());
        Life.Joiner joiner = new Life.Joiner(from, join.query(), join.wantsResult());
        if (join.probe()) {
            site.send(from, new Joined(join.query(), Reply.of(life != null && !life.isDone())));
        } else if (life == null) {
            site.send(from, new Joined(join.query(), Reply.of(Reply.Kind.REFUSED, forgotten(join.thread()))));
        } else if (life.isDone()) {
            answer(joiner, life);
        } else {
            life.addJoiner(joiner);
        }
    }

    static String forgotten(ThreadId thread) {
        return "thread " + thread + " is unknown: it never ran, or its origin has since seen over 100,000 threads end";
    }

    void unjoin(long from, Unjoin unjoin) {
        Strand strand = strands.get(unjoin.thread());
        if (strand != null && strand.life != null) {
            strand.life.removeJoiner(from, unjoin.query());
        }
    }

    private void answer(Life.Joiner joiner, Life life) {
        Function<Outcome, byte[]> encode = encoder;
        if (life.thrown() instanceof ThreadFailedError failure) {
            site.send(
                    joiner.member(),
                    new Joined(joiner.query(), Reply.of(Reply.Kind.FAILED, "" + failure.getMessage())));
        } else if (encode == null || !joiner.wantsResult() || (life.thrown() == null && life.value() == null)) {
            site.send(joiner.member(), new Joined(joiner.query(), Reply.DONE));
        } else if (site.expelled() == null) {
            chore(strand -> {
                Reply reply = encode(encode, life);
                try (var _ = site.loop.lock()) {
                    site.send(joiner.member(), new Joined(joiner.query(), reply));
                }
            });
        }
    }

    private static Reply encode(Function<Outcome, byte[]> encode, Life life) {
        try {
            return Reply.done(encode.apply(life));
        } catch (RuntimeException | Error e) {
            return Reply.of(Reply.Kind.REFUSED, "the result of thread " + life.thread() + " cannot be sent: " + e);
        }
    }

    /** Nothing announces the end of an ordinary thread. */
    void tick() {
        ordinary.removeIf(this::endIfOver);
    }

    private boolean endIfOver(Strand strand) {
        Life life = Objects.requireNonNull(strand.life);
        if (life.ordinary && strand.death == null && strand.thread != null && !strand.thread.isAlive()) {
            strands.remove(strand);
            cells.unpinAll(strand);
            end(life, null, null);
        }
        return life.isDone();
    }
}
