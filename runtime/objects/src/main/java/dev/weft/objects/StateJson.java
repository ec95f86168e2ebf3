package dev.weft.objects;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.objects.shared.Identity;
import dev.weft.values.bytecode.ExtraFields;
import dev.weft.values.object.DrawnFields;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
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

    /** A text is held several times over on its way out, and two pages are made at once. */
    private static final long MOST_CHARS =
            Math.min(1 << 27, Runtime.getRuntime().maxMemory() / 32);

    /** The member that has the JDK's part of an object with fields of its own. */
    private static final String VALUE = "$value";

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

    private record Member(String name, Field field, Function<Object, @Nullable Object> getter) {}

    /** The saved fields that are shown by name. Those of a home-made collection that serve its elements are not. */
    private static final ClassValue<List<Member>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Member> computeValue(Class<?> type) {
            List<Field> saved = (Classes.isAny(type, Collection.class, Map.class, Map.Entry.class)
                                    && !type.isAnnotationPresent(Shared.class)
                            ? ExtraFields.of(type)
                            : Fields.of(type))
                    .stream()
                            .filter(field -> !isJdks(field.getDeclaringClass()) && field.getType() != Identity.class)
                            .filter(field ->
                                    !Modifier.isTransient(field.getModifiers()) || Reachable.savesTransients(type))
                            .toList();
            return saved.stream()
                    .map(field -> new Member(nameAmong(saved, field), field, Fields.getter(field)))
                    .toList();
        }
    };

    private final StringBuilder text = new StringBuilder("{\"class\":");

    /** The names and indices that lead from the state to the value that is being written. */
    private final List<Object> path = new ArrayList<>();

    /** The values on that way, each with the length of the path to it. */
    private final IdentityHashMap<Object, Integer> open = new IdentityHashMap<>(4);

    private final DrawnFields unsaved;
    private final long mostChars;

    private StateJson(Class<?> type, String key, DrawnFields unsaved, long mostChars) {
        this.unsaved = unsaved;
        this.mostChars = mostChars;
        string(type.getName());
        text.append(",\"key\":");
        string(key);
    }

    /** The longest text that this process writes for a state of that size. */
    static long mostChars(int stateBytes) {
        return Math.min(MOST_CHARS, Math.max(CHARS_ALWAYS_ALLOWED, (long) MOST_CHARS_A_BYTE * stateBytes));
    }

    /** Throws {@link RefusedError} if the state is too deep, or its text too long. */
    static String of(Class<?> type, String key, Object body, DrawnFields unsaved, long mostChars) {
        StateJson json = new StateJson(type, key, unsaved, mostChars);
        json.text.append(",\"state\":");
        json.members(json.fieldsOf(body));
        return json.text.append('}').toString();
    }

    static String ofError(Class<?> type, String key, String error) {
        StateJson json = new StateJson(type, key, new DrawnFields(), 0);
        json.text.append(",\"error\":");
        json.string(error);
        return json.text.append('}').toString();
    }

    static String ofDeletion(Class<?> type, String key) {
        return new StateJson(type, key, new DrawnFields(), 0)
                .text
                .append(",\"deleted\":true}")
                .toString();
    }

    private static boolean isJdks(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
    }

    private static String nameAmong(List<Field> saved, Field field) {
        boolean isHidden = saved.stream()
                .anyMatch(other -> !other.equals(field)
                        && other.getName().equals(field.getName())
                        && field.getDeclaringClass().isAssignableFrom(other.getDeclaringClass()));
        return (isHidden ? field.getDeclaringClass().getName() + "." : "") + field.getName();
    }

    private Map<String, @Nullable Object> fieldsOf(Object value) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (Member member : FIELDS.get(value.getClass())) {
            if (!unsaved.has(value, member.field)) {
                fields.put(member.name, member.getter.apply(value));
            }
        }
        return fields;
    }

    private static boolean hasFields(Object value) {
        return !FIELDS.get(value.getClass()).isEmpty();
    }

    /** What the JDK's part of an object holds, as a value with no fields of the application's. Null if it has no such part. */
    @SuppressWarnings("JavaUtilDate") // a subclass may refuse toInstant
    private static @Nullable Object jdksPart(Object value) {
        return switch (value) {
            case AtomicReference<?> reference -> Optional.ofNullable(reference.get());
            case AtomicStampedReference<?> pair -> pair("stamp", pair.getStamp(), pair.getReference());
            case AtomicMarkableReference<?> pair -> pair("mark", pair.isMarked(), pair.getReference());
            case Collection<?> elements -> Collections.unmodifiableCollection(elements);
            case Map<?, ?> map -> Collections.unmodifiableMap(map);
            case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
            case AtomicReferenceArray<?> array -> list(array.length(), array::get);
            case AtomicIntegerArray array -> list(array.length(), array::get);
            case AtomicLongArray array -> list(array.length(), array::get);
            case Object array when value.getClass().isArray() -> list(Array.getLength(array), i -> Array.get(array, i));
            case AtomicBoolean flag -> flag.get();
            case AtomicInteger _, AtomicLong _, LongAdder _, LongAccumulator _ -> ((Number) value).longValue();
            case DoubleAdder _, DoubleAccumulator _ -> ((Number) value).doubleValue();
            case Date date -> Instant.ofEpochMilli(date.getTime());
            default -> {
                Class<?> base = Classes.jdkBase(value.getClass());
                yield base == Object.class || Modifier.isAbstract(base.getModifiers()) ? null : value.toString();
            }
        };
    }

    private static Map<String, @Nullable Object> pair(String name, Object tag, @Nullable Object reference) {
        Map<String, @Nullable Object> pair = new LinkedHashMap<>();
        pair.put("reference", reference);
        pair.put(name, tag);
        return pair;
    }

    private static List<@Nullable Object> list(int length, IntFunction<@Nullable Object> element) {
        return IntStream.range(0, length).mapToObj(element).toList();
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
            case Throwable _ -> hasFields(value) ? null : value.toString();
            case Collection<?> _,
                    Map<?, ?> _,
                    Map.Entry<?, ?> _,
                    AtomicStampedReference<?> _,
                    AtomicMarkableReference<?> _,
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
            case Integer _, Long _, Boolean _ -> text.append(value);
            case Optional<?> optional -> value(optional.orElse(null));
            case OptionalInt optional -> value(optional.isPresent() ? optional.getAsInt() : null);
            case OptionalLong optional -> value(optional.isPresent() ? optional.getAsLong() : null);
            case OptionalDouble optional -> value(optional.isPresent() ? optional.getAsDouble() : null);
            case AtomicReference<?> _, AtomicBoolean _ -> composite(value);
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
        if (value instanceof Collection<?> elements && !hasFields(value)) {
            elements(elements);
        } else if (value instanceof Map<?, ?> map && !hasFields(value)) {
            map(map);
        } else {
            object(value);
        }
        open.remove(value);
    }

    private void object(Object value) {
        Map<String, @Nullable Object> members = fieldsOf(value);
        Object part = jdksPart(value);
        if (part == null) {
            members(members);
        } else if (hasFields(value)) {
            members.put(VALUE, part);
            members(members);
        } else if (part instanceof Collection<?> elements) {
            elements(elements); // an array counts as one level
        } else {
            value(part);
        }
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
            throw new RefusedError("its JSON would take over " + mostChars
                    + " characters; read it with weft get and larger heaps, or with Weft.scan");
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
