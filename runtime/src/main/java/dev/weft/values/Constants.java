package dev.weft.values;

import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sentinels such as {@code static final Object NONE = new Object()}. Code compares them with {@code ==}, which a copy
 * would fail, so they travel as the name of their field. Only an object with no state to lose is treated so. Its field
 * is looked for in its own class, in the class that holds it, and in the woven class that has announced it.
 */
public final class Constants {
    static final String NAME = "=";

    /** A field may hold a sentinel inside a collection or two. */
    private static final int HOLDER_DISTANCE = 4;

    /** By a constant's class: the class that declares each such constant. The maps are replaced, never changed. */
    private static final ClassValue<AtomicReference<IdentityHashMap<Object, Class<?>>>> ANNOUNCED = new ClassValue<>() {
        @Override
        protected AtomicReference<IdentityHashMap<Object, Class<?>>> computeValue(Class<?> type) {
            return new AtomicReference<>(new IdentityHashMap<>());
        }
    };

    private final Kinds kinds;

    private final ClassValue<IdentityHashMap<Object, Kind>> declared = new ClassValue<>() {
        @Override
        protected IdentityHashMap<Object, Kind> computeValue(Class<?> type) {
            IdentityHashMap<Object, Kind> constants = new IdentityHashMap<>();
            for (Class<?> level = type; kinds.isApplication(level); level = level.getSuperclass()) {
                for (Field field : level.getDeclaredFields()) {
                    Object value = maybeSentinel(field);
                    if (value != null) {
                        constants.putIfAbsent(value, kind(field));
                    }
                }
            }
            return constants;
        }
    };

    Constants(Kinds kinds) {
        this.kinds = kinds;
    }

    /** A class's initialiser is putting the value in one of its static final fields. */
    public static void announce(@Nullable Object value, Class<?> owner) {
        if (value != null && mayBeConstant(value)) {
            ANNOUNCED.get(value.getClass()).updateAndGet(known -> {
                IdentityHashMap<Object, Class<?>> more = new IdentityHashMap<>(known);
                more.putIfAbsent(value, owner);
                return more;
            });
        }
    }

    static boolean mayBeConstant(Object value) {
        return !value.getClass().isArray() && (value.getClass() == Object.class || !Internals.isJdk(value.getClass()));
    }

    /** Whether objects of this class cannot change, and have nothing but their identity to be told apart by. */
    static boolean mayBeSentinel(Class<?> type, Collection<Slot> slots) {
        return (type == Object.class || !Internals.isJdk(type))
                && slots.stream().allMatch(slot -> Modifier.isFinal(slot.field.getModifiers()))
                && (slots.isEmpty() || !hasEquals(type));
    }

    private static boolean hasEquals(Class<?> type) {
        return ClassFiles.overrides(type, "equals", Object.class);
    }

    /** The kind that writes the value as a name, or else {@code plain}. */
    Kind kindOf(Object value, Kind plain, @Nullable Node parent) {
        Kind named = maybeNamed(value, value.getClass());
        Node holder = parent;
        for (int i = 0; named == null && holder != null && i < HOLDER_DISTANCE; i++, holder = holder.parent) {
            named = maybeNamed(value, holder.value.getClass());
        }
        Class<?> owner = named != null ? null : maybeOwner(value);
        named = owner == null ? named : maybeNamed(value, owner);
        return named == null ? plain : named;
    }

    /** The announced values of that class. */
    static AtomicReference<IdentityHashMap<Object, Class<?>>> announced(Class<?> type) {
        return ANNOUNCED.get(type);
    }

    /** The class that first announced the value. */
    static @Nullable Class<?> maybeOwner(Object value) {
        IdentityHashMap<Object, Class<?>> announced =
                Objects.requireNonNull(ANNOUNCED.get(value.getClass()).get());
        return announced.isEmpty() ? null : announced.get(value);
    }

    private @Nullable Kind maybeNamed(Object value, Class<?> owner) {
        IdentityHashMap<Object, Kind> constants = declared.get(owner);
        return constants.isEmpty() ? null : constants.get(value);
    }

    private @Nullable Object maybeSentinel(Field field) {
        int required = Modifier.STATIC | Modifier.FINAL;
        if ((field.getModifiers() & required) != required || field.getType().isPrimitive() || field.isSynthetic()) {
            return null;
        }
        Object value;
        try {
            value = Internals.LOOKUP.unreflectGetter(field).invoke();
        } catch (Throwable e) {
            throw Internals.unchecked(e);
        }
        if (value == null || !(kinds.of(value.getClass()) instanceof ObjectKind kind && kind.mayBeSentinel)) {
            return null;
        }
        if (hasEquals(kind.type) && !Comparisons.isCompared(field.getDeclaringClass(), field.getName())) {
            return null;
        }
        for (Slot slot : kind.references) {
            Object part = slot.get(value);
            if (part != null && !(part instanceof String) && kinds.of(part.getClass()).hasIdentity) {
                return null;
            }
        }
        return value;
    }

    private Kind kind(Field field) {
        return JdkKind.value(
                NAME,
                (value, writer) ->
                        writer.out.string(field.getDeclaringClass().getName()).string(field.getName()),
                (head, reader) -> read(head));
    }

    Kind reader() {
        return JdkKind.value(NAME, (value, writer) -> {}, (head, reader) -> read(head));
    }

    private Object read(In head) {
        Class<?> owner = kinds.classNamed(head.string());
        String name = head.string();
        for (Field field : kinds.isApplication(owner) ? owner.getDeclaredFields() : new Field[0]) {
            Object value = field.getName().equals(name) ? maybeSentinel(field) : null;
            if (value != null) {
                return value;
            }
        }
        throw new Unfit("it holds the constant " + owner.getName() + "." + name + ", which is gone or is no longer"
                + " immutable. Put the constant back as it was");
    }
}
