package dev.weft.survey;

import dev.weft.inspect.LockState;
import dev.weft.inspect.Query;
import dev.weft.inspect.Vitals;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The most wanted monitors, the busiest objects, and the dead threads that keep monitors.
 *
 * @param locks those of dead threads first, then by the length of the queue, then by waiters
 */
public record LockList(List<Lock> locks, List<Hot> hottest, List<ThreadSummary> stuck, Coverage coverage) {
    private static final int HOTTEST = 10;

    /** A {@link LockState}, and where it is. */
    public record Lock(
            String object,
            String member,
            @Nullable String holder,
            boolean holderDead,
            int queued,
            long queuedMillis,
            List<String> queue,
            int waiting,
            List<String> waiters) {}

    /** An estimate from a sample of the last five to ten seconds. */
    public record Hot(String object, String member, int callsPerSecond, int queuedPerSecond) {}

    public static LockList of(Survey survey, String object, int limit) throws InterruptedException {
        ThreadList.requireLimit(limit);
        List<Lock> locks = survey.askAll(new Query.Locks(object, limit), LockState::read).stream()
                .map(found -> lock(survey, found))
                .sorted(Comparator.comparing(Lock::holderDead)
                        .thenComparingInt(Lock::queued)
                        .thenComparingInt(Lock::waiting)
                        .reversed()
                        .thenComparing(Lock::object))
                .limit(limit)
                .toList();
        List<Hot> hottest = survey.askAll(new Query.Measure(), Vitals::read).stream()
                .flatMap(found -> found.row().hottest().stream()
                        .map(hot -> new Hot(
                                hot.object(),
                                survey.nameOf(found.member()),
                                hot.callsPerSecond(),
                                hot.queuedPerSecond())))
                .filter(hot -> hot.object.contains(object))
                .sorted(Comparator.comparingInt((Hot hot) -> hot.callsPerSecond + hot.queuedPerSecond)
                        .reversed())
                .limit(HOTTEST)
                .toList();
        List<ThreadId> stuck = survey.status().stuck().stream()
                .map(View.Stuck::thread)
                .distinct()
                .toList();
        return new LockList(
                locks, hottest, List.copyOf(ThreadSummary.of(survey, stuck).values()), survey.coverage());
    }

    private static Lock lock(Survey survey, From<LockState> found) {
        LockState state = found.row();
        return new Lock(
                state.object(),
                survey.nameOf(found.member()),
                Objects.toString(state.holder(), null),
                state.holderDead(),
                state.queued(),
                state.queuedMillis(),
                state.queue().stream().map(ThreadId::toString).toList(),
                state.waiting(),
                state.waiters().stream().map(ThreadId::toString).toList());
    }
}
