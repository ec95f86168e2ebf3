package dev.weft.thread;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.spi.TimerClock;
import dev.weft.spi.TimerOwner.Fired;
import dev.weft.spi.TimerTable.WakeUp;
import dev.weft.timers.TimerHost;
import dev.weft.timers.TimerScheduler;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.Out;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives one incarnation's {@link TimerScheduler} its threads and its shards' keys. */
final class WakeUps implements TimerHost {
    final TimerScheduler scheduler;

    private final Site site;
    private final Application app;
    private final Origin origin;
    private final Joins joins;
    private final Calls calls;

    WakeUps(Site site, Application app, Origin origin, Joins joins, Calls calls, TimerClock clock) {
        this.site = site;
        this.app = app;
        this.origin = origin;
        this.joins = joins;
        this.calls = calls;
        this.scheduler = new TimerScheduler(site.loop, clock::nowMillis, this);
    }

    void serving(int shard) {
        scheduler.serving(shard, site.shards().read(shard, WakeUpKey.FLAG) != null);
    }

    @Override
    public List<Ref> keys(int shard, int part, int parts) {
        return site.shards().refs(shard, WakeUpKey.FLAG.bytes(), part, parts);
    }

    /** Writes or deletes keys that are all of one shard, on its primary. */
    void change(Strand strand, Op op, List<WakeUpKey> keys) {
        Out payload = new Out();
        keys.forEach(key -> key.toRef().write(payload));
        int shard;
        try (var _ = site.loop.lock()) {
            shard = keys.getFirst().object().shard(site.view().shards().count());
        }
        Ref target = Ref.of("", Integer.toString(shard));
        long deadline = site.loop.nanoTime() + Limits.PATIENCE_NANOS;
        // This node answers so while it serves the shard but takes no writes.
        while (calls.perform(strand, op, target, payload.toBytes()).kind() == Reply.Kind.MOVED) {
            if (site.loop.nanoTime() - deadline > 0) {
                try (var _ = site.loop.lock()) {
                    strand.kill(
                            "a timer of " + keys.getFirst().object() + " cannot be saved: too few copies take writes");
                }
            }
            strand.pause(Limits.MILLI);
        }
    }

    @Override
    public boolean serves(int shard) {
        return site.serves(shard);
    }

    @Override
    public ThreadId start(String name, Consumer<Visit> body) {
        return origin.chore(name, strand -> body.accept(new Visitor(strand))).id;
    }

    private final class Visitor implements Visit {
        private final Strand strand;

        Visitor(Strand strand) {
            this.strand = strand;
        }

        @Override
        public Fired fire(Ref object, List<WakeUp> wakeUps, boolean failedBefore) {
            return app.fireTimer(object, wakeUps, failedBefore);
        }

        @Override
        public void drop(List<WakeUpKey> keys) {
            change(strand, Op.DROP_WAKE_UPS, keys);
        }
    }

    @Override
    public Runnable onEnd(ThreadId thread, Runnable action) {
        EndWatch watch = new EndWatch(thread, action);
        if (site.view().epoch() < thread.origin()) {
            // An ID from outside may be ahead of the view, and its origin would pass for evicted.
            watch.delay = site.loop.schedule(Limits.PATIENCE_NANOS, () -> watch.ask(false));
        } else {
            watch.ask(false);
        }
        return watch::cancel;
    }

    /** A join is answered as soon as the origin is evicted. The thread may run until it is fenced, which a probe awaits. */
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
                    .thenRun(
                            () -> site.loop.execute(!probe && site.isGone(thread.origin()) ? () -> ask(true) : action));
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
