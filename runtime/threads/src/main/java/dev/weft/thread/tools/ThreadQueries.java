package dev.weft.thread.tools;

import dev.weft.inspect.Births;
import dev.weft.inspect.CallTime;
import dev.weft.inspect.HotObject;
import dev.weft.inspect.LockState;
import dev.weft.inspect.Presence;
import dev.weft.inspect.Query;
import dev.weft.inspect.Queued;
import dev.weft.inspect.SubmissionState;
import dev.weft.inspect.ThreadState;
import dev.weft.inspect.Witness.Answer;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.SlicedScan;
import dev.weft.thread.head.Journey;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.interrupt.Interrupts;
import dev.weft.thread.message.Interrupt;
import dev.weft.thread.message.Tail;
import dev.weft.thread.metrics.Meters;
import dev.weft.thread.migration.Migration;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Lifetime;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.thread.submission.Inquiries;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers tools' questions from a member's threads and monitors. It changes nothing, but for {@link Query.Interrupt}, {@link Query.Submission}
 * and {@link Query.Migration}.
 *
 * <p>A scan gives the loop back after each few hundred threads. So each row is true of one instant, and two rows need
 * not be of the same one.
 */
public final class ThreadQueries {
    private final Loop loop;
    private final Application app;
    private final ThreadSegments segments;
    private final Meters meters;
    private final Interrupts interrupts;
    private final Migration migration;
    private final Inquiries submissions;

    public ThreadQueries(
            Loop loop,
            Application app,
            ThreadSegments segments,
            Meters meters,
            Interrupts interrupts,
            Migration migration,
            Inquiries submissions) {
        this.loop = loop;
        this.app = app;
        this.segments = segments;
        this.meters = meters;
        this.interrupts = interrupts;
        this.migration = migration;
        this.submissions = submissions;
    }

    public void answer(Query query, Answer answer) {
        switch (query) {
            case Query.Origins origins -> origins(origins, answer);
            case Query.Matching matching -> matching(matching, answer);
            case Query.Describe describe -> describe(describe, answer);
            case Query.Locks locks -> locks(locks, answer);
            case Query.Hottest hottest -> answerWithAll(hottest(hottest), answer);
            case Query.Queues _ -> queues(answer);
            case Query.Measure _ -> answerWith(meters.read(), answer);
            case Query.Methods _ -> answerWithAll(meters.methodTotals(), answer);
            case Query.Recent(int minutes, CallTime.Rank by) -> answerWithAll(meters.recentCalls(minutes, by), answer);
            case Query.Migration(boolean acceptsApp) -> {
                if (acceptsApp) {
                    migration.acceptApplication();
                }
                answerWith(migration.progress(), answer);
            }
            case Query.Attempts(List<ThreadId> threads) -> answerWithAll(submissions.attemptsAmong(threads), answer);
            case Query.Unattended unattended -> unattended(unattended, answer);
            case Query.Submission(String id, Query.Submission.Action action) ->
                submissions.act(
                        id, action, state -> answerWithAll(state.stream().toList(), answer));
            case Query.Interrupt(ThreadId thread, boolean cancels) -> {
                var _ = interrupts
                        .send(thread, cancels ? Interrupt.Kind.CANCEL : Interrupt.Kind.INTERRUPT)
                        .thenRun(() -> answerWith(thread, answer));
            }
        }
    }

    private static void answerWith(Writable row, Answer answer) {
        answerWithAll(List.of(row), answer);
    }

    private static void answerWithAll(List<? extends Writable> rows, Answer answer) {
        rows.forEach(answer::add);
        answer.end();
    }

    /** Ages are those at the question's arrival, so they compare between members whose scans take different times. */
    private void origins(Query.Origins query, Answer answer) {
        record Start(ThreadId thread, String name, long ageNanos) {}
        long askedNanos = loop.nanoTime();
        TopN<Start> oldest = new TopN<>(
                query.limit(),
                Comparator.comparingLong((Start start) -> -start.ageNanos())
                        .thenComparingLong(start -> start.thread().number()));
        int[] count = {0};
        Consumer<ThreadSegment> visit = segment -> {
            Lifetime lifetime = segment.lifetime();
            if (lifetime == null) {
                return;
            }
            Start start = new Start(segment.id, nameOf(lifetime), Math.max(0, askedNanos - lifetime.startNanos));
            if (start.ageNanos() / Limits.MILLI >= query.minAgeMillis()
                    && isWanted(query, segment.id.number(), start.name())
                    && isListed(segment)) {
                count[0]++;
                oldest.offer(start);
            }
        };
        Runnable report = () -> {
            List<Births.Birth> births = oldest.items().stream()
                    .map(start -> new Births.Birth(start.thread(), start.name(), start.ageNanos() / Limits.MILLI))
                    .toList();
            answerWith(new Births(count[0], births), answer);
        };
        new SlicedScan<>(loop, visit, report).run(segments.own());
    }

