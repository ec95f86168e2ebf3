package dev.weft.survey;

import dev.weft.inspect.Births;
import dev.weft.inspect.Query;
import dev.weft.inspect.SubmissionState;
import dev.weft.inspect.ThreadState;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The oldest threads and submissions that match a filter.
 *
 * @param matching how many do
 */
public record ThreadList(int matching, List<ThreadSummary> threads, Coverage coverage) {
    public static final int MAX_LIMIT = 100_000;

    /** An origin numbers its threads as they begin. */
    private static final Comparator<ThreadId> BY_ID =
            Comparator.comparingLong(ThreadId::origin).thenComparingLong(ThreadId::number);

    /**
     * A thread must pass every part. An empty text, an age of 0 and a null state let all pass.
     *
     * @param search passes the thread with that ID, and those that it would pass as {@code name} or as {@code object}
     */
    public record Filter(
            String name, long minAgeMillis, @Nullable ThreadState state, String object, String search, int limit) {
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

    /**
     * States and objects are known where threads are, and names and ages where they began. So the first are asked for
     * first, and each origin then picks the oldest of its own threads among those.
     */
    public static ThreadList of(Survey survey, Filter filter) throws InterruptedException {
        Set<ThreadId> placed = filter.state == null ? null : matching(survey, filter.state, "");
        if (!filter.object.isEmpty()) {
            Set<ThreadId> touching = matching(survey, null, filter.object);
            if (placed != null) {
                touching.retainAll(placed);
            }
            placed = touching;
        }
        Set<ThreadId> found = foundByObjectOrId(survey, filter.search);
        Map<Long, List<Long>> placedAt = placed == null ? null : numbersByOrigin(placed);
        Map<Long, List<Long>> foundAt = numbersByOrigin(found);
        LongFunction<Query> origins = member -> new Query.Origins(
                filter.name,
                filter.minAgeMillis,
                placedAt == null ? null : placedAt.getOrDefault(member, List.of()),
                filter.search,
                foundAt.getOrDefault(member, List.of()),
                filter.limit);
        List<Births.Birth> births = new ArrayList<>();
        int count = 0;
        for (From<Births> answer : survey.askEach(origins, Births::read)) {
            count += answer.row().count();
            births.addAll(answer.row().oldest());
        }
        births.sort(Comparator.comparingLong(Births.Birth::ageMillis)
                .reversed()
                .thenComparing(Births.Birth::thread, BY_ID));
        List<ThreadId> threads =
                new ArrayList<>(births.stream().map(Births.Birth::thread).toList());
        if (filter.name.isEmpty() && filter.minAgeMillis == 0) {
            if (placed != null) {
                found.retainAll(placed);
            }
            List<ThreadId> orphans = orphans(survey, filter.search.isEmpty() ? placed : found);
            threads.addAll(0, orphans);
            count += orphans.size();
        }
        List<ThreadId> shown = threads.subList(0, Math.min(filter.limit, threads.size()));
        List<ThreadSummary> alive = List.copyOf(ThreadSummary.of(survey, shown).values());
        int endedMeanwhile = shown.size() - alive.size();
        return withSubmissions(survey, filter, count - endedMeanwhile, alive);
    }

    /** An attempt takes its submission's ID, and those that have no thread come among the others by their age. */
    private static ThreadList withSubmissions(Survey survey, Filter filter, int count, List<ThreadSummary> threads)
            throws InterruptedException {
        Map<String, String> submissions = Submissions.byAttempt(survey, threads);
        List<ThreadSummary> all = new ArrayList<>();
        for (ThreadSummary thread : threads) {
            String submission = submissions.get(thread.id());
            all.add(submission == null ? thread : thread.asAttemptOf(submission));
        }
        int matching = count;
        if (filter.object.isEmpty() && (filter.state == null || filter.state == ThreadState.STALLED)) {
            Set<String> shown = new HashSet<>(submissions.values());
            Query query = new Query.Unattended(filter.name, filter.search, filter.minAgeMillis, filter.limit);
            for (From<SubmissionState.Some> answer :
                    survey.ask(survey.heardNodes(), query, SubmissionState.Some::read)) {
                matching += answer.row().count();
                for (SubmissionState state : answer.row().oldest()) {
                    if (shown.add(state.id())) {
                        all.add(ThreadSummary.of(survey, state));
                    } else {
                        matching--; // its attempt has ended since it was listed
                    }
                }
            }
        }
        if (all.size() > threads.size()) {
            all.sort(Comparator.comparing(ThreadSummary::ageMillis, Comparator.nullsFirst(Comparator.reverseOrder())));
        }
        return new ThreadList(
                matching, List.copyOf(all.subList(0, Math.min(filter.limit, all.size()))), survey.coverage());
    }

    /** Threads whose origin is silent or gone. Their names and ages are unknown. */
    private static List<ThreadId> orphans(Survey survey, @Nullable Set<ThreadId> placed) throws InterruptedException {
        Set<ThreadId> seen = placed;
        if (seen == null) {
            boolean mayBeAny =
                    !survey.coverage().complete() || !survey.status().stuck().isEmpty();
            seen = mayBeAny ? matching(survey, null, "") : Set.of();
        }
        return seen.stream()
                .filter(thread -> !survey.answers(thread.origin()))
                .sorted(BY_ID)
                .toList();
    }

    private static Set<ThreadId> foundByObjectOrId(Survey survey, String search) throws InterruptedException {
        Set<ThreadId> found = search.isEmpty() ? new LinkedHashSet<>() : matching(survey, null, search);
        if (ThreadId.isId(search)) {
            found.addAll(
                    ThreadSummary.of(survey, List.of(ThreadId.parse(search))).keySet());
        }
        return found;
    }

    private static Map<Long, List<Long>> numbersByOrigin(Set<ThreadId> threads) {
        return threads.stream()
                .sorted(BY_ID)
                .collect(Collectors.groupingBy(
                        ThreadId::origin, Collectors.mapping(ThreadId::number, Collectors.toList())));
    }

    private static Set<ThreadId> matching(Survey survey, @Nullable ThreadState state, String object)
            throws InterruptedException {
        Set<ThreadId> threads = new LinkedHashSet<>();
        survey.askAll(new Query.Matching(state, object), ThreadId::read).forEach(found -> threads.add(found.row()));
        return threads;
    }
}
