package dev.weft.thread;

import dev.weft.Change;
import dev.weft.thread.ObjectViews.Line;
import dev.weft.thread.api.ChangeStream;
import java.time.Duration;
import java.util.List;

/** A feed of {@link ObjectViews}' lines. Each has its {@code version}, and a deletion has {@code deleted} in place of a state. */
public final class LineFeed implements AutoCloseable {
    private final ChangeStream changes;

    LineFeed(ChangeStream changes) {
        this.changes = changes;
    }

    /** See {@link ChangeStream#poll}. */
    public List<Line> poll(Duration limit) throws InterruptedException {
        return changes.poll(limit.toNanos(), LineFeed::line);
    }

    /** See {@link ChangeStream#pollEveryNode}. */
    public List<Line> pollEveryNode(Duration limit) throws InterruptedException {
        return changes.pollEveryNode(limit.toNanos(), LineFeed::line);
    }

    public String cursor() {
        return changes.cursor();
    }

    @Override
    public void close() {
        changes.close();
    }

    private static Line line(Change<byte[]> change) {
        Line line = Line.of(change.value());
        String members = line.json().substring(0, line.json().length() - 1);
        return new Line(members + ",\"version\":" + change.version() + "}", line.hasState());
    }
}
