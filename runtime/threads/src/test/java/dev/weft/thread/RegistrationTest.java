package dev.weft.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.thread.message.Inbox;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Op;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No one list has all messages or all operations, so this finds them among the module's classes. */
class RegistrationTest {
    @Test
    void everyMessageHasItsOwnTagAndAHandler() throws Exception {
        List<Integer> tags = new ArrayList<>();
        for (Class<?> type : classes()) {
            if (type != Message.class && Message.class.isAssignableFrom(type)) {
                tags.add(type.getField("TAG").getInt(null));
            }
        }
        assertThat(tags).isNotEmpty().doesNotHaveDuplicates();
        try (LoneNode node = new LoneNode()) {
            for (int tag : tags) {
                assertThatThrownBy(() -> wiringOf(node).inbox.on(tag, (_, _) -> {}), "a second handler for %d", tag)
                        .hasMessage("thread message %d is registered twice", tag);
            }
        }
    }

    @Test
    void everyOperationHasItsOwnTagAndAHandler() throws Exception {
        List<Op> ops = new ArrayList<>();
        for (Class<?> type : classes()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getType() == Op.class && Modifier.isStatic(field.getModifiers())) {
                    field.setAccessible(true);
                    ops.add((Op) field.get(null));
                }
            }
        }
        try (LoneNode node = new LoneNode()) {
            assertThat(ops)
                    .isNotEmpty()
                    .allMatch(op -> wiringOf(node).operations.withTag(op.tag()) == op);
            assertThatThrownBy(() -> wiringOf(node).operations.withTag(255)).hasMessage("unknown operation 255");
        }
    }

    @Test
    void aMessageWithAnUnknownTagIsAnError() {
        assertThatThrownBy(() -> new Inbox().receive(1, new In(new byte[] {-1})))
                .hasMessage("unknown thread message 255");
    }

    private static Wiring wiringOf(LoneNode node) {
        AtomicReference<Wiring> wiring = new AtomicReference<>();
        node.underLock(wiring::set);
        return wiring.get();
    }

    private static List<Class<?>> classes() throws Exception {
        Path root = Path.of(Message.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        List<Class<?>> classes = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.toList()) {
                String name = root.relativize(file).toString().replace('/', '.');
                if (name.endsWith(".class")) {
                    classes.add(Class.forName(
                            name.substring(0, name.lastIndexOf('.')), false, Message.class.getClassLoader()));
                }
            }
        }
        return classes;
    }
}
