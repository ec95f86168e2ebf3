package dev.weft.objects;

import dev.weft.Action;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Timers;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.SharedType;
import dev.weft.objects.task.Tasks;
import dev.weft.spi.Backend;
import dev.weft.spi.Signals;
import dev.weft.spi.SubmissionRules;
import dev.weft.spi.TimerOwner;
import dev.weft.thread.api.MakingFailure;
import dev.weft.thread.api.Sited;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The public API, in a member of a cluster. */
final class ClusterBackend implements Backend {
    private final ObjectSpace space;
    private final Threads threads;
    private final String nodeName;
    private final Function<Outcome, byte[]> encoder;

    ClusterBackend(ObjectSpace space, Threads threads, String nodeName) {
        this.space = space;
        this.threads = threads;
        this.nodeName = nodeName;
        this.encoder = outcome -> encode(space.messages, outcome);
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
        requireFreeToAct();
        return threads.exists(Ref.of(SharedType.of(type).prefix, key));
    }

    @Override
    public boolean delete(Class<?> type, String key) {
        requireFreeToAct();
        return threads.delete(Ref.of(SharedType.of(type).prefix, key));
    }

    @Override
    public List<String> keys(Class<?> type) {
        refuseInTransaction("Weft.keys", "no monitor keeps its answer true. List the keys before it");
        requireFreeToAct();
        return threads.refs(SharedType.of(type).storedName).stream()
                .map(Ref::key)
                .sorted()
                .toList();
    }

    @Override
    public <T, R extends @Nullable Object> Stream<R> scan(
            Class<T> type, Predicate<? super T> filter, Function<? super T, R> view) {
        return space.scans.scan(type, filter, view, () -> {
            refuseInTransaction("Weft.scan", "no monitor keeps its answer true. Scan before it");
            Standing.refuseOutsideOwnTransaction();
            requireFreeToAct();
        });
    }

    @Override
    public <T, R extends @Nullable Object> Feed<R> changes(
            Class<T> type, Function<? super T, R> view, @Nullable String cursor) {
        return space.scans.changes(type, view, cursor, () -> {
            refuseInTransaction("A feed of changes", "no monitor keeps its answer true. Poll it before or afterwards");
            Standing.refuseOutsideOwnTransaction();
            requireFreeToAct();
        });
    }

    @Override
    public <V> LogicalThread<V> start(@Nullable String name, Callable<V> task) {
        requireFreeToAct();
        refuseInTransaction("Weft.start", "a thread cannot be undone. Start it afterwards, or set a timer");
        BorrowingCall.signalling();
        Outcome outcome = threads.start(name, withContext(name, task), encoder);
        return new ThreadHandle<>(space, outcome.thread(), outcome);
    }

    @Override
    public <V> LogicalThread<V> fork(Callable<V> task) {
        requireFreeToAct();
        refuseInTransaction(
                "Weft.fork, and so Weft.firstOf,", "a thread cannot be undone. Fork before it or afterwards");
        BorrowingCall.signalling();
        Outcome outcome = threads.fork(withContext(null, task), encoder);
        return new ThreadHandle<>(space, outcome.thread(), outcome);
    }

    @Override
    public <V> LogicalThread<V> submit(String id, Callable<V> task) {
        requireFreeToAct();
        refuseInTransaction("Weft.submit", "a submission cannot be undone. Submit it afterwards, or set a timer");
        Standing.refuseOutsideOwnTransaction();
        return space.submitted.submit(id, task);
    }

