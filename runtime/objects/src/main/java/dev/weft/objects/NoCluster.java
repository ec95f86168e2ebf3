package dev.weft.objects;

import dev.weft.Action;
import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.spi.Signals;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.timers.WakeUpKey;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The thread runtime of code that is only being checked. There is no cluster behind it, so not even a thread that Weft cannot follow reaches one. */
public final class NoCluster implements Threads {
    private final BiFunction<Ref, byte[], byte[]> keys;

    /** @param keys answers a scratch copy's questions to its keys, which are the only calls that it may make */
    public NoCluster(BiFunction<Ref, byte[], byte[]> keys) {
        this.keys = keys;
    }

    private static RefusedError refusal() {
        ScratchCopy.refuse("uses", "the cluster");
        return new RefusedError("code that is only being checked cannot use the cluster");
    }

    @Override
    public byte[] call(Ref target, byte[] request) {
        if (ScratchCopy.current() == null) {
            throw refusal();
        }
        return keys.apply(target, request);
    }

    // What stays within the process

    @Override
    public @Nullable Frame frame() {
        return null;
    }

    @Override
    public @Nullable Frame visit(Ref ref, Object body) {
        return null;
    }

    @Override
    public boolean holds(Ref ref) {
        return false;
    }

    @Override
    public long timerMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public ThreadId current() {
        return new ThreadId(1, 1);
    }

    @Override
    public void leave(Frame visit) {}

    @Override
    public void expose() {}

    @Override
    public void locking() {}

    @Override
    public void checkpoint() {}

    @Override
    public void pin(int change) {}

    @Override
    public void poll() {}

    @Override
    public void pollInHandler() {}

    @Override
    public void pollWithoutStopping() {}

    // What needs a cluster

    @Override
    public byte[] callExisting(Ref target, byte[] request) {
        throw refusal();
    }

    @Override
    public void enter(Ref ref) {
        throw refusal();
    }

    @Override
    public void exit(Ref ref) {
        throw refusal();
    }

    @Override
    public void await(Ref ref, long nanos) {
        throw refusal();
    }

    @Override
    public void signal(Ref ref, boolean all) {
        throw refusal();
    }

    @Override
    public long fencingToken(Ref ref) {
        throw refusal();
    }

    @Override
    public boolean exists(Ref ref) {
        throw refusal();
    }

    @Override
    public boolean delete(Ref ref) {
        throw refusal();
    }

    @Override
    public List<Ref> refs(String type) {
        throw refusal();
    }

    @Override
    public Iterator<byte[]> scan(String type, byte[] request) {
        throw refusal();
    }

    @Override
    public ChangeStream changes(String type, byte[] request, @Nullable String cursor) {
        throw refusal();
    }

    @Override
    public void keepWakeUp(WakeUpKey key) {
        throw refusal();
    }

    @Override
    public Outcome start(@Nullable String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw refusal();
    }

    @Override
    public Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw refusal();
    }

    @Override
    public Outcome fork(Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw refusal();
    }

    @Override
    public void interrupt(ThreadId thread) {
        throw refusal();
    }

    @Override
    public void cancel(ThreadId thread) {
        throw refusal();
    }

    @Override
    public Signals signals() {
        throw refusal();
    }

    @Override
    public boolean isClosed() {
        return true;
    }

    @Override
    public boolean isAlive(ThreadId thread) {
        throw refusal();
    }

    @Override
    public Outcome join(ThreadId thread, long nanos) {
        throw refusal();
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V atomically(Action<V, X> body) {
        throw refusal();
    }

    @Override
    public <X extends Exception> byte[] atomically(String id, Action<byte[], X> body) {
        throw refusal();
    }
}
