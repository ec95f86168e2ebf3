package dev.weft.warmup;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.InertMembership;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.MonitorNames;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands in for the controllers and the network of some nodes and one client, which share a loop. Guarded by its lock. */
final class MemoryMembers {
    private static final MonitorNames NAMES = new MonitorNames(new byte[0]);

    private final Loop loop;
    private final ClassLoader loader;
    private final Map<Long, Environment> environments = new HashMap<>();
    private MemoryView view;
    private long noticedByAll;

    MemoryMembers(Loop loop, int nodes, ClassLoader loader) {
        this.loop = loop;
        this.loader = loader;
        view = MemoryView.of(nodes);
        noticedByAll = view.epoch();
    }

    /** Every member must have joined before any thread starts. */
    ThreadRuntime joinNode(int shard, Function<Threads, Application> application) {
        MemoryShard store = new MemoryShard(loop, shard);
        ThreadRuntime runtime = join(view.primary(shard), store, application);
        store.open();
        return runtime;
    }

    ThreadRuntime joinClient(Function<Threads, Application> application) {
        return join(view.count() + 1L, null, application);
    }

    private ThreadRuntime join(long self, @Nullable MemoryShard shard, Function<Threads, Application> application) {
        Environment environment = new Environment(self);
        environments.put(self, environment);
        ThreadRuntime runtime = new ThreadRuntime(loop, environment, environment, shard, NAMES, loader, application);
        environment.listeners().forEach(Membership.Listener::joined);
        return runtime;
    }

    void evictNode(int shard) {
        long node = view.primary(shard);
        Objects.requireNonNull(environments.remove(node))
                .listeners()
                .forEach(listener -> listener.expelled("it was evicted"));
        publish(view.without(node));
    }

    private void publish(MemoryView next) {
        View before = view;
        view = next;
        for (Environment member : environments.values()) {
            member.listeners().forEach(listener -> listener.viewChanged(before, next));
        }
    }

    private void advanceFence() {
        long fence = view.fenceEpoch();
        if (noticedByAll < fence && environments.values().stream().allMatch(member -> member.noticed >= fence)) {
            noticedByAll = fence;
            environments.values().forEach(member -> member.listeners().forEach(Membership.Listener::noticed));
        }
        if (view.stableEpoch() < fence && environments.values().stream().allMatch(member -> member.reported >= fence)) {
            publish(view.afterBarrier());
        }
    }

    /** One member's membership and links. */
    private final class Environment extends InertMembership implements Links {
        private final long self;
        private final Map<Lane, Handler> handlers = new HashMap<>();
        private long noticed;
        private long reported;

        Environment(long self) {
            this.self = self;
        }

        @Override
        public void send(long to, Lane lane, Writable message) {
            Out out = new Out();
            message.write(out);
            loop.atBatchEnd(() -> {
                Environment receiver = environments.get(to);
                if (receiver != null && environments.containsKey(self)) {
                    Objects.requireNonNull(receiver.handlers.get(lane)).receive(self, new In(out.toBytes()));
                }
            });
        }

        @Override
        public void handle(Lane lane, Handler handler) {
            handlers.put(lane, handler);
        }

        @Override
        public long backlog(long peer, Lane lane) {
            return 0;
        }

        @Override
        public void expect(long peer, int change) {}

        @Override
        public long self() {
            return self;
        }

        @Override
        public View view() {
            return view;
        }

        @Override
        public void notice(long epoch) {
            noticed = epoch;
            loop.execute(MemoryMembers.this::advanceFence);
        }

        @Override
        public long noticedEpoch() {
            return noticedByAll;
        }

        /** The view lists no stuck threads, so the barrier waits for them. */
        @Override
        public void report(long epoch, List<View.Stuck> stuck) {
            if (epoch > reported && stuck.isEmpty()) {
                reported = epoch;
                loop.execute(MemoryMembers.this::advanceFence);
            }
        }
    }
}
