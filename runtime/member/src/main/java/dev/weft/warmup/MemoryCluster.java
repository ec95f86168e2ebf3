package dev.weft.warmup;

import dev.weft.loop.Loop;
import dev.weft.objects.KnownClasses;
import dev.weft.objects.ObjectSpace;
import dev.weft.spi.Backend;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.ThreadRuntime;
import dev.weft.thread.api.Threads;
import dev.weft.weave.AppCode;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster of one node and one client, in memory, in which nothing fails. */
public final class MemoryCluster implements AutoCloseable {
    private final Loop loop;
    private final ThreadRuntime node;
    private final ThreadRuntime client;
    private @Nullable ObjectSpace space;

    MemoryCluster(Loop loop, AppCode code) {
        this(loop, code, runtime -> runtime, null);
    }

    /** @param wrapper gives what the application calls in place of the node's runtime */
    public MemoryCluster(
            Loop loop, AppCode code, Function<ThreadRuntime, Threads> wrapper, @Nullable ContextCarrier carrier) {
        this.loop = loop;
        try (var _ = loop.lock()) {
            MemoryMembers members = new MemoryMembers(loop, 1, code.loader());
            node = members.joinNode(0, runtime -> {
                space = new ObjectSpace(
                        code.loader(),
                        wrapper.apply((ThreadRuntime) runtime),
                        MemoryView.NODE_NAME,
                        KnownClasses.NONE,
                        carrier);
                return space.application();
            });
            client = members.joinClient(_ -> space().application());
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
}
