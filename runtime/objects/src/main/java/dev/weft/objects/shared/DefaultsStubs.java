package dev.weft.objects.shared;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The static methods in which Kotlin works out a method's default arguments, and then calls it. Each takes the method's object
 * first. A default may be a part of that object, so a stub is an operation, and can run where the part is no copy.
 */
public final class DefaultsStubs {
    private static final String SUFFIX = "$default";

    /** Ends the name of the class that has an interface's stubs, which before Kotlin 2.2 are nowhere else. */
    private static final String OF_INTERFACE = "$DefaultImpls";

    private DefaultsStubs() {}

    public static boolean isStub(String method, int modifiers) {
        return Modifier.isStatic(modifiers) && method.endsWith(SUFFIX);
    }

    /** The name of the method that a stub calls. */
    public static String targetOf(String stub) {
        return stub.substring(0, stub.length() - SUFFIX.length());
    }

    /** The name of the type whose methods the stubs in that class are for. */
    public static String typeServedBy(String holder) {
        return holder.endsWith(OF_INTERFACE) ? holder.substring(0, holder.length() - OF_INTERFACE.length()) : holder;
    }

    /** The method that a stub calls in an object of that class, unless an interface has it. A mask stands for up to 32 parameters. */
    static @Nullable Method maybeTarget(Class<?> shared, Method stub) {
        List<Class<?>> all = List.of(stub.getParameterTypes());
        int masks = Math.ceilDiv(all.size() - 2, Integer.SIZE + 1);
        List<Class<?>> parameters = all.subList(1, Math.max(1, all.size() - 1 - masks));
        return Stream.<Class<?>>iterate(shared, Objects::nonNull, Class::getSuperclass)
                .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                .filter(method -> !method.isBridge()
                        && method.getName().equals(targetOf(stub.getName()))
                        && List.of(method.getParameterTypes()).equals(parameters))
                .findFirst()
                .orElse(null);
    }

    /** The stubs for the methods that the type declares. */
    static List<Method> of(Class<?> type) {
        Class<?> beside = type.isInterface() ? Class.forName(type.getModule(), type.getName() + OF_INTERFACE) : null;
        return Stream.concat(Stream.of(type), Stream.ofNullable(beside))
                .flatMap(holder -> Stream.of(holder.getDeclaredMethods()))
                .filter(method -> isStub(method.getName(), method.getModifiers())
                        && List.of(method.getParameterTypes()).indexOf(type) == 0)
                .toList();
    }
}
