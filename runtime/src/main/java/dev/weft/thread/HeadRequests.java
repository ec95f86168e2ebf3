package dev.weft.thread;

import dev.weft.link.Links.Lane;
import dev.weft.loop.Loop;
import dev.weft.thread.Message.HeadStatus;
import dev.weft.thread.Message.ToHead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a question or an unpark from a Java thread's member to its head, for {@link JavaThreads}. A request follows the
 * calls, behind any interrupt that this member has sent that way, and each member keeps it for the head's return. So it
 * may be served twice, which is harmless: the first answer counts, and a park may always return early.
 */
final class HeadRequests {
    /** A thread whose head does not answer in this time is taken to be running. */
    static final long ANSWER_NANOS = 1_000 * Limits.MILLI;

    /** What a member keeps for a head that is away. */
    private static final class Kept {
        /** Oldest first. */
        final List<ToHead> questions = new ArrayList<>();

        boolean unpark;
    }

    /** A thread that is polled for hours must not fill the members that it has called from. */
    private static final int MOST_KEPT_QUESTIONS = 16;

    private record Question(CompletableFuture<ThreadStatus> answer, Loop.Timer limit) {}

    private final long self;
    private final Loop loop;
    private final Messenger messenger;
    private final Strands strands;
    private final Map<Long, Question> open = new HashMap<>();
    private final Map<Strand, Kept> kept = new HashMap<>();
    private long lastNumber;

    HeadRequests(long self, Loop loop, Messenger messenger, Strands strands) {
        this.self = self;
        this.loop = loop;
        this.messenger = messenger;
        this.strands = strands;
    }

    CompletableFuture<ThreadStatus> ask(Strand strand) {
        if (strand.hasHead()) {
            return CompletableFuture.completedFuture(statusOf(strand));
        }
        // The Java thread may not have woken yet to send its interrupt on.
        boolean interrupted = strand.isInterrupted();
        long number = ++lastNumber;
        HeadStatus unknown = new HeadStatus(number, Thread.State.RUNNABLE, strand.interrupts.hasKept());
        Question question =
                new Question(new CompletableFuture<>(), loop.schedule(ANSWER_NANOS, () -> answered(unknown)));
        open.put(number, question);
        receive(new ToHead(strand.id, self, number));
        return question.answer.thenApply(status -> interrupted ? new ThreadStatus(status.state(), true) : status);
    }

    void answered(HeadStatus status) {
        Question question = open.remove(status.question());
        if (question != null) {
            question.limit.cancel();
            question.answer.complete(new ThreadStatus(status.state(), status.interrupted()));
        }
    }

    void receive(ToHead request) {
        Strand strand = strands.get(request.thread());
        if (strand == null || strand.death != null) {
            return;
        }
        if (strand.hasHead()) {
            serve(strand, request);
        } else if (strand.calls.outcall != null) {
            Kept waiting = kept.computeIfAbsent(strand, _ -> new Kept());
            if (request.isUnpark()) {
                waiting.unpark = true;
            } else if (waiting.questions.add(request) && waiting.questions.size() > MOST_KEPT_QUESTIONS) {
                waiting.questions.removeFirst();
            }
            messenger.send(strand.calls.outcall.target, Lane.THREADS, request);
        }
    }

    /** The head has come to this member, or the thread has died. */
    void arrived(Strand strand) {
        Kept waiting = kept.isEmpty() ? null : kept.remove(strand);
        if (waiting != null && strand.thread != null) {
            waiting.questions.forEach(question -> serve(strand, question));
            if (waiting.unpark) {
                Permits.give(strand.thread);
            }
        }
    }

    private void serve(Strand strand, ToHead request) {
        if (request.isUnpark()) {
            Permits.give(Objects.requireNonNull(strand.thread));
        } else {
            ThreadStatus status = statusOf(strand);
            HeadStatus answer = new HeadStatus(request.question(), status.state(), status.interrupted());
            messenger.send(request.asker(), Lane.THREADS, answer);
        }
    }

    private static ThreadStatus statusOf(Strand strand) {
        return new ThreadStatus(stateOf(strand), strand.isInterrupted());
    }

    /** In one process there would be no waiting for the runtime, and a thread that waits on a socket counts as running. */
    private static Thread.State stateOf(Strand strand) {
        if (strand.monitors.place != Monitor.Place.NONE) {
            return switch (strand.monitors.place) {
                case WAITING -> Thread.State.WAITING;
                case TIMED_WAITING -> Thread.State.TIMED_WAITING;
                default -> Thread.State.BLOCKED;
            };
        }
        Thread thread = Objects.requireNonNull(strand.thread);
        if (strand.isBlocked() || strand.waitsOnSocket() || !thread.isAlive() || strand.site.loop.isAwaitedBy(thread)) {
            return Thread.State.RUNNABLE;
        }
        return thread.getState();
    }
}
