package dev.weft.objects.task;

import dev.weft.thread.state.Lineage;
import dev.weft.thread.state.TaskGroup;
import dev.weft.thread.state.TaskGroup.Ties;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The hand-overs of one object that keeps its identity. Its runs cannot be told apart, so each has the ties of every hand-over that it may
 * account for. A transaction's tie refuses a run at once, so it binds only the runs in its turn. Guarded by the lock of {@link Tasks}.
 */
final class GivenTask {
    /** Hand-overs for the same holds, or the same transaction. */
    private static final class Tie {
        final TaskScope scope;

        /** The number of the last of them. */
        long handOver;

        /** The number of the last run that may be theirs. Later hand-overs may overtake them, as on another executor. */
        long lastRun;

        final long firstHandOver;

        Tie(TaskScope scope, long firstHandOver) {
            this.firstHandOver = firstHandOver;
            this.scope = scope;
        }
    }

    private final List<Tie> ties = new ArrayList<>(0);
    private TaskScope scope = TaskScope.FOR_NOBODY;
    private long handOvers;
    private long runs;

    void add(TaskScope next) {
        boolean agrees = handOvers == runs || Objects.equals(next.lineage, scope.lineage);
        scope = agrees ? next : next.stemmingFrom(Lineage.NONE);
        handOvers++;
        ties.removeIf(tie -> !binds(tie.scope));
        if (binds(next)) {
            if (ties.isEmpty() || !agrees || !ties.getLast().scope.ties.equals(next.ties)) {
                ties.add(new Tie(next, handOvers));
            }
            ties.getLast().handOver = handOvers;
        }
        for (Tie tie : ties) {
            if (runs < tie.handOver) {
                tie.lastRun = handOvers;
            }
        }
    }

    private static boolean binds(TaskScope scope) {
        return scope.isOfTransaction()
                || (!scope.ties.isEmpty() && !scope.ties.unreleased().isEmpty());
    }

    boolean stemsFrom(Lineage lineage) {
        return lineage.equals(scope.lineage);
    }

    /** A run that no hand-over accounts for is its thread's own code. */
    TaskScope take(boolean repeats) {
        TaskScope taken = scope;
        for (Tie tie : ties) {
            boolean isInTurn = tie.firstHandOver <= runs + 1 && runs < tie.handOver;
            taken = tie.scope == scope || (tie.scope.isOfTransaction() && !isInTurn)
                    ? taken
                    : withTiesOf(tie.scope, taken);
        }
        if (!repeats && runs < handOvers) {
            runs++;
            ties.removeIf(tie -> tie.lastRun <= runs);
            if (runs == handOvers) {
                scope = scope.outsideHolds();
            }
        }
        return taken;
    }

    private static TaskScope withTiesOf(TaskScope other, TaskScope scope) {
        if (other.isOfTransaction()) {
            return scope.stemmingFrom(other.lineage);
        }
        List<TaskGroup> holds = new ArrayList<>(scope.ties.startedBy());
        holds.removeAll(other.ties.startedBy());
        holds.addAll(other.ties.startedBy());
        return scope.tiedTo(new Ties(scope.ties.joined(), holds));
    }
}
