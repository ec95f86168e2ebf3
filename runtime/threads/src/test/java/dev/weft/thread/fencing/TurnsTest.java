package dev.weft.thread.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.View.Stuck;
import dev.weft.model.ThreadId;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final long MONITOR = 11;
    private static final ThreadId FIRST = new ThreadId(1, 1);
    private static final ThreadId SECOND = new ThreadId(1, 2);

    private final Turns turns = new Turns();

    private static Stuck yielding(ThreadId thread) {
        return new Stuck(thread, List.of(MONITOR, Stuck.YIELDS));
    }

    /** recheck3/07 */
    @Test
    void theTurnPassesWithinAMemberThoughTheViewLagsBehind() {
        List<Stuck> own = List.of(yielding(FIRST), yielding(SECOND));
        turns.listsChanged(own, own);
        assertThat(turns.isTurnOf(FIRST, MONITOR)).isTrue();
        assertThat(turns.isTurnOf(SECOND, MONITOR)).isFalse();

        assertThat(turns.left(FIRST, MONITOR)).isEqualTo(SECOND);
        assertThat(turns.isTurnOf(SECOND, MONITOR)).isTrue();

        List<Stuck> late = List.of(new Stuck(FIRST, List.of(MONITOR)), yielding(SECOND));
        turns.listsChanged(late, late);
        assertThat(turns.isTurnOf(SECOND, MONITOR)).isTrue();
    }

    @Test
    void notWhileAnotherMemberListsTheThreadThatHasLeft() {
        List<Stuck> own = List.of(yielding(FIRST), yielding(SECOND));
        turns.listsChanged(List.of(yielding(FIRST), yielding(SECOND), yielding(FIRST)), own);
        turns.left(FIRST, MONITOR);
        assertThat(turns.left(FIRST, MONITOR)).isEqualTo(FIRST);
        assertThat(turns.isTurnOf(SECOND, MONITOR)).isFalse();
    }

    @Test
    void aThreadThatDoesNotYieldComesFirst() {
        turns.listsChanged(List.of(yielding(FIRST), new Stuck(SECOND, List.of(MONITOR))), List.of());
        assertThat(turns.isTurnOf(FIRST, MONITOR)).isFalse();
    }
}
