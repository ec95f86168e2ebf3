package dev.weft.thread.resident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.thread.base.Limits;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private static final Ref COUNTER = Ref.of("Counter", "only");

    @Test
    void anObjectIsHotWhileItIsWrittenOften() {
        RecentWrites recent = new RecentWrites();
        long now = 0;
        for (int i = 1; i <= 100; i++, now += 50 * Limits.MILLI) {
            recent.wrote(COUNTER, now);
        }
        assertThat(recent.isHot(COUNTER, now)).isFalse();
        for (int i = 101; i <= 200; i++, now += 5 * Limits.MILLI) {
            recent.wrote(COUNTER, now);
        }
        assertThat(recent.isHot(COUNTER, now)).isTrue();
        assertThat(recent.isHot(COUNTER, now + 1_000 * Limits.MILLI)).isFalse();
    }
}
