package dev.weft.objects.hooks;

import dev.weft.objects.shared.SharedObject;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;

/** Tells whether a class has its own version of any method that a substitute would call or leave out. */
final class Overrides extends ClassValue<Boolean> {
    private final Set<String> names;

    Overrides(String... names) {
        this.names = Set.of(names);
    }

    boolean anyIn(Object target) {
        return target.getClass().getClassLoader() != null && (target instanceof SharedObject || get(target.getClass()));
    }

    @Override
    protected Boolean computeValue(Class<?> type) {
        try {
            return Arrays.stream(type.getMethods())
                    .filter(method -> method.getDeclaringClass().getClassLoader() != null)
                    .map(Method::getName)
                    .anyMatch(names::contains);
        } catch (LinkageError _) {
            return true; // some method names a class that is absent
        }
    }
}
