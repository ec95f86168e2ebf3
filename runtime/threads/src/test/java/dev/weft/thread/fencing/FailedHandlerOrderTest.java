package dev.weft.thread.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.membership.View.Stuck;
import dev.weft.model.ThreadId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedHandlerOrderTest {
    private static final long MONITOR = 11;
    private static final ThreadId FIRST = new ThreadId(1, 1);
    private static final ThreadId SECOND = new ThreadId(1, 2);

    private final FailedHandlerOrder handlerOrder = new FailedHandlerOrder();

    private static Stuck yielding(ThreadId thread) {
        return new Stuck(thread, List.of(MONITOR, Stuck.YIELDS));
    }

    @Test
    void theTurnPassesWithinAMemberThoughTheViewLagsBehind() {
        List<Stuck> own = List.of(yielding(FIRST), yielding(SECOND));
        handlerOrder.listsChanged(own, own);
        assertThat(handlerOrder.isTurnOf(FIRST, MONITOR)).isTrue();
        assertThat(handlerOrder.isTurnOf(SECOND, MONITOR)).isFalse();

        assertThat(handlerOrder.left(FIRST, MONITOR)).isEqualTo(SECOND);
        assertThat(handlerOrder.isTurnOf(SECOND, MONITOR)).isTrue();

        List<Stuck> late = List.of(new Stuck(FIRST, List.of(MONITOR)), yielding(SECOND));
        handlerOrder.listsChanged(late, late);
        assertThat(handlerOrder.isTurnOf(SECOND, MONITOR)).isTrue();
    }

    @Test
    void notWhileAnotherMemberListsTheThreadThatHasLeft() {
        List<Stuck> own = List.of(yielding(FIRST), yielding(SECOND));
        handlerOrder.listsChanged(List.of(yielding(FIRST), yielding(SECOND), yielding(FIRST)), own);
        handlerOrder.left(FIRST, MONITOR);
        assertThat(handlerOrder.left(FIRST, MONITOR)).isEqualTo(FIRST);
        assertThat(handlerOrder.isTurnOf(SECOND, MONITOR)).isFalse();
    }

    @Test
    void aThreadThatDoesNotYieldComesFirst() {
        handlerOrder.listsChanged(List.of(yielding(FIRST), new Stuck(SECOND, List.of(MONITOR))), List.of());
        assertThat(handlerOrder.isTurnOf(FIRST, MONITOR)).isFalse();
    }
}
