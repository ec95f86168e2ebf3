package dev.weft.values.registry;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.ValueException;
import dev.weft.values.format.Waiver;
import dev.weft.values.identity.SameData;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.ScalaEnums;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out of a state the values that load as their process's one instance, and can change: a Kotlin {@code object}, and a value
 * without {@code equals} whose serialisation hooks take it from a pool. The instance would lack the change, and a copy would not
 * be the same value. Safe for many threads.
 */
public final class PooledValues {
    /** Their contracts say that they never change, although they have arrays. */
    private static final List<String> IMMUTABLE =
            List.of("com.google.common.collect.ImmutableCollection", "com.google.common.collect.ImmutableMap");

    private record Held(Object value, @Nullable Field field) {}

    private final CodecRegistry codecs;
    private final Function<Object, List<Object>> copied;

    /** The values that cannot change, or load as copies. */
    private final WeakIdentityMap<Boolean> harmless = new WeakIdentityMap<>();

    /** @param copied reads a value twice, and gives those of its objects that came out as two */
    public PooledValues(CodecRegistry codecs, Function<Object, List<Object>> copied) {
        this.codecs = codecs;
        this.copied = copied;
    }

    /** For a part of a state whose class {@link TypeCodec#RESOLVES}. */
    public void check(Object value, ObjectCodec codec) {
        if (!goesByIdentity(codec) || harmless.get(value) != null) {
            return;
        }
        Field changeable = maybeChangeable(value);
        if (changeable == null) {
            harmless.put(value, true);
            return;
        }
        for (Object part : codec.isKotlinObject() ? List.of() : copied.apply(value)) {
            if (codecs.of(part.getClass()) instanceof ObjectCodec own
                    && own.is(TypeCodec.RESOLVES)
                    && !own.isKotlinObject()) {
                harmless.put(part, true);
            }
        }
        if (harmless.get(value) == null && !Waiver.waives()) {
            throw new ValueException(
                    "a " + value.getClass().getName() + " loads as its process's one instance, so a change to "
                            + Fields.name(changeable)
                            + " would be lost. Make that field final and its value immutable, or make it"
                            + " transient if it is a cache; or use an enum");
        }
    }

    private static boolean goesByIdentity(ObjectCodec codec) {
        return codec.isKotlinObject()
                || !(codec.hasEquals() || codec.isScalaEnum() || ScalaEnums.isPerProcess(codec.type()));
    }

    /** A field in the value that can be assigned, or that holds what can change. */
    private @Nullable Field maybeChangeable(Object root) {
        IdentityIndex seen = new IdentityIndex();
        ArrayDeque<Held> due = new ArrayDeque<>(List.of(new Held(root, null)));
        for (Held held; (held = due.poll()) != null; ) {
            Object value = held.value;
            Field holder = held.field;
            TypeCodec codec = codecs.of(value.getClass());
            if (!codec.hasIdentity() || seen.numberOrAdd(value) >= 0 || ScalaEnums.isPerProcess(value.getClass())) {
                continue;
            }
            boolean byContract = isImmutableByContract(value.getClass());
            if (!byContract && codec instanceof ObjectCodec object && (holder == null || !object.hasJdkSuperclass())) {
                // A library's collection keeps its data in transient fields.
                boolean hasCaches = !(value instanceof Collection || value instanceof Map);
                for (FieldSlot slot : object.slots().values()) {
                    Field field = slot.field();
                    if (hasCaches && SameData.isCache(object.type(), field)) {
                        continue;
                    }
                    boolean inJdk = Classes.isJdk(field.getDeclaringClass());
                    if (inJdk && value instanceof Throwable) {
                        continue; // its trace and cause are not the application's data
                    }
                    Field named = holder != null && (inJdk || !hasCaches) ? holder : field;
                    if (inJdk ? !Modifier.isFinal(field.getModifiers()) : !ClassFiles.isEffectivelyFinal(field)) {
                        return named;
                    }
                    offer(slot.isReference() ? slot.get(value) : null, named, due);
                }
            } else if (!byContract
                    && !codec.is(TypeCodec.IMMUTABLE)
                    && !(value.getClass().isArray() && Array.getLength(value) == 0)) {
                return holder;
            } else if (value instanceof Collection<?> all) {
                all.forEach(one -> offer(one, holder, due));
            } else if (value instanceof Map<?, ?> map) {
                map.forEach((key, one) -> {
                    offer(key, holder, due);
                    offer(one, holder, due);
                });
            } else if (value instanceof Optional<?> optional) {
                offer(optional.orElse(null), holder, due);
            }
        }
        return null;
    }

    private static void offer(@Nullable Object value, @Nullable Field field, ArrayDeque<Held> due) {
        if (value != null) {
            due.add(new Held(value, field));
        }
    }

    private static boolean isImmutableByContract(@Nullable Class<?> type) {
        return type != null && (IMMUTABLE.contains(type.getName()) || isImmutableByContract(type.getSuperclass()));
    }
}
