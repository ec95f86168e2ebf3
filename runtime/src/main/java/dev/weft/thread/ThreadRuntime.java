package dev.weft.thread;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.replication.Shards;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The thread runtime of one process, across its incarnations. */
public final class ThreadRuntime implements Threads {
    /** A dead thread that swallows its error outside all shared calls and monitors is stopped after this. */
    private static final long LAST_WORDS_NANOS = 5_000 * Limits.MILLI;

    /** A thread that has made this many runtime calls without parking may be recursing without end. */
    private static final int STEPS_BEFORE_PROBE = 256;

    private final Loop loop;
    private final Membership membership;
    private final ClassLoader loader;
    private final Application application;

    @SuppressWarnings("ThreadLocalUsage") // the simulation runs many runtimes in one JVM
    private final ThreadLocal<@Nullable Strand> strands = new ThreadLocal<>();

    /** Null between incarnations. */
    private @Nullable Site site;

    private final List<Thread> awaitingSite = new ArrayList<>();
    private String lastExpulsion = "this process has not joined the cluster";

    /**
     * Call under the loop lock, before the member joins.
     *
     * @param shards null on a client
     * @param loader the context class loader of logical threads
     * @param application makes the application's side, without using the runtime yet
     */
    public ThreadRuntime(
            Loop loop,
            Links links,
            Membership membership,
            @Nullable Shards shards,
            ClassLoader loader,
            Function<Threads, Application> application) {
        this.loop = loop;
        this.membership = membership;
        this.loader = loader;
        this.application = application.apply(this);
        links.handle(Links.Lane.THREADS, (from, in) -> onSite(site -> site.receive(from, Message.read(in), false)));
        links.handle(Links.Lane.URGENT, (from, in) -> onSite(site -> site.receive(from, Message.read(in), true)));
        membership.listen(new Membership.Listener() {
            @Override
            public void joined() {
                site = new Site(ThreadRuntime.this, loop, links, membership, shards);
                awaitingSite.forEach(LockSupport::unpark);
            }

            @Override
            public void viewChanged(View before, View now) {
                onSite(site -> site.viewChanged(before, now));
            }

            @Override
            public void leaseRegained() {
                onSite(Site::wakeStalled);
            }

            @Override
            public void expelled(String reason) {
                expel(reason);
            }
        });
        if (shards != null) {
            shards.listen(new ShardEvents());
        }
    }

    private final class ShardEvents implements Shards.Listener {
        @Override
        public void serving(int shard, byte @Nullable [] note) {
            onSite(site -> {
                site.loans.serving(shard, note);
                site.ledger.advanced(shard);
                site.wakeStalled();
            });
        }

        @Override
        public void saved(int shard) {
            if (site != null) {
                site.ledger.advanced(shard);

                site.saves.wakeCongested();
            }
        }

        @Override
        public byte[] handOver(int shard) {
            return Objects.requireNonNull(site).loans.handOver(shard);
        }
    }

    private void expel(String reason) {
        lastExpulsion = reason;
        onSite(site -> site.expel(reason));
        site = null;
    }

    /** Fails every thread, because the member is leaving. Under the lock. */
    public void close() {
        expel("this process has left the cluster");
    }

    private void onSite(Consumer<Site> action) {
        if (site != null) {
            action.accept(site);
        }
    }

    @Nullable
    Site site() {
        return site;
    }

    Application application() {
        return application;
    }

    Thread newThread(Strand strand, Runnable body) {
        Thread thread = loop.newThread(
                () -> {
                    strands.set(strand);
                    body.run();
                },
                strand);
        thread.setContextClassLoader(loader);
        return thread;
    }

    /** Whether no thread is inside a shared call or monitor here, so that leaving needs no barrier. Under the lock. */
    public boolean isIdle() {
        return site == null
                || site.strands.values().stream().noneMatch(strand -> strand.isInside() || strand.held != null);
    }

    /** Whether that member has a thread, or an object on loan: leaving now would fail the thread. Asks it. */
    public boolean isBusy(long member) {
        awaitViewOf(new ThreadId(member, 0));
        return awaitAnswer(withSite(site -> site.joins.askBusy(member)).reply()).yes();
    }

