package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.objects.shared.Identity;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A body's saved fields as one line of JSON; docs/data.md has the forms. It is written here, since the runtime runs in users' JVMs and so brings no JSON
 * library. Unlike the results of calls over HTTP, which must be read back, it shows whatever a state can hold.
 */
final class StateJson {
    /** Common parsers refuse more. */
    private static final int DEEPEST = 250;

    /** A part is written once for each way to it, so a small state can have a vast text. */
    private static final int MOST_CHARS_A_BYTE = 64;

    private static final int CHARS_ALWAYS_ALLOWED = 1 << 24;
    private static final int MOST_CHARS = 1 << 27;

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

    private static final ClassValue<Map<String, Function<Object, @Nullable Object>>> FIELDS = new ClassValue<>() {
        @Override
        protected Map<String, Function<Object, @Nullable Object>> computeValue(Class<?> type) {
            Map<String, Function<Object, @Nullable Object>> getters = new LinkedHashMap<>();
            List<Field> saved = Fields.of(type).stream()
                    .filter(field -> !isJdks(field.getDeclaringClass()) && field.getType() != Identity.class)
                    .filter(field -> !Modifier.isTransient(field.getModifiers()) || Reachable.savesTransients(type))
                    .toList();
            for (Field field : saved) {
                boolean isHidden = saved.stream()
                        .anyMatch(other -> !other.equals(field)
                                && other.getName().equals(field.getName())
                                && field.getDeclaringClass().isAssignableFrom(other.getDeclaringClass()));
                getters.put(
                        (isHidden ? field.getDeclaringClass().getName() + "." : "") + field.getName(),
                        Fields.getter(field));
            }
            return getters;
        }
    };

    private final StringBuilder text = new StringBuilder("{\"class\":");

    /** The names and indices that lead from the state to the value that is being written. */
    private final List<Object> path = new ArrayList<>();

    /** The values on that way, each with the length of the path to it. */
    private final IdentityHashMap<Object, Integer> open = new IdentityHashMap<>(4);

    private long mostChars;

    private StateJson(Class<?> type, String key) {
        string(type.getName());
        text.append(",\"key\":");
        string(key);
    }

    /** Throws {@link RefusedError} if the state is too deep, or its text too long. */
    static String of(Class<?> type, String key, Object body, int stateBytes) {
        StateJson json = new StateJson(type, key);
        json.mostChars = Math.clamp((long) MOST_CHARS_A_BYTE * stateBytes, CHARS_ALWAYS_ALLOWED, MOST_CHARS);
        json.text.append(",\"state\":");
        json.members(fieldsOf(body));
        return json.text.append('}').toString();
    }

    static String ofError(Class<?> type, String key, String error) {
        StateJson json = new StateJson(type, key);
        json.text.append(",\"error\":");
        json.string(error);
        return json.text.append('}').toString();
    }

    private static boolean isJdks(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
    }

