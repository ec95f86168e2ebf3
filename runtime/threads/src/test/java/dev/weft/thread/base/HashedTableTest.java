package dev.weft.thread.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashedTableTest {
    private record Value(int key, int serial) {}

    @Test
    void actsAsAMapWhenKeysShareTheirHashes() {
        HashedTable<Integer, Value> table = new HashedTable<>() {
            @Override
            protected long hash(Integer key) {
                return key % 4;
            }

            @Override
            protected Integer keyOf(Value value) {
                return value.key;
            }
        };
        Map<Integer, Value> expected = new HashMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 10_000; step++) {
            Value value = new Value(random.nextInt(12), random.nextInt(2));
            if (random.nextBoolean()) {
                table.put(value);
                expected.put(value.key, value);
            } else {
                assertThat(table.remove(value)).isEqualTo(expected.remove(value.key, value));
            }

            int key = random.nextInt(12);
            assertThat(table.get(key)).isEqualTo(expected.get(key));
            Value likely = table.likely(key % 4);
            assertThat(expected.values().stream()
                            .filter(each -> each.key % 4 == key % 4)
                            .toList())
                    .matches(alike -> likely == null ? alike.isEmpty() : alike.contains(likely));
            assertThat(table.size()).isEqualTo(expected.size());
            assertThat(table.values()).containsExactlyInAnyOrderElementsOf(expected.values());
        }
    }
}
