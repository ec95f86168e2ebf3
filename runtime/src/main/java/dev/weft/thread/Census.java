package dev.weft.thread;

import dev.weft.inspect.Births;
import dev.weft.inspect.CallTime;
import dev.weft.inspect.LockState;
import dev.weft.inspect.Presence;
import dev.weft.inspect.Query;
import dev.weft.inspect.Queued;
import dev.weft.inspect.ThreadState;
import dev.weft.inspect.Witness.Answer;
import dev.weft.loop.Loop;
import dev.weft.model.ThreadId;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers tools' questions from a member's threads and monitors. It changes nothing, but for {@link Query.Interrupt}.
 *
 * <p>A scan gives the loop back after each few hundred threads. So each row is true of one instant, and two rows need
 * not be of the same one.
 */
final class Census {
    private final Loop loop;
    private final Strands strands;
    private final Meters meters;
    private final Interrupts interrupts;

    Census(Loop loop, Strands strands, Meters meters, Interrupts interrupts) {
        this.loop = loop;
        this.strands = strands;
        this.meters = meters;
        this.interrupts = interrupts;
    }

    void answer(Query query, Answer answer) {
        switch (query) {
            case Query.Origins origins -> origins(origins, answer);
            case Query.Matching matching -> matching(matching, answer);
            case Query.Describe describe -> describe(describe, answer);
            case Query.Locks locks -> locks(locks, answer);
            case Query.Queues _ -> queues(answer);
            case Query.Measure _ -> answerWith(meters.read(), answer);
            case Query.Methods _ -> answerWithAll(meters.methodTotals(), answer);
            case Query.Recent(int minutes, CallTime.Rank by) -> answerWithAll(meters.recentCalls(minutes, by), answer);
            case Query.Interrupt(ThreadId thread) -> {
                var _ = interrupts.send(thread, Deps.NONE).thenRun(() -> answerWith(thread, answer));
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

    /** Strands are in order of arrival, so the first that match are the oldest. */
    private void origins(Query.Origins query, Answer answer) {
        List<Births.Birth> oldest = new ArrayList<>();
        int[] count = {0};
        Consumer<Strand> visit = strand -> {
            Births.Birth birth = birth(strand);
            if (birth != null
                    && birth.ageMillis() >= query.minAgeMillis()
                    && birth.name().contains(query.name())
                    && isListed(strand)
                    && count[0]++ < query.limit()) {
                oldest.add(birth);
            }
        };
        strands.scan(visit, () -> answerWith(new Births(count[0], oldest), answer));
    }

    private void matching(Query.Matching query, Answer answer) {
        Consumer<Strand> visit = strand -> {
            if ((query.state() == null || query.state() == state(strand))
                    && (query.object().isEmpty() || touches(strand, query.object()))
                    && isListed(strand)) {
                answer.add(strand.id);
            }
        };
        strands.scan(visit, answer::end);
    }

    private void describe(Query.Describe query, Answer answer) {
        Consumer<ThreadId> visit = thread -> {
            Strand strand = strands.get(thread);
            if (strand != null) {
                answer.add(presence(strand, query.withStack()));
            }
        };
        new Slices<>(loop, visit, answer::end).run(query.threads());
    }

    private void queues(Answer answer) {
        Consumer<Strand> visit = strand -> {
            Cell cell = strand.monitors.awaited;
            if (cell != null
                    && state(strand) == ThreadState.BLOCKED
                    && cell.holder != null
                    && cell.holder.death == null) {
                answer.add(new Queued(
                        strand.id,
                        cell.ref.toString(),
                        cell.holder.id,
                        strand.monitors.awaitingSinceNanos,
                        awaitedMillis(strand)));
            }
        };
        strands.scan(visit, answer::end);
    }

    private void locks(Query.Locks query, Answer answer) {
        record Rank(Cell cell, boolean dead, int queued, int waiting) {}
        Comparator<Rank> order =
                Comparator.comparing(Rank::dead).thenComparingInt(Rank::queued).thenComparingInt(Rank::waiting);
        PriorityQueue<Rank> best = new PriorityQueue<>(order);
        Set<Cell> kept = new HashSet<>();
        Consumer<Cell> consider = cell -> {
            Rank rank = new Rank(cell, isHeldByDead(cell), cell.queueLength(), cell.waiterCount());
            if ((best.size() < query.limit() || (!best.isEmpty() && order.compare(rank, best.element()) > 0))
                    && isNamed(cell, query.object())
                    && kept.add(cell)) {
                best.add(rank);
                if (best.size() > query.limit()) {
                    kept.remove(best.remove().cell());
                }
            }
        };
        Consumer<Strand> visit = strand -> {
            for (Cell cell = strand.monitors.held; cell != null; cell = cell.heldBelow) {
                consider.accept(cell);
            }
            if (strand.monitors.awaited != null) {
                consider.accept(strand.monitors.awaited);
            }
        };
        Consumer<Rank> report = rank -> {
            if (rank.cell().holder != null || rank.cell().hasWaiters()) {
                answer.add(lockState(rank.cell()));
            }
        };
        strands.scan(visit, () -> new Slices<>(loop, report, answer::end).run(best));
    }

    private static LockState lockState(Cell cell) {
        Strand first = cell.firstQueued();
        return new LockState(
                cell.ref.toString(),
                cell.holder == null ? null : cell.holder.id,
                isHeldByDead(cell),
                cell.queueLength(),
                first == null ? 0 : awaitedMillis(first),
                ids(cell.queued(LockState.NAMED)),
                cell.waiterCount(),
                ids(cell.waiters(LockState.NAMED)));
    }

    private static Presence presence(Strand strand, boolean withStack) {
        Death death = strand.death;
        Cell awaited = strand.monitors.awaited;
        Cell current = awaited != null || strand.frame == null ? awaited : strand.frame.cell;
        List<String> holds = new ArrayList<>();
        for (Cell cell = strand.monitors.held; cell != null; cell = cell.heldBelow) {
            holds.addFirst(cell.ref.toString());
        }
        Set<Long> others = new LinkedHashSet<>();
        for (int i = 0; i < strand.footprint.size(); i++) {
            others.add(strand.footprint.member(i));
        }
        for (Outcall call = strand.calls.outcall; call != null; call = call.outer) {
            others.add(call.target);
        }
        return new Presence(
                strand.id,
                birth(strand),
                state(strand),
                death == null ? "" : death.reason,
                current == null ? "" : current.ref.toString(),
                awaited == null
                        ? null
                        : new Presence.Awaited(
                                awaited.holder == null ? null : awaited.holder.id, awaitedMillis(strand)),
                holds,
                List.copyOf(others),
                withStack ? Visits.of(strand) : List.of());
    }

    private static Births.@Nullable Birth birth(Strand strand) {
        Life life = strand.life;
        return life == null
                ? null
                : new Births.Birth(
                        strand.id, Objects.requireNonNullElse(life.name, ""), millisSince(strand, life.startNanos));
    }

    private static ThreadState state(Strand strand) {
        if (strand.death != null) {
            return ThreadState.DEAD;
        } else if (!strand.hasHead() || strand.thread == null) {
            return ThreadState.CALLING;
        } else if (strand.monitors.awaited != null) {
            return strand.monitors.place.isWaiting() ? ThreadState.WAITING : ThreadState.BLOCKED;
        }
        return switch (strand.thread.getState()) {
            case WAITING, TIMED_WAITING -> strand.isBlocked() ? ThreadState.STALLED : ThreadState.PARKED;
            default -> ThreadState.RUNNING;
        };
    }

    private static boolean touches(Strand strand, String text) {
        for (Frame frame = strand.frame; frame != null; frame = frame.outer) {
            if (isNamed(frame.cell, text)) {
                return true;
            }
        }
        for (Cell cell = strand.monitors.held; cell != null; cell = cell.heldBelow) {
            if (isNamed(cell, text)) {
                return true;
            }
        }
        return strand.monitors.awaited != null && isNamed(strand.monitors.awaited, text);
    }

    private static boolean isNamed(Cell cell, String text) {
        return text.isEmpty() || cell.ref.toString().contains(text);
    }

    private static boolean isHeldByDead(Cell cell) {
        return cell.holder != null && cell.holder.death != null;
    }

    private static List<ThreadId> ids(List<Strand> strands) {
        return strands.stream().map(strand -> strand.id).toList();
    }

    private static long awaitedMillis(Strand strand) {
        return millisSince(strand, strand.monitors.awaitingSinceNanos);
    }

    private static long millisSince(Strand strand, long nanos) {
        return (strand.site.loop.nanoTime() - nanos) / Limits.MILLI;
    }

    /** An ordinary thread that rests outside all shared calls, as a pool's idle worker does, has nothing to show. */
    private boolean isListed(Strand strand) {
        boolean idle = strand.life != null
                && strand.life.ordinary
                && !strand.isInside()
                && state(strand) == ThreadState.PARKED;
        return !idle && strands.get(strand.id) == strand;
    }
}
