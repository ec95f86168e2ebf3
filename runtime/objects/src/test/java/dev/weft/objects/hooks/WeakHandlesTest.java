package dev.weft.objects.hooks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.Codecs;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WeakHandlesTest {
    @Test
    void aWeakMapIsNotCopied() {
        assertThatThrownBy(() -> new Codecs().bytes(1, new WeakHandles.WeakMap<>(Map.of("a", 1))))
                .isInstanceOf(RefusedError.class)
                .hasMessageStartingWith("cannot copy the arguments[1]");
    }
}