    @Override
    public Optional<LogicalThread<?>> submitted(String id) {
        requireFreeToAct();
        return space.submitted.find(id);
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X {
        requireFreeToAct();
        return space.submitted.step(name, body);
    }

    @Override
    public Signals signals() {
        requireFreeToAct();
        return threads.signals();
    }

    @Override
    public boolean tryLock(Object shared, Duration limit, Runnable body) throws InterruptedException {
        Ref ref = Identity.require(shared).ref;
        Signals signals = signals();
        ThreadSegment segment = Objects.requireNonNull(ThreadSegments.of(Thread.currentThread()));
        int scope = signals.begin(Signals.Kind.TRY_LOCK, limit, segment.monitorName(ref));
        try {
            SharedBlocks.take(threads, ref);
        } catch (MakingFailure e) {
            throw SharedBlocks.rethrow(e);
        } catch (CancellationException _) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            return false;
        } finally {
            signals.end(scope);
        }
        try {
            body.run();
        } finally {
            SharedBlocks.exit(threads, ref);
        }
        return true;
    }

    private static void requireFreeToAct() {
        ClassInits.requireNone();
        ScratchCopy.refuse("uses", "a method of Weft other than get, keyOf and nodeName");
    }

    private void refuseInTransaction(String method, String causeAndFix) {
        if (threads.transaction() != null) {
            throw new RefusedError(method + " is refused in a transaction, since " + causeAndFix + ".");
        }
    }

    @Override
    public <V extends @Nullable Object, X extends Exception> V atomically(@Nullable String id, Action<V, X> body)
            throws X {
        requireFreeToAct();
        Action<V, X> whole =
                Tasks.leavingItsFrames(threads.transaction() == null ? new FinalCalls.Whole<>(body) : body);
        return id == null ? threads.atomically(new Sited<>(body.getClass(), whole)) : once(id, body.getClass(), whole);
    }

    /** The call that runs the body gets the very result, and a repeat gets a copy. */
    @SuppressWarnings({"unchecked", "NullAway"}) // the same ID stands for the same work, whose result may be null
    private <V extends @Nullable Object, X extends Exception> V once(String id, Object site, Action<V, X> body)
            throws X {
        IdentityHashMap<byte[], V> results = new IdentityHashMap<>(1);
        byte[] recorded = threads.atomically(id, space.submitted.keeper(), new Sited<byte[], X>(site, () -> {
            V result = body.run();
            byte[] copy = space.messages.returned(result, "the result of a transaction with an ID");
            results.put(copy, result);
            return copy;
        }));
        try {
            return results.containsKey(recorded) ? results.get(recorded) : (V) space.messages.value(recorded);
        } catch (RefusedError unreadable) {
            // A refusal would say that the transaction has been undone.
            throw new IllegalStateException(
                    "The transaction " + id + " has committed, but this process cannot read its result: "
                            + unreadable.getMessage(),
                    unreadable);
        }
    }

    private <V> Callable<V> withContext(@Nullable String name, Callable<V> task) {
        Callable<V> kept = space.submitted.withKeeper(Objects.requireNonNull(task, "task"));
        return space.contexts == null ? kept : space.contexts.inheritedBy(name, kept);
    }

    static byte[] encode(Messages messages, Outcome outcome) {
        Throwable thrown = outcome.thrown();
        try {
            return thrown != null
                    ? messages.threw(thrown)
                    : messages.returned(outcome.value(), "the result of thread " + outcome.thread());
        } catch (RefusedError refused) {
            return messages.threw(refused);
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
        return ThreadId.isId(id)
                ? new ThreadHandle<>(space, ThreadId.parse(id), null)
                : submitted(id).orElseThrow(() -> SubmissionRules.noSuchThread(id));
    }

    @Override
    public <V> LogicalThread<V> startStandIn(String name, Callable<V> task) {
        ScratchCopy.refuse("starts", "a logical thread");
        Outcome outcome = threads.startStandIn(name, withContext(name, task), encoder);
        return new ThreadHandle<>(space, outcome.thread(), outcome);
    }

    @Override
    public TimerOwner ownerOf(Timers timers) {
        return space.timers.ownerOf(timers);
    }

    @Override
    public long fencingToken(Object shared) {
        ScratchCopy.refuse("uses", "Weft.fencingToken");
        return threads.fencingToken(Identity.require(shared).ref);
    }

    @Override
    public String nodeName() {
        return nodeName;
    }
}
