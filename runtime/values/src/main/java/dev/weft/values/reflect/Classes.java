package dev.weft.values.reflect;

import dev.weft.jdk.JdkAccess;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Questions about classes that reflection can answer. */
public final class Classes {
    private Classes() {}

    public static boolean isJdk(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return loader == null
                || loader == ClassLoader.getPlatformClassLoader()
                || (type.getModule().isNamed() && type.getModule().getName().startsWith("jdk."));
    }

    public static Class<?> jdkClass(String name) {
        try {
            return Class.forName(name, false, ClassLoader.getPlatformClassLoader());
        } catch (ClassNotFoundException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    /** False if the class cannot be used in this process, as a client's own may not on a node. */
    public static boolean initialise(Class<?> type) {
        try {
            SupertypesFirst.prepare(type);
            Class.forName(type.getName(), true, type.getClassLoader());
            return true;
        } catch (ClassNotFoundException | LinkageError e) {
            return false;
        }
    }

    /** Whether the type is a subtype of any of these. */
    public static boolean isAny(Class<?> type, Class<?>... supertypes) {
        return Arrays.stream(supertypes).anyMatch(supertype -> supertype.isAssignableFrom(type));
    }

    /** Whether the class has another version than Object's of that method. */
    public static boolean overrides(Class<?> type, String method, Class<?>... parameters) {
        try {
            return type.getMethod(method, parameters).getDeclaringClass() != Object.class;
        } catch (NoSuchMethodException e) {
            throw JdkAccess.unchecked(e);
        }
    }

    public static boolean isLambdaOrInner(Class<?> type) {
        return !isJdk(type)
                && (type.isHidden()
                        || type.isAnonymousClass()
                        || type.isLocalClass()
                        || (type.isMemberClass() && !Modifier.isStatic(type.getModifiers())));
    }

    /** Whether a subclass of one of the JDK's has a method and a field of its own. A list in double braces has no method. */
    public static boolean addsCodeAndData(Class<?> type) {
        List<Class<?>> own = withSupertypes(type).filter(one -> !isJdk(one)).toList();
        return own.stream()
                        .flatMap(one -> Stream.of(one.getDeclaredMethods()))
                        .anyMatch(method -> !method.isSynthetic() && !Modifier.isStatic(method.getModifiers()))
                && Fields.of(type).stream().anyMatch(field -> own.contains(field.getDeclaringClass()));
    }

    /** The class itself, its superclasses and its interfaces, each once. */
    public static Stream<Class<?>> withSupertypes(Class<?> type) {
        Stream<Class<?>> above =
                Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()));
        return Stream.concat(Stream.of(type), above.flatMap(Classes::withSupertypes))
                .distinct();
    }

    /** The nearest class of the JDK's that it is or extends. */
    public static Class<?> jdkBase(Class<?> type) {
        return isJdk(type) || type.getSuperclass() == null ? type : jdkBase(type.getSuperclass());
    }
}
