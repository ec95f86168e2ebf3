package dev.weft.store.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.store.memory.MemoryBudget.Amount;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MB = 1 << 20;
    private static final long SECOND = 1_000_000_000;

    private Amount copies = Amount.NONE;
    private long left;
    private final MemoryBudget budget = new MemoryBudget(() -> copies);

    @Test
    void itIsAsFullAsTheFullerOfItsPartsAndCountsEachConsumerOnce() {
        budget.limit(new Amount(1_000 * MB, 100 * MB));
        copies = new Amount(100 * MB, 50 * MB);
        assertThat(budget.percentUsed()).isEqualTo(50);
        assertThat(budget.roomForWrites()).isEqualTo(40 * MB + MemoryBudget.FOR_SLIGHT_GROWTH);

        budget.count("results", () -> 300 * MB);
        budget.count("results", () -> 820 * MB);
        assertThat(budget.percentUsed()).isEqualTo(92);
        assertThat(budget.roomForWrites()).isZero();
    }

    @Test
    void theApplicationsOwnDataCountsOnlyWhileItLasts() {
        budget.limit(new Amount(1_032 * MB, 100 * MB));
        budget.watchHeap(() -> left, 0);
        copies = new Amount(400 * MB, 0);
        collect(1, 1_200);
        collect(20, 932);
        assertThat(budget.percentUsed()).isEqualTo(40);
        collect(40, 1_200);
        assertThat(budget.percentUsed()).isEqualTo(80);
        collect(41, 410);
        assertThat(budget.percentUsed()).isEqualTo(40);
    }

    private void collect(int second, int megabytes) {
        left = megabytes * MB;
        budget.measure(second * SECOND);
    }
}
