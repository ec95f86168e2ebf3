package dev.weft.objects;

import dev.weft.Action;
import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.StateDiff;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.spi.SharedClasses;
import dev.weft.spi.Signals;
import dev.weft.thread.api.Application;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.Threads;
import dev.weft.thread.base.Retention;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Outcome;
import dev.weft.timers.WakeUpKey;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.weave.AppCode;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A one-process stand-in for the thread runtime that is as forgetful as the real one may be: it saves only the fields
 * that a frame has marked, and drops each body as soon as it is idle. So a missed mark is a lost write.
 */
public final class ForgetfulThreads implements Threads {
    /** Shared with the woven scenarios, which see this class unwoven. */
    public static final AtomicInteger EXPOSURES = new AtomicInteger();

    public static final AtomicInteger SAVES = new AtomicInteger();
    public static final AtomicInteger POLLS = new AtomicInteger();
    public static final AtomicInteger CHECKPOINTS = new AtomicInteger();
    public static final AtomicBoolean DEAD = new AtomicBoolean();
    public static final AtomicBoolean UNSAVEABLE = new AtomicBoolean();

    /** Makes the next request name a method that its class lacks. */
    public static final AtomicBoolean OTHER_VERSION = new AtomicBoolean();

    private static final ThreadLocal<Frame> FRAME = new ThreadLocal<>();

    private final Map<Ref, Cell> cells = new ConcurrentHashMap<>();
    private final Map<Frame, Optional<Frame>> outers = new ConcurrentHashMap<>();
    private Application application;

    private static final class Cell {
        final ReentrantLock monitor = new ReentrantLock();
        final Condition waiters = monitor.newCondition();
        Object body;
        Frame constructing;
        byte[] state;
        int frames;
    }

    public ObjectSpace install(AppCode code) {
        ObjectSpace space = new ObjectSpace(code.loader(), this, "node");
        application = space.application();
        space.install();
        return space;
    }

    private Cell cell(Ref ref) {
        return cells.computeIfAbsent(ref, _ -> new Cell());
    }

    @Override
    public Frame frame() {
        return FRAME.get();
    }

    @Override
    public byte[] call(Ref target, byte[] request) {
        if (OTHER_VERSION.getAndSet(false)) {
            request[0]++;
        }
        if (CurrentThreads.frame() != null) {
            forgetReads();
        }
        Frame frame = Objects.requireNonNull(begin(target, null));
        try {
            return application.invoking().invoke(frame, request);
        } finally {
            leave(frame);
        }
    }

    @Override
    public Frame visit(Ref ref, Object body) {
        return begin(ref, body);
    }

    private Frame begin(Ref ref, Object expected) {
        Cell cell = cell(ref);
        Frame frame = new Frame(ref);
        synchronized (cell) {
            if (expected != null && cell.body != expected) {
                return null;
            }
            cell.frames++;
        }
        outers.put(frame, Optional.ofNullable(FRAME.get()));
        switchTo(FRAME.get(), frame);
        try {
            bind(cell, frame);
        } catch (Throwable thrown) {
            leave(frame);
            throw thrown;
        }
        return frame;
    }

    @Override
    public void leave(Frame frame) {
        Cell cell = cell(frame.ref());
        switchTo(frame, outers.remove(frame).orElse(null));
        synchronized (cell) {
            if (cell.state != null && cell.body != null && frame.touched() != 0) {
                SAVES.incrementAndGet();
                StateDiff diff = application.encoding().compare(cell.body, cell.state);
                cell.state = diff.save(diff.sharing(frame.touched()), Map.of());
            }
            if (--cell.frames == 0
                    && cell.body != null
                    && application.lifecycle().retention(cell.body) == Retention.NOT_AT_ALL) {
                cell.body = null;
            }
        }
    }

    /** Ends the calling thread's frame with no save. */
    void abandonFrame() {
        switchTo(FRAME.get(), null);
    }

    private void bind(Cell cell, Frame frame) {
        synchronized (cell) {
            if (cell.constructing != null) {
                frame.bind(cell.constructing.body());
                return;
            }
            if (cell.state == null) {
                cell.constructing = frame;
                try {
                    cell.body = application.lifecycle().construct(frame);
                    cell.state = application.encoding().save(cell.body);
                } catch (Throwable thrown) {
                    throw SharedClasses.rethrow(thrown);
                } finally {
                    cell.constructing = null;
                }
            } else if (cell.body == null) {
                cell.body = application.lifecycle().load(frame.ref(), cell.state, _ -> {});
            }
            frame.bind(cell.body);
        }
    }