    /** The calling thread's strand. An ordinary thread that has left its failure behind gets a new one. */
    Strand strand() {
        Strand strand = strands.get();
        if (strand != null && (strand.death == null || !isReborn(strand, strand.death))) {
            if (++strand.steps > STEPS_BEFORE_PROBE) {
                Stacks.probe();
            }
            return strand;
        }
        long askedNanos = loop.nanoTime();
        Strand attached = withSite(site -> site.origin.attach());
        attached.waitedMillis = (int) ((loop.nanoTime() - askedNanos) / Limits.MILLI);
        strands.set(attached);
        return attached;
    }

    private boolean isReborn(Strand strand, Death death) {
        try (var _ = loop.lock()) {
            if (strand.life == null || !strand.life.ordinary || strand.isInside()) {
                return false;
            }
            if (death.kicked) {
                death.kicked = false;
                strand.clearInterrupt();
            }
            return true;
        }
    }

    /** Runs the action under the lock, waiting for the member to rejoin if it has to. */
    private <T> T withSite(Function<Site, T> action) {
        try (var _ = loop.lock()) {
            if (site != null) {
                return action.apply(site);
            }
        }
        Thread thread = Thread.currentThread();
        long deadline = loop.nanoTime() + Limits.REJOIN_NANOS;
        boolean interrupted = false;
        try (var _ = loop.lock()) {
            awaitingSite.add(thread);
            loop.schedule(Limits.REJOIN_NANOS, () -> LockSupport.unpark(thread));
        }
        try {
            while (true) {
                try (var _ = loop.lock()) {
                    if (site != null) {
                        return action.apply(site);
                    }
                    if (loop.nanoTime() - deadline >= 0) {
                        throw new ThreadFailedError("the cluster cannot be reached: " + lastExpulsion);
                    }
                }
                LockSupport.park(this);
                interrupted |= Thread.interrupted();
            }
        } finally {
            try (var _ = loop.lock()) {
                awaitingSite.remove(thread);
            }
            if (interrupted) {
                thread.interrupt();
            }
        }
    }

    Reply perform(Strand strand, Op op, Ref ref, byte[] payload) {
        try {
            return strand.site.calls.perform(strand, op, ref, payload);
        } finally {
            strand.resume();
        }
    }

    @Override
    public @Nullable Frame frame() {
        Strand strand = strands.get();
        return strand == null ? null : strand.frame;
    }

    @Override
    public byte[] call(Ref target, byte[] request) {
        Strand strand = strand();
        if (strand.depth >= Limits.CALL_DEPTH) {
            throw new StackOverflowError("over " + Limits.CALL_DEPTH + " nested calls on shared objects, at " + target);
        }
        strand.checkAlive();
        strand.site.saves.checkpoint(strand);
        strand.depth++;
        try {
            return perform(strand, Op.INVOKE, target, request).payload();
        } finally {
            strand.depth--;
        }
    }

    @Override
    public <T> T inside(Ref ref, Object body, Function<Frame, T> code) {
        Strand strand = strand();
        Site here = strand.site;
        Cell cell;
        try (var _ = loop.lock()) {
            strand.checkAlive();
            cell = here.cells.get(ref);
            if (cell == null || cell.discarded || cell.body != body) {
                throw new RefusedError("A lambda or inner object of " + ref + " ran after the object had moved or left"
                        + " the heap. Let such code call the object's methods through Weft.get instead.");
            }
            here.cells.use(cell);
        }
        try {
            return here.operations.inFrame(strand, cell, code);
        } finally {
            try (var _ = loop.lock()) {
                here.cells.leave(cell);
            }
            strand.resume();
        }
    }

    @Override
    public void enter(Ref ref) {
        Strand strand = strand();
        long holder = strand.footprint.holder(ref);
        if (holder != 0) {
            try (var _ = loop.lock()) {
                strand.checkAlive();
                strand.footprint.push(holder, ref.hash());
                return;
            }
        }
        Cell own = strand.innermost(ref);
        if (own != null) {
            strand.site.monitors.enter(strand, own);
            return;
        }
        try {
            perform(strand, Op.ENTER, ref, Reply.EMPTY);
        } catch (ThreadFailedError e) {
            try (var _ = loop.lock()) {
                strand.popHold(ref); // it may have died with the monitor, waiting to go on; no exit will follow
            }
            throw e;
        }
    }