    private void unattended(Query.Unattended query, Answer answer) {
        TopN<SubmissionState> oldest = new TopN<>(query.limit(), Comparator.comparingLong(state -> -state.ageMillis()));
        int[] count = {0};
        Consumer<SubmissionState> visit = state -> {
            if (state.ageMillis() >= query.minAgeMillis()
                    && contains(state.name(), query.name())
                    && contains(state.name(), query.search())) {
                count[0]++;
                oldest.offer(state);
            }
        };
        submissions.unattended(
                visit, () -> answerWith(new SubmissionState.Some(count[0], List.copyOf(oldest.items())), answer));
    }

    private static boolean isWanted(Query.Origins query, long number, String name) {
        List<Long> among = query.among();
        return (among == null || Collections.binarySearch(among, number) >= 0)
                && contains(name, query.name())
                && (contains(name, query.search()) || Collections.binarySearch(query.found(), number) >= 0);
    }

    private List<HotObject> hottest(Query.Hottest query) {
        return meters.hotObjects()
                .filter(hot -> contains(hot.object(), query.object()))
                .sorted(HotObject.HOTTEST_FIRST)
                .limit(query.limit())
                .toList();
    }

    private void matching(Query.Matching query, Answer answer) {
        Consumer<ThreadSegment> visit = segment -> {
            if ((query.state() == null || query.state() == state(segment))
                    && (query.object().isEmpty() || touches(segment, query.object()))
                    && isListed(segment)) {
                answer.add(segment.id);
            }
        };
        segments.scan(visit, answer::end);
    }

    private void describe(Query.Describe query, Answer answer) {
        Consumer<ThreadId> visit = thread -> {
            ThreadSegment segment = segments.get(thread);
            if (segment != null) {
                answer.add(presence(segment, query.withStack()));
            }
        };
        new SlicedScan<>(loop, visit, answer::end).run(query.threads());
    }

    private void queues(Answer answer) {
        Consumer<ThreadSegment> visit = segment -> {
            ResidentObject resident = awaitedBy(segment);
            ThreadSegment ahead = resident == null ? null : aheadOf(segment, resident);
            if (resident != null && state(segment) == ThreadState.BLOCKED && ahead != null && ahead.death() == null) {
                answer.add(new Queued(
                        segment.id,
                        resident.ref.toString(),
                        ahead.id,
                        segment.awaitingSinceNanos(),
                        awaitedMillis(segment)));
            }
        };
        segments.scan(visit, answer::end);
    }

    private void locks(Query.Locks query, Answer answer) {
        record Ranked(ResidentObject resident, LockState.Rank rank) {}
        TopN<Ranked> best =
                new TopN<>(query.limit(), Comparator.comparing(Ranked::rank, LockState.Rank.MOST_WANTED_FIRST));
        Set<ResidentObject> kept = new HashSet<>();
        Consumer<ResidentObject> consider = resident -> {
            if (kept.contains(resident)) {
                return;
            }
            LockState.Rank rank = new LockState.Rank(
                    isHeldByDead(resident), queueLength(resident), resident.waiterCount(), resident.ref.toString());
            if (contains(rank.object(), query.object())) {
                kept.add(resident);
                Ranked dropped = best.offer(new Ranked(resident, rank));
                if (dropped != null) {
                    kept.remove(dropped.resident());
                }
            }
        };
        Consumer<ThreadSegment> visit = segment -> {
            for (ResidentObject resident = segment.heldMonitor(); resident != null; resident = resident.heldBelow()) {
                consider.accept(resident);
            }
            ResidentObject awaited = awaitedBy(segment);
            if (awaited != null) {
                consider.accept(awaited);
            }
        };
        Consumer<Ranked> report = ranked -> {
            LockState lock = lockState(ranked.resident(), query.named());
            if (lock.holder() != null || lock.queued() + lock.waiting() > 0) {
                answer.add(lock);
            }
        };
        segments.scan(visit, () -> new SlicedScan<>(loop, report, answer::end).run(best.items()));
    }

    private static LockState lockState(ResidentObject resident, int named) {
        ThreadSegment holder = holderOrMaker(resident);
        List<ThreadSegment> queue = Stream.concat(
                        resident.queued(named).stream(), resident.entrants().bodyWaiters().stream())
                .limit(named)
                .toList();
        return new LockState(
                resident.ref.toString(),
                holder == null ? null : holder.id,
                isHeldByDead(resident),
                resident.kept() != null,
                queueLength(resident),
                queue.isEmpty() ? 0 : awaitedMillis(queue.getFirst()),
                ids(queue),
                resident.waiterCount(),
                ids(resident.waiters(named)));
    }

    /** The object whose monitor or body the segment waits for. */
    static @Nullable ResidentObject awaitedBy(ThreadSegment segment) {
        return segment.awaitedMonitor() != null
                ? segment.awaitedMonitor()
                : segment.awaitedBody() != null ? segment.awaitedBody() : segment.awaitedHold();
    }

    private static @Nullable ThreadSegment aheadOf(ThreadSegment segment, ResidentObject awaited) {
        return segment.awaitedBody() == awaited
                ? awaited.awaitedForBody()
                : segment.awaitedHold() == awaited ? holderOrMaker(awaited) : awaited.holder();
    }

