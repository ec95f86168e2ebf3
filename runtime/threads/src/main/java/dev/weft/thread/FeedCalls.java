package dev.weft.thread;

import dev.weft.ThreadFailedError;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.thread.feed.ChangeFeed;
import dev.weft.thread.feed.FeedOps;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A feed's way to the nodes. Each page is fetched by a thread of its own, whose failure does not touch the reader. */
record FeedCalls(ProcessParts process, long id, Supplier<@Nullable String> refusal) implements ChangeFeed.Cluster {
    @Override
    public View view() {
        if (process.others().isClosed()) {
            process.segment().checkAlive(); // a thread that is given the error must be dead
            throw new ThreadFailedError("this process has left the cluster");
        }
        String reason = refusal.get();
        if (reason != null) {
            throw new IllegalStateException("The cluster refuses this process: " + reason);
        }
        try (var _ = process.loop().lock()) {
            return process.membership().view();
        }
    }

    @Override
    public CompletableFuture<byte[]> ask(long node, byte[] request) {
        return CompletableFuture.supplyAsync(
                () -> process.perform(FeedOps.PAGE, Ref.of("", Long.toString(node)), request)
                        .payload(),
                Thread::startVirtualThread);
    }
}
