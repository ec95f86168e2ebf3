package dev.weft.thread.lifecycle;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.spi.Attempts;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.lifecycle.LifecycleMessages.Counted;
import dev.weft.thread.lifecycle.LifecycleMessages.Join;
import dev.weft.thread.lifecycle.LifecycleMessages.Joined;
import dev.weft.thread.lifecycle.LifecycleMessages.Unjoin;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Reply;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads that begin on this member: admits and starts them, and tells others how they ended. */
public final class Origin {
    /** The name of the runtime's own threads. */
    public static final String INTERNAL_NAME = "weft-chore";

    public final StartQueue waiting;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final ResidentObjects residents;
    private final Meters meters;
    private final JoinResults results;
    private final EndReports reports;
    private final EndedThreads endedThreads = new EndedThreads();
    /** Those of this process's earlier incarnations, the newest first. */
    private final Map<Long, EndedThreads> endedEarlier = new LinkedHashMap<>();

    private final List<ThreadSegment> ordinary = new ArrayList<>();
    private @Nullable Function<Outcome, byte[]> encoder;
    private long lastNumber;
    private int notBegun;
    private final InFlight inFlight;
    private final Admission admission;
    private final long joinedNanos;

    public Origin(LocalMember local, ThreadSegments segments, ResidentObjects residents, Meters meters) {
        this.local = local;
        this.segments = segments;
        this.residents = residents;
        this.meters = meters;
        this.results = new JoinResults(local);
        this.reports = new EndReports(local);
        this.waiting = new StartQueue(local.loop, this::hasRoom);
        this.joinedNanos = local.loop.nanoTime();
        this.inFlight = new InFlight(local, this::sawFault);
        this.admission = new Admission(inFlight, joinedNanos);
    }

    public void register(Inbox inbox) {
        inbox.on(Join.TAG, (from, in) -> join(from, Join.read(in)));
        inbox.on(Unjoin.TAG, (from, in) -> unjoin(from, Unjoin.read(in)));
        inbox.on(Counted.TAG, (from, in) -> inFlight.counted(from, Counted.read(in)));
    }

    /**
     * Makes the calling Java thread a logical thread. It may be one already: some pools wipe thread-locals between
     * tasks.
     */
    public ThreadSegment attach() {
        Thread thread = Thread.currentThread();
        ThreadSegment known = ThreadSegments.of(thread);
        if (known != null && known.isOn(local) && known.death() == null) {
            return known;
        }
        ThreadSegment segment = create(true, thread.getName());
        segment.attachThread(thread);
        ordinary.add(segment);
        return segment;
    }

    /** Overload is met here, where a thread starts, and never in mid-chain. */
    public boolean admits() {
        return waiting.isEmpty() && hasRoom();
    }

    boolean hasRoom() {
        long now = local.loop.heldNanos();
        inFlight.refresh(now);
        return admission.admits(now) && notBegun < Limits.BACKLOG && inFlight.live() < Limits.LIVE_THREADS;
    }

    /** Whether a start that is not admitted must not wait either. */
    public boolean refuses() {
        long now = local.loop.heldNanos();
        return admission.refuses(now, waiting.size(), waiting.waitedNanos(now));
    }

    private void sawFault(long now) {
        admission.sawFault(now);
    }

    /** If the starter asked before this member had joined, the thread's first call counts that wait as its own. */
    public Lifetime start(
            @Nullable String name, Callable<?> task, Function<Outcome, byte[]> outcomeEncoder, long askedNanos) {
        encoder = outcomeEncoder;
        admission.starting(local.loop.heldNanos());
        ThreadSegment started = spawn(create(false, name), task);
        started.waitedToJoin((int) (Math.max(0, joinedNanos - askedNanos) / Limits.MILLI));
        Lifetime lifetime = Objects.requireNonNull(started.lifetime());
        lifetime.setQueuedNanos(Math.min(lifetime.startNanos - askedNanos, lifetime.startNanos - joinedNanos));
        return lifetime;
    }

