package dev.weft.values.undo;

import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.ResolvedType;
import java.lang.reflect.Field;
import java.lang.reflect.MalformedParameterizedTypeException;
import java.lang.reflect.Modifier;
import java.lang.reflect.TypeVariable;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from its types whether a field can ever have led to an object of some classes. A final queue of strings cannot, whatever has
 * passed through it. Any type that can have a subtype may lead anywhere. Used for one field.
 */
final class FieldTypes {
    /** A field that takes more steps than this, as a recursive type does, may lead anywhere. */
    private static final int MOST_STEPS = 200;

    private final Set<Class<?>> wanted;
    private int steps;

    private FieldTypes(Set<Class<?>> wanted) {
        this.wanted = wanted;
    }

    /** Returns those of the fields that can. An object to which only final fields lead does not count, since its field has it still. */
    static long mayHaveLedTo(Set<Class<?>> wanted, List<BodyField> fields, Object body) {
        long found = 0;
        for (BodyField field : fields) {
            found |= !wanted.isEmpty() && mayHaveLedTo(field, body, wanted) ? field.bit : 0;
        }
        return found;
    }

    private static boolean mayHaveLedTo(BodyField field, Object body, Set<Class<?>> wanted) {
        try {
            return field.slot.isReference()
                    && new FieldTypes(wanted)
                            .mayLead(
                                    ResolvedType.of(field.slot.field().getGenericType(), Map.of()),
                                    field.isFixed() ? field.slot.get(body) : null);
        } catch (TypeNotPresentException | MalformedParameterizedTypeException | LinkageError _) {
            return true; // a signature may name a missing library
        }
    }

    /** {@code fixed} is the one object that the place has ever had, if there is such. */
    private boolean mayLead(ResolvedType declared, @Nullable Object fixed) {
        Class<?> type = fixed == null ? declared.raw() : fixed.getClass();
        if (type.isPrimitive() || Tokens.isAtomType(type)) {
            return false;
        }
        if (++steps > MOST_STEPS
                || (fixed == null && (!Modifier.isFinal(type.getModifiers()) || wanted.contains(type)))) {
            return true;
        }
        if (type.isArray()) {
            return mayLead(ResolvedType.of(type.getComponentType(), Map.of()), null);
        }
        Map<TypeVariable<?>, ResolvedType> variables = declared.variablesOf(type);
        if (Classes.isJdk(type)) {
            return type == Properties.class
                    || Stream.of(type.getTypeParameters())
                            .anyMatch(variable -> mayLead(ResolvedType.of(variable, variables), null));
        }
        for (Field field : Fields.of(type)) {
            boolean isFixed = Modifier.isFinal(field.getModifiers());
            if (mayLead(
                    ResolvedType.of(field.getGenericType(), variables),
                    fixed != null && isFixed ? Fields.read(field, fixed) : null)) {
                return true;
            }
        }
        return false;
    }
}
