package dev.weft.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weft.wire.Out;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final long STAMP = Stamp.of(3, 128);
    private static final long ROUND = Round.of(7, 127);

    /** Logs store these bytes. */
    private static final byte[] RECORD = {10, (byte) 0xAC, 2, 3, (byte) 0x80, 1, 5, 7, 127, 41, 42};

    @Test
    void aRecordHasItsStoredBytes() {
        assertThat(Records.encode(300, STAMP, STAMP - 5, ROUND, new Out().u8(41).u8(42), 0))
                .isEqualTo(RECORD);
        assertThat(Records.encode(300, STAMP, STAMP - 5, ROUND, new Out().u8(41), 1))
                .isEqualTo(Arrays.copyOf(RECORD, RECORD.length - 1));
    }

    @Test
    void aSetIsItsRecordsJoined() {
        Records records = new Records()
                .over(Out.holding(RECORD).raw(RECORD, 0, RECORD.length).toBytes());
        for (int offset : new int[] {0, RECORD.length}) {
            assertThat(records.next()).isTrue();
            assertThat(new long[] {records.shard(), records.stamp(), records.after(), records.round()})
                    .containsExactly(300, STAMP, STAMP - 5, ROUND);
            assertThat(new int[] {records.offset(), records.length(), records.changeOffset(), records.changeLength()})
                    .containsExactly(offset, RECORD.length, offset + 9, 2);
        }
        assertThat(records.next()).isFalse();
    }

    @Test
    void aRecordThatIsCutShortIsRefused() {
        for (int length = 1; length < RECORD.length; length++) {
            assertThatIllegalArgumentException().isThrownBy(new Records().over(RECORD, 0, length)::next);
        }
    }
}
