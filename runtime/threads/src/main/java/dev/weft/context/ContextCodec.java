package dev.weft.context;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A context, or the changes to one, as bytes: each entry is a key, whether it has a value, and the value. */
final class ContextCodec {
    /** The most that the keys and values of one context may take, in UTF-8. */
    static final int MAX_BYTES = 8 << 10;

    static final byte[] EMPTY = {};

    private ContextCodec() {}

    /** Leaves out the largest entries until the rest fit, and names each of those. */
    static byte[] encode(Map<String, ? extends @Nullable String> context, Consumer<String> leftOut) {
        if (context.isEmpty()) {
            return EMPTY;
        }
        List<String> keys = new ArrayList<>(context.keySet());
        Map<String, Integer> sizes = new HashMap<>();
        context.forEach((key, value) -> sizes.put(key, size(withoutPrefix(key)) + (value == null ? 0 : size(value))));
        keys.sort(Comparator.comparing(sizes::get));
        Out out = new Out();
        int room = MAX_BYTES;
        for (String key : keys) {
            room -= sizes.getOrDefault(key, 0);
            String value = context.get(key);
            if (room < 0) {
                leftOut.accept(key);
            } else if (value == null) {
                writeRemoval(key, out);
            } else {
                out.string(key).bool(true).string(value);
            }
        }
        return out.toBytes();
    }

    static void writeRemoval(String key, Out out) {
        out.string(key).bool(false);
    }

    /** The carrier puts a prefix such as {@code mdc:} before the user's key, and the limit is on the user's text. */
    private static String withoutPrefix(String key) {
        return key.substring(key.indexOf(':') + 1);
    }

    /** Text that is far too long is not encoded just to be measured. */
    private static int size(String text) {
        return text.length() > MAX_BYTES ? MAX_BYTES + 1 : text.getBytes(StandardCharsets.UTF_8).length;
    }

    static Map<String, @Nullable String> decodeChanges(byte[] bytes) {
        Map<String, @Nullable String> changes = new HashMap<>();
        for (In in = new In(bytes); in.remaining() > 0; ) {
            changes.put(in.string(), in.bool() ? in.string() : null);
        }
        return changes;
    }

    @SuppressWarnings("NullAway") // only changes have nulls
    static Map<String, String> decode(byte[] bytes) {
        return bytes.length == 0 ? Map.of() : decodeChanges(bytes);
    }

    /** What turns the one context into the other. A removed key has the value null. */
    static Map<String, @Nullable String> changes(Map<String, String> before, Map<String, String> after) {
        Map<String, @Nullable String> changes = new HashMap<>();
        before.keySet().stream().filter(key -> !after.containsKey(key)).forEach(key -> changes.put(key, null));
        after.forEach((key, value) -> {
            if (!value.equals(before.get(key))) {
                changes.put(key, value);
            }
        });
        return changes;
    }
}
