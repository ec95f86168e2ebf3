package dev.weft.warmup;

import dev.weft.link.Links;
import dev.weft.loop.Loop;
import dev.weft.membership.InertMembership;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.objects.KnownClasses;
import dev.weft.objects.ObjectSpace;
import dev.weft.placement.ShardMap;
import dev.weft.spi.Backend;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.MonitorNames;
import dev.weft.weave.AppCode;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster of one node and one client, in memory, in which nothing fails. */
public final class MemoryCluster implements AutoCloseable {
    private static final MonitorNames NAMES = new MonitorNames(new byte[0]);
    private static final FixedMember NODE = new FixedMember(1, "node", "memory", true, new Address("memory", 1));
    private static final FixedMember CLIENT = new FixedMember(2, "client", "memory", false, new Address("memory", 2));

    private final Loop loop;
    private final Map<Long, Environment> environments = new HashMap<>();
    private final View view = new FixedView();
    private final ThreadRuntime node;
    private final ThreadRuntime client;
    private @Nullable ObjectSpace space;

    private record FixedMember(long incarnation, String name, String machine, boolean isNode, Address address)
            implements View.Member {}

    MemoryCluster(Loop loop, AppCode code) {
        this(loop, code, runtime -> runtime, null);
    }

    /** @param wrapper gives what the application calls in place of the node's runtime */
    public MemoryCluster(
            Loop loop, AppCode code, Function<ThreadRuntime, Threads> wrapper, @Nullable ContextCarrier carrier) {
        this.loop = loop;
        try (var _ = loop.lock()) {
            Environment ofNode = new Environment(NODE.incarnation);
            Environment ofClient = new Environment(CLIENT.incarnation);
            node = new ThreadRuntime(loop, ofNode, ofNode, new MemoryShard(loop), NAMES, code.loader(), runtime -> {
                space = new ObjectSpace(
                        code.loader(), wrapper.apply((ThreadRuntime) runtime), NODE.name, KnownClasses.NONE, carrier);
                return space.application();
            });
            client =
                    new ThreadRuntime(loop, ofClient, ofClient, null, NAMES, code.loader(), _ -> space().application());
            ofNode.listeners().forEach(Membership.Listener::joined);
            ofClient.listeners().forEach(Membership.Listener::joined);
        }
    }

    public ObjectSpace space() {
        return Objects.requireNonNull(space);
    }

    /** Points woven code at the node, and returns its backend. */
    Backend api() {
        return space().installHooks();
    }

    public ThreadRuntime node() {
        return node;
    }

    Threads client() {
        return client;
    }

    @Override
    public void close() {
        try (var _ = loop.lock()) {
            client.close();
            node.close();
        }
        space().removeHooks();
    }

    /** One member's membership and links. */
    private final class Environment extends InertMembership implements Links {
        private final long self;
        private final Map<Lane, Handler> handlers = new HashMap<>();

        Environment(long self) {
            this.self = self;
            environments.put(self, this);
        }

        @Override
        public void send(long to, Lane lane, Writable message) {
            Out out = new Out();
            message.write(out);
            Handler handler = Objects.requireNonNull(
                    Objects.requireNonNull(environments.get(to)).handlers.get(lane));
            loop.atBatchEnd(() -> handler.receive(self, new In(out.toBytes())));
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
    }

    /** The only view. */
    private static final class FixedView implements View, ShardMap {
        @Override
        public long epoch() {
            return CLIENT.incarnation;
        }

        @Override
        public long fenceEpoch() {
            return 0;
        }

        @Override
        public long stableEpoch() {
            return 0;
        }

        @Override
        public Collection<Member> members() {
            return List.of(NODE, CLIENT);
        }

        @Override
        public @Nullable Member member(long incarnation) {
            return incarnation == NODE.incarnation ? NODE : incarnation == CLIENT.incarnation ? CLIENT : null;
        }

        @Override
        public String describeGone(long incarnation) {
            return "incarnation " + incarnation;
        }

        @Override
        public Map<ThreadId, String> condemned() {
            return Map.of();
        }

        @Override
        public List<Stuck> stuck() {
            return List.of();
        }

        @Override
        public ShardMap shards() {
            return this;
        }

        @Override
        public int count() {
            return 1;
        }

        @Override
        public long primary(int shard) {
            return NODE.incarnation;
        }

        @Override
        public int term(int shard) {
            return MemoryShard.TERM;
        }

        @Override
        public int generation(int shard) {
            return 0;
        }
    }
}
