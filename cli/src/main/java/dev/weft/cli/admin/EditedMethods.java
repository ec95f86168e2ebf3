package dev.weft.cli.admin;

import dev.weft.objects.shared.UnwindsAt;
import dev.weft.values.naming.FormerNames;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the methods in which a thread could be parked, and which a new version could not resume. It asks what a node asks of a frame. */
final class EditedMethods {
    private EditedMethods() {}

    /** Lines for a report, or none. */
    static List<String> between(List<AppCode> running, AppCode next) {
        Set<Integer> kept = methodsOf(next).flatMap(EditedMethods::sitesOf).collect(Collectors.toSet());
        Set<String> edited = running.stream()
                .flatMap(EditedMethods::methodsOf)
                .filter(method -> !sitesOf(method).allMatch(kept::contains))
                .map(EditedMethods::describe)
                .collect(Collectors.toCollection(TreeSet::new));
        List<String> lines = new ArrayList<>();
        if (!edited.isEmpty()) {
            lines.add("Threads may be parked in these edited methods. They cannot go on in the new code, and fail"
                    + " unless they end in time:");
            edited.forEach(method -> lines.add("  " + method));
        }
        return lines;
    }

    private static Stream<Method> methodsOf(AppCode code) {
        AppLoader loader = (AppLoader) code.loader();
        return loader.storedNames().stream().flatMap(name -> methodsOf(loader, name).stream());
    }

    private static List<Method> methodsOf(AppLoader loader, String storedName) {
        try {
            return withSupertypes(Class.forName(FormerNames.current(loader, storedName), false, loader))
                    .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                    .toList();
        } catch (ClassNotFoundException | LinkageError _) {
            return List.of(); // no thread can be in a class that cannot be used
        }
    }

    private static Stream<Class<?>> withSupertypes(Class<?> type) {
        Stream<Class<?>> parents =
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
        return Stream.concat(Stream.of(type), parents.flatMap(EditedMethods::withSupertypes));
    }

    private static Stream<Integer> sitesOf(Method method) {
        return Stream.ofNullable(method.getAnnotation(UnwindsAt.class))
                .flatMap(at -> IntStream.of(at.value()).boxed());
    }

    private static String describe(Method method) {
        return Stream.of(method.getParameterTypes())
                .map(Class::getSimpleName)
                .collect(Collectors.joining(
                        ", ", method.getDeclaringClass().getName() + "." + method.getName() + "(", ")"));
    }
}
