package dev.weft.values.object;

import dev.weft.Shared;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ResolvedType;
import java.lang.reflect.Field;
import java.lang.reflect.TypeVariable;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Refuses a {@code List<String>} in what is now a {@code List<Long>}, which the JVM would let through. Used once. */
public final class ContentsCheck {
    /** An object may be met under several types, but a class such as {@code Node<T>} with a {@code Node<List<T>>} has no end of them. */
    private static final int MOST_TYPES = 8;

    private record Due(Object value, ResolvedType type) {}

    private record Kind(Class<?> actual, ResolvedType declared) {}

    /** Gives null for a value that may stay although it does not fit. */
    private final Function<Object, @Nullable ValueException> mismatch;

    private final Deque<Due> due = new ArrayDeque<>();
    private final IdentityHashMap<Object, Set<ResolvedType>> seen = new IdentityHashMap<>();
    private final Map<Kind, Map<TypeVariable<?>, ResolvedType>> variables = new HashMap<>();

    private ContentsCheck(Function<Object, @Nullable ValueException> mismatch) {
        this.mismatch = mismatch;
    }

    /** For a field whose own type has changed. */
    static void ofField(Object owner, FieldSlot slot) {
        ofField(owner, slot, value -> Fields.mismatch(slot.field(), value));
    }

    /**
     * For each object of a graph in which these classes have lost a supertype. A value of any other class may stay where it does
     * not fit, since an unchecked cast has put it there and no edit.
     */
    public static void ofHolder(Object owner, ObjectCodec codec, Set<Class<?>> narrowed) {
        for (FieldSlot slot : codec.references()) {
            ofField(
                    owner,
                    slot,
                    value -> maybeLost(
                            value,
                            narrowed,
                            "the field " + Fields.name(slot.field()) + ", of type "
                                    + slot.field().getGenericType().getTypeName()));
        }
        Class<?> type = owner.getClass();
        if (codec.hasJdkSuperclass()) {
            ContentsCheck check = new ContentsCheck(value -> maybeLost(
                    value, narrowed, type.getName() + ", which extends " + ResolvedType.superclassesOf(type)));
            check.addParts(owner, ResolvedType.ANY.variablesOf(type));
            check.finish();
        }
    }

    private static @Nullable ValueException maybeLost(Object value, Set<Class<?>> narrowed, String holder) {
        return !narrowed.contains(value.getClass())
                ? null
                : new ValueException(holder + ", holds a "
                        + value.getClass().getTypeName()
                        + ", which has lost a superclass or an interface and no longer fits."
                        + " Put that supertype back, and take such values out of the state before you remove it");
    }

    private static void ofField(Object owner, FieldSlot slot, Function<Object, @Nullable ValueException> mismatch) {
        if (slot.isReference()) {
            ContentsCheck check = new ContentsCheck(mismatch);
            check.add(
                    slot.get(owner),
                    ResolvedType.of(slot.field().getGenericType(), ResolvedType.ANY.variablesOf(owner.getClass())));
            check.finish();
        }
    }

    /** For an object whose superclasses have been given other type arguments. */
    static void ofInherited(Object owner) {
        Class<?> type = owner.getClass();
        ContentsCheck check = new ContentsCheck(value -> new ValueException(type.getName() + " holds a "
                + value.getClass().getTypeName() + ", which does not fit the type arguments of "
                + ResolvedType.superclassesOf(type) + ". Put the old ones back"));
        check.addParts(owner, ResolvedType.ANY.variablesOf(type));
        check.finish();
    }

    private void add(@Nullable Object value, ResolvedType type) {
        if (value != null && !type.raw().isInstance(value)) {
            ValueException refusal = mismatch.apply(value);
            if (refusal != null) {
                throw refusal;
            }
            return;
        }
        if (value != null && (type.component() != null || !type.arguments().isEmpty())) {
            Set<ResolvedType> types = seen.computeIfAbsent(value, _ -> new HashSet<>());
            if (types.size() < MOST_TYPES && types.add(type)) {
                due.add(new Due(value, type));
            }
        }
    }

    private void finish() {
        for (Due next = due.poll(); next != null; next = due.poll()) {
            ResolvedType component = next.type.component();
            if (component != null) {
                for (Object element : (Object[]) next.value) {
                    add(element, component);
                }
            } else {
                addParts(
                        next.value,
                        variables.computeIfAbsent(
                                new Kind(next.value.getClass(), next.type),
                                kind -> kind.declared.variablesOf(kind.actual)));
            }
        }
    }

    private void addParts(Object value, Map<TypeVariable<?>, ResolvedType> known) {
        for (Field field : Classes.isJdk(value.getClass()) ? List.<Field>of() : Fields.of(value.getClass())) {
            ResolvedType type = ResolvedType.of(field.getGenericType(), known);
            // What does not depend on the variables is its own class's to check.
            if (!Classes.isJdk(field.getDeclaringClass())
                    && !type.equals(ResolvedType.of(field.getGenericType(), Map.of()))) {
                add(new FieldSlot(field).get(value), type);
            }
        }
        if (isShared(value.getClass())) {
            return;
        }
        switch (value) {
            case Map<?, ?> map ->
                map.forEach((key, one) -> {
                    add(key, argument(known, Map.class, 0));
                    add(one, argument(known, Map.class, 1));
                });
            case Collection<?> elements -> elements.forEach(one -> add(one, argument(known, Collection.class, 0)));
            case Optional<?> optional -> add(optional.orElse(null), argument(known, Optional.class, 0));
            case AtomicReference<?> reference -> add(reference.get(), argument(known, AtomicReference.class, 0));
            case Map.Entry<?, ?> entry
            when Classes.isJdk(entry.getClass()) -> {
                add(entry.getKey(), argument(known, Map.Entry.class, 0));
                add(entry.getValue(), argument(known, Map.Entry.class, 1));
            }
            default -> {}
        }
    }

    private static ResolvedType argument(Map<TypeVariable<?>, ResolvedType> known, Class<?> generic, int index) {
        return known.getOrDefault(generic.getTypeParameters()[index], ResolvedType.ANY);
    }

    /** Its methods would be calls. */
    static boolean isShared(@Nullable Class<?> type) {
        return type != null && (type.isAnnotationPresent(Shared.class) || isShared(type.getSuperclass()));
    }
}
