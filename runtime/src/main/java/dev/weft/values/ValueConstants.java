package dev.weft.values;

import dev.weft.Shared;
import dev.weft.model.Ref;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable constants that are no {@link Constants sentinels}, such as a record that is a poison pill. One is written in
 * full, with its field's name and a hash of its contents as the origin. It is read as the constant if that is unchanged, and
 * else as a copy, so editing a constant never changes saved state.
 */
final class ValueConstants {
    private static final String PREFIX = "= ";

    private final Kinds kinds;
    private final WeakIdentityMap<Kind> written = new WeakIdentityMap<>();

    ValueConstants(Kinds kinds) {
        this.kinds = kinds;
    }

    /** The kind that writes the value with its field's name, or else {@code plain}. */
    Kind kindOf(Object value, ObjectKind plain) {
        Class<?> owner = Constants.maybeOwner(value);
        if (owner == null || !plain.layout.origin().isEmpty()) {
            return plain;
        }
        Kind kind = written.get(value);
        if (kind == null) {
            kind = candidates(owner, plain)
                    .filter(field -> Fields.read(field, null) == value)
                    .flatMap(field -> Stream.ofNullable(maybeOrigin(field, value)))
                    .findFirst()
                    .map(origin -> ObjectKind.of(
                            plain.type,
                            new Layout(Layout.Form.OBJECT, plain.layout.name(), origin, "", List.of()),
                            null))
                    .orElse(plain);
            written.put(value, kind);
        }
        return kind;
    }

    /** Null unless the layout names a constant that is as it was. */
    @Nullable
    Kind maybeReading(Layout saved, ObjectKind today) {
        String[] words = saved.origin().split(" ", -1);
        if (!saved.origin().startsWith(PREFIX) || words.length != 4) {
            return null;
        }
        Class<?> owner = kinds.maybeApplicationClass(words[1]);
        if (owner == null) {
            return null;
        }
        return candidates(owner, today)
                .filter(field -> field.getName().equals(words[2]))
                .flatMap(field -> Stream.ofNullable(Fields.read(field, null))
                        .filter(value ->
                                value.getClass() == today.type && saved.origin().equals(maybeOrigin(field, value))))
                .findFirst()
                .map(constant -> new Reading(saved, constant))
                .orElse(null);
    }

    /**
     * Reading a constant initialises its class, which may be a client's main class and have no business on a node. So a
     * third class counts only if it shows that identity matters, or is only there to hold constants.
     */
    private Stream<Field> candidates(Class<?> owner, ObjectKind kind) {
        int required = Modifier.STATIC | Modifier.FINAL;
        boolean belongs = owner.isAssignableFrom(kind.type)
                || owner.isAnnotationPresent(Shared.class)
                || holdsOnlyConstants(owner);
        try {
            return Arrays.stream(owner.getDeclaredFields())
                    .filter(field -> (field.getModifiers() & required) == required
                            && field.getType().isAssignableFrom(kind.type))
                    .filter(field ->
                            (belongs || Comparisons.isCompared(owner, field.getName())) && Internals.initialise(owner));
        } catch (NoClassDefFoundError _) {
            return Stream.empty(); // the type of some field is missing here
        }
    }

    private static boolean holdsOnlyConstants(Class<?> owner) {
        return ClassFiles.chain(owner).stream()
                .flatMap(model -> model.methods().stream())
                .allMatch(method -> method.methodName().stringValue().startsWith("<"));
    }

    /** Null if anything in the value can change. */
    private @Nullable String maybeOrigin(Field field, Object value) {
        String name = PREFIX + field.getDeclaringClass().getName() + " " + field.getName() + " ";
        if (SerialHooks.isEmptySingleton(value)) {
            return name + "empty"; // its fields may cache views
        }
        boolean compared = Comparisons.isCompared(field.getDeclaringClass(), field.getName());
        Image image = Image.unnamed(kinds, value);
        byte[] bytes = image.bytes();
        if (bytes == null || !image.objects().stream().allMatch(part -> isFixed(kinds.of(part.getClass()), compared))) {
            return null;
        }
        return name + Long.toHexString(Ref.hash(bytes, 0, bytes.length));
    }

    /** Reflection could still set a field that is not final, so that is trusted only where a copy would surely be wrong. */
    private static boolean isFixed(Kind kind, boolean compared) {
        return kind.is(Kind.IMMUTABLE)
                || (compared
                        && kind instanceof ObjectKind object
                        && object.mayBeFixed
                        && object.slots.values().stream().allMatch(slot -> ClassFiles.isEffectivelyFinal(slot.field)));
    }

    /** Whether it is a library's collection, or an application's class whose fields are final, or else private and plain. */
    static boolean mayBeFixed(Class<?> type, Collection<Slot> slots) {
        if (Refusals.isAny(type, Map.class, Collection.class) && SerialHooks.writesItself(type)) {
            return true;
        }
        return !Internals.isJdk(type)
                && (type.isRecord() || !slots.isEmpty())
                && slots.stream()
                        .allMatch(slot -> Modifier.isFinal(slot.field.getModifiers())
                                || (slot.field.getModifiers() == Modifier.PRIVATE
                                        && (!slot.isReference()
                                                || slot.field.getType() == String.class
                                                || slot.field.getType().isEnum())));
    }

    /** Passes over the saved contents. */
    private static final class Reading extends Kind {
        private final Object constant;

        Reading(Layout saved, Object constant) {
            super(saved, IMMUTABLE);
            this.constant = constant;
        }

        @Override
        @Nullable
        Object[] write(Object value, GraphWriter writer) {
            throw new IllegalStateException("its class's kind writes");
        }

        @Override
        Object create(In head, int parts, GraphReader reader) {
            return constant;
        }
    }
}
