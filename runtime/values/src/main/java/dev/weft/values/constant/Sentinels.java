package dev.weft.values.constant;

import dev.weft.model.Ref;
import dev.weft.values.bytecode.ConstantOrigins;
import dev.weft.values.bytecode.IdentityComparisons;
import dev.weft.values.codec.Entering;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.identity.Constants;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.object.ScalaEnums;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.PerClass;
import dev.weft.values.reflect.Supertypes;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sentinels such as {@code static final Object NONE = new Object()}. Code compares them with {@code ==}, which a copy
 * would fail, so they travel as the name of their field. Only an object with no state to lose is treated so. Its field
 * is looked for in its own class, in the class that holds it, and in the woven class that has announced it. The {@link ScalaEnums}
 * travel so whatever they hold, as Java's enum constants do.
 *
 * <p>One whose fields may differ by process, as a host's name does, is written in full, with its field's name and a hash of its
 * contents as the origin. It is read as the constant where that has the same contents, and as a copy elsewhere.
 */
final class Sentinels implements ConstantFinder {
    private static final String NAME = "=";
    private static final String IN_FULL = "=? ";

    /** A field may hold a sentinel inside a collection or two. */
    private static final int HOLDER_DISTANCE = 4;

    private final AppClasses classes;
    private final CodecRegistry codecs;

    private final PerClass<IdentityHashMap<Object, TypeCodec>> declared = new PerClass<>() {
        @Override
        protected IdentityHashMap<Object, TypeCodec> computeValue(Class<?> type) {
            IdentityHashMap<Object, TypeCodec> constants = new IdentityHashMap<>();
            // An interface has no superclass.
            for (Class<?> level = type; level != null && classes.isApplication(level); level = level.getSuperclass()) {
                for (Field field : level.getDeclaredFields()) {
                    Object value = maybeSentinel(field);
                    if (value != null) {
                        constants.putIfAbsent(value, codec(field, value));
                    }
                }
            }
            return constants;
        }
    };

    /** Each class's constants of that very class that have caches, and nothing else that can change. */
    private final PerClass<IdentityHashMap<Object, TypeCodec>> caching = new PerClass<>() {
        @Override
        protected IdentityHashMap<Object, TypeCodec> computeValue(Class<?> type) {
            IdentityHashMap<Object, TypeCodec> constants = new IdentityHashMap<>();
            for (Field field : type.getDeclaredFields()) {
                Object value = maybeValue(field);
                if (value != null
                        && value.getClass() == type
                        && IdentityComparisons.isSurelyCompared(type, field.getName())
                        && ConstantOrigins.isLiteral(field)
                        && ConstantOrigins.onlyCaches(type)) {
                    constants.putIfAbsent(value, byName(field, Bytes.NONE));
                }
            }
            return constants;
        }
    };

    /** Writes a sentinel's contents, and so names nothing. */
    private final GraphCodec contents;

    Sentinels(AppClasses classes, CodecRegistry codecs) {
        this.classes = classes;
        this.codecs = codecs;
        this.contents = new GraphCodec(codecs, new ConstantFinder() {
            @Override
            public @Nullable TypeCodec maybeCompared(Object value, boolean mayRefuse) {
                return Sentinels.this.maybeCompared(value, mayRefuse);
            }

            @Override
            public TypeCodec codecOf(Object value, ObjectCodec plain, @Nullable GraphNode holder) {
                return plain;
            }
        });
    }

    /** In a constant's contents a Pattern is a plain value. Saved states have hashes of those bytes. */
    @Override
    public @Nullable TypeCodec maybeCompared(Object value, boolean mayRefuse) {
        return value instanceof Pattern
                ? codecs.todays(new TypeLayout(TypeLayout.Form.VALUE, Pattern.class.getName()))
                : null;
    }

    /** For a library's constant that it compares with {@code ==}, such as an empty value that caches its text; else {@code plain}. */
    TypeCodec codecOfCaching(Object value, ObjectCodec plain) {
        return Constants.maybeOwner(value) == plain.type()
                ? caching.get(plain.type()).getOrDefault(value, plain)
                : plain;
    }

    @Override
    public TypeCodec codecOf(Object value, ObjectCodec plain, @Nullable GraphNode parent) {
        Class<?> home = plain.isScalaEnum() ? ScalaEnums.maybeHome(value) : null;
        TypeCodec named = home == null ? null : maybeNamed(value, home);
        if (named != null || !plain.mayBeSentinel()) {
            return named == null ? plain : named;
        }
        named = maybeNamed(value, value.getClass());
        GraphNode holder = parent;
        for (int i = 0; named == null && holder != null && i < HOLDER_DISTANCE; i++, holder = holder.parent()) {
            named = maybeNamed(value, holder.value().getClass());
        }
        Class<?> owner = named != null ? null : Constants.maybeOwner(value);
        named = owner == null ? named : maybeNamed(value, owner);
        return named == null ? plain : named;
    }

