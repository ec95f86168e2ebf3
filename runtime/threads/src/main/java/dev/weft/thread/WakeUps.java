package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerClock;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Calls;
import dev.weft.thread.call.WakeUpOps;
import dev.weft.thread.jvm.HeapUse;
import dev.weft.thread.lifecycle.Joins;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.submission.Submissions;
import dev.weft.timers.TimerHost;
import dev.weft.timers.TimerScheduler;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the {@link TimerScheduler} to one incarnation: it starts the threads that fire timers, and reads and writes
 * the stored keys that say which objects have a timer due.
 */
final class WakeUps implements TimerHost {
    final TimerScheduler scheduler;

    private final LocalMember local;
    private final Application app;
    private final Origin origin;
    private final Joins joins;
    private final Submissions submissions;
    private final Calls calls;
    private final ResidentObjects residents;

    WakeUps(
            LocalMember local,
            Application app,
            Origin origin,
            Joins joins,
            Submissions submissions,
            Calls calls,
            ResidentObjects residents,
            TimerClock clock) {
        this.residents = residents;
        this.local = local;
        this.app = app;
        this.origin = origin;
        this.joins = joins;
        this.submissions = submissions;
        this.calls = calls;
        this.scheduler = new TimerScheduler(local.loop, clock::nowMillis, this);
    }

    void serving(int shard) {
        scheduler.serving(shard, local.shards().read(shard, WakeUpKey.FLAG) != null);
    }

    @Override
    public List<Ref> keys(int shard, int part, int parts) {
        return local.shards().refs(shard, WakeUpKey.FLAG.bytes(), part, parts);
    }

    /** Writes or deletes keys that are all of one shard, on its primary. */
    void change(ThreadSegment segment, Op op, List<WakeUpKey> keys) {
        Out payload = new Out();
        keys.forEach(key -> key.toRef().write(payload));
        int shard;
        try (var _ = local.loop.lock()) {
            shard = keys.getFirst().object().shard(local.view().shards().count());
        }
        Ref target = Ref.of("", Integer.toString(shard));
        long deadline = local.loop.nanoTime() + Limits.FAULT_TIMEOUT_NANOS;
        // This node answers so while it serves the shard but takes no writes.
        while (calls.perform(segment, op, target, payload.toBytes()).kind() == Reply.Kind.MOVED) {
            if (local.loop.nanoTime() - deadline > 0) {
                try (var _ = local.loop.lock()) {
                    segment.kill(
                            "a timer of " + keys.getFirst().object() + " cannot be saved: too few copies take writes");
                }
            }
            segment.pause(Limits.MILLI);
        }
    }

    @Override
    public boolean serves(int shard) {
        return local.serves(shard);
    }

    @Override
    public boolean isRestoring() {
        return local.view().restoration().isUnderWay();
    }

    @Override
    public int savedBytes(int shard, Ref object) {
        return local.shards().length(shard, object);
    }

    @Override
    public boolean isLoaded(Ref object) {
        ResidentObject resident = residents.get(object);
        return resident != null && resident.body() != null && resident.maker() == null;
    }

    @Override
    public int heapBytes(Ref object, int most) {
        ResidentObject resident = Objects.requireNonNull(residents.get(object));
        return app.lifecycle().heapBytes(Objects.requireNonNull(resident.body()), most) + resident.stateLength();
    }

    @Override
    public boolean hasRoomFor(long bytes) {
        return HeapUse.hasRoomFor(bytes);
    }

    @Override
    public void collectGarbage() {
        HeapUse.collectSoon();
    }

    @Override
    public ThreadId start(String name, Consumer<Visit> body) {
        return origin.startInternal(name, segment -> body.accept(new Visitor(segment))).id;
    }

    private final class Visitor implements Visit {
        private final ThreadSegment segment;

        Visitor(ThreadSegment segment) {
            this.segment = segment;
        }

        @Override
        public Fired fire(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
            return app.invoking().fireTimer(object, wakeUps, failedBefore);
        }

        @Override
        public void drop(List<WakeUpKey> keys) {
            change(segment, WakeUpOps.DROP_WAKE_UPS, keys);
        }
    }

    @Override
    public Runnable onSubmissionEnd(String id, Runnable action) {
        return submissions.look(id, true, false, _ -> action.run(), () -> {});
    }

    @Override
    public Runnable onEnd(ThreadId thread, Runnable action) {
        EndWatch watch = new EndWatch(thread, action);
        if (local.view().epoch() < thread.origin()) {
            // An ID from outside may be ahead of the view, and its origin would pass for evicted.
            watch.delay = local.loop.schedule(Limits.FAULT_TIMEOUT_NANOS, () -> watch.ask(false));
        } else {
            watch.ask(false);
        }
        return watch::cancel;
    }

    /**
     * A join is answered as soon as the origin is evicted. The thread may run until it is fenced, which a probe awaits.
     */
    private final class EndWatch {
        private final ThreadId thread;
        private final Runnable action;
        private Loop.@Nullable Timer delay;
        private Joins.@Nullable Query query;

        EndWatch(ThreadId thread, Runnable action) {
            this.thread = thread;
            this.action = action;
        }

        void ask(boolean probe) {
            Joins.Query asked = probe ? joins.ask(thread, true) : joins.askEnd(thread);
            query = asked;
            // The loop runs what follows, since a failure in a stage of a future would go unseen.
            var _ = asked.reply()
                    .thenRun(() ->
                            local.loop.execute(!probe && local.isGone(thread.origin()) ? () -> ask(true) : action));
        }

        void cancel() {
            if (delay != null) {
                delay.cancel();
            }
            if (query != null) {
                joins.cancel(query);
            }
        }
    }
}
