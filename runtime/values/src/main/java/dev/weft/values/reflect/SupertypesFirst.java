package dev.weft.values.reflect;

import dev.weft.jdk.JdkAccess;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Before a reader first uses a class, initialises those supertypes whose statics come from the class's.
 *
 * <p>A reader may begin with a class that no program can name, as a library's hidden subclass. The JVM would then run the supertype's
 * initialiser inside the subclass's, where it finds the subclass's statics still null. All other classes keep the JVM's order, since the
 * dependence may as well run the other way.
 */
public final class SupertypesFirst {
    private static final ClassValue<Boolean> DONE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (!type.isInterface() && !Classes.isJdk(type)) {
                beginWithClojuresRuntime(type);
                prepare(type.getSuperclass());
                initialiseAbove(type, type);
            }
            return true;
        }
    };

    private SupertypesFirst() {}

    /** Outside Clojure's library, it initialises only what the JVM would with the class, and not the class itself. */
    public static void prepare(Class<?> type) {
        var _ = DONE.get(type);
    }

    /** The initialisers of Clojure's library form cycles that work only from this class, with which each of its programs begins. */
    private static void beginWithClojuresRuntime(Class<?> type) {
        if (type.getPackageName().equals("clojure.lang")) {
            initialise(Objects.requireNonNull(Class.forName(type.getModule(), "clojure.lang.RT"), "clojure.lang.RT"));
        }
    }

    private static void initialiseAbove(Class<?> level, Class<?> type) {
        Stream.concat(Stream.ofNullable(level.getSuperclass()), Stream.of(level.getInterfaces()))
                .filter(parent -> !Classes.isJdk(parent))
                .forEach(parent -> {
                    initialiseAbove(parent, type);
                    if ((!parent.isInterface() || goesWithItsClasses(parent))
                            && InitialiserTrace.mustPrecede(parent, type)) {
                        initialise(parent);
                    }
                });
    }

    /** The JVM initialises an interface with its classes if it has an instance method with a body. */
    private static boolean goesWithItsClasses(Class<?> face) {
        try {
            return face.getDeclaredFields().length > 0
                    && Stream.of(face.getDeclaredMethods())
                            .anyMatch(method -> (method.getModifiers() & (Modifier.ABSTRACT | Modifier.STATIC)) == 0);
        } catch (NoClassDefFoundError _) {
            return true; // it names an optional library, so reflection cannot list its members
        }
    }

    private static void initialise(Class<?> type) {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
        } catch (ClassNotFoundException e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
