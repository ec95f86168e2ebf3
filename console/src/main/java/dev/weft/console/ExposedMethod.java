package dev.weft.console;

import dev.weft.Exposed;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/**
 * A method that HTTP clients may call.
 *
 * @param type the shared class, which may have inherited the method
 */
record ExposedMethod(Class<?> type, Method method, List<JavaType> parameterTypes, JavaType resultType) {
    private record Name(ClassLoader application, String type, String method, int arguments) {}

    /** Only those that exist, so callers cannot make it grow without end. */
    private static final Map<Name, ExposedMethod> FOUND = new ConcurrentHashMap<>();

    /** Throws an {@link HttpError} unless there is exactly one. */
    static ExposedMethod find(ClassLoader application, String className, String name, int arguments) {
        return FOUND.computeIfAbsent(new Name(application, className, name, arguments), _ -> {
            Class<?> type = sharedClass(className, application);
            Method method = exposed(type, className, name, arguments);
            return of(Objects.requireNonNull(type), method);
        });
    }

    boolean mustExist() {
        return Objects.requireNonNull(method.getAnnotation(Exposed.class)).mustExist();
    }

    private static @Nullable Class<?> sharedClass(String name, ClassLoader application) {
        try {
            Class<?> type = Class.forName(name, false, application);
            return AppJson.isShared(type) ? type : null;
        } catch (ClassNotFoundException | NoClassDefFoundError _) {
            return null;
        }
    }

    /** A caller learns nothing of what is not exposed. */
    private static Method exposed(@Nullable Class<?> type, String className, String name, int count) {
        List<Method> named = Stream.of(type == null ? new Method[0] : type.getMethods())
                .filter(method -> method.getName().equals(name) && method.isAnnotationPresent(Exposed.class))
                .filter(method -> !Modifier.isStatic(method.getModifiers()))
                .toList();
        if (named.isEmpty()) {
            throw new HttpError(
                    404,
                    className + "." + name + " is not exposed; give the full name of a @Shared class,"
                            + " and a public method of it that has @Exposed");
        }
        List<Method> fitting = named.stream()
                .filter(method -> method.getParameterCount() == count)
                .toList();
        // A bridge repeats a method that is there too, unless it makes public one of a class that is not.
        boolean onlyBridges = fitting.stream().allMatch(Method::isBridge);
        fitting = fitting.stream()
                .filter(method -> onlyBridges ? declared(method).isPresent() : !method.isBridge())
                .toList();
        if (fitting.size() != 1) {
            throw new HttpError(
                    400,
                    (fitting.isEmpty() ? "no" : "more than one") + " exposed method of that name takes " + count
                            + " arguments; there are " + named);
        }
        fitting.getFirst().setAccessible(true); // its class need not be public
        return fitting.getFirst();
    }

    /** With the type arguments that the shared class gives to the method's own class. */
    private static ExposedMethod of(Class<?> type, Method method) {
        Method declared = declared(method).orElseThrow();
        TypeFactory factory = AppJson.MAPPER.getTypeFactory();
        TypeBindings bindings = factory.constructType(type)
                .findSuperType(declared.getDeclaringClass())
                .getBindings();
        List<JavaType> parameters = Stream.of(declared.getGenericParameterTypes())
                .map(parameter -> factory.resolveMemberType(parameter, bindings))
                .toList();
        return new ExposedMethod(
                type, method, parameters, factory.resolveMemberType(declared.getGenericReturnType(), bindings));
    }

    /** The method itself, or the one that a bridge makes public. A bridge has no generic types of its own. */
    private static Optional<Method> declared(Method method) {
        if (!method.isBridge()) {
            return Optional.of(method);
        }
        Class<?> above = Objects.requireNonNullElse(method.getDeclaringClass().getSuperclass(), Object.class);
        return Stream.of(above.getMethods())
                .filter(other -> other.getName().equals(method.getName())
                        && Arrays.equals(other.getParameterTypes(), method.getParameterTypes())
                        && other.isAnnotationPresent(Exposed.class))
                .flatMap(other -> declared(other).stream())
                .findFirst();
    }
}
