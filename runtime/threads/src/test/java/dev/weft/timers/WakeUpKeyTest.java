package dev.weft.timers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Ref;
import dev.weft.spi.TimerTable.WakeUp;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class WakeUpKeyTest {
    private static final String PREFIX = "776566742e77616b652d757000";
    private static final String AFTER_VERSION = "e803000000000000" + "03372d39" + "feffffffffffffff" + "0344006b";

    @Test
    void version1IsReadAndWrittenAsItWasStored() {
        WakeUpKey key = new WakeUpKey(Ref.of("D", "k"), new WakeUp(1_000, "7-9", -2));
        assertThat(WakeUpKey.of(stored("01"))).isEqualTo(key);
        assertThat(key.toRef()).isEqualTo(stored("01"));
        assertThat(WakeUpKey.isOne(stored("01"))).isTrue();
        assertThat(WakeUpKey.isOne(key.object())).isFalse();
    }

    @Test
    void aLaterVersionIsRefused() {
        assertThatThrownBy(() -> WakeUpKey.of(stored("02"))).hasMessageContaining("format 2");
    }

    private static Ref stored(String version) {
        return new Ref(HexFormat.of().parseHex(PREFIX + version + AFTER_VERSION));
    }
}
