package dev.weft.values.reflect;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.lang.PersistentTreeMap;
import org.junit.jupiter.api.Test;

/** No other test may use the stand-ins for Clojure's classes, since a class is initialised only once. */
class ClojureValuesTest {
    @Test
    void aReaderMayBeginWithACollection() {
        assertThat(RawMemory.blank(PersistentTreeMap.class)).isInstanceOf(PersistentTreeMap.class);
        assertThat(PersistentTreeMap.EMPTY.name()).isEqualTo(":empty");
    }
}
