package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.MemberRecords;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scans, {@code exists} and {@code keys}. The lone node has one value for all keys, so with an intent it also has its decision. */
@Timeout(60)
class StoredReadsTest {
    @AutoClose
    private final LoneNode node = new LoneNode();

    private Outcome start(Callable<?> code) {
        return node.threads.start(null, code, _ -> Reply.EMPTY);
    }

    private byte scan() {
        return node.threads.scan("Counter", Reply.EMPTY).next()[0];
    }

    private void storeIntent(int value) {
        byte[] intent = new Intent(new Decision(0, LoneNode.PEER, 1), new byte[] {(byte) value}).toBytes(new byte[1]);
        node.underLock(wiring -> new ShardWriter(
                        wiring.local, new BackupExports(wiring.local), new MemberRecords(wiring.local), _ -> {})
                .writePrivately(0, COUNTER, StoredValue.of(intent)));
    }

    @Test
    void aScanShowsTheLastIntentOfATransactionThatCommitsMeanwhile() throws Exception {
        node.listed = List.of(COUNTER, COUNTER);
        storeIntent(1);
        node.viewer = (_, state) -> {
            storeIntent(2);
            return state;
        };
        Outcome second = start(() -> {
            var results = node.threads.scan("Counter", Reply.EMPTY);
            var _ = results.next();
            return results.next()[0];
        });
        assertThat(ended(second).value()).isEqualTo((byte) 2);
    }

    @Test
    void aViewSeesOnlyWhatIsSaved() throws Exception {
        CompletableFuture<Boolean> made = new CompletableFuture<>();
        node.method = _ -> (byte) (made.complete(true) ? 0 : 1);
        node.holdSaves(true);
        node.call();
        made.get();
        CompletableFuture<byte[]> viewed = new CompletableFuture<>();
        node.viewer = (_, state) -> viewed.complete(state) ? state : null;
        Outcome scan = start(this::scan);
        node.awaitTicks(3);
        assertThat(viewed).isNotDone();

        node.holdSaves(false);
        assertThat(ended(scan).value()).isEqualTo((byte) 0);
    }

    @Test
    void aPagesFaultIsItsCallersDeath() throws Exception {
        ended(node.call());
        node.viewer = (_, _) -> {
            throw new ThreadFailedError("the page's node has died");
        };
        Outcome scan = start(() -> {
            assertThatThrownBy(this::scan).isInstanceOf(ThreadFailedError.class);
            return node.threads.call(COUNTER, Reply.EMPTY);
        });
        assertThat(ended(scan).thrown()).isInstanceOf(ThreadFailedError.class);
    }

    @Test
    void aCallersDeathEndsItsWaitForAPage() throws Exception {
        ended(node.call());
        CompletableFuture<Boolean> viewing = new CompletableFuture<>();
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        node.viewer = (_, state) -> viewing.complete(true) && left.join() ? state : null;
        Outcome scan = start(() -> {
            try {
                return scan();
            } finally {
                left.complete(true);
            }
        });
        viewing.get();
        node.kill(scan.thread());
        assertThat(left).succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void anObjectExistsOnceItsTransactionIsDecidedThoughItsNodeHasNotHeard() throws Exception {
        CompletableFuture<Boolean> made = new CompletableFuture<>();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        Outcome transaction = start(() -> node.threads.atomically(() -> {
            var _ = node.threads.call(COUNTER, Reply.EMPTY);
            made.complete(true);
            return end.join();
        }));
        made.get();
        assertThat(ended(start(() -> node.threads.exists(COUNTER))).value()).isEqualTo(true);
        assertThat(ended(start(() -> node.threads.refs("Counter"))).value()).isEqualTo(List.of(COUNTER));
        end.cancel(false);
        ended(transaction);
    }
}
