package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.model.Draft;
import dev.weft.values.direct.PartialState;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Classes with random fields go through random changes. Whichever code takes them, their bytes are those of the general walk. */
class RandomClassesTest {
    private static final int CLASSES = 15;

    /** Well past the uses after which a flat class gets its own code. */
    private static final int CHANGES = 500;

    private static final List<Class<?>> NUMBERS = List.of(
            boolean.class, byte.class, char.class, short.class, int.class, float.class, long.class, double.class);
    private static final List<Class<?>> SCALARS = List.of(String.class, Integer.class, Long.class, Boolean.class);

    /** The fields of the last two kinds nearly always hold only scalars, and so leave their classes flat. */
    private static final List<List<Class<?>>> COLLECTIONS = List.of(
            List.of(),
            List.of(),
            List.of(List.class, Map.class),
            List.of(Collection.class, AbstractMap.class, Collection.class),
            List.of(Set.class, SequencedMap.class, Deque.class));

    private final Codecs codecs = new Codecs();
    private int leftOut;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyWayGivesTheBytesOfTheWalk(int seed) throws Exception {
        Random random = new Random(seed);
        for (int i = 0; i < CLASSES; i++) {
            Class<?> type = define("Generated" + seed + "_" + i, random, COLLECTIONS.get(i % COLLECTIONS.size()));
            Object body = RawMemory.blank(type);
            Field[] fields = type.getFields();
            for (Field field : fields) {
                field.set(body, any(field.getType(), random));
            }
            byte[] state = walkedState(body);
            for (int change = 0; change < CHANGES; change++) {
                Runnable mend = change(body, fields, random);
                state = checkAsState(body, state);
                checkInPart(type, state, random);
                checkAsArgument(body, random);
                checkDamaged(type, state, random);
                mend.run();
            }
        }
        assertThat(leftOut).as("collections that flat code has passed over").isPositive();
    }

    private byte[] checkAsState(Object body, byte[] last) {
        Out walked = new Out();
        List<Object> parts = codecs.graphs.writeState(walked, body).objects();
        byte[] state = walked.toBytes();
        Draft draft = codecs.codec.maybeDraft(body, last, usedRoom(last));
        if (last.length < 16 << 10) {
            assertThat(draft.state()).isEqualTo(state);
        }
        assertSame(codecs.direct.writeState(new Out(), body), parts);

        Object copy = RawMemory.blank(body.getClass());
        ObjectTable read = codecs.direct.readState(state, copy);
        assertThat(walkedState(copy)).isEqualTo(state);
        assertSame(read, codecs.graphs.writeState(new Out(), copy).objects());
        return state;
    }

    /** A spare array has another object's state. Each byte of this one differs from the last state's, so none can be left unwritten. */
    private static byte[] usedRoom(byte[] last) {
        byte[] room = new byte[last.length];
        for (int i = 0; i < room.length; i++) {
            room[i] = (byte) ~last[i];
        }
        return room;
    }

    /** A body that lacks some of its collections is changed, and is then written as a whole one would be. */
    private void checkInPart(Class<?> type, byte[] state, Random random) throws ReflectiveOperationException {
        List<Field> fields = List.of(type.getFields());
        Object part = RawMemory.blank(type);
        long wanted = random.nextLong();
        PartialState partial = codecs.direct.readPart(state, part, wanted, fields::indexOf);
        if (partial == null) {
            return;
        }
        Object whole = RawMemory.blank(type);
        var _ = codecs.graphs.readState(new In(state), whole);
        assertThat(partial.leftOut() & wanted).isZero();
        leftOut += Long.bitCount(partial.leftOut());
        int count = random.nextInt();
        type.getField("count").setInt(part, count);
        type.getField("count").setInt(whole, count);
        Draft draft = partial.maybeDraft(usedRoom(state));
        if (draft != null) {
            assertThat(draft.state()).isEqualTo(walkedState(whole));
        }
    }

    private void checkAsArgument(Object value, Random random) {
        Object[] values = {any(String.class, random), value, random.nextInt(20) == 0 ? value : random.nextLong()};
        byte[] bytes = walked(values);
        Out out = new Out();
        assertThat(codecs.direct.write(out, values)).isTrue();
        assertThat(out.toBytes()).isEqualTo(bytes);
        assertThat(walked(codecs.direct.read(new In(bytes)))).isEqualTo(bytes);
    }

    /** It has a codec of its own, since one that has given up rests for a while. */
    private final Codecs forDamage = new Codecs();

    private void checkDamaged(Class<?> type, byte[] state, Random random) {
        byte[] damaged = state.clone();
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
        Object copy = RawMemory.blank(type);
        ObjectTable read;
        try {
            read = forDamage.direct.readState(damaged, copy);
        } catch (RefusedError _) {
            return; // a description of a later format
        }
        if (read != null) {
            Object expected = RawMemory.blank(type);
            var _ = codecs.graphs.readState(new In(damaged), expected);
            assertThat(codecs.contents(copy)).isEqualTo(codecs.contents(expected));
        }
    }

    private static void assertSame(ObjectTable table, List<Object> expected) {
        assertThat(table.objects()).hasSameSizeAs(expected);
        for (int i = 1; i < expected.size(); i++) {
            assertThat(table.objects().get(i)).isSameAs(expected.get(i));
        }
    }

