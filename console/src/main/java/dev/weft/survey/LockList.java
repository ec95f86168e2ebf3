package dev.weft.survey;

import dev.weft.inspect.HotObject;
import dev.weft.inspect.LockState;
import dev.weft.inspect.Query;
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
 * @param locks those of dead threads first, then by the length of the queue, then by waiters, then by name
 * @param moreLocks whether the limit has left out a lock
 * @param moreHottest whether it has left out a busy object
 */
public record LockList(
        List<Lock> locks,
        boolean moreLocks,
        List<Hot> hottest,
        boolean moreHottest,
        List<ThreadSummary> stuck,
        Coverage coverage) {
    /** A {@link LockState}, and where it is. */
    public record Lock(
            String object,
            String member,
            @Nullable String holder,
            boolean holderDead,
            boolean inTransaction,
            int queued,
            long queuedMillis,
            List<String> queue,
            int waiting,
            List<String> waiters) {}

    /** An estimate from a sample of the last five to ten seconds. */
    public record Hot(String object, String member, int callsPerSecond, int queuedPerSecond) {}

    public static LockList of(Survey survey, String object, int limit) throws InterruptedException {
        return of(survey, object, limit, LockState.NAMED);
    }

    /** Names that many threads of each queue, and of each lock's waiters. */
    public static LockList of(Survey survey, String object, int limit, int named) throws InterruptedException {
        if ((long) limit * named > (long) ThreadList.MAX_LIMIT * LockState.NAMED) {
            throw new IllegalArgumentException(
                    "that many locks cannot each name " + named + " threads; lower the limit");
        }
        ThreadList.requireLimit(limit);
        // One more than the limit shows whether any is left out.
        List<From<LockState>> wanted = survey.askAll(new Query.Locks(object, limit + 1, named), LockState::read);
        List<From<HotObject>> busy = survey.askAll(new Query.Hottest(object, limit + 1), HotObject::read);
        List<Lock> locks = wanted.stream()
                .sorted(Comparator.comparing(found -> found.row().rank(), LockState.Rank.MOST_WANTED_FIRST))
                .limit(limit)
                .map(found -> lock(survey, found))
                .toList();
        List<Hot> hottest = busy.stream()
                .sorted(Comparator.comparing(From::row, HotObject.HOTTEST_FIRST))
                .limit(limit)
                .map(found -> new Hot(
                        found.row().object(),
                        survey.nameOf(found.member()),
                        found.row().callsPerSecond(),
                        found.row().queuedPerSecond()))
                .toList();
        List<ThreadId> stuck = survey.status().stuck().stream()
                .map(View.Stuck::thread)
                .distinct()
                .toList();
        return new LockList(
                locks,
                wanted.size() > limit,
                hottest,
                busy.size() > limit,
                List.copyOf(ThreadSummary.of(survey, stuck).values()),
                survey.coverage());
    }

    private static Lock lock(Survey survey, From<LockState> found) {
        LockState state = found.row();
        return new Lock(
                state.object(),
                survey.nameOf(found.member()),
                Objects.toString(state.holder(), null),
                state.holderDead(),
                state.inTransaction(),
                state.queued(),
                state.queuedMillis(),
                state.queue().stream().map(ThreadId::toString).toList(),
                state.waiting(),
                state.waiters().stream().map(ThreadId::toString).toList());
    }
}
