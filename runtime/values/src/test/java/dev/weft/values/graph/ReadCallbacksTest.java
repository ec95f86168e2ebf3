package dev.weft.values.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.registry.CapturedCopies;
import dev.weft.wire.In;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ReadCallbacksTest {
    /** A state of 0.5.0 lists a listener's own iterator, which it may go on using. */
    @Test
    void onlyAnIteratorThatIsListedTwiceStandsForAPart() {
        assertThat(standsForAPart(new byte[] {1, 1})).isFalse();
        assertThat(standsForAPart(new byte[] {2, 1, 1})).isTrue();
    }

    @SuppressWarnings("unchecked")
    private static boolean standsForAPart(byte[] list) {
        Object iterator = List.of(1).iterator();
        List<Boolean> told = new ArrayList<>();
        var copies = (CapturedCopies) Proxy.newProxyInstance(
                CapturedCopies.class.getClassLoader(),
                new Class<?>[] {CapturedCopies.class},
                (_, method, arguments) -> method.getName().equals("copied")
                        && told.add(((Predicate<Object>) arguments[3]).test(iterator)));
        ReadCallbacks read = new ReadCallbacks();
        read.add(0);
        read.expectList(0);
        read.finish(new In(list), List.of(), List.of(new Object(), iterator), 0, copies, _ -> false);
        return told.getFirst();
    }
}
