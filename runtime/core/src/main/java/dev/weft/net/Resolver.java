package dev.weft.net;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the address to dial for a name. While lookups fail or hang, its last address serves. The JDK's own cache counts that time
 * from the last good lookup, which for a lasting connection was long ago.
 */
final class Resolver {
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A member must have connected again well within its lease. */
    private static final long PATIENCE_MILLIS = 250;

    /** A name that nobody has dialled for this long was connected, and its lookups may have worked meanwhile. */
    private static final long CONNECTED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final class Name {
        long askedNanos;
        Optional<InetAddress> last = Optional.empty();

        /** One at a time, so that a name whose lookups hang fills no queue. */
        @Nullable
        CompletableFuture<Optional<InetAddress>> lookup;

        /** When the first lookup since the last good one began. */
        @Nullable
        Long unansweredSince;
    }

    private final Map<String, Name> names = new HashMap<>();
    private final Function<String, Optional<InetAddress>> lookUp;
    private final Executor executor;
    private final LongSupplier nanoTime;

    /** @param lookUp blocks, and gives nothing if it fails */
    Resolver(Function<String, Optional<InetAddress>> lookUp, Executor executor, LongSupplier nanoTime) {
        this.lookUp = lookUp;
        this.executor = executor;
        this.nanoTime = nanoTime;
    }

    synchronized CompletableFuture<Optional<InetAddress>> resolve(String host) {
        Name name = names.computeIfAbsent(host, _ -> new Name());
        long now = nanoTime.getAsLong();
        if (name.unansweredSince == null || now - name.askedNanos > CONNECTED_NANOS) {
            name.unansweredSince = now;
        }
        name.askedNanos = now;
        Optional<InetAddress> last = now - name.unansweredSince < STALE_NANOS ? name.last : Optional.empty();
        if (name.lookup == null || name.lookup.isDone()) {
            name.lookup = CompletableFuture.supplyAsync(() -> remember(name, lookUp.apply(host)), executor);
        }
        return last.isEmpty()
                ? name.lookup
                : name.lookup
                        .thenApply(found -> found.or(() -> last))
                        .completeOnTimeout(last, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized Optional<InetAddress> remember(Name name, Optional<InetAddress> found) {
        if (found.isPresent()) {
            name.last = found;
            name.unansweredSince = null;
        }
        return found;
    }
}
