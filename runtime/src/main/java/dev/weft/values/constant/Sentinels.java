package dev.weft.values.constant;

import dev.weft.values.bytecode.IdentityComparisons;
import dev.weft.values.codec.FunctionCodec;
import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.graph.ConstantFinder;
import dev.weft.values.identity.Constants;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.JdkAccess;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sentinels such as {@code static final Object NONE = new Object()}. Code compares them with {@code ==}, which a copy
 * would fail, so they travel as the name of their field. Only an object with no state to lose is treated so. Its field
 * is looked for in its own class, in the class that holds it, and in the woven class that has announced it.
 */
final class Sentinels implements ConstantFinder {
    private static final String NAME = "=";

    /** A field may hold a sentinel inside a collection or two. */
    private static final int HOLDER_DISTANCE = 4;

    private final AppClasses classes;
    private final CodecRegistry codecs;

    private final ClassValue<IdentityHashMap<Object, TypeCodec>> declared = new ClassValue<>() {
        @Override
        protected IdentityHashMap<Object, TypeCodec> computeValue(Class<?> type) {
            IdentityHashMap<Object, TypeCodec> constants = new IdentityHashMap<>();
            // An interface has no superclass.
            for (Class<?> level = type; level != null && classes.isApplication(level); level = level.getSuperclass()) {
                for (Field field : level.getDeclaredFields()) {
                    Object value = maybeSentinel(field);
                    if (value != null) {
                        constants.putIfAbsent(value, codec(field));
                    }
                }
            }
            return constants;
        }
    };

    Sentinels(AppClasses classes, CodecRegistry codecs) {
        this.classes = classes;
        this.codecs = codecs;
    }

    @Override
    public @Nullable TypeCodec maybeCompared(Object value, boolean mayRefuse) {
        return null;
    }

    @Override
    public TypeCodec codecOf(Object value, ObjectCodec plain, @Nullable GraphNode parent) {
        if (!plain.mayBeSentinel()) {
            return plain;
        }
        TypeCodec named = maybeNamed(value, value.getClass());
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

    private @Nullable Object maybeSentinel(Field field) {
        int required = Modifier.STATIC | Modifier.FINAL;
        if ((field.getModifiers() & required) != required || field.getType().isPrimitive() || field.isSynthetic()) {
            return null;
        }
        Object value;
        try {
            value = JdkAccess.LOOKUP.unreflectGetter(field).invoke();
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
        if (value == null || !(codecs.of(value.getClass()) instanceof ObjectCodec codec && codec.mayBeSentinel())) {
            return null;
        }
        if (Classes.overrides(codec.type(), "equals", Object.class)
                && !IdentityComparisons.isCompared(field.getDeclaringClass(), field.getName())) {
            return null;
        }
        for (FieldSlot slot : codec.references()) {
            Object part = slot.get(value);
            if (part != null
                    && !(part instanceof String)
                    && codecs.of(part.getClass()).hasIdentity()) {
                return null;
            }
        }
        return value;
    }

    private TypeCodec codec(Field field) {
        return FunctionCodec.value(
                NAME,
                (value, writer) ->
                        writer.out().string(field.getDeclaringClass().getName()).string(field.getName()),
                (head, reader) -> read(head));
    }

    /** Null unless the layout is that of such a constant. */
    @Nullable
    TypeCodec maybeReading(TypeLayout saved) {
        return FunctionCodec.maybeReader(saved, NAME, this::read);
    }

    private Object read(In head) {
        Class<?> owner = classes.classNamed(head.string());
        String name = head.string();
        for (Field field : classes.isApplication(owner) ? owner.getDeclaredFields() : new Field[0]) {
            Object value = field.getName().equals(name) ? maybeSentinel(field) : null;
            if (value != null) {
                return value;
            }
        }
        throw new ValueException("it holds the constant " + owner.getName() + "." + name
                + ", which is gone or is no longer" + " immutable. Put the constant back as it was");
    }
}
