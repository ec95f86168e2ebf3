package dev.weft.values.jdk;

import dev.weft.jdk.JdkField;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.Text;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A URI is written as its text. One that the JDK has put together, as {@code relativize} does, may have a text that parses as
 * another URI or as none. Its components then follow.
 */
final class Uris {
    private static final FieldSlot STRING = FieldSlot.of(JdkField.URI_STRING);
    private static final FieldSlot PORT = FieldSlot.of(JdkField.URI_PORT);
    private static final FieldSlot PATH = FieldSlot.of(JdkField.URI_PATH);
    private static final FieldSlot QUERY = FieldSlot.of(JdkField.URI_QUERY);
    private static final FieldSlot FRAGMENT = FieldSlot.of(JdkField.URI_FRAGMENT);
    private static final List<FieldSlot> COMPONENTS = Stream.of(
                    JdkField.URI_SCHEME,
                    JdkField.URI_AUTHORITY,
                    JdkField.URI_USER_INFO,
                    JdkField.URI_HOST,
                    JdkField.URI_PATH,
                    JdkField.URI_QUERY,
                    JdkField.URI_FRAGMENT)
            .map(FieldSlot::of)
            .toList();

    private Uris() {}

    static void write(URI uri, WriteContext writer) {
        writer.text(uri.toString());
        if (!parsesAsItself(uri)) {
            writer.out().i32(uri.getPort());
            for (FieldSlot slot : COMPONENTS) {
                String component = (String) slot.get(uri);
                writer.out().bool(component != null);
                if (component != null) {
                    writer.text(component);
                }
            }
        }
    }

    private static boolean parsesAsItself(URI uri) {
        try {
            URI parsed = new URI(uri.toString());
            return parsed.getPort() == uri.getPort()
                    && COMPONENTS.stream().allMatch(slot -> Objects.equals(slot.get(parsed), slot.get(uri)));
        } catch (URISyntaxException _) {
            return false;
        }
    }

    static URI read(In head) {
        String text = Text.read(head);
        if (head.remaining() > 0) {
            URI uri = blank(text, head.i32());
            COMPONENTS.forEach(slot -> slot.set(uri, head.bool() ? Text.read(head) : null));
            return uri;
        }
        try {
            return new URI(text);
        } catch (URISyntaxException _) {
            return relative(text);
        }
    }

    /** Release 0.2.0 wrote only the text. It fails to parse if it is a relative path with a colon in its first segment. */
    private static URI relative(String text) {
        URI dotted = URI.create("./" + text);
        URI uri = blank(text, -1);
        PATH.set(uri, dotted.getRawPath().substring(2));
        QUERY.set(uri, dotted.getRawQuery());
        FRAGMENT.set(uri, dotted.getRawFragment());
        return uri;
    }

    private static URI blank(String text, int port) {
        URI uri = (URI) RawMemory.blank(URI.class);
        STRING.set(uri, text);
        PORT.setBits(uri, port);
        return uri;
    }
}
