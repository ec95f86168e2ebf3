package dev.weft.values.registry;

import dev.weft.Shared;
import dev.weft.values.format.ValueException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Refuses what dynamic Groovy would pass. It finds properties and methods by their names, so the weaver cannot tell its callbacks. */
final class GroovyTypes {
    private GroovyTypes() {}

    static void requireCopyable(Class<?> type) {
        if (isA(type, "groovy.lang.MetaClass")) {
            throw new ValueException("dynamic Groovy asks an object for its metaclass, and a " + type.getName()
                    + " belongs to one process. Write the shared class in Java");
        }
        for (Class<?> outer = isA(type, "groovy.lang.Closure") ? type : null;
                outer != null;
                outer = outer.getEnclosingClass()) {
            if (outer.isAnnotationPresent(Shared.class)) {
                throw new ValueException("the Groovy closure " + type.getName() + " would change copies of the"
                        + " properties of its owner, a " + outer.getName()
                        + ". Pass that object, and call its methods");
            }
        }
    }

    private static boolean isA(@Nullable Class<?> type, String name) {
        return type != null
                && (type.getName().equals(name)
                        || isA(type.getSuperclass(), name)
                        || Arrays.stream(type.getInterfaces()).anyMatch(face -> isA(face, name)));
    }
}
