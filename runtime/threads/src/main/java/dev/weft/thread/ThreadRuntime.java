package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.inspect.Witness;
import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.replication.Shards;
import dev.weft.spi.TimerClock;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.StateUpgrader;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.base.MonitorNames;
import dev.weft.thread.call.BodyMaker;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.RemoteHold;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread runtime of one process, across its incarnations. Each method finds the calling Java thread's segment, and
 * hands the work to a part of that segment's own incarnation.
 */
public final class ThreadRuntime implements Threads {
    /** A chain that stays on one node never parks, so it yields this often to move its frames off the carrier. */
    private static final int CALLS_BEFORE_YIELD = 64;

    private final Loop loop;
    private final Membership membership;

    private final CurrentSegment segments;
    private final CurrentIncarnation current;
    private final OtherThreads others;
    private final TimerClock timerClock = new TimerClock();
    private StateUpgrader upgrader = StateUpgrader.NONE;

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
            MonitorNames monitorNames,
            ClassLoader loader,
            Function<Threads, Application> application) {

        this.loop = loop;
        this.membership = membership;
        this.current = new CurrentIncarnation(loop);
        this.segments = new CurrentSegment(loop, current, loader);

        this.others = new OtherThreads(this, current, loop);
        Application app = application.apply(this);
        links.handle(Links.Lane.THREADS, this::receive);
        links.handle(Links.Lane.URGENT, this::receive);
        membership.listen(new Membership.Listener() {
            @Override
            public void joined() {
                LocalMember local = new LocalMember(loop, links, membership, shards, monitorNames);
                current.begin(new Wiring(local, app, upgrader, timerClock, segments::newThread));
            }

            @Override
            public void viewChanged(View before, View now) {
                current.ifPresent(wiring -> wiring.viewChanged(before, now));
            }

            @Override
            public void noticed() {
                current.ifPresent(Wiring::fencesNoticed);
            }

            @Override
            public void leaseRegained() {
                current.ifPresent(Wiring::leaseRegained);
            }

            @Override
            public void expelled(String reason) {
                current.end(reason);
            }
        });
        if (shards != null) {
            shards.listen(new ShardEvents());
        }
    }

    /** Has this node migrate the states of earlier releases. Call under the loop lock, before it joins. */
    public void migrateWith(StateUpgrader states) {
        upgrader = states;
    }

    private void receive(long from, In message) {
        Wiring wiring = current.get();
        if (wiring != null) {
            wiring.receive(from, Message.read(message));
        }
    }

    private final class ShardEvents implements Shards.Listener {
        @Override
        public void serving(int shard, byte @Nullable [] note) {
            current.ifPresent(wiring -> wiring.serving(shard, note));
        }

        @Override
        public void saved(int shard) {
            Wiring wiring = current.get();
            if (wiring != null) {
                wiring.saved(shard);
            }
        }

        @Override
        public byte[] handOver(int shard) {
            return Objects.requireNonNull(current.get()).handOver(shard);
        }
    }

    /** What lets this process's threads come to their end. */
    public Closing closing() {
        return new Closing(loop, current);
    }

    /** Fails every thread, because the member is leaving. Under the lock. */
    public void close() {
        current.close();
    }

    @Nullable
    Wiring wiring() {
        return current.get();
    }

    /** Whether no thread is inside a shared call or monitor here, or awaits its fence, so that leaving needs no barrier. Under the lock. */
    public boolean isIdle() {
        Wiring wiring = current.get();
        return wiring == null
                || wiring.segments().stream()
                        .noneMatch(segment ->
                                segment.isInside() || segment.monitors.held() != null || segment.death() != null);
    }

    /** Whether that member has a thread, or an object on loan: leaving now would fail the thread. Asks it. */
    public boolean isBusy(long member) {
        return others.isBusy(member);
    }

    /** Has that member fail its threads, and returns whether it is still busy. One that has a stuck thread is not. */
    public boolean failThreadsOn(long member) {
        return others.isBusy(member, true);
    }

    /** What a unit test may do to a runtime that is alone in its cluster. */
    public TestControls controls() {
        return new TestControls(this, current, timerClock);
    }

    /** Answers the questions of tools, while this process is a member. */
    public Witness witness() {
        return (query, answer) -> {
            current.ifPresent(wiring -> wiring.answer(query, answer));
            return current.get() != null;
        };
    }

    /** Whether the calling Java thread is a logical thread already. */
    boolean isAttached() {
        return segments.get() != null;
    }

    ThreadSegment segment() {
        return segments.require();
    }

    private static Reply perform(ThreadSegment segment, Op op, Ref ref, byte[] payload) {
        return CallParts.of(segment).calls().perform(segment, op, ref, payload);
    }

    private Reply useMonitor(Op op, Ref ref, byte[] payload) {
        ThreadSegment segment = segment();
        return CallParts.of(segment).blocks().use(segment, op, ref, payload);
    }

    @Override
    public @Nullable Frame frame() {
        ThreadSegment segment = segments.get();
        return segment == null ? null : segment.frame();
    }

    @Override
    public boolean isOutside() {
        ThreadSegment segment = segments.get();
        return segment == null
                || (segment.lifetime() != null && segment.loadingHere() == null && segment.snapshots() == 0);
    }

    @Override
    public byte[] call(Ref target, byte[] request) {
        ThreadSegment segment = prepareCall(target);
        segment.stack.enterCall();
        try {
            return CallParts.of(segment).taskCalls().call(segment, target, request);
        } finally {
            RemoteHold.called(segment);
            segment.stack.leaveCall();
        }
    }

    private ThreadSegment prepareCall(Ref target) {
        ThreadSegment segment = segment();
        if (segment.stack.depth() >= Limits.CALL_DEPTH) {
            throw new StackOverflowError("over " + Limits.CALL_DEPTH + " nested calls on shared objects, at " + target);
        }
        segment.checkAlive();
        BodyMaker.calling(segment);
        if (segment.stack.depth() % CALLS_BEFORE_YIELD == CALLS_BEFORE_YIELD - 1) {
            Thread.yield();
        }
        return segment;
    }

    @Override
    public @Nullable Frame visit(Ref ref, Object body) {
        TaskGroup.refuseIfUndone(ref);
        ThreadSegment segment = segment();
        return CallParts.of(segment).taskFrames().begin(segment, ref, body);
    }

    @Override
    public void leave(Frame visit) {
        CallParts.of(visit.segment).taskFrames().end(visit);
    }

    @Override
    public List<TaskGroup> groupsForTask(boolean joinsConstructor) {
        if (ClassInits.isRunning(Thread.currentThread())) {
            return List.of(); // what a class starts for itself belongs to no hold that happened to load it
        }
        ThreadSegment segment = segments.get();
        return segment == null
                ? TaskGroup.forNewTask(null, joinsConstructor)
                : CallParts.of(segment).taskCalls().groupsForTask(segment, joinsConstructor);
    }

    @Override
    public void enter(Ref ref) {
        ThreadSegment segment = segment();
        CallParts.of(segment).blocks().enter(segment, ref);
    }

    @Override
    public void exit(Ref ref) {
        ThreadSegment segment = Objects.requireNonNull(segments.get());
        try {
            CallParts.of(segment).blocks().exit(segment, ref);
        } finally {
            if (segment.death() != null) {
                CallParts.of(segment).fencing().leftBlock(segment, ref);
            }
        }
    }

    @Override
    public void await(Ref ref, long nanos) throws InterruptedException {
        if (useMonitor(Op.WAIT, ref, new Out(10).varint(nanos).toBytes()).yes()) {
            throw new InterruptedException();
        }
    }

    @Override
    public void signal(Ref ref, boolean all) {
        ThreadSegment segment = segment();
        CallParts.of(segment).blocks().signal(segment, ref, all);
    }

    @Override
    public boolean holds(Ref ref) {
        ThreadSegment segment = segments.get();
        return segment != null && segment.holdingMember(ref) != 0;
    }

    @Override
    public long fencingToken(Ref ref) {
        expose();
        return useMonitor(Op.TOKEN, ref, Reply.EMPTY).number();
    }

    @Override
    public void locking() {
        Frame frame = frame();
        if (frame != null) {
            frame.segment.checkStack();
            if (frame.resident.mayHaveOldLocks()) {
                CallParts.of(frame.segment).fencing().awaitOldLocks(frame);
            }
            frame.locksPrivately();
        }
    }

    @Override
    public void checkpoint() {
        ThreadSegment segment = segments.get();
        if (segment != null && segment.frame() != null) {
            segment.frame().endPrivateWait();
            Snapshots.notePrivateLock(segment.frame());
        }
        // An initialiser's locks guard none of the call's changes, and its save would wait for threads that wait for
        // the class.
        if (segment != null && segment.death() == null && !ClassInits.isRunning(Thread.currentThread())) {
            try {
                CallParts.of(segment).unlocked().checkpoint(segment);
                segment.resume();
            } catch (ThreadFailedError e) {
                Objects.requireNonNull(segment.death()).postponeError(); // let it unlock; its next poll or call throws
            }
        }
    }

    @Override
    public void pin(int change) {
        ThreadSegment segment = segments.get();
        if (segment == null) {
            return;
        }
        CallParts parts = CallParts.of(segment);
        Frame frame = segment.frame();
        try (var _ = loop.lock()) {
            segment.ownLocks().count(change);
            if (segment.locks().held() <= 0) {
                parts.residents().unpinAll(segment);
            }
            if (change <= 0 || frame == null || parts.fencing().mayLockIn(segment, frame.resident.ref)) {
                return;
            }
        }
        segment.await(() -> parts.fencing().mayLockIn(segment, frame.resident.ref));
    }

    @Override
    public void poll() {
        segments.poll();
        takeBaselineIfDue();
    }

    @Override
    public void pollWithoutStopping() {
        ThreadPolls.pollWithoutStopping();
        takeBaselineIfDue();
    }

    private void takeBaselineIfDue() {
        Frame frame = frame();
        if (frame != null) {
            frame.takeBaselineIfDue();
        }
    }

    @Override
    public void pollInHandler() {
        segments.pollInHandler();
    }

    @Override
    public void expose() {
        ThreadSegment segment = segments.get();
        ResidentObject loading = segment == null ? null : segment.loadingHere();
        if (loading != null && !loading.isExposed()) {
            try (var _ = loop.lock()) {
                loading.markExposed(); // an initialiser runs in no frame, and may give a part a way to the outside
            }
        }
        Frame frame = segment == null ? null : segment.frame();
        if (frame != null && !frame.isExposed()) {
            CallParts.of(frame.segment).causality().expose(frame);
        }
    }

    @Override
    public <T extends @Nullable Object> T aside(Supplier<T> observer) {
        return segments.aside(observer);
    }

    @Override
    public byte[] callExisting(Ref target, byte[] request) {
        return perform(segment(), Op.INVOKE_EXISTING, target, request).payload();
    }

    @Override
    public long timerMillis() {
        return timerClock.nowMillis();
    }

    @Override
    public void keepWakeUp(WakeUpKey key) {
        ThreadSegment segment = segment();
        CallParts.of(segment).wakeUps().change(segment, Op.KEEP_WAKE_UPS, List.of(key));
    }

    @Override
    public Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return others.startStandIn(name, task, encoder);
    }

    @Override
    public boolean exists(Ref ref) {
        return perform(segment(), Op.EXISTS, ref, Reply.EMPTY).yes();
    }

    @Override
    public boolean delete(Ref ref) {
        return perform(segment(), Op.DELETE, ref, Reply.EMPTY).yes();
    }

    @Override
    public List<Ref> refs(String type) {
        ThreadSegment segment = segment();
        List<Ref> refs = new ArrayList<>();
        for (int shard = 0; shard == 0 || shard < shardCount(); ) {
            Reply reply = perform(segment, Op.LIST, Ref.of(type, Integer.toString(shard)), Reply.EMPTY);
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
        return segment().id;
    }

    @Override
    public Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        return others.start(name, task, encoder);
    }

    @Override
    public void interrupt(ThreadId thread) {
        others.interrupt(thread);
    }

    @Override
    public boolean isAlive(ThreadId thread) {
        return others.isAlive(thread);
    }

    @Override
    public Outcome join(ThreadId thread, long nanos) throws InterruptedException, TimeoutException {
        return others.join(thread, nanos);
    }
}