    @Override
    public void exit(Ref ref) {
        Strand strand = Objects.requireNonNull(strands.get());
        if (strand.death != null || strand.footprint.holdsTwice(ref)) {
            try (var _ = loop.lock()) {
                strand.popHold(ref);
                strand.checkAlive();
                return;
            }
        }
        requireHold(strand, ref);
        Cell own = strand.innermost(ref);
        if (own != null) {
            try {
                strand.site.monitors.exit(strand, own);
            } finally {
                strand.resume();
            }
            return;
        }
        try {
            perform(strand, Op.EXIT, ref, Reply.EMPTY);
        } finally {
            try (var _ = loop.lock()) {
                strand.popHold(ref);
            }
        }
    }

    @Override
    public void await(Ref ref, long nanos) throws InterruptedException {
        if (perform(
                        requireHold(strand(), ref),
                        Op.WAIT,
                        ref,
                        new Out(10).varint(nanos).toBytes())
                .yes()) {
            throw new InterruptedException();
        }
    }

    @Override
    public void signal(Ref ref, boolean all) {
        perform(requireHold(strand(), ref), all ? Op.NOTIFY_ALL : Op.NOTIFY, ref, Reply.EMPTY);
    }

    @Override
    public boolean holds(Ref ref) {
        Strand strand = strands.get();
        return strand != null && strand.footprint.holder(ref) != 0;
    }

    @Override
    public long fencingToken(Ref ref) {
        expose();
        return perform(requireHold(strand(), ref), Op.TOKEN, ref, Reply.EMPTY).number();
    }

    private static Strand requireHold(Strand strand, Ref ref) {
        if (strand.footprint.holder(ref) == 0) {
            throw new IllegalMonitorStateException("current thread is not owner");
        }
        return strand;
    }

    @Override
    public void checkpoint() {
        Strand strand = strands.get();
        if (strand != null && strand.death == null) {
            try {
                strand.site.saves.checkpoint(strand);
                strand.resume();
            } catch (ThreadFailedError e) {
                Objects.requireNonNull(strand.death).thrown = false; // let it unlock; its next poll or call throws
            }
        }
    }

    @Override
    public void pin(int change) {
        Strand strand = strands.get();
        if (strand != null) {
            try (var _ = loop.lock()) {
                strand.pins += change;
                if (strand.pins <= 0) {
                    strand.unpinAll();
                }
            }
        }
    }

    @Override
    public void poll() {
        Strand strand = strands.get();
        if (strand != null) {
            Death death = strand.death;
            if (death == null) {
                if (strand.frame != null || strand.footprint.size() > 0) {
                    strand.await(() -> true);
                }
            } else if (mustStop(strand, death)) {
                throw strand.failure(death);
            }
        }
        if (loop.sliceUsed()) {
            Thread.yield();
        }
    }

    private boolean mustStop(Strand strand, Death death) {
        if (strand.isInside()) {
            return !death.thrown || skipsHandlers(death);
        }
        return strand.life != null
                && !strand.life.ordinary
                && (!death.thrown || loop.nanoTime() - death.atNanos > LAST_WORDS_NANOS);
    }

    @Override
    public void pollInHandler() {
        Strand strand = strands.get();
        Death death = strand == null ? null : strand.death;
        if (strand != null && death != null && strand.isInside() && skipsHandlers(death)) {
            throw strand.failure(death);
        }
    }

    private boolean skipsHandlers(Death death) {
        return death.skipHandlers || loop.nanoTime() - death.atNanos > Limits.GRACE_NANOS;
    }

    @Override
    public void expose() {
        Frame frame = frame();
        if (frame == null || frame.exposed) {
            return;
        }
        Strand strand = frame.strand;
        try (var _ = loop.lock()) {
            frame.cell.exposed = true;
            frame.strand.label();
        }
        // A dead thread's handlers may still speak, but not of what could be lost.
        if (strand.death == null || !strand.site.causality.hasNothingOpen(strand, frame.cell)) {
            strand.await(() -> true);
        }
        frame.exposed = true;
    }

    @Override
    public boolean exists(Ref ref) {
        return perform(strand(), Op.EXISTS, ref, Reply.EMPTY).yes();
    }

    @Override
    public boolean delete(Ref ref) {
        return perform(strand(), Op.DELETE, ref, Reply.EMPTY).yes();
    }

