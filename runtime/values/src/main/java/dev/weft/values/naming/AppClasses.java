package dev.weft.values.naming;

import dev.weft.config.RuntimeModules;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds one application's classes by the names that graphs give them, and tells them from the JDK's and the runtime's. */
public final class AppClasses {
    /** The API's classes that applications keep in their state. They are stored by these names, as are those inside them. */
    private static final List<String> STORED_API = List.of(
            "dev.weft.Timers",
            "dev.weft.Retry",
            "dev.weft.Change",
            "dev.weft.spi.TimerTable",
            "dev.weft.spi.ExposedCall");

    private final ClassLoader loader;

    /** False if the application's loader reaches the runtime's libraries only as a last resort. */
    private final boolean sharesClassPath;

    private final Map<String, Class<?>> classes = new ConcurrentHashMap<>();

    public AppClasses(ClassLoader loader) {
        this.loader = loader;
        this.sharesClassPath = Stream.iterate(loader, Objects::nonNull, ClassLoader::getParent)
                .anyMatch(level -> level == AppClasses.class.getClassLoader());
    }

    /** Loads the class, but runs none of its code. */
    public Class<?> classNamed(String name) {
        Class<?> type = classes.get(name);
        if (type == null) {
            try {
                type = Class.forPrimitiveName(name);
                type = type != null ? type : Class.forName(FormerNames.current(loader, name), false, loader);
            } catch (ClassNotFoundException | NoClassDefFoundError e) {
                throw new ValueException(
                        "it needs the class " + name + ", which the application does not have. Put the class back"
                                + " under that name, or name it in @RenamedFrom on the class that took its place",
                        e);
            }
            classes.put(name, type);
        }
        return type;
    }

    /** Today's class for a saved object, whose class the compiler may have renumbered since. */
    public Class<?> classOf(TypeLayout saved) {
        return classNamed(NumberedClass.find(saved, loader));
    }

    /** Null if the application has no such class. */
    public @Nullable Class<?> maybeApplicationClass(String name) {
        try {
            Class<?> type = classNamed(name);
            return isApplication(type) ? type : null;
        } catch (ValueException gone) {
            return null;
        }
    }

    /** Refuses a class that a reader would not find by its name. */
    public Class<?> requireNamed(Class<?> type) {
        if (classNamed(type.getName()) != type) {
            throw new ValueException(type.getName()
                    + " comes from another class loader than the application's. Put it in the" + " application's jar");
        }
        return type;
    }

    /** Whether its objects may be copied field by field. */
    public boolean isApplication(Class<?> type) {
        if (STORED_API.stream()
                .anyMatch(name -> type.getName().equals(name) || type.getName().startsWith(name + "$"))) {
            return true;
        }
        boolean runtime = type.getName().startsWith("dev.weft.") && RuntimeModules.contains(type);
        boolean runtimeLibrary = !sharesClassPath && type.getClassLoader() == AppClasses.class.getClassLoader();
        return !runtime && !runtimeLibrary && !Classes.isJdk(type);
    }
}
