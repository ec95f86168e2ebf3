package dev.weft.objects;

import dev.weft.Action;
import dev.weft.spi.Attempts;
import dev.weft.spi.SharedClasses;
import dev.weft.spi.StepNames;
import dev.weft.thread.api.Ending;
import dev.weft.thread.api.LogEntry;
import dev.weft.thread.api.TaskRunning.Attempt;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.jvm.OutOfMemory;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The steps of one attempt: gives those that earlier ones have finished, and runs and saves the others. Only its own thread uses it. */
final class Steps {
    private final Attempt attempt;
    private final SavedValues saved;
    private final StepNames names = new StepNames();

    /** The rest of the log. Steps mostly come in the order of last time, so little of it is in the heap at once. */
    private Iterator<LogEntry> unread;

    /** Those that have been passed in the search for another. */
    private final Map<String, Ending> passed = new HashMap<>();

    Steps(Attempt attempt, SavedValues saved, Iterator<LogEntry> finished) {
        this.attempt = attempt;
        this.saved = saved;
        this.unread = finished;
    }

    IdKeeper keeper() {
        return new IdKeeper(attempt.id(), attempt.acceptedMillis());
    }

    static String resultOf(String step) {
        return "the result of the step \"" + step + "\"";
    }

    <V extends @Nullable Object, X extends Exception> V step(String name, Action<V, X> body) throws X {
        attempt.beforeStep(name);
        names.begin(name);
        try {
            Ending earlier = take(name);
            return earlier == null ? run(name, body) : give(name, earlier);
        } finally {
            names.end();
        }
    }

    private @Nullable Ending take(String name) {
        Ending found = passed.remove(name);
        while (found == null && unread.hasNext()) {
            LogEntry next = unread.next();
            if (next.name().equals(name)) {
                found = next.ending();
            } else {
                passed.put(next.name(), next.ending());
            }
        }
        if (!unread.hasNext()) {
            unread = Collections.emptyIterator();
        }
        return found;
    }

    /** A thread that has died saves nothing, whatever its body has made of that. */
    private <V extends @Nullable Object, X extends Exception> V run(String name, Action<V, X> body) throws X {
        V result;
        try {
            result = body.run();
        } catch (Throwable thrown) {
            OutOfMemory.inApplication(thrown);
            if (Attempts.failureIn(thrown) != null) {
                throw thrown;
            }
            Ending ending = saved.threw(thrown);
            attempt.save(new LogEntry(name, ending));
            if (ending.kind() == Ending.Kind.THREW) {
                throw thrown;
            }
            return give(name, ending);
        }
        Ending ending = saved.returned(result, resultOf(name));
        attempt.save(new LogEntry(name, ending));
        return ending.kind() == Ending.Kind.RETURNED ? result : give(name, ending);
    }

    @SuppressWarnings({"unchecked", "NullAway", "TypeParameterUnusedInFormals"
    }) // one name stands for one type of result
    private <V extends @Nullable Object> V give(String name, Ending ending) {
        Object outcome = saved.open(ending, resultOf(name));
        if (ending.kind() != Ending.Kind.RETURNED) {
            throw SharedClasses.rethrow((Throwable) Objects.requireNonNull(outcome));
        }
        return (V) outcome;
    }
}