    /** See {@code Threads.startStandIn}. */
    public Lifetime startStandIn(
            ThreadSegment caller, String name, Callable<?> task, Function<Outcome, byte[]> outcomeEncoder) {
        caller.checkAlive();
        Lifetime lifetime = start(
                name, wasInterrupted(caller) ? Attempts.cancelled() : task, outcomeEncoder, local.loop.heldNanos());
        lifetime.markAuxiliary();
        Objects.requireNonNull(caller.lifetime()).setStandIn(segments.get(lifetime.thread()));
        return lifetime;
    }

    public static boolean isInternal(ThreadSegment segment) {
        return segment.lifetime() != null && INTERNAL_NAME.equals(segment.lifetime().name);
    }

    public static boolean wasInterrupted(ThreadSegment segment) {
        return segment.interrupts().anyRaised();
    }

    /** Starts a thread for work of the runtime's own that runs application code. It is never held back. */
    public ThreadSegment startInternal(Consumer<ThreadSegment> work) {
        return startInternal(INTERNAL_NAME, work);
    }

    public ThreadSegment startInternal(String name, Consumer<ThreadSegment> work) {
        ThreadSegment segment = create(false, name);
        ThreadSegment started = spawn(segment, () -> {
            try {
                work.accept(segment);
            } catch (OutOfMemoryError e) {
                OutOfMemory.inRuntime(e);
                throw e;
            }
            return null;
        });
        Objects.requireNonNull(started.lifetime()).markAuxiliary();
        return started;
    }

    private ThreadSegment spawn(ThreadSegment segment, Callable<?> task) {
        meters.started();
        inFlight.started();
        notBegun++;
        segments.newThread(segment, () -> run(segment, task)).start();
        return segment;
    }

    private ThreadSegment create(boolean isOrdinary, @Nullable String name) {
        ThreadSegment segment = segments.create(new ThreadId(local.self, ++lastNumber), new CallChain(1));
        segment.beginHere(new Lifetime(segment.id, isOrdinary, name, local.loop.heldNanos()));
        segments.heads.add(segment);
        if (lastNumber == 1) {
            reports.briefNewWitnesses();
        }
        return segment;
    }

    private void run(ThreadSegment segment, Callable<?> task) {
        Object value = null;
        Throwable thrown = null;
        try {
            begin(segment);
            try {
                value = task.call();
            } finally {
                if (segment.death() == null && segment.hasLeaseLapsed()) {
                    segment.await(() -> true); // others may have been told that it has failed
                }
            }
        } catch (Throwable e) {
            OutOfMemory.inApplication(e);
            thrown = e;
        }
        finish(segment, value, thrown);
    }

    private void begin(ThreadSegment segment) {
        try (var _ = local.loop.lock()) {
            notBegun--;
        }
        segment.checkAlive();
        segment.nameJavaThread();
    }

    private void finish(ThreadSegment segment, @Nullable Object value, @Nullable Throwable thrown) {
        try (var _ = local.loop.lock()) {
            inFlight.ended(segment.isDead());
            Lifetime lifetime = Objects.requireNonNull(segment.lifetime());
            lifetime.exit();
            segment.detachThread();
            if (segment.death() == null) {
                segments.remove(segment);
                residents.unpinAll(segment);
                end(lifetime, value, thrown);
            } else if (thrown instanceof ThreadFailedError) {
                end(lifetime, null, thrown);
            } else {
                failed(segment);
            }
        }
    }

    public void failed(ThreadSegment segment) {
        Lifetime lifetime = Objects.requireNonNull(segment.lifetime());
        if (!lifetime.isDone()) {
            String message = Objects.requireNonNull(segment.death()).describe(segment.id);
            end(lifetime, null, new ThreadFailedError(message));
        }
    }

    private void end(Lifetime lifetime, @Nullable Object value, @Nullable Throwable thrown) {
        if (lifetime.isDone()) {
            return;
        }
        lifetime.end(value, thrown);
        reports.ended(lifetime);
        lifetime.wakeJoiners(local.loop);
        if (thrown instanceof ThreadFailedError) {
            sawFault(local.loop.heldNanos());
        }
        meters.ended(lifetime);
        endedThreads.add(lifetime);
        lifetime.dismissStandIn();
        lifetime.takeJoiners().forEach(joiner -> answer(joiner, lifetime));
    }

