package dev.weft.values.constant;

import dev.weft.Shared;
import dev.weft.model.Ref;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.IdentityComparisons;
import dev.weft.values.codec.ReadContext;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.codec.WriteContext;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.graph.EncodedValue;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.identity.Constants;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.SerialHooks;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable constants that are no {@link Sentinels sentinels}, such as a record that is a poison pill. One is written in
 * full, with its field's name and a hash of its contents as the origin. It is read as the constant if that is unchanged, and
 * else as a copy, so editing a constant never changes saved state.
 */
final class ImmutableConstants {
    private static final String PREFIX = "= ";

    private final AppClasses classes;
    private final CodecRegistry codecs;
    private final GraphCodec graphs;
    private final WeakIdentityMap<TypeCodec> written = new WeakIdentityMap<>();

    /** {@code graphs} must not name these constants, since it writes their contents. */
    ImmutableConstants(AppClasses classes, CodecRegistry codecs, GraphCodec graphs) {
        this.classes = classes;
        this.graphs = graphs;
        this.codecs = codecs;
    }

    /** The codec that writes the value with its field's name, or else {@code plain}. */
    TypeCodec codecOf(Object value, ObjectCodec plain) {
        Class<?> owner = plain.mayBeFixed() ? Constants.maybeOwner(value) : null;
        if (owner == null || !plain.layout().origin().isEmpty()) {
            return plain;
        }
        TypeCodec codec = written.get(value);
        if (codec == null) {
            codec = candidates(owner, plain)
                    .filter(field -> Fields.read(field, null) == value)
                    .flatMap(field -> Stream.ofNullable(maybeOrigin(field, value)))
                    .findFirst()
                    .map(plain::withOrigin)
                    .orElse(plain);
            written.put(value, codec);
        }
        return codec;
    }

    /** Null unless the layout names a constant that is as it was. */
    @Nullable
    TypeCodec maybeReading(TypeLayout saved) {
        String[] words = saved.origin().split(" ", -1);
        if (!saved.origin().startsWith(PREFIX)
                || words.length != 4
                || !(codecs.todays(saved) instanceof ObjectCodec today)) {
            return null;
        }
        Class<?> owner = classes.maybeApplicationClass(words[1]);
        if (owner == null) {
            return null;
        }
        return candidates(owner, today)
                .filter(field -> field.getName().equals(words[2]))
                .flatMap(field -> Stream.ofNullable(Fields.read(field, null))
                        .filter(value -> value.getClass() == today.type()
                                && saved.origin().equals(maybeOrigin(field, value))))
                .findFirst()
                .map(constant -> new Reading(saved, constant))
                .orElse(null);
    }

    /**
     * Reading a constant initialises its class, which may be a client's main class and have no business on a node. So a
     * third class counts only if it shows that identity matters, or is only there to hold constants.
     */
    private Stream<Field> candidates(Class<?> owner, ObjectCodec codec) {
        int required = Modifier.STATIC | Modifier.FINAL;
        boolean belongs = owner.isAssignableFrom(codec.type())
                || owner.isAnnotationPresent(Shared.class)
                || holdsOnlyConstants(owner);
        try {
            return Arrays.stream(owner.getDeclaredFields())
                    .filter(field -> (field.getModifiers() & required) == required
                            && field.getType().isAssignableFrom(codec.type()))
                    .filter(field -> (belongs || IdentityComparisons.isCompared(owner, field.getName()))
                            && Classes.initialise(owner));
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
        boolean compared = IdentityComparisons.isCompared(field.getDeclaringClass(), field.getName());
        EncodedValue encoded = graphs.encodeForStoredHash(value, TypeLayout::asFirstWritten);
        byte[] bytes = encoded.bytes();
        if (bytes == null
                || !encoded.objects().stream().allMatch(part -> isFixed(codecs.of(part.getClass()), compared))) {
            return null;
        }
        return name + Long.toHexString(Ref.hash(bytes, 0, bytes.length));
    }

    /** Reflection could still set a field that is not final, so that is trusted only where a copy would surely be wrong. */
    private static boolean isFixed(TypeCodec codec, boolean compared) {
        return codec.is(TypeCodec.IMMUTABLE)
                || (compared
                        && codec instanceof ObjectCodec object
                        && object.mayBeFixed()
                        && object.slots().values().stream()
                                .allMatch(slot -> ClassFiles.isEffectivelyFinal(slot.field())));
    }

    /** Passes over the saved contents. */
    static final class Reading extends TypeCodec {
        private final Object constant;

        Reading(TypeLayout saved, Object constant) {
            super(saved, IMMUTABLE | CONSTANT);
            this.constant = constant;
        }

        @Override
        public Class<?> maybeClassRead() {
            return constant.getClass();
        }

        @Override
        public @Nullable Object[] write(Object value, WriteContext writer) {
            throw new IllegalStateException("its class's codec writes");
        }

        @Override
        public Object create(In head, int parts, ReadContext reader) {
            return constant;
        }
    }
}