    private byte[] walked(Object[] values) {
        Out out = new Out();
        codecs.graphs.writeCall(out, values, "the arguments");
        return out.toBytes();
    }

    private byte[] walkedState(Object body) {
        Out out = new Out();
        codecs.graphs.writeState(out, body);
        return out.toBytes();
    }

    private static Class<?> define(String name, Random random, List<Class<?>> collections)
            throws IllegalAccessException {
        List<Class<?>> types = new ArrayList<>(collections);
        for (int left = random.nextInt(14); left > 0; left--) {
            Class<?> number = NUMBERS.get(random.nextInt(NUMBERS.size()));
            types.add(
                    switch (random.nextInt(4)) {
                        case 0 -> number.arrayType();
                        case 1 -> SCALARS.get(random.nextInt(SCALARS.size()));
                        default -> number;
                    });
        }
        byte[] file = ClassFile.of().build(ClassDesc.of("dev.weft.values." + name), type -> {
            type.withSuperclass(ConstantDescs.CD_Object);
            type.withField("count", ConstantDescs.CD_int, ClassFile.ACC_PUBLIC);
            for (int i = 0; i < types.size(); i++) {
                String field = (char) ('a' + random.nextInt(26)) + "f".repeat(random.nextInt(9)) + i;
                type.withField(field, types.get(i).describeConstable().orElseThrow(), ClassFile.ACC_PUBLIC);
            }
        });
        return MethodHandles.lookup().defineClass(file);
    }

    /** Returns what takes the change back if it leaves the object without a flat form, which would else soon be so for good. */
    private static Runnable change(Object body, Field[] fields, Random random) throws IllegalAccessException {
        Field field = fields[random.nextInt(fields.length)];
        Class<?> type = field.getType();
        Object before = field.get(body);
        if (type.isArray() && random.nextInt(4) == 0) {
            Field other = fields[random.nextInt(fields.length)];
            Object odd = random.nextInt(10) == 0 ? Array.newInstance(type.componentType(), 70_000) : null;
            field.set(body, other.getType() == type ? other.get(body) : odd);
            return () -> {
                try {
                    field.set(body, before);
                } catch (IllegalAccessException e) {
                    throw new AssertionError(e);
                }
            };
        }
        if (type.isArray() && Array.getLength(before) > 0 && random.nextBoolean()) {
            Array.set(before, random.nextInt(Array.getLength(before)), any(type.componentType(), random));
        } else {
            field.set(body, any(type, random));
        }
        return () -> {};
    }

    private static Object any(Class<?> type, Random random) {
        if (type.isArray()) {
            Object array = Array.newInstance(type.componentType(), random.nextInt(40));
            for (int i = 0; i < Array.getLength(array); i++) {
                Array.set(array, i, any(type.componentType(), random));
            }
            return array;
        }
        if (!type.isPrimitive() && random.nextInt(SCALARS.contains(type) ? 8 : 40) == 0) {
            return null;
        }
        return switch (type.getSimpleName()) {
            case "boolean", "Boolean" -> (Object) random.nextBoolean();
            case "byte" -> (byte) random.nextInt();
            case "char" -> (char) random.nextInt();
            case "short" -> (short) random.nextInt();
            case "int", "Integer" -> random.nextInt();
            case "float" -> random.nextFloat();
            case "long", "Long" -> random.nextLong();
            case "double" -> random.nextDouble();
            case "String" -> (random.nextBoolean() ? "tü" : "t€").repeat(random.nextInt(34));
            case "List" -> new ArrayList<>(map(random).values());
            case "Map" -> map(random);
            case "Collection" ->
                random.nextInt(20) == 0
                        ? new HashSet<>(scalars(random).keySet())
                        : new ArrayList<>(scalars(random).values());
            case "AbstractMap" -> scalars(random);
            case "Set" -> new HashSet<>(scalars(random).keySet());
            case "SequencedMap" -> new LinkedHashMap<>(scalars(random));
            default ->
                new ArrayDeque<>(scalars(random).values().stream()
                        .filter(Objects::nonNull)
                        .toList());
        };
    }

    private static Map<Object, Object> map(Random random) {
        Map<Object, Object> map = new HashMap<>();
        for (int left = random.nextInt(30); left > 0; left--) {
            Class<?> key = SCALARS.get(random.nextInt(SCALARS.size()));
            // Unlike put, this may leave the table one entry over its threshold.
            map.computeIfAbsent(any(key, random), _ -> any(random.nextBoolean() ? int[].class : key, random));
        }
        return map;
    }

    private static Map<Object, Object> scalars(Random random) {
        Map<Object, Object> map = new HashMap<>(1 << random.nextInt(8));
        for (int left = random.nextInt(30); left > 0; left--) {
            Class<?> key = SCALARS.get(random.nextInt(SCALARS.size()));
            Object value = any(random.nextInt(500) == 0 ? int[].class : key, random);
            map.computeIfAbsent(shortened(any(key, random), random), _ -> shortened(value, random));
        }
        return map;
    }

    private static Object shortened(Object value, Random random) {
        return value instanceof String text && text.length() > 60 && random.nextInt(20) > 0 ? text.substring(3) : value;
    }
}
