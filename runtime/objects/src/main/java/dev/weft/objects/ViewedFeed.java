package dev.weft.objects;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.RefusedError;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.api.RefusedCursorException;
import dev.weft.thread.api.Threads;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What {@code Weft.changes} gives. */
final class ViewedFeed<R extends @Nullable Object> implements Feed<R> {
    private final Threads threads;
    private final ChangeStream changes;
    private final Function<byte[], R> decoder;
    private final Runnable requireAllowed;

    /** Each poll runs {@code requireAllowed}, since the feed may be used anywhere. */
    ViewedFeed(Threads threads, ChangeStream changes, Function<byte[], R> decoder, Runnable requireAllowed) {
        this.threads = threads;
        this.changes = changes;
        this.decoder = decoder;
        this.requireAllowed = requireAllowed;
    }

    @Override
    public List<Change<R>> poll(Duration limit) throws InterruptedException {
        requireAllowed.run();
        threads.expose(); // the feed's own threads do not know what this one has seen
        try {
            return changes.poll(Math.max(0, TimeUnit.NANOSECONDS.convert(limit)), this::decode);
        } catch (RefusedCursorException e) {
            throw new RefusedError("" + e.getMessage());
        } catch (InterruptedException e) {
            threads.poll(); // a dead thread is woken by an interrupt
            throw e;
        }
    }

    @SuppressWarnings("NullAway") // a deletion has no value
    private Change<R> decode(Change<byte[]> change) {
        R value = change.deleted() ? null : decoder.apply(change.value());
        return new Change<>(change.key(), change.version(), change.deleted(), value);
    }

    @Override
    public String cursor() {
        return changes.cursor();
    }

    @Override
    public void close() {
        changes.close();
    }
}
