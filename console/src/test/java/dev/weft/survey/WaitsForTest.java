package dev.weft.survey;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.Queued;
import dev.weft.model.ThreadId;
import dev.weft.survey.Survey.From;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitsForTest {
    @Test
    void findsEachCycleOnceAndCountsWhoIsBehindIt() {
        WaitsFor graph = graph(
                edge(9, 8),
                edge(8, 1),
                edge(1, 2),
                edge(2, 3),
                edge(3, 1),
                edge(7, 8),
                edge(4, 5),
                edge(5, 4),
                edge(6, 10));

        assertThat(graph.cycles())
                .extracting(cycle -> cycle.edges.size() + " with " + cycle.behind)
                .containsExactly("3 with 3", "2 with 0");
    }

    @Test
    void aCycleIsConfirmedOnlyByTheSameStaysBehindTheSameHolders() {
        WaitsFor.Cycle seen = graph(edge(1, 2), edge(2, 1)).cycles().getFirst();

        assertThat(graph(edge(1, 2), edge(2, 1)).confirms(seen)).isTrue();
        assertThat(graph(edge(1, 2)).confirms(seen)).as("one has moved on").isFalse();
        assertThat(graph(edge(1, 2), edge(2, 3)).confirms(seen))
                .as("another holder")
                .isFalse();
        assertThat(graph(edge(1, 2), edge(2, 1, 1)).confirms(seen))
                .as("it left, and queued again")
                .isFalse();
    }

    @SafeVarargs
    private static WaitsFor graph(From<Queued>... edges) {
        return new WaitsFor(List.of(edges));
    }

    private static From<Queued> edge(int thread, int holder) {
        return edge(thread, holder, 0);
    }

    private static From<Queued> edge(int thread, int holder, long since) {
        return new From<>(
                1, new Queued(new ThreadId(1, thread), "Dock[" + holder + "]", new ThreadId(1, holder), since, 0));
    }
}
