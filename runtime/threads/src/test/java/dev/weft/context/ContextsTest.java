package dev.weft.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.spi.ContextCarrier;
import dev.weft.thread.api.Threads;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ContextsTest {
    private static final Threads THREADS = stub(
            Threads.class,
            (_, method, args) -> method.getName().equals("aside") ? ((Supplier<?>) args[0]).get() : new ThreadId(1, 2));

    @Test
    void aContextOfTheLimitTravelsWholeAndOneByteMoreLosesOnlyItsLargestEntry() {
        String filler = "é".repeat((ContextCodec.MAX_BYTES - "idAlarge".length()) / 2);
        List<String> leftOut = new ArrayList<>();

        Map<String, String> fits = Map.of("id", "A", "large", filler);
        assertThat(ContextCodec.decode(ContextCodec.encode(fits, leftOut::add))).isEqualTo(fits);
        assertThat(leftOut).isEmpty();

        Map<String, String> over = Map.of("id", "AB", "large", filler);
        assertThat(ContextCodec.decode(ContextCodec.encode(over, leftOut::add))).isEqualTo(Map.of("id", "AB"));
        assertThat(leftOut).containsExactly("large");
    }

    @Test
    void theCarriersPrefixesDoNotCountAgainstTheLimit() {
        Map<String, String> context = new HashMap<>(Map.of("traceparent", "0".repeat(55)));
        for (int i = 0; i < 190; i++) {
            context.put("mdc:key-%06d".formatted(i), "v".repeat(30));
        }
        assertThat(ContextCodec.decode(ContextCodec.encode(context, _ -> {}))).isEqualTo(context);
    }

    @Test
    @SuppressWarnings("unchecked")
    void aCarrierThatThrowsFailsNoThread() throws Exception {
        List<String> tried = new ArrayList<>();
        ContextCarrier broken = stub(ContextCarrier.class, (_, method, args) -> {
            tried.add(method.getName());
            if (tried.size() == 1) {
                return ((Map<String, String>) args[0]).put("id", "A");
            }
            throw new NoSuchMethodError("the SDK is too old");
        });
        Contexts contexts = new Contexts(broken, THREADS, "node-1");
        byte[] context = ContextCodec.encode(Map.of("id", "A"), _ -> {});

        assertThat(contexts.inheritedBy("plan", () -> 7).call()).isEqualTo(7);
        assertThat(contexts.capture()).isEmpty();
        assertThat(contexts.attach(context)).isNull();
        contexts.update(context);
        assertThat(tried).containsExactly("capture", "attach", "beginThread", "capture", "attach", "update");
    }

    @Test
    @SuppressWarnings("unchecked")
    void anEntryThatACallReplacesWithOneTooLargeIsTakenFromTheCaller() {
        ContextCarrier carrier = stub(ContextCarrier.class, (_, method, args) -> {
            if (method.getName().equals("capture")) {
                ((Map<String, String>) args[0]).putAll(Map.of("id", "x".repeat(9_000), "step", "2"));
            }
            return (ContextCarrier.Scope) () -> {};
        });
        byte[] changes = new Contexts(carrier, THREADS, "node-1")
                .attach(ContextCodec.encode(Map.of("id", "A"), _ -> {}))
                .detach();
        assertThat(ContextCodec.decodeChanges(changes))
                .containsEntry("id", null)
                .containsEntry("step", "2");
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