    private static Map<String, @Nullable Object> fieldsOf(Object value) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        FIELDS.get(value.getClass()).forEach((name, getter) -> fields.put(name, getter.apply(value)));
        return fields;
    }

    /** The text of a value that has no parts, or else null. */
    private static @Nullable String atom(Object value) {
        Identity shared = Identity.of(value);
        return switch (value) {
            case Object _ when shared != null -> shared.ref.key();
            case LogicalThread<?> thread -> thread.id();
            case Enum<?> constant -> constant.name();
            case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
            case char[] chars -> new String(chars);
            case Date date
            when value.getClass() == Date.class -> date.toInstant().toString();
            case Throwable _ -> value.toString();
            case Collection<?> _,
                    Map<?, ?> _,
                    Map.Entry<?, ?> _,
                    AtomicReferenceArray<?> _,
                    AtomicIntegerArray _,
                    AtomicLongArray _ -> null;
            default -> isJdks(value.getClass()) && !value.getClass().isArray() ? value.toString() : null;
        };
    }

    private void value(@Nullable Object value) {
        switch (value) {
            case null -> text.append("null");
            case String string -> string(string);
            case Integer _, Long _, Boolean _, AtomicBoolean _ -> text.append(value);
            case Optional<?> optional -> value(optional.orElse(null));
            case OptionalInt optional -> value(optional.isPresent() ? optional.getAsInt() : null);
            case OptionalLong optional -> value(optional.isPresent() ? optional.getAsLong() : null);
            case OptionalDouble optional -> value(optional.isPresent() ? optional.getAsDouble() : null);
            case AtomicReference<?> _ -> composite(value);
            default -> {
                String atom = atom(value);
                if (atom == null) {
                    composite(value);
                } else if (value instanceof Number && NUMBER.matcher(atom).matches()) {
                    text.append(atom);
                } else {
                    string(atom);
                }
            }
        }
    }

    private void composite(Object value) {
        Integer depth = open.putIfAbsent(value, path.size());
        if (depth != null) {
            text.append("{\"$ref\":");
            string(path.subList(0, depth).stream()
                    .map(step -> "/" + step.toString().replace("~", "~0").replace("/", "~1"))
                    .collect(Collectors.joining("", "#/state", "")));
            text.append('}');
            return;
        }
        if (open.size() > DEEPEST) {
            throw new RefusedError(
                    "its values lie over " + DEEPEST + " deep, which is too deep for JSON; read it with Weft.scan");
        }
        switch (value) {
            case AtomicReference<?> reference -> value(reference.get());
            case Collection<?> elements -> elements(elements);
            case Map<?, ?> map -> map(map);
            case Map.Entry<?, ?> entry -> elements(Arrays.asList(entry.getKey(), entry.getValue()));
            case AtomicReferenceArray<?> array -> elements(array.length(), array::get);
            case AtomicIntegerArray array -> elements(array.length(), array::get);
            case AtomicLongArray array -> elements(array.length(), array::get);
            case Object array
            when value.getClass().isArray() -> elements(Array.getLength(array), i -> Array.get(array, i));
            default -> members(fieldsOf(value));
        }
        open.remove(value);
    }

    /** A map is a list of pairs, unless each key has a text of its own. */
    private void map(Map<?, ?> map) {
        Map<String, @Nullable Object> named = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            String name = entry.getKey() == null ? null : atom(entry.getKey());
            if (name == null || named.containsKey(name)) {
                elements(map.entrySet());
                return;
            }
            named.put(name, entry.getValue());
        }
        members(named);
    }

    private void members(Map<String, @Nullable Object> members) {
        text.append('{');
        int start = text.length();
        members.forEach((name, member) -> {
            text.append(text.length() > start ? "," : "");
            string(name);
            text.append(':');
            part(name, member);
        });
        text.append('}');
    }

    private void elements(int length, IntFunction<@Nullable Object> element) {
        elements(IntStream.range(0, length).mapToObj(element).toList());
    }

    private void elements(Collection<?> elements) {
        text.append('[');
        int index = 0;
        for (Object element : elements) {
            text.append(index > 0 ? "," : "");
            part(index++, element);
        }
        text.append(']');
    }

    private void part(Object step, @Nullable Object value) {
        path.add(step);
        value(value);
        path.removeLast();
        if (text.length() > mostChars) {
            throw new RefusedError("its JSON would take over " + mostChars + " characters; read it with Weft.scan");
        }
    }

    /** Control characters would steer a terminal, and half of a surrogate pair has no form in UTF-8. */
    private void string(String string) {
        text.append('"');
        for (int i = 0; i < string.length(); ) {
            int point = string.codePointAt(i);
            i += Character.charCount(point);
            if (point == '"' || point == '\\') {
                text.append('\\').appendCodePoint(point);
            } else if (Character.isISOControl(point)
                    || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
                text.append(String.format(Locale.ROOT, "\\u%04x", point));
            } else {
                text.appendCodePoint(point);
            }
        }
        text.append('"');
    }
}
