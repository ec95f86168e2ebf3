package dev.weft.survey;

import dev.weft.inspect.Births;
import dev.weft.inspect.Presence;
import dev.weft.inspect.Query;
import dev.weft.inspect.Query.Submission.Action;
import dev.weft.inspect.SubmissionState;
import dev.weft.inspect.ThreadState;
import dev.weft.model.ThreadId;
import dev.weft.spi.Attempts;
import dev.weft.survey.Survey.From;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * What came of an operator's interrupt, cancel or kill.
 *
 * @param done false if it is not known to have taken full effect
 * @param outcome {@code raised}, {@code fenced}, {@code stuck} or {@code unconfirmed}
 */
public record Intervention(String thread, boolean done, String outcome, String message, Coverage coverage) {
    private static final Duration LIMIT = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(100);

    private enum Outcome {
        RAISED,
        FENCED,
        STUCK,
        UNCONFIRMED
    }

    /** Has one member send the interrupt, once. Throws {@link NoSuchThreadException} if no thread or submission with that ID lives. */
    public static Intervention interrupt(Surveyor surveyor, String id) throws InterruptedException {
        return ThreadId.isId(id) ? signal(surveyor, ThreadId.parse(id), false) : stop(surveyor, id, Action.INTERRUPT);
    }

    /** The same for a cancel. */
    public static Intervention cancel(Surveyor surveyor, String id) throws InterruptedException {
        return ThreadId.isId(id) ? signal(surveyor, ThreadId.parse(id), true) : stop(surveyor, id, Action.CANCEL);
    }

    /** Declares the thread dead, and waits until no member has a part of it, or of an attempt of it. Throws as {@link #interrupt} does. */
    public static Intervention kill(Surveyor surveyor, String id) throws InterruptedException {
        return ThreadId.isId(id) ? kill(surveyor, ThreadId.parse(id)) : stop(surveyor, id, Action.KILL);
    }

    /** The submission's primary saves the action, and passes on any but an interrupt. */
    private static Intervention stop(Surveyor surveyor, String id, Action action) throws InterruptedException {
        Survey survey = surveyor.begin();
        var _ = Submissions.living(survey, id);
        SubmissionState state = Submissions.act(survey, id, action).orElse(null);
        String been =
                action == Action.KILL ? "been killed" : action == Action.CANCEL ? "been cancelled" : "been interrupted";
        if (state == null) {
            return of(
                    survey,
                    "Submission",
                    id,
                    Outcome.UNCONFIRMED,
                    "may or may not have " + been + "; look at its stack");
        }
        ThreadId attempt = state.attempt();
        if (attempt != null && action != Action.CANCEL) {
            try {
                Intervention ofAttempt =
                        action == Action.KILL ? kill(surveyor, attempt) : signal(surveyor, attempt, false);
                String words = "Submission " + id + " begins no further attempt. " + ofAttempt.message;
                return new Intervention(id, ofAttempt.done, ofAttempt.outcome, words, ofAttempt.coverage);
            } catch (NoSuchThreadException _) {
                // Nothing is left of it.
            }
        }
        Outcome outcome = action == Action.KILL ? Outcome.FENCED : Outcome.RAISED;
        return of(survey, "Submission", id, outcome, "has " + been + ", and begins no further attempt");
    }

    private static Intervention signal(Surveyor surveyor, ThreadId thread, boolean cancels)
            throws InterruptedException {
        String been = cancels ? "been cancelled" : "been interrupted";
        Survey survey = surveyor.begin();
        List<From<Presence>> parts = StitchedStack.parts(survey, thread, false);
        From<Presence> sender = parts.stream()
                .filter(part -> part.row().state() != ThreadState.CALLING)
                .findAny()
                .orElse(parts.getFirst());
        if (survey.ask(List.of(sender.member()), new Query.Interrupt(thread, cancels), ThreadId::read, LIMIT)
                .isEmpty()) {
            return of(survey, thread, Outcome.UNCONFIRMED, "may or may not have " + been + "; look at its stack");
        }
        boolean queues = !cancels && sender.row().state() == ThreadState.BLOCKED;
        return of(
                survey,
                thread,
                Outcome.RAISED,
                !queues
                        ? "has " + been
                        : "has been interrupted, but it queues for a monitor and goes on queueing; a cancel or a kill ends that");
    }

    private static Intervention kill(Surveyor surveyor, ThreadId thread) throws InterruptedException {
        StitchedStack.parts(surveyor.begin(), thread, false); // a mistyped ID could belong to a later thread
        surveyor.admin().condemn(thread, "an operator killed it", LIMIT);
        Set<ThreadId> awaited = new HashSet<>(Set.of(thread));
        for (long start = System.nanoTime(); ; Thread.sleep(POLL)) {
            Survey survey = surveyor.begin();
            // The attempts are listed afterwards, since one can begin for as long as the thread lives.
            boolean isGone = ThreadSummary.of(survey, List.copyOf(awaited)).isEmpty();
            boolean hasNewAttempt = awaited.addAll(attemptsOf(survey, thread));
            if (isGone && !hasNewAttempt && survey.coverage().complete()) {
                return of(survey, thread, Outcome.FENCED, "is dead and fenced, and its locks are free");
            } else if (survey.status().stuck().stream().anyMatch(stuck -> awaited.contains(stuck.thread()))) {
                return of(
                        survey,
                        thread,
                        Outcome.STUCK,
                        "is dead, but stuck in library code; it keeps its locks until"
                                + " it is out, or the process that its stack ends in is restarted");
            } else if (System.nanoTime() - start > LIMIT.toNanos()) {
                return of(
                        survey,
                        thread,
                        Outcome.UNCONFIRMED,
                        "is dead, and keeps its locks until every member has" + " confirmed that or been evicted");
            }
        }
    }

    /** An earlier attempt may still be stuck, and only its name leads to it. */
    private static List<ThreadId> attemptsOf(Survey survey, ThreadId thread) throws InterruptedException {
        Query named = new Query.Origins(thread.toString(), 0, null, "attempt", List.of(), ThreadList.MAX_LIMIT);
        return survey.ask(List.of(thread.origin()), named, Births::read).stream()
                .flatMap(answer -> answer.row().oldest().stream())
                .filter(birth -> Attempts.isAttemptOf(thread.toString(), birth.name()))
                .map(Births.Birth::thread)
                .toList();
    }

    private static Intervention of(Survey survey, ThreadId thread, Outcome outcome, String words) {
        return of(survey, "Thread", thread.toString(), outcome, words);
    }

    private static Intervention of(Survey survey, String noun, String id, Outcome outcome, String words) {
        return new Intervention(
                id,
                outcome == Outcome.RAISED || outcome == Outcome.FENCED,
                outcome.name().toLowerCase(Locale.ROOT),
                noun + " " + id + " " + words + ".",
                survey.coverage());
    }
}
