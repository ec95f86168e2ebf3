package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Round;
import dev.weft.thread.api.ChangeStream;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Reply;
import dev.weft.thread.records.MemberRecords;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The operations that see a whole shard, which no set of records stands for. */
@Timeout(60)
class WholeShardTest {
    @Test
    void aListOfKeysWaitsUntilTheShardHasSavedAnotherThreadsNewObject() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> made = new CompletableFuture<>();
            node.method = _ -> (byte) (made.complete(true) ? 0 : 1);
            node.holdSaves(true);
            node.call();
            made.join();

            var listing = node.threads.start(null, () -> node.threads.refs("Counter"), _ -> new byte[0]);
            node.awaitTicks(3);
            assertThat(listing.isDone()).isFalse();
            node.holdSaves(false);
            assertThat(ended(listing).thrown()).isNull();
        }
    }

    @Test
    void aListOfKeysAsksAboutAStateThatIsBeingMended() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ended(node.call());
            node.isFirstByteUnreadable = true;
            Outcome listing = node.threads.start(null, () -> node.threads.refs("Counter"), _ -> Reply.EMPTY);
            assertThat(ended(listing).value()).isEqualTo(List.of(LoneNode.COUNTER));
        }
    }

    @Test
    void aFeedEndsOnceTheClusterRefusesItsProcess() {
        try (LoneNode node = LoneNode.client();
                ChangeStream feed = node.threads.changes("Counter", Reply.EMPTY, null)) {
            node.underLock(_ -> node.listeners.forEach(listener -> listener.refused("it is too old")));
            assertThatThrownBy(() -> feed.poll(0, change -> change)).hasMessageContaining("it is too old");
        }
    }

    @Test
    void aBackupFailsBeforeOldValuesFillTheHeapBesideAStalledDisk() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.fillMemory();
            Outcome backup = node.threads.start(null, () -> pageAfterAWrite(node), _ -> Reply.EMPTY);
            assertThat(ended(backup).value()).asString().contains("have outgrown the memory of");
        }
    }

    private static String pageAfterAWrite(LoneNode node) {
        ThreadSegment segment = node.threads.segment();
        Reply[] page = new Reply[1];
        node.underLock(wiring -> {
            BackupExports exports = new BackupExports(wiring.local);
            ShardWriter writer = new ShardWriter(wiring.local, exports, new MemberRecords(wiring.local), _ -> {});
            writer.writePrivately(0, LoneNode.COUNTER, StoredValue.of(new byte[100_000]));
            var _ = exports.cut(segment.id.origin());
            var _ = exports.resume(segment.id.origin());
            writer.writePrivately(0, LoneNode.COUNTER, StoredValue.of(new byte[2]));
            page[0] = exports.page(segment, 0);
        });
        return page[0].kind() == Reply.Kind.FAILED ? page[0].text() : "a page";
    }

    @Test
    void aBackupsCutStandsThroughGuestsButNotThroughAWrite() {
        try (LoneNode node = new LoneNode()) {
            node.underLock(wiring -> {
                BackupExports exports = new BackupExports(wiring.local);
                byte[] atCut = exports.cut(PEER).payload();

                byte[] guests = LoneNode.foreignRecord(1);
                wiring.local.shards().keep(0, guests, guests.length, Round.of(10, 0));
                assertThat(exports.resume(PEER).payload()).isEqualTo(atCut);

                new ShardWriter(wiring.local, exports, new MemberRecords(wiring.local), _ -> {})
                        .writePrivately(0, LoneNode.COUNTER, StoredValue.of(new byte[1]));
                assertThat(exports.resume(PEER).payload()).isNotEqualTo(atCut);
            });
        }
    }
}
