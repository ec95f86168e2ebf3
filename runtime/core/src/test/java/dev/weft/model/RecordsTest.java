package dev.weft.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class RecordsTest {
    private static final long STAMP = Stamp.of(3, 128);
    private static final long ROUND = Round.of(7, 127);

    /** Logs store these bytes. */
    private static final byte[] RECORD = HexFormat.of()
            .parseHex("22000000" + "06" + "2c0100" + "8000000000030000" + "7f00007000000000" + "7b00000000030000"
                    + "292a");

    @Test
    void aRecordHasItsStoredBytes() {
        assertThat(Records.encode(
                        6, 300, STAMP, STAMP - 5, ROUND, new Out().u8(41).u8(42), 0))
                .isEqualTo(RECORD);
        assertThat(Records.encode(6, 300, STAMP, STAMP - 5, ROUND, new Out().u8(41), 1))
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
            assertThat(new int[] {records.offset(), records.length()}).containsExactly(offset, RECORD.length);
        }
        assertThat(records.next()).isFalse();
    }

    @Test
    void aRecordThatIsCutShortIsRefused() {
        for (int length = 1; length < RECORD.length; length++) {
            assertThatIllegalArgumentException().isThrownBy(new Records().over(RECORD, 0, length)::next);
        }
    }

    @Test
    void aNoteIsPassedOverUnlessItIsCutShort() {
        byte[] set = new Out().i64(0).raw(RECORD, 0, RECORD.length).toBytes();
        Records.setNoteHeader(set, 0, Long.BYTES);
        Records records = new Records().over(set);
        assertThat(records.next()).isTrue();
        assertThat(records.offset()).isEqualTo(Long.BYTES);
        assertThatIllegalArgumentException().isThrownBy(records.over(set, 0, Long.BYTES - 1)::next);
    }
}
