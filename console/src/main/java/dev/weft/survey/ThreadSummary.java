package dev.weft.survey;

import dev.weft.inspect.Births;
import dev.weft.inspect.Presence;
import dev.weft.inspect.Query;
import dev.weft.inspect.SubmissionState;
import dev.weft.inspect.ThreadState;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A thread or a submission in one line. While a submission has an attempt, all but the ID is that thread's.
 *
 * @param name null if it has none, or its origin did not answer
 * @param ageMillis null if its origin did not answer
 * @param member where its head is; null if no member that answered had it
 * @param object the one that it awaits, or else runs in
 * @param holder of the monitor that it awaits
 * @param stateMillis how long it has been blocked or waiting
 * @param holds its monitors, on all members
 * @param transactionRuns how often its present transaction has begun, or 0 if it is in none
 * @param death why it is dead
 * @param attempt for a submission, the ID of that thread
 * @param waitsFor for a submission that has no thread, why
 */
public record ThreadSummary(
        String id,
        @Nullable String name,
        @Nullable Long ageMillis,
        String origin,
        String state,
        @Nullable String member,
        @Nullable String object,
        @Nullable String holder,
        @Nullable Long stateMillis,
        List<Hold> holds,
        int transactionRuns,
        @Nullable String death,
        @Nullable String attempt,
        @Nullable String waitsFor) {

    /** A monitor, and the node that it is on. */
    public record Hold(String object, String member) {}

    /** Summaries of those of the threads that are still there, in the same order. */
    static Map<ThreadId, ThreadSummary> of(Survey survey, List<ThreadId> threads) throws InterruptedException {
        Map<ThreadId, List<From<Presence>>> parts = new HashMap<>();
        if (!threads.isEmpty()) {
            for (From<Presence> part : survey.askAll(new Query.Describe(threads, false), Presence::read)) {
                parts.computeIfAbsent(part.row().thread(), _ -> new ArrayList<>())
                        .add(part);
            }
        }
        Map<ThreadId, ThreadSummary> summaries = new LinkedHashMap<>();
        for (ThreadId thread : threads) {
            List<From<Presence>> found = parts.get(thread);
            if (found != null) {
                summaries.put(thread, of(survey, thread, found));
            }
        }
        return summaries;
    }

    static ThreadSummary of(Survey survey, ThreadId thread, List<From<Presence>> parts) {
        Births.Birth birth = null;
        From<Presence> head = null;
        String death = "";
        List<Hold> holds = new ArrayList<>();
        for (From<Presence> part : parts) {
            Presence presence = part.row();
            birth = presence.birth() != null ? presence.birth() : birth;
            death = presence.death().isEmpty() ? death : presence.death();
            if (presence.state() != ThreadState.CALLING
                    && (head == null || head.row().object().isEmpty())) {
                head = part;
            }
            presence.holds().forEach(object -> holds.add(new Hold(object, survey.nameOf(part.member()))));
        }
        holds.sort(Comparator.comparing(Hold::object));
        ThreadState state = !death.isEmpty()
                ? ThreadState.DEAD
                : head == null ? ThreadState.CALLING : head.row().state();
        Presence.Awaited awaited = head == null ? null : head.row().awaited();
        return new ThreadSummary(
                thread.toString(),
                birth == null ? null : unlessEmpty(birth.name()),
                birth == null ? null : birth.ageMillis(),
                survey.nameOf(thread.origin()),
                state.toString(),
                head == null ? null : survey.nameOf(head.member()),
                head == null ? null : unlessEmpty(head.row().object()),
                awaited == null ? null : Objects.toString(awaited.holder(), null),
                awaited == null ? null : awaited.millis(),
                holds,
                parts.stream()
                        .mapToInt(part -> part.row().transactionRuns())
                        .max()
                        .orElse(0),
                unlessEmpty(death),
                null,
                null);
    }

    /** A submission that has no thread. */
    static ThreadSummary of(Survey survey, SubmissionState state) {
        String node = survey.nameOf(state.primary());
        return new ThreadSummary(
                state.id(),
                state.name(),
                state.ageMillis(),
                node,
                ThreadState.STALLED.toString(),
                node,
                null,
                null,
                null,
                List.of(),
                0,
                null,
                null,
                state.why());
    }

    /** This thread is that submission's attempt. */
    ThreadSummary asAttemptOf(String submission) {
        return new ThreadSummary(
                submission,
                name,
                ageMillis,
                origin,
                state,
                member,
                object,
                holder,
                stateMillis,
                holds,
                transactionRuns,
                death,
                id,
                null);
    }

    boolean isDead() {
        return death != null;
    }

    static @Nullable String unlessEmpty(String text) {
        return text.isEmpty() ? null : text;
    }
}
