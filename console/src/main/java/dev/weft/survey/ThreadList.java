package dev.weft.survey;

import dev.weft.inspect.Births;
import dev.weft.inspect.Query;
import dev.weft.inspect.ThreadState;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The oldest threads that match a filter.
 *
 * @param matching how many do
 */
public record ThreadList(int matching, List<ThreadSummary> threads, Coverage coverage) {
    public static final int MAX_LIMIT = 100_000;

    /** A thread must pass every part. An empty text, an age of 0 and a null state let all pass. */
    public record Filter(
            String name, long minAgeMillis, @Nullable ThreadState state, String object, int limit) {
        public Filter {
            requireLimit(limit);
            if (state == ThreadState.CALLING) {
                throw new IllegalArgumentException("no member has a calling thread's head, so none can list it; filter"
                        + " by running, blocked, waiting, parked, stalled or dead");
            }
        }
    }

    static void requireLimit(int limit) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new IllegalArgumentException("the limit takes 1 to " + MAX_LIMIT + ", not " + limit);
        }
    }

    /** Names and ages are known where threads began, and states and objects where they are; the IDs are joined here. */
    public static ThreadList of(Survey survey, Filter filter) throws InterruptedException {
        Set<ThreadId> placed = filter.state == null ? null : matching(survey, filter.state, "");
        if (!filter.object.isEmpty()) {
            Set<ThreadId> touching = matching(survey, null, filter.object);
            if (placed != null) {
                touching.retainAll(placed);
            }
            placed = touching;
        }
        Query origins =
                new Query.Origins(filter.name, filter.minAgeMillis, placed == null ? filter.limit : Integer.MAX_VALUE);
        List<Births.Birth> births = new ArrayList<>();
        int count = 0;
        for (From<Births> answer : survey.askAll(origins, Births::read)) {
            count += answer.row().count();
            births.addAll(answer.row().oldest());
        }
        if (placed != null) {
            Set<ThreadId> wanted = placed;
            births.removeIf(birth -> !wanted.contains(birth.thread()));
            count = births.size();
        }
        births.sort(Comparator.comparingLong(Births.Birth::ageMillis).reversed());
        List<ThreadId> threads =
                new ArrayList<>(births.stream().map(Births.Birth::thread).toList());
        if (filter.name.isEmpty() && filter.minAgeMillis == 0) {
            List<ThreadId> orphans = orphans(survey, placed);
            threads.addAll(0, orphans);
            count += orphans.size();
        }
        List<ThreadId> shown = threads.subList(0, Math.min(filter.limit, threads.size()));
        return new ThreadList(count, List.copyOf(ThreadSummary.of(survey, shown).values()), survey.coverage());
    }

    /** Threads whose origin is silent or gone. Their names and ages are unknown. */
    private static List<ThreadId> orphans(Survey survey, @Nullable Set<ThreadId> placed) throws InterruptedException {
        Set<ThreadId> seen = placed;
        if (seen == null) {
            boolean mayBeAny =
                    !survey.coverage().complete() || !survey.status().stuck().isEmpty();
            seen = mayBeAny ? matching(survey, null, "") : Set.of();
        }
        return seen.stream().filter(thread -> !survey.answers(thread.origin())).toList();
    }

    private static Set<ThreadId> matching(Survey survey, @Nullable ThreadState state, String object)
            throws InterruptedException {
        Set<ThreadId> threads = new LinkedHashSet<>();
        survey.askAll(new Query.Matching(state, object), ThreadId::read).forEach(found -> threads.add(found.row()));
        return threads;
    }
}
