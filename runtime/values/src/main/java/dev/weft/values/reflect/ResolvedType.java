package dev.weft.values.reflect;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.MalformedParameterizedTypeException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A generic type in which each type variable has been replaced by what it stands for.
 *
 * @param arguments for the variables of the class, and of those around it; none for a variable that may be anything
 * @param component of an array whose elements have a generic type
 */
public record ResolvedType(
        Class<?> raw,
        Map<TypeVariable<?>, ResolvedType> arguments,
        @Nullable ResolvedType component) {
    public static final ResolvedType ANY = of(Object.class, Map.of());

    public static ResolvedType of(Type type, Map<TypeVariable<?>, ResolvedType> known) {
        return switch (type) {
            case Class<?> plain -> new ResolvedType(plain, Map.of(), null);
            case WildcardType wildcard -> of(wildcard.getUpperBounds()[0], known);
            case GenericArrayType array ->
                new ResolvedType(Object[].class, Map.of(), of(array.getGenericComponentType(), known));
            case ParameterizedType generic -> {
                Class<?> raw = (Class<?>) generic.getRawType();
                Map<TypeVariable<?>, ResolvedType> arguments = new HashMap<>();
                if (generic.getOwnerType() != null) {
                    arguments.putAll(of(generic.getOwnerType(), known).arguments);
                }
                for (int i = 0; i < raw.getTypeParameters().length; i++) {
                    arguments.put(raw.getTypeParameters()[i], of(generic.getActualTypeArguments()[i], known));
                }
                arguments.values().removeIf(ANY::equals);
                yield new ResolvedType(raw, arguments, null);
            }
            default -> known.getOrDefault(type, ANY);
        };
    }

    /** What this type says of the variables of a class that has it, and of all that class's supertypes. */
    public Map<TypeVariable<?>, ResolvedType> variablesOf(Class<?> actual) {
        Map<TypeVariable<?>, ResolvedType> known = new HashMap<>(arguments);
        passDown(actual, known);
        passUp(actual, known);
        return known;
    }

    private void passDown(Class<?> type, Map<TypeVariable<?>, ResolvedType> known) {
        for (Type parent : parents(type)) {
            if (raw.isAssignableFrom(rawOf(parent))) {
                passDown(rawOf(parent), known);
                for (int i = 0;
                        parent instanceof ParameterizedType generic && i < generic.getActualTypeArguments().length;
                        i++) {
                    ResolvedType argument = known.get(rawOf(parent).getTypeParameters()[i]);
                    if (argument != null && generic.getActualTypeArguments()[i] instanceof TypeVariable<?> own) {
                        known.putIfAbsent(own, argument);
                    }
                }
            }
        }
    }

    private static void passUp(Class<?> type, Map<TypeVariable<?>, ResolvedType> known) {
        for (Type parent : parents(type)) {
            of(parent, known).arguments.forEach(known::putIfAbsent);
            passUp(rawOf(parent), known);
        }
    }

    private static List<Type> parents(Class<?> type) {
        List<Type> parents = new ArrayList<>(List.of(type.getGenericInterfaces()));
        if (type.getGenericSuperclass() != null) {
            parents.addFirst(type.getGenericSuperclass());
        }
        return parents;
    }

    private static Class<?> rawOf(Type parent) {
        return (Class<?>) (parent instanceof ParameterizedType generic ? generic.getRawType() : parent);
    }

    /** The text of each {@code extends} clause above the class that has type arguments. Part of the stored format. */
    public static String superclassesOf(Class<?> type) {
        List<Type> clauses = new ArrayList<>();
        for (Class<?> level = type; !Classes.isJdk(level); level = level.getSuperclass()) {
            try {
                if (level.getGenericSuperclass() instanceof ParameterizedType generic) {
                    clauses.add(generic);
                }
            } catch (TypeNotPresentException | MalformedParameterizedTypeException | LinkageError _) {
                // The JVM needs no signature, so a class may run with one that names a missing library.
            }
        }
        return clauses.stream().map(Type::getTypeName).collect(Collectors.joining(" "));
    }
}
