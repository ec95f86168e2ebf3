package dev.weft.tests.feeds;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.since;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A reader that keeps each key's last value, and requires that its versions never go back, and that one version is one state. */
final class Mirror<T, R> implements AutoCloseable {
    final Map<String, R> values = new HashMap<>();
    final List<Change<R>> history = new ArrayList<>();

    private final Class<T> type;
    private final Function<T, R> view;
    private final Map<String, Change<R>> last = new HashMap<>();
    private Feed<R> feed;

    Mirror(Class<T> type, Function<T, R> view) {
        this.type = type;
        this.view = view;
        feed = Weft.changes(type, view, null);
    }

    List<Change<R>> poll(Duration limit) throws InterruptedException {
        List<Change<R>> changes = feed.poll(limit);
        for (Change<R> change : changes) {
            Change<R> before = last.put(change.key(), change);
            if (before != null && change.version() <= before.version()) {
                assertThat(change)
                        .as("a change that is no later than the one before")
                        .isEqualTo(before);
            }
            values.compute(change.key(), (_, _) -> change.value());
            assertThat(change.value() == null).isEqualTo(change.deleted());
        }
        history.addAll(changes);
        return changes;
    }

    /** Drops the feed, and goes on with another from its cursor. */
    void resume() {
        String cursor = feed.cursor();
        feed.close();
        feed = Weft.changes(type, view, cursor);
    }

    void await(Map<String, R> expected) throws InterruptedException {
        for (long start = System.nanoTime();
                !values.equals(expected) && since(start).compareTo(EVENTUALLY) < 0; ) {
            poll(Duration.ofMillis(100));
        }
        assertThat(values).isEqualTo(expected);
    }

    void awaitWhatAScanGives() throws InterruptedException {
        Function<T, R> itsView = view;
        await(Weft.scan(type, _ -> true, object -> Map.entry(Weft.keyOf(object), itsView.apply(object)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Gives a change that must not come the time to. */
    void pollForAWhile() throws InterruptedException {
        for (int i = 0; i < 5; i++) {
            poll(Duration.ofMillis(100));
        }
    }

    String cursor() {
        return feed.cursor();
    }

    @Override
    public void close() {
        feed.close();
    }
}
