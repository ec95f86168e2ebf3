package dev.weft.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.Ref;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Patch;
import dev.weft.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentKeysTest {
    private static final byte[] PREFIX = Ref.prefix("F");

    private final Random random = new Random(1);
    private final Cluster cluster = new Cluster(1, 3, 3, 1);

    /** Readers keep up, fall behind the ring, and come back, while every kind of write is made. */
    @Test
    void giveTheSameKeysAsTheTable() {
        cluster.writing = false;
        cluster.ledgers.getFirst().waived = true;
        cluster.await("service", () -> cluster.served(0) && cluster.whole());
        FakeNode primary = cluster.primary(0);
        List<Long> stamps = new ArrayList<>();
        primary.run(() -> {
            Shards shards = primary.shards;
            for (int round = 0; round < 300; round++) {
                stamps.add(shards.written(0));
                for (int i = random.nextInt(round % 10 == 0 ? 3 * RecentKeys.MOST_KEYS : 400); i > 0; i--) {
                    write(shards, Ref.of(random.nextInt(4) == 0 ? "G" : "F", "" + random.nextInt(3_000)));
                }
                var _ = shards.follow(0, "F");
                long since = stamps.get(Math.max(0, round - random.nextInt(8)));
                long from = random.nextBoolean() ? 0 : random.nextLong(Table.HASHES);
                List<Ref> listed = new ArrayList<>();
                List<Ref> expected = new ArrayList<>();
                var _ = shards.changed(0, PREFIX, since, from, Integer.MAX_VALUE, listed);
                var _ = primary.store.copy(0).changed(PREFIX, since, from, Integer.MAX_VALUE, expected);
                assertThat(listed).isEqualTo(expected);
            }
        });
        assertThat(stamps).hasSize(300);
    }

    private void write(Shards shards, Ref ref) {
        byte[] old = shards.read(0, ref);
        byte[] value = new byte[16];
        value[random.nextInt(16)] = 1;
        Edits edits = new Edits();
        var _ = switch (random.nextInt(old == null ? 3 : 5)) {
            case 0 -> shards.write(0, ref, value, 0, 0);
            case 1 -> shards.write(0, ref, null, 0, 0);
            case 3 -> shards.patch(0, ref, Patch.ofEnds((byte) 2, 16, new byte[0]), 0);
            case 4 -> edits.between(old, value) ? shards.edit(0, ref, edits, 0) : value;
            default -> shards.put(0, ref, value, 0, 0);
        };
    }
}
