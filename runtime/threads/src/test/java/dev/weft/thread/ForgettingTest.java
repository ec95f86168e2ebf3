package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.transaction.DecisionOfOneObject;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An intent that a fault brought back after its decision had gone would be undone, though its transaction has committed. */
@Timeout(60)
class ForgettingTest {
    @Test
    void aDecisionIsKeptUntilWhatReplacesItsIntentIsSaved() {
        try (LoneNode node = new LoneNode()) {
            AtomicReference<DecisionOfOneObject> decision = new AtomicReference<>();
            node.holdSaves(true);
            node.underLock(wiring -> {
                ShardWriter writer =
                        new ShardWriter(wiring.local, new BackupExports(wiring.local), wiring.sets, _ -> {});
                decision.set(new DecisionOfOneObject(wiring.local, writer, wiring.sets));
                decision.get()
                        .intentIsReplacedBy(
                                writer.writeNow(0, LoneNode.COUNTER, StoredValue.of(new byte[1]), RecordSet.NONE));
            });
            node.awaitTicks(3);
            node.underLock(_ -> assertThat(decision.get().isKept()).isTrue());

            node.holdSaves(false);
            node.awaitTicks(3);
            node.underLock(_ -> assertThat(decision.get().isKept()).isFalse());
        }
    }
}