    private @Nullable TypeCodec maybeNamed(Object value, Class<?> owner) {
        IdentityHashMap<Object, TypeCodec> constants = declared.get(owner);
        return constants.isEmpty() ? null : constants.get(value);
    }

    private static @Nullable Object maybeValue(Field field) {
        int required = Modifier.STATIC | Modifier.FINAL;
        return (field.getModifiers() & required) != required || field.getType().isPrimitive() || field.isSynthetic()
                ? null
                : Fields.read(field, null);
    }

    private @Nullable Object maybeSentinel(Field field) {
        Object value = maybeValue(field);
        if (value != null && ScalaEnums.maybeHome(value) == field.getDeclaringClass()) {
            return value;
        }
        if (value == null || !(codecs.of(value.getClass()) instanceof ObjectCodec codec && codec.mayBeSentinel())) {
            return null;
        }
        // Any other object without fields may have an equals that goes by identity.
        if (codec.type().isRecord() && !IdentityComparisons.isCompared(field.getDeclaringClass(), field.getName())) {
            return null;
        }
        for (FieldSlot slot : codec.references()) {
            Object part = slot.get(value);
            if (part != null
                    && !(part instanceof String || part instanceof Pattern)
                    && !(part.getClass().isArray() && Array.getLength(part) == 0)
                    && codecs.of(part.getClass()).hasIdentity()) {
                return null;
            }
        }
        return value;
    }

    private TypeCodec codec(Field field, Object value) {
        if (isEnumCase(value)) {
            return byName(field, Bytes.NONE);
        }
        ObjectCodec plain = (ObjectCodec) codecs.of(value.getClass());
        if (plain.slots().isEmpty() || ConstantOrigins.isLiteral(field)) {
            return byName(field, Bytes.NONE);
        }
        // A lambda or a numbered class needs the origin for itself, so its contents follow its name.
        return plain.layout().origin().isEmpty()
                ? plain.withOrigin(originOf(field, value))
                : byName(field, contentsOf(value));
    }

    private static boolean isEnumCase(Object value) {
        return ScalaEnums.includes(value.getClass());
    }

    private String originOf(Field field, Object value) {
        byte[] bytes = contentsOf(value);
        return IN_FULL + field.getDeclaringClass().getName() + " " + field.getName() + " "
                + Long.toHexString(Ref.hash(bytes, 0, bytes.length));
    }

    private byte[] contentsOf(Object value) {
        return Objects.requireNonNullElse(
                contents.encodeForStoredHash(value, TypeLayout::asInFormat1).bytes(), Bytes.NONE);
    }

    private TypeCodec byName(Field field, byte[] inFull) {
        Class<?> type = Objects.requireNonNull(maybeValue(field)).getClass();
        return FunctionCodec.constant(
                new TypeLayout(TypeLayout.Form.VALUE, NAME).withSupertypes(Supertypes.of(type)),
                (value, writer) -> writer.out()
                        .string(field.getDeclaringClass().getName())
                        .string(field.getName())
                        .raw(inFull, 0, inFull.length),
                (head, reader) -> read(head));
    }

    /** Null unless the layout is that of such a constant. */
    @Nullable
    TypeCodec maybeReading(TypeLayout saved) {
        String[] words = saved.origin().split(" ", -1);
        if (!saved.origin().startsWith(IN_FULL) || words.length != 4) {
            return FunctionCodec.maybeReader(saved, NAME, this::read);
        }
        Field field = find(words[1], words[2]);
        Object constant = Objects.requireNonNull(maybeValue(field));
        return isEnumCase(constant) || saved.origin().equals(originOf(field, constant))
                ? new ImmutableConstants.Reading(saved, constant)
                : null;
    }

    private Object read(In head) {
        Object constant = Objects.requireNonNull(maybeValue(find(head.string(), head.string())));
        Entering.note(constant.getClass());
        byte[] inFull = head.raw(head.remaining());
        return inFull.length == 0 || isEnumCase(constant) || Arrays.equals(inFull, contentsOf(constant))
                ? constant
                : Objects.requireNonNull(contents.readValues(new In(inFull))[0]);
    }

    private Field find(String className, String name) {
        Class<?> owner = classes.classNamed(className);
        for (Field field : classes.isApplication(owner) ? owner.getDeclaredFields() : new Field[0]) {
            if (field.getName().equals(name)
                    && (maybeSentinel(field) != null || caching.get(owner).containsKey(maybeValue(field)))) {
                return field;
            }
        }
        throw new ValueException("it holds the constant " + owner.getName() + "." + name
                + ", which is gone or is no longer immutable. Put the constant back as it was");
    }
}
