package dev.weft.survey;

import dev.weft.inspect.AttemptOf;
import dev.weft.inspect.Query;
import dev.weft.inspect.Query.Submission.Action;
import dev.weft.inspect.SubmissionState;
import dev.weft.model.ThreadId;
import dev.weft.spi.SubmissionRules;
import dev.weft.survey.Survey.From;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The tools' questions about submissions. */
final class Submissions {
    /** This outlasts a failover. */
    private static final Duration LIMIT = Duration.ofSeconds(8);

    private Submissions() {}

    /** Throws {@link NoSuchThreadException} unless it is known, and has not ended. */
    static SubmissionState living(Survey survey, String id) throws InterruptedException {
        if (!SubmissionRules.isId(id)) {
            throw new IllegalArgumentException(
                    "a thread ID looks like 12-3456, and no submission can have the ID that was given");
        }
        return act(survey, id, Action.LOOK)
                .filter(state -> !state.hasEnded())
                .orElseThrow(() -> new NoSuchThreadException(id, survey.coverage()));
    }

    /** Empty if it is unknown, or if the node that was asked gives no answer. The survey's coverage then says so. */
    static Optional<SubmissionState> act(Survey survey, String id, Action action) throws InterruptedException {
        List<Long> nodes = survey.heardNodes().stream().filter(survey::answers).toList();
        if (nodes.isEmpty()) {
            throw new NoSuchThreadException(
                    "no node answers, so the submission " + id + " cannot be looked for; try again");
        }
        long node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
        return survey.ask(List.of(node), new Query.Submission(id, action), SubmissionState::read, LIMIT).stream()
                .map(From::row)
                .findAny();
    }

    /** The submission of each of the threads that is an attempt. Their names say which may be. */
    static Map<String, String> byAttempt(Survey survey, List<ThreadSummary> threads) throws InterruptedException {
        Map<Long, List<ThreadId>> likely = threads.stream()
                .filter(thread -> thread.name() != null && thread.name().contains(", attempt "))
                .map(thread -> ThreadId.parse(thread.id()))
                .collect(Collectors.groupingBy(ThreadId::origin));
        Map<String, String> found = new HashMap<>();
        for (From<AttemptOf> answer : survey.askEach(
                likely.keySet(),
                origin -> new Query.Attempts(likely.getOrDefault(origin, List.of())),
                AttemptOf::read,
                Survey.QUIET_LIMIT)) {
            found.put(answer.row().thread().toString(), answer.row().submission());
        }
        return found;
    }
}