    @Override
    public List<Ref> refs(String type) {
        Strand strand = strand();
        List<Ref> refs = new ArrayList<>();
        for (int shard = 0; shard == 0 || shard < shardCount(); ) {
            Reply reply = perform(strand, Op.LIST, Ref.of(type, Integer.toString(shard)), Reply.EMPTY);
            if (reply.kind() == Reply.Kind.DONE) {
                for (In in = new In(reply.payload()); in.remaining() > 0; ) {
                    refs.add(Ref.read(in));
                }
                shard++;
            }
        }
        return refs;
    }

    private int shardCount() {
        try (var _ = loop.lock()) {
            return membership.view().shards().count();
        }
    }

    @Override
    public ThreadId current() {
        return strand().id;
    }

    @Override
    public Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        beforeActingOnAnother();
        long deadline = loop.nanoTime() + Limits.START_WAIT_NANOS;
        while (true) {
            Optional<Life> started = withSite(site ->
                    site.origin.admits() ? Optional.of(site.origin.start(name, task, encoder)) : Optional.empty());
            if (started.isPresent()) {
                return started.get();
            }
            if (loop.nanoTime() - deadline > 0) {
                throw new RefusedError(
                        "Weft.start found no room for 30 s: the cluster is overloaded, or this process has "
                                + Limits.LIVE_THREADS + " live threads, which is the limit. Start fewer at a time.");
            }
            try {
                strand().pause(Limits.MILLI);
            } catch (ThreadFailedError e) {
                beforeActingOnAnother();
            }
        }
    }

    /** A dead thread has no effect on others, and a live one lets nothing unsaved escape to them. */
    private void beforeActingOnAnother() {
        if (strands.get() != null) {
            strand().checkAlive();
            expose();
        }
    }

    @Override
    public void interrupt(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        awaitAnswer(withSite(site -> site.interrupts.send(thread)));
    }

    @Override
    public boolean isAlive(ThreadId thread) {
        beforeActingOnAnother();
        awaitViewOf(thread);
        return awaitAnswer(withSite(site -> site.joins.ask(thread, true)).reply())
                .yes();
    }

    /**
     * An ID can come from outside, ahead of the view that has its origin, which would pass for evicted. A member that
     * still has its lease after this long has seen every such view, so then the origin never was.
     */
    private void awaitViewOf(ThreadId thread) {
        if (withSite(here -> here.view().epoch() < thread.origin())) {
            Strand strand = strand();
            long deadline = loop.nanoTime() + Limits.PATIENCE_NANOS;
            strand.await(() -> {
                strand.site.stall(strand);
                return strand.site.view().epoch() >= thread.origin() || loop.nanoTime() - deadline > 0;
            });
        }
    }

    private static <T> T awaitAnswer(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw new ThreadFailedError(
                    "" + Objects.requireNonNull(e.getCause()).getMessage());
        }
    }

    @Override
    public Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException {
        beforeActingOnAnother();
        awaitViewOf(thread);
        Site here = withSite(site -> site);
        Joins.Query query = null;
        try {
            Life local;
            try (var _ = loop.lock()) {
                local = thread.origin() == here.self ? here.origin.find(thread) : null;
                query = local == null ? here.joins.ask(thread, false) : null;
            }
            if (query == null) {
                Objects.requireNonNull(local).await(nanos);
                return local;
            }
            return outcome(
                    thread,
                    nanos == Long.MAX_VALUE
                            ? query.reply().get()
                            : query.reply().get(nanos, TimeUnit.NANOSECONDS));
        } catch (ExecutionException e) {
            throw new ThreadFailedError(
                    "" + Objects.requireNonNull(e.getCause()).getMessage());
        } catch (InterruptedException e) {
            poll(); // a dead thread is woken by an interrupt
            throw e;
        } finally {
            if (query != null) {
                try (var _ = loop.lock()) {
                    here.joins.cancel(query);
                }
            }
        }
    }

    private static Outcome outcome(ThreadId thread, Reply reply) {
        return switch (reply.kind()) {
            case DONE -> Life.ended(thread, null, null, reply.payload().length == 0 ? null : reply.payload());
            case FAILED -> Life.ended(thread, null, new ThreadFailedError(reply.text()), null);
            case REFUSED, MOVED -> throw new RefusedError(reply.text());
        };
    }
}
