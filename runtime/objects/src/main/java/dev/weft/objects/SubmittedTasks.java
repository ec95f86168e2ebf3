package dev.weft.objects;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.objects.task.TaskSignals;
import dev.weft.spi.Attempts;
import dev.weft.spi.ExposedCall;
import dev.weft.spi.StepNames;
import dev.weft.spi.SubmissionRules;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.Submitting;
import dev.weft.thread.api.TaskRunning;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.jvm.OutOfMemory;
import dev.weft.thread.state.Outcome;
import dev.weft.values.Values;
import dev.weft.values.naming.FormerNames;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The application's side of submissions: saves their tasks, and runs them with their {@link Steps}. */
final class SubmittedTasks implements TaskRunning {
    private static final String TASK = "the task";

    final SavedValues saved;

    private final ObjectSpace space;

    /** By the Java threads of the attempts that run here. A thread keeps one Java thread on its origin. */
    private final Map<Thread, Steps> running = new ConcurrentHashMap<>();

    /** The same for the threads that those have started, and so on. */
    private final Map<Thread, IdKeeper> descendants = new ConcurrentHashMap<>();

    SubmittedTasks(ObjectSpace space, Values values) {
        this.space = space;
        this.saved = new SavedValues(values);
    }

    <V> LogicalThread<V> submit(String id, Callable<V> task) {
        SubmissionRules.requireSubmittable(id, task);
        String kind = task instanceof ExposedCall call ? call.kind() : FormerNames.first(task.getClass());
        byte[] context = space.contexts == null ? null : space.contexts.capture();
        Object stored = context == null || context.length == 0 ? task : new Object[] {task, context};
        LogEntry entry = LogEntry.ofTask(saved.save(stored, TASK));
        BorrowingCall.signalling();
        TaskSignals.publishing(null, true);
        String first = space.threads.submissions().submit(id, kind, entry);
        if (!first.equals(kind)) {
            throw SubmissionRules.takenBy(id, Submitting.titleOf(first), Submitting.titleOf(kind));
        }
        return new SubmissionHandle<>(space, id);
    }

    Optional<LogicalThread<?>> find(String id) {
        return SubmissionRules.isId(id)
                ? space.threads.submissions().find(id).map(_ -> new SubmissionHandle<>(space, id))
                : Optional.empty();
    }

    <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X {
        Steps steps = running.get(Thread.currentThread());
        if (steps == null) {
            throw StepNames.outsideSubmission(name);
        }
        return steps.step(name, body);
    }

    /** The submission that the calling thread works for, if any. */
    @Nullable
    IdKeeper keeper() {
        if (running.isEmpty() && descendants.isEmpty()) {
            return null;
        }
        Steps steps = running.get(Thread.currentThread());
        return steps != null ? steps.keeper() : descendants.get(Thread.currentThread());
    }

    /** The task of a new thread, which then works for the same submission as the calling one. */
    <V> Callable<V> withKeeper(Callable<V> task) {
        IdKeeper keeper = keeper();
        if (keeper == null) {
            return task;
        }
        return () -> {
            descendants.put(Thread.currentThread(), keeper);
            try {
                return task.call();
            } finally {
                descendants.remove(Thread.currentThread());
            }
        };
    }

    @Override
    public @Nullable Object run(Attempt attempt) throws Exception {
        Callable<?> task = maybeLoad(attempt);
        if (task == null) {
            return null;
        }
        try {
            Object result = task.call();
            attempt.end(saved.returned(result, "the result of submission " + attempt.id()));
            return result;
        } catch (Throwable thrown) {
            OutOfMemory.inApplication(thrown);
            if (Attempts.failureIn(thrown) == null) {
                attempt.end(saved.threw(thrown));
            }
            throw thrown;
        } finally {
            running.remove(Thread.currentThread());
        }
    }

    /** Every step is tried first, so that no code of the task runs on a node that could not go on with it. */
    private @Nullable Callable<?> maybeLoad(Attempt attempt) {
        Object stored;
        Iterator<LogEntry> log = attempt.log();
        try {
            stored = read(log.next());
            if (log.hasNext()) {
                log.forEachRemaining(this::read);
                log = attempt.log();
                var _ = log.next();
            }
        } catch (RefusedError | RuntimeException | LinkageError e) {
            attempt.cannotRead(e instanceof RefusedError ? String.valueOf(e.getMessage()) : e.toString());
            return null;
        }
        attempt.loaded();
        running.put(Thread.currentThread(), new Steps(attempt, saved, log));
        Callable<?> task = taskIn(stored);
        if (task instanceof ExposedCall call) {
            task = call.after(attempt.ageMillis());
        }
        return space.contexts != null && stored instanceof Object[] both
                ? space.contexts.continuing((byte[]) both[1], attempt.id(), task)
                : task;
    }

    /** Throws unless this version of the application can use the entry. */
    private @Nullable Object read(LogEntry entry) {
        Object value = saved.open(entry.ending(), nameOf(entry));
        if (entry.isTask() && taskIn(value) instanceof ExposedCall call) {
            call.requireMethod();
        }
        return value;
    }

    @Override
    public LogEntry resave(LogEntry entry) {
        Object value = read(entry);
        Ending.Kind kind = entry.ending().kind();
        return kind == Ending.Kind.RETURNED || kind == Ending.Kind.THREW
                ? new LogEntry(entry.name(), new Ending(kind, saved.save(value, nameOf(entry))))
                : entry;
    }

    private static String nameOf(LogEntry entry) {
        return entry.isTask() ? TASK : Steps.resultOf(entry.name());
    }

    private static Callable<?> taskIn(@Nullable Object stored) {
        Object task = Objects.requireNonNull(stored instanceof Object[] both ? both[0] : stored);
        if (!(task instanceof Callable<?> callable)) {
            throw new RefusedError(
                    task.getClass().getName() + " is the task of a submission, and is no longer a Callable.");
        }
        return callable;
    }

    @Override
    public byte[] encode(Outcome outcome) {
        return ClusterBackend.encode(space.messages, outcome);
    }
}
