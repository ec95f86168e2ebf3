package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Timers;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.SharedType;
import dev.weft.spi.Backend;
import dev.weft.spi.TimerOwner;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The public API, in a member of a cluster. */
final class ClusterBackend implements Backend {
    private final ObjectSpace space;
    private final Threads threads;
    private final String nodeName;
    private final Function<Outcome, byte[]> encoder = this::encode;

    ClusterBackend(ObjectSpace space, Threads threads, String nodeName) {
        this.space = space;
        this.threads = threads;
        this.nodeName = nodeName;
    }

    @Override
    public <T> T get(Class<T> type, String key) {
        SharedType shared = SharedType.of(type);
        return type.cast(shared.handle(Ref.of(shared.prefix, key)));
    }

    @Override
    public String keyOf(Object shared) {
        return Identity.require(shared).ref.key();
    }

    @Override
    public boolean exists(Class<?> type, String key) {
        ClassInits.requireNone();
        return threads.exists(Ref.of(SharedType.of(type).prefix, key));
    }

    @Override
    public boolean delete(Class<?> type, String key) {
        ClassInits.requireNone();
        return threads.delete(Ref.of(SharedType.of(type).prefix, key));
    }

    @Override
    public List<String> keys(Class<?> type) {
        ClassInits.requireNone();
        return threads.refs(SharedType.of(type).storedName).stream()
                .map(Ref::key)
                .sorted()
                .toList();
    }

    @Override
    public <V> LogicalThread<V> start(@Nullable String name, Callable<V> task) {
        ClassInits.requireNone();
        Outcome outcome = threads.start(name, withContext(name, task), encoder);
        return new ThreadHandle<>(space, outcome.thread(), outcome);
    }

    private <V> Callable<V> withContext(@Nullable String name, Callable<V> task) {
        Objects.requireNonNull(task, "task");
        return space.contexts == null ? task : space.contexts.inheritedBy(name, task);
    }

    private byte[] encode(Outcome outcome) {
        Throwable thrown = outcome.thrown();
        try {
            return thrown != null
                    ? space.messages.threw(thrown)
                    : space.messages.returned(outcome.value(), "the result of thread " + outcome.thread());
        } catch (RefusedError refused) {
            return space.messages.threw(refused);
        }
    }

    @Override
    public LogicalThread<?> currentThread() {
        ThreadId id = threads.current();
        ThreadSegment segment = ThreadSegments.of(Thread.currentThread());
        if (segment != null) {
            segment.markNamed();
        }
        return new ThreadHandle<>(space, id, null);
    }

    @Override
    public String describeCurrentThread() {
        return threads.current().toString();
    }

    @Override
    public LogicalThread<?> thread(String id) {
        return new ThreadHandle<>(space, ThreadId.parse(id), null);
    }

    @Override
    public <V> LogicalThread<V> startStandIn(String name, Callable<V> task) {
        Outcome outcome = threads.startStandIn(name, withContext(name, task), encoder);
        return new ThreadHandle<>(space, outcome.thread(), outcome);
    }

    @Override
    public TimerOwner ownerOf(Timers timers) {
        return space.timers.ownerOf(timers);
    }

    @Override
    public long fencingToken(Object shared) {
        return threads.fencingToken(Identity.require(shared).ref);
    }

    @Override
    public String nodeName() {
        return nodeName;
    }
}
