package dev.weft.thread.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Stamp;
import dev.weft.thread.api.RefusedCursorException;
import dev.weft.thread.feed.Position.Moment;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
    private static final long HOUR = 500_000;

    private final Random random = new Random(1);

    /** A shard that has changed its primary up to 100 times, and has had up to a billion writes since. */
    private Moment moment() {
        return new Moment(Stamp.of(1 + random.nextInt(100), random.nextInt(1_000_000_000)), HOUR);
    }

    private Map<Integer, Position> positions(int shards, boolean inPasses) {
        Map<Integer, Position> positions = new HashMap<>();
        for (int shard = 0; shard < shards; shard++) {
            positions.put(
                    shard,
                    inPasses
                            ? new Position(moment(), moment(), random.nextLong(Position.END))
                            : Position.after(moment()));
        }
        return positions;
    }

    private static String text(Map<Integer, Position> positions) {
        return FeedCursor.of(7, "T", null)
                .movedTo(positions, positions.size(), 3)
                .text();
    }

    @Test
    void at4000NodesItFitsARequestsBodyEvenWithEveryShardInAPass() {
        for (boolean inPasses : new boolean[] {false, true}) {
            Map<Integer, Position> positions = positions(32_000, inPasses);
            String text = text(positions);
            assertThat(text.length()).isLessThan(inPasses ? 1 << 20 : 256 << 10);
            FeedCursor read = FeedCursor.of(7, "T", text + "\r\n");
            positions.forEach((shard, position) -> assertThat(read.in(shard)).isEqualTo(position));
            read.requireFit(32_000, 3);
        }
    }

    @Test
    void everyCutAndEveryChangedCharacterIsRefused() {
        String text = text(positions(4, true));
        for (int at = 0; at < text.length() - 1; at++) {
            char other = text.charAt(at) == 'A' ? 'B' : 'A';
            for (String bad :
                    new String[] {text.substring(0, at), text.substring(0, at) + other + text.substring(at + 1)}) {
                assertThatThrownBy(() -> FeedCursor.of(7, "T", bad)).isInstanceOf(RefusedCursorException.class);
            }
        }
    }

    /** Users store cursors, so later releases must read this one. */
    @Test
    void theTextOfThisReleaseIsRead() {
        FeedCursor read = FeedCursor.of(7, "T", "w1BwAAAAAAAABuDaXOrTSVowMC4xICoMIeBwAAiYCAgIAgoMIehYCAgBAAAyam");
        assertThat(read.in(0)).isEqualTo(Position.after(new Moment(Stamp.of(2, 300), HOUR)));
        assertThat(read.in(1))
                .isEqualTo(new Position(Moment.NONE, new Moment(Stamp.of(1, 9), HOUR), Position.STATES + 5));
    }
}