    /** A maker keeps threads out as a holder does. */
    private static @Nullable ThreadSegment holderOrMaker(ResidentObject resident) {
        return resident.holder() != null ? resident.holder() : resident.maker();
    }

    private static int queueLength(ResidentObject resident) {
        return resident.queueLength() + resident.entrants().bodyWaiters().size();
    }

    private Presence presence(ThreadSegment segment, boolean withStack) {
        Death death = segment.death();
        ResidentObject awaited = awaitedBy(segment);
        ThreadSegment ahead = awaited == null ? null : aheadOf(segment, awaited);
        ResidentObject current = awaited != null || segment.frame() == null ? awaited : segment.frame().resident;
        List<String> holds = new ArrayList<>();
        for (ResidentObject resident = segment.heldMonitor(); resident != null; resident = resident.heldBelow()) {
            holds.addFirst(resident.ref.toString());
        }
        Set<Long> others = new LinkedHashSet<>();
        for (int i = 0; i < segment.callChain().size(); i++) {
            others.add(segment.callChain().member(i));
        }
        for (Outcall call = segment.outcall(); call != null; call = call.outerOutcall()) {
            others.add(call.target());
        }
        ThreadSegment attempt =
                segment.lifetime() == null ? null : segment.lifetime().standIn();
        return new Presence(
                segment.id,
                birth(segment),
                attempt == null ? null : attempt.id,
                state(segment),
                death == null ? "" : death.reason,
                current == null ? "" : current.ref.toString(),
                awaited == null ? null : new Presence.Awaited(ahead == null ? null : ahead.id, awaitedMillis(segment)),
                segment.transaction() == null ? 0 : segment.transaction().repeats + 1,
                holds,
                List.copyOf(others),
                withStack ? StackSections.of(segment, app.invoking().tails()) : List.of());
    }

    private static Births.@Nullable Birth birth(ThreadSegment segment) {
        Lifetime lifetime = segment.lifetime();
        return lifetime == null
                ? null
                : new Births.Birth(segment.id, nameOf(lifetime), millisSince(segment, lifetime.startNanos));
    }

    private static String nameOf(Lifetime lifetime) {
        return Objects.requireNonNullElse(lifetime.name, "");
    }

    private static ThreadState state(ThreadSegment segment) {
        if (segment.death() != null) {
            return ThreadState.DEAD;
        } else if (segment.hasHead() && awaitedBy(segment) != null) {
            return segment.place().isWaiting() ? ThreadState.WAITING : ThreadState.BLOCKED;
        } else if (!segment.hasHead()) {
            return ThreadState.CALLING;
        } else if (segment.thread() == null) {
            // Its reply awaits a save, or it has not had its turn.
            return segment.saveWait() != null ? ThreadState.STALLED : ThreadState.RUNNING;
        }
        return switch (segment.thread().getState()) {
            case WAITING, TIMED_WAITING -> segment.isBlocked() ? ThreadState.STALLED : ThreadState.PARKED;
            default -> ThreadState.RUNNING;
        };
    }

    private static boolean touches(ThreadSegment segment, String text) {
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            if (isNamed(frame.resident, text)) {
                return true;
            }
        }
        for (ResidentObject resident = segment.heldMonitor(); resident != null; resident = resident.heldBelow()) {
            if (isNamed(resident, text)) {
                return true;
            }
        }
        for (Journey journey = segment.journey(); journey != null; journey = journey.outer) {
            if (Tail.readAll(journey.tails()).stream()
                    .anyMatch(tail -> contains(tail.object().toString(), text))) {
                return true;
            }
        }
        ResidentObject awaited = awaitedBy(segment);
        return awaited != null && isNamed(awaited, text);
    }

    private static boolean isNamed(ResidentObject resident, String text) {
        return text.isEmpty() || contains(resident.ref.toString(), text);
    }

    /** Ignores the case of letters, and allocates nothing. */
    private static boolean contains(String name, String text) {
        for (int at = 0; at + text.length() <= name.length(); at++) {
            if (name.regionMatches(true, at, text, 0, text.length())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isHeldByDead(ResidentObject resident) {
        return resident.holder() != null && resident.holder().death() != null;
    }

    private static List<ThreadId> ids(List<ThreadSegment> segments) {
        return segments.stream().map(segment -> segment.id).toList();
    }

    private static long awaitedMillis(ThreadSegment segment) {
        return millisSince(segment, segment.awaitingSinceNanos());
    }

    private static long millisSince(ThreadSegment segment, long nanos) {
        return (segment.loop().nanoTime() - nanos) / Limits.MILLI;
    }

    /** An ordinary thread that rests outside all shared calls, as a pool's idle worker does, has nothing to show. */
    private boolean isListed(ThreadSegment segment) {
        boolean idle = segment.lifetime() != null
                && segment.lifetime().ordinary
                && !segment.isInside()
                && state(segment) == ThreadState.PARKED;
        return !idle && segments.get(segment.id) == segment;
    }
}