    /** Takes over what this process's last incarnation remembers. */
    public void succeed(Origin last) {
        encoder = last.encoder;
        endedEarlier.put(last.local.self, last.endedThreads);
        long newer = last.endedThreads.count();
        for (Map.Entry<Long, EndedThreads> earlier : last.endedEarlier.entrySet()) {
            if (newer < EndedThreads.REMEMBERED && earlier.getValue().count() > 0) {
                endedEarlier.put(earlier.getKey(), earlier.getValue());
                newer += earlier.getValue().count();
            }
        }
    }

    /** Null if the thread is not remembered. */
    public @Nullable Lifetime find(ThreadId thread) {
        if (thread.origin() != local.self) {
            EndedThreads earlier = endedEarlier.get(thread.origin());
            return earlier == null ? null : earlier.find(thread);
        }
        ThreadSegment segment = segments.get(thread);
        if (segment == null) {
            return endedThreads.find(thread);
        }
        endIfOver(segment);
        return segment.lifetime();
    }

    private void join(long from, Join join) {
        Lifetime lifetime = find(join.thread());
        Lifetime.Joiner joiner = new Lifetime.Joiner(from, join.query(), join.wantsResult());
        if (join.probe()) {
            local.send(from, new Joined(join.query(), Reply.of(lifetime != null && !lifetime.isDone())));
        } else if (lifetime == null && join.thread().origin() != local.self) {
            local.send(from, new Joined(join.query(), Joins.lostWithOrigin(join.thread(), local.view())));
        } else if (lifetime == null) {
            local.send(from, new Joined(join.query(), Reply.of(Reply.Kind.REFUSED, forgotten(join.thread()))));
        } else if (lifetime.isDone()) {
            answer(joiner, lifetime);
        } else {
            lifetime.addJoiner(joiner);
        }
    }

    static String forgotten(ThreadId thread) {
        return "thread " + thread + " is unknown: it never ran, its origin has since seen over 100,000 threads end,"
                + " or no code asked for its ID";
    }

    private void unjoin(long from, Unjoin unjoin) {
        ThreadSegment segment = segments.get(unjoin.thread());
        if (segment != null && segment.lifetime() != null) {
            segment.lifetime().removeJoiner(from, unjoin.query());
        }
    }

    private void answer(Lifetime.Joiner joiner, Lifetime lifetime) {
        Function<Outcome, byte[]> encode = encoder;
        if (lifetime.thrown() instanceof ThreadFailedError failure) {
            local.send(
                    joiner.member(),
                    new Joined(joiner.query(), Reply.of(Reply.Kind.FAILED, "" + failure.getMessage())));
        } else if (encode == null || !joiner.wantsResult() || (lifetime.thrown() == null && lifetime.value() == null)) {
            local.send(joiner.member(), new Joined(joiner.query(), Reply.DONE));
        } else if (local.expelled() == null) {
            startInternal(segment -> {
                results.awaitRoom(segment, joiner.member());
                Reply reply = encode(encode, lifetime);
                try (var _ = local.loop.lock()) {
                    local.send(joiner.member(), new Joined(joiner.query(), reply));
                }
            });
        }
    }

    private static Reply encode(Function<Outcome, byte[]> encode, Lifetime lifetime) {
        try {
            return Reply.done(encode.apply(lifetime));
        } catch (Throwable e) {
            return Reply.of(Reply.Kind.REFUSED, "the result of thread " + lifetime.thread() + " cannot be sent: " + e);
        }
    }

    /** Nothing announces the end of an ordinary thread. */
    public void tick() {
        ordinary.removeIf(this::endIfOver);
        if (lastNumber > 0) {
            reports.briefNewWitnesses();
        }
    }

    private boolean endIfOver(ThreadSegment segment) {
        Lifetime lifetime = Objects.requireNonNull(segment.lifetime());
        if (lifetime.ordinary
                && segment.death() == null
                && segment.thread() != null
                && !segment.thread().isAlive()) {
            segments.remove(segment);
            residents.unpinAll(segment);
            end(lifetime, null, null);
        }
        return lifetime.isDone();
    }
}
