package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.Supplier;

/** Handles to one object are one object. */
@SuppressWarnings("UnnecessaryAsync")
public final class Comparing {
    private Comparing() {}

    @Shared
    static class Item {
        boolean is(Object other) {
            return this == other;
        }

        int hash() {
            return super.hashCode();
        }
    }

    private static Item item(String key) {
        return Weft.get(Item.class, key);
    }

    public static void agreesOnEqualityAndHashes() {
        Object one = item("a");
        assertThat(one == item("a")).isTrue();
        assertThat(one != item("b")).isTrue();
        assertThat(item("a").is(one)).isTrue();
        assertThat(item("b").is(one)).isFalse();
        assertThat(new HashSet<>(List.of(one, item("a"), item("b")))).hasSize(2);
        assertThat(one.hashCode()).isEqualTo(item("a").hash()).isEqualTo(System.identityHashCode(item("a")));
        assertThat(one.toString()).isEqualTo(Objects.toIdentityString(item("a")));
        assertThat(Weft.currentThread() == Weft.currentThread()).isTrue();
    }

    public static void findsAKeyInAnIdentityMap() {
        Supplier<Map<Object, Boolean>> maker = IdentityHashMap::new;
        for (Map<Object, Boolean> map : List.of(new IdentityHashMap<Object, Boolean>(), maker.get())) {
            Set<Object> set = Collections.newSetFromMap(map);
            assertThat(set.add(item("a"))).isTrue();
            assertThat(set.add(item("a"))).isFalse();
            assertThat(set.remove(item("a"))).isTrue();
        }
    }

    public static void comparesAndSets() {
        AtomicReference<Item> atomic = new AtomicReference<>(item("a"));
        assertThat(atomic.compareAndSet(item("b"), item("c"))).isFalse();
        assertThat(atomic.compareAndSet(item("a"), null)).isTrue();
        assertThat(atomic.compareAndSet(null, item("b"))).isTrue();
        AtomicStampedReference<Item> stamped = new AtomicStampedReference<>(item("a"), 1);
        assertThat(stamped.compareAndSet(item("a"), null, 2, 3)).isFalse();
        assertThat(stamped.compareAndSet(item("a"), null, 1, 2)).isTrue();
    }
}
