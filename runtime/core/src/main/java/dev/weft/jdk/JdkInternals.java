package dev.weft.jdk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that this JDK has every private name in this package. Some are first used during a fault, which is too late. */
public final class JdkInternals {
    private static boolean checked;

    private JdkInternals() {}

    /** Throws an IllegalStateException that names all that is missing. It initialises none of the JDK's classes. */
    public static synchronized void requireAll() {
        if (checked) {
            return;
        }
        // These are plain loops, since a lambda takes milliseconds to link in a JVM that has just started.
        List<String> missing = new ArrayList<>();
        for (JdkClass type : JdkClass.values()) {
            if (type.find() == null) {
                missing.add(type.describe());
            }
        }
        for (String name : PlainJdkClasses.NAMES) {
            if (findClass(name) == null) {
                missing.add("the class " + name);
            }
        }
        for (JdkField field : JdkField.values()) {
            if (field.find() == null) {
                missing.add(field.describe());
            }
        }
        for (JdkMethod method : JdkMethod.values()) {
            if (method.find() == null) {
                missing.add(method.describe());
            }
        }
        if (!missing.isEmpty()) {
            throw lacking(missing);
        }
        checked = true;
    }

    /** Whether the JVM's options let {@link JdkAccess} have its lookup. */
    public static boolean areOpen() {
        return Object.class.getModule().isOpen("java.lang.invoke", JdkInternals.class.getModule());
    }

    static @Nullable Class<?> findClass(String name) {
        try {
            return Class.forName(name, false, null);
        } catch (ClassNotFoundException _) {
            return null;
        }
    }

    static IllegalStateException lacking(List<String> missing) {
        return new IllegalStateException(
                "Weft relies on internals of the JDK, and this one (" + System.getProperty("java.vendor")
                        + " " + Runtime.version() + ") lacks " + String.join(", ", missing)
                        + ". Use a JDK that this release of Weft supports, or a later release of Weft.");
    }
}
