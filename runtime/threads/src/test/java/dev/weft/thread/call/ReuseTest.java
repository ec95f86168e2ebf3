package dev.weft.thread.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.api.BriefCall;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.state.Attempt;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is used again keeps nothing of its last call. Every field is set here, so one that is added later must be cleared too. */
@SuppressWarnings("NullAway") // nothing is run
class ReuseTest {
    @Test
    void aVisitAndItsFrameAreAsGoodAsNew() throws Exception {
        BriefVisit used = new BriefVisit(null);
        soil(used);
        soil(used.frame);
        soil(used.blankTail(null));
        used.clear();

        BriefVisit fresh = new BriefVisit(null);
        assertThat(differences(used, fresh)).isEmpty();
        assertThat(differences(used.frame, fresh.frame)).containsExactly("ref"); // each opening sets it
        assertThat(differences(used.blankTail(null), fresh.blankTail(null))).isEmpty();
    }

    @Test
    void baggageIsAsGoodAsNew() throws Exception {
        Baggage used = new Baggage();
        soil(used);
        assertThat(differences(used.clear(), new Baggage())).isEmpty();
    }

    @Test
    void aHeadKeepsOnlyWhatEachBeginningSets() throws Exception {
        Head used = new Head(null);
        soil(used);
        soil(used.baggage);
        used.clear();

        assertThat(differences(used.baggage, new Baggage())).isEmpty();
        assertThat(differences(used, new Head(null)))
                .containsExactlyInAnyOrder(
                        "thread",
                        "arrivedNanos",
                        "caller",
                        "op",
                        "delayMillis",
                        "hop",
                        "hasTravelled",
                        "depth",
                        "ref",
                        "payload",
                        "tailRoom",
                        "awaitsSave",
                        "isOver",
                        "isSpare");
    }

    @Test
    void aHeadIsGivenOutOnceAndOnlyWhenItIsOver() {
        SpareHeads spares = new SpareHeads(null);
        Head head = spares.take();
        spares.giveBack(head);
        assertThat(spares.take()).isNotSameAs(head);

        head.isOver = true;
        spares.giveBack(head);
        spares.giveBack(head);
        assertThat(spares.take()).isSameAs(head);
        assertThat(spares.take()).isNotSameAs(head);
    }

    @Test
    void aStatesArrayIsGivenOutOnceAndOnlyForItsLength() {
        SpareStates spares = new SpareStates();
        byte[] first = new byte[SpareStates.MOST_BYTES];
        byte[] second = first.clone();
        spares.add(first);
        spares.add(second);

        assertThat(spares.apply(first.length - 1)).hasSize(first.length - 1);
        assertThat(spares.apply(first.length + 1)).hasSize(first.length + 1);
        assertThat(Stream.generate(() -> spares.apply(first.length)).limit(3).collect(Collectors.toSet()))
                .hasSize(3)
                .contains(first, second);
    }

    private static List<Field> fieldsOf(Object value) {
        List<Field> fields = Stream.<Class<?>>iterate(value.getClass(), type -> type != null, Class::getSuperclass)
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0)
                .toList();
        fields.forEach(field -> field.setAccessible(true));
        return fields;
    }

    private static List<String> differences(Object used, Object fresh) throws Exception {
        List<String> names = new ArrayList<>();
        for (Field field : fieldsOf(used)) {
            Object value = field.get(used);
            if (field.getType().isPrimitive() ? !value.equals(field.get(fresh)) : value != field.get(fresh)) {
                names.add(field.getName());
            }
        }
        return names;
    }

    private static void soil(Object value) throws Exception {
        for (Field field : fieldsOf(value)) {
            field.set(value, any(field.getType()));
        }
    }

    private static Object any(Class<?> type) throws Exception {
        if (type.isPrimitive()) {
            return type == boolean.class ? (Object) true : (Object) (byte) 7;
        } else if (type.isArray()) {
            return Array.newInstance(type.componentType(), 1);
        } else if (type.isEnum()) {
            return type.getEnumConstants()[1];
        } else if (type.isInterface()) {
            return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null);
        } else if (type == PendingCall.class) {
            return blank(Route.class);
        } else if (type == BriefCall.class) {
            return new BriefCall(null) {
                @Override
                public void run(Attempt attempt) {}
            };
        }
        return blank(type);
    }

    private static Object blank(Class<?> type) throws Exception {
        Field unsafe = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
        unsafe.setAccessible(true);
        return unsafe.getType().getMethod("allocateInstance", Class.class).invoke(unsafe.get(null), type);
    }
}
