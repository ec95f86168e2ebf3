package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.HashUse;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PROTOTYPE. What loads as the process's one instance cannot keep data, so a state may hold it only if it has none that can change. */
public final class OneInstance {
    private OneInstance() {}

    public static void require(
            Object value,
            ObjectCodec codec,
            Function<Class<?>, TypeCodec> codecs,
            java.util.function.BooleanSupplier loadsAsOne) {
        String what = maybeChangeable(value, codecs);
        if (what != null && codec.isOneInstance(loadsAsOne)) {
            throw new ValueException(
                    "a " + value.getClass().getName() + " loads as its process's one instance, so a change to " + what
                            + " would be lost. Make that final and immutable, or transient if it is a cache, or use an enum");
        }
    }

    static boolean haveSameData(@Nullable Object one, @Nullable Object other, int levels) {
        if (one == other || one == null || other == null || one.getClass() != other.getClass() || levels == 0) {
            return one == other;
        }
        Class<?> type = one.getClass();
        if (one instanceof Object[] these) {
            return java.util.Arrays.equals(these, (Object[]) other, (a, b) -> haveSameData(a, b, levels - 1) ? 0 : 1);
        }
        if (!type.isArray() && !Classes.isJdk(type)) {
            return Fields.of(type).stream()
                    .filter(field -> !Modifier.isTransient(field.getModifiers())
                            && !field.getName().equals(HashUse.of(type).cache()))
                    .map(FieldSlot::new)
                    .allMatch(slot -> haveSameData(slot.get(one), slot.get(other), levels - 1));
        }
        return switch (one) {
            case Collection<?> all -> haveSameData(all.toArray(), ((Collection<?>) other).toArray(), levels);
            case Map<?, ?> map ->
                haveSameData(map.keySet(), ((Map<?, ?>) other).keySet(), levels)
                        && haveSameData(map.values(), ((Map<?, ?>) other).values(), levels);
            default -> Objects.deepEquals(one, other);
        };
    }

    public static @Nullable String maybeChangeable(Object root, Function<Class<?>, TypeCodec> codecs) {
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Object> due = new ArrayDeque<>(List.of(root));
        for (Object value; (value = due.poll()) != null; ) {
            TypeCodec codec = codecs.apply(value.getClass());
            if (!codec.hasIdentity() || seen.numberOrAdd(value) >= 0) {
                continue;
            }
            if (codec instanceof ObjectCodec object && !object.hasJdkSuperclass()) {
                for (FieldSlot slot : object.slots().values()) {
                    int modifiers = slot.field().getModifiers();
                    if (Modifier.isTransient(modifiers)
                            || slot.field()
                                    .getName()
                                    .equals(HashUse.of(object.type()).cache())) {
                        continue;
                    }
                    if (!Modifier.isFinal(modifiers)
                            && (Classes.isJdk(object.type()) || !ClassFiles.isEffectivelyFinal(slot.field()))) {
                        return Fields.name(slot.field());
                    }
                    if (slot.isReference() && slot.get(value) != null) {
                        due.add(slot.get(value));
                    }
                }
            } else if (!codec.is(TypeCodec.IMMUTABLE) && !(value.getClass().isArray() && Array.getLength(value) == 0)) {
                return "its " + value.getClass().getTypeName();
            } else if (value instanceof Collection<?> all) {
                all.stream().filter(Objects::nonNull).forEach(due::add);
            } else if (value instanceof Map<?, ?> map) {
                due.addAll(map.keySet());
                due.addAll(map.values());
            }
        }
        return null;
    }
}
