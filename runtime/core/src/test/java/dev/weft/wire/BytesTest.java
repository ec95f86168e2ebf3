package dev.weft.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BytesTest {
    /** Neighbours of the wanted byte, and high bits, are what a search by words can mistake for it. */
    @Test
    void aSearchAgreesWithAStrings() {
        byte[] alphabet = {0, 1, '{', '{' + 1, '{' - 1, (byte) 0x80, (byte) ('{' + 0x80), -1};
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = new byte[random.nextInt(30)];
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = alphabet[random.nextInt(alphabet.length)];
            }
            int wanted = alphabet[random.nextInt(alphabet.length)] & 0xFF;
            int from = random.nextInt(bytes.length + 1);

            assertThat(Bytes.indexOf(bytes, wanted, from))
                    .isEqualTo(new String(bytes, StandardCharsets.ISO_8859_1).indexOf(wanted, from));
        }
    }

    @Test
    void aSharedBeginningIsAsLongAsTheJdkFindsIt() {
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            byte[] bytes = new byte[50];
            byte[] other = new byte[random.nextInt(40)];
            bytes[random.nextInt(bytes.length)] = 1;
            int from = random.nextInt(10);
            int length = random.nextInt(40);
            int mismatch = Arrays.mismatch(bytes, from, from + length, other, 0, other.length);
            assertThat(Bytes.sharedLength(bytes, from, length, other)).isEqualTo(mismatch < 0 ? length : mismatch);
        }
    }
}