    private static void switchTo(Frame from, Frame to) {
        if (from != null) {
            from.running = null;
        }
        if (to != null) {
            to.running = Thread.currentThread();
        }
        FRAME.set(to);
    }

    @Override
    @SuppressWarnings("LockNotBeforeTry")
    public void enter(Ref ref) {
        cell(ref).monitor.lock();
    }

    @Override
    public void exit(Ref ref) {
        cell(ref).monitor.unlock();
        if (UNSAVEABLE.get()) {
            throw new RefusedError("cannot be saved");
        }
    }

    @Override
    @SuppressWarnings("WaitNotInLoop")
    public void await(Ref ref, long nanos) throws InterruptedException {
        cell(ref).waiters.awaitNanos(nanos == 0 ? Long.MAX_VALUE : nanos);
    }

    @Override
    public void signal(Ref ref, boolean all) {
        cell(ref).waiters.signalAll();
    }

    @Override
    public boolean holds(Ref ref) {
        return cell(ref).monitor.isHeldByCurrentThread();
    }

    @Override
    public void checkpoint() {
        CHECKPOINTS.incrementAndGet();
    }

    @Override
    public void pin(int change) {}

    @Override
    public void locking() {}

    @Override
    public void poll() {
        POLLS.incrementAndGet();
        pollInHandler();
    }

    @Override
    public void pollWithoutStopping() {
        POLLS.incrementAndGet();
    }

    @Override
    public void pollInHandler() {
        if (DEAD.get() && frame() != null) {
            throw new ThreadFailedError("dead");
        }
    }

    @Override
    public void expose() {
        if (frame() != null) {
            EXPOSURES.incrementAndGet();
        }
    }

    @Override
    public byte[] callExisting(Ref target, byte[] request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long timerMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void keepWakeUp(WakeUpKey key) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Outcome startStandIn(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean exists(Ref ref) {
        return cell(ref).state != null;
    }

    // The rest passes straight through the code under test, and is tested on real clusters.

    @Override
    public long fencingToken(Ref ref) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean delete(Ref ref) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ChangeStream changes(String type, byte[] request, String cursor) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Iterator<byte[]> scan(String type, byte[] request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<Ref> refs(String type) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ThreadId current() {
        return new ThreadId(1, Thread.currentThread().threadId());
    }

    @Override
    public Outcome start(String name, Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void interrupt(ThreadId thread) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    @Override
    public boolean isAlive(ThreadId thread) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Outcome join(ThreadId thread, long nanos) {
        throw new UnsupportedOperationException();
    }

    /** Leaves only what was saved, as a crash does. */
    public static void dropBodies() {
        ((ForgetfulThreads) CurrentThreads.require()).cells.values().forEach(cell -> cell.body = null);
    }

    /** Saves the object in format 2, which has no lists of callbacks' copies. */
    public static void saveAsOlder(Object shared) {
        ForgetfulThreads threads = (ForgetfulThreads) CurrentThreads.require();
        Ref ref = Identity.require(shared).ref;
        Cell cell = threads.cell(ref);
        ClassLoader loader = shared.getClass().getClassLoader();
        Catalog catalog = new Catalog(
                loader,
                _ -> {
                    throw new UnsupportedOperationException();
                },
                _ -> {
                    throw new UnsupportedOperationException();
                });
        var references = (Values.References) Proxy.newProxyInstance(
                Values.class.getClassLoader(),
                new Class<?>[] {Values.References.class},
                (_, method, arguments) -> method.getReturnType() == CapturedCopies.class
                        ? new CapturedCopies() {}
                        : method.invoke(catalog, arguments));
        cell.state = new ValueCodec(loader, references)
                .save(threads.application.lifecycle().load(ref, cell.state, _ -> {}));
        cell.state[0] = 2;
    }

    /** Whether the shared object is in the heap. */
    public static boolean hasBody(Object shared) {
        return ((ForgetfulThreads) CurrentThreads.require()).cell(Identity.require(shared).ref).body != null;
    }

    /** Clears the mark that a call to another object clears. */
    public static void forgetReads() {
        Objects.requireNonNull(CurrentThreads.frame()).hasRead = false;
    }

    /** Whether the calling code would take on its object's dependencies. */
    public static boolean hasUsedState() {
        Frame frame = Objects.requireNonNull(CurrentThreads.frame());
        return frame.hasRead || frame.keepsPart || frame.touched() != 0;
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V atomically(Action<V, X> body) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <X extends Exception> byte[] atomically(String id, Action<byte[], X> body) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Outcome fork(Callable<?> task, Function<Outcome, byte[]> encoder) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void cancel(ThreadId thread) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Signals signals() {
        throw new UnsupportedOperationException();
    }
}
