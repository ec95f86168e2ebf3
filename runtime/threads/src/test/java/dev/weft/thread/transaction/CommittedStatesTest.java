package dev.weft.thread.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.IdKeeper;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.wire.In;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CommittedStatesTest {
    private static final Decision COMMITTED = new Decision(3, 7, 300);
    private static final Decision MISSING = new Decision(3, 7, 301);

    @Test
    void theStoredFormOfAnIntentStaysAsItIs() {
        byte[] stored = HexFormat.of().parseHex("ff0b0c" + "01" + "03" + "0307ac02" + "0202030d00" + "03000000");

        assertThat(new Intent(COMMITTED, new byte[] {3, 13}).toBytes(new byte[] {3, 11, 12}))
                .isEqualTo(stored);
        assertThat(Intent.before(stored)).containsExactly(3, 11, 12);
        assertThat(Intent.read(stored).after()).containsExactly(3, 13);
        stored[3] = 2;
        assertThatThrownBy(() -> Intent.read(stored)).hasMessageContaining("has format 2");
    }

    /** The first is as 0.6.0 has stored it. */
    @Test
    void soDoBothFormsOfAnId() {
        assertId("01" + "0201000000000000" + "2a", null);
        assertId("02" + "0201000000000000" + "0161" + "0700000000000000" + "2a", new IdKeeper("a", 7));
        assertThatThrownBy(() -> TransactionKeys.Commit.read(new In(new byte[] {3})))
                .hasMessageContaining("has format 3");
    }

    private static void assertId(String hex, @Nullable IdKeeper keeper) {
        byte[] stored = HexFormat.of().parseHex(hex);
        assertThat(TransactionKeys.idState(258, keeper, new byte[] {42})).isEqualTo(stored);
        In in = new In(stored);
        assertThat(TransactionKeys.Commit.read(in)).isEqualTo(new TransactionKeys.Commit(258, keeper));
        assertThat(in.u8()).as("the result").isEqualTo(42);
    }

    @Test
    void eachIntentGivesTheStateThatItsDecisionCallsFor() {
        Random random = new Random(1);
        Map<Ref, String> expected = new HashMap<>();
        Map<Ref, String> found = new HashMap<>();
        CommittedStates states = new CommittedStates(saved -> found.put(saved.ref(), Arrays.toString(saved.state())));
        for (int i = 0; i < 500; i++) {
            Ref ref = Ref.of("Thing", "" + i);
            byte[] old = new byte[1 + random.nextInt(i + 1)];
            random.nextBytes(old);
            byte[] changed = Arrays.copyOf(old, 1 + random.nextInt(2 * old.length));
            changed[random.nextInt(changed.length)]++;
            byte[] before = random.nextInt(4) == 0 ? null : old;
            byte[] after = random.nextInt(4) == 0 ? null : changed;
            boolean commits = random.nextBoolean();
            states.accept(new SavedState(ref, new Intent(commits ? COMMITTED : MISSING, after).toBytes(before)));
            if ((commits ? after : before) != null) {
                expected.put(ref, Arrays.toString(commits ? after : before));
            }
        }
        states.accept(new SavedState(TransactionKeys.keyOf(COMMITTED), TransactionKeys.decisionState(List.of())));
        states.finish();

        assertThat(found).isEqualTo(expected);
    }
}
