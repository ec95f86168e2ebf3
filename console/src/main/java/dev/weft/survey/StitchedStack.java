package dev.weft.survey;

import dev.weft.inspect.Presence;
import dev.weft.inspect.Query;
import dev.weft.inspect.SubmissionState;
import dev.weft.inspect.ThreadState;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's stack across all members.
 *
 * @param path from its start to its head
 * @param moving the members' parts did not fit together, because the thread moved while they were taken
 * @param attempt if the thread is a retry's handle, the stack of the attempt that is running
 */
public record StitchedStack(
        ThreadSummary thread,
        List<Step> path,
        boolean moving,
        @Nullable StitchedStack attempt,
        Coverage coverage) {
    private static final int TRIES = 3;

    /**
     * A stretch of the stack on one member, in one object or none.
     *
     * @param locked the thread holds the object's monitor
     * @param lines innermost first
     * @param missing the member did not answer, so this stands for whatever is there
     */
    public record Step(String member, @Nullable String object, boolean locked, List<String> lines, boolean missing) {}

    /** For the ID of a thread or a submission. Throws {@link NoSuchThreadException} unless that lives. */
    public static StitchedStack of(Survey survey, String id) throws InterruptedException {
        if (ThreadId.isId(id)) {
            return of(survey, ThreadId.parse(id));
        }
        for (int tries = 1; ; tries++) {
            SubmissionState state = Submissions.living(survey, id);
            if (state.attempt() == null || tries == TRIES) {
                return new StitchedStack(ThreadSummary.of(survey, state), List.of(), false, null, survey.coverage());
            }
            try {
                StitchedStack stack = of(survey, state.attempt());
                return new StitchedStack(stack.thread.asAttemptOf(id), stack.path, stack.moving, null, stack.coverage);
            } catch (NoSuchThreadException _) {
                // That attempt has just ended, or was lost with its node.
            }
        }
    }

    /** Throws {@link NoSuchThreadException} if no part of it is found. */
    public static StitchedStack of(Survey survey, ThreadId thread) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            List<From<Presence>> parts = parts(survey, thread, true);
            List<Step> path = new ArrayList<>();
            boolean fits = stitch(survey, thread, parts, path);
            if (fits || tries == TRIES) {
                StitchedStack attempt = attemptOf(survey, parts);
                return new StitchedStack(
                        ThreadSummary.of(survey, thread, parts), path, !fits, attempt, survey.coverage());
            }
        }
    }

    private static @Nullable StitchedStack attemptOf(Survey survey, List<From<Presence>> parts)
            throws InterruptedException {
        for (From<Presence> part : parts) {
            ThreadId attempt = part.row().attempt();
            if (attempt != null) {
                try {
                    return of(survey, attempt);
                } catch (NoSuchThreadException _) {
                    return null; // it has ended, and the next has not begun
                }
            }
        }
        return null;
    }

    /** Follows the thread from its origin, so that few members are asked. Where the trail is broken, asks them all. */
    static List<From<Presence>> parts(Survey survey, ThreadId thread, boolean withStack) throws InterruptedException {
        Query query = new Query.Describe(List.of(thread), withStack);
        List<From<Presence>> parts = new ArrayList<>();
        Set<Long> asked = new HashSet<>();
        for (Set<Long> next = Set.of(thread.origin()); !next.isEmpty(); ) {
            parts.addAll(survey.ask(next, query, Presence::read));
            asked.addAll(next);
            boolean broken = parts.isEmpty() || isDead(parts) || !asked.stream().allMatch(survey::answers);
            Set<Long> leads = new HashSet<>(broken ? survey.members() : Set.of());
            parts.forEach(part -> leads.addAll(part.row().others()));
            leads.removeAll(asked);
            next = leads;
        }
        if (parts.isEmpty()) {
            throw new NoSuchThreadException(thread, survey.coverage());
        }
        return parts;
    }

    /** Each call leads to the callee's next unused visit. Gives whether all were used and the last is the head's. */
    private static boolean stitch(Survey survey, ThreadId thread, List<From<Presence>> parts, List<Step> path) {
        Map<Long, Presence> presences = new HashMap<>();
        Map<Long, ArrayDeque<Presence.Visit>> unused = new HashMap<>();
        for (From<Presence> part : parts) {
            presences.put(part.member(), part.row());
            if (!part.row().visits().isEmpty()) {
                unused.put(part.member(), new ArrayDeque<>(part.row().visits()));
            }
        }
        long member = thread.origin();
        String calledLine = "";
        while (true) {
            ArrayDeque<Presence.Visit> visits = unused.get(member);
            if (visits == null) {
                boolean silent = !survey.answers(member);
                if (silent) {
                    path.add(new Step(survey.nameOf(member), null, false, from(calledLine, List.of()), true));
                } else if (!isDead(parts)) {
                    return false;
                }
                if (unused.isEmpty()) {
                    return true;
                }
                member = earliest(unused);
                calledLine = "";
                continue;
            }
            Presence.Visit visit = visits.remove();
            Presence presence = Objects.requireNonNull(presences.get(member));
            boolean last = visits.isEmpty();
            path.add(step(survey.nameOf(member), presence, visit, calledLine));
            calledLine = visit.calledLine();
            if (last) {
                unused.remove(member);
            }
            if (visit.callee() != 0) {
                member = visit.callee();
            } else if (last && presence.state() != ThreadState.DEAD) {
                return unused.isEmpty();
            }
        }
    }

    /** Each part of a dead thread unwinds by itself, so its calls may no longer lead to the others. */
    private static boolean isDead(List<From<Presence>> parts) {
        return parts.stream().anyMatch(part -> part.row().state() == ThreadState.DEAD);
    }

    private static long earliest(Map<Long, ArrayDeque<Presence.Visit>> unused) {
        return Collections.min(
                        unused.entrySet(),
                        Comparator.comparingInt(
                                entry -> entry.getValue().element().progress()))
                .getKey();
    }

    private static Step step(String member, Presence presence, Presence.Visit visit, String calledLine) {
        boolean atMonitor = visit.object().isEmpty() && visit.lines().isEmpty() && visit.callee() == 0;
        String object = atMonitor && presence.awaited() != null ? presence.object() : visit.object();
        return new Step(
                member,
                ThreadSummary.unlessEmpty(object),
                presence.holds().contains(object),
                from(calledLine, visit.lines()),
                false);
    }

    /** A callee has no line of the called method while it queues, or makes the object. The caller's then stands in. */
    private static List<String> from(String calledLine, List<String> lines) {
        return calledLine.isEmpty()
                        || (!lines.isEmpty() && method(lines.getLast()).equals(method(calledLine)))
                ? lines
                : Stream.concat(lines.stream(), Stream.of(calledLine)).toList();
    }

    private static String method(String line) {
        return line.substring(0, line.indexOf('('));
    }
}
