package dev.weft.objects.barrier;

import dev.weft.PerProcess;
import dev.weft.objects.shared.Immutables;
import dev.weft.objects.shared.RefusedClasses;
import dev.weft.objects.shared.SharedObject;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Refuses a shared class whose statics or thread-locals would silently differ from node to node. */
public final class Statics {

    private Statics() {}

    /** The cause and the fix for a static field that can change. */
    public static String mutable(String field) {
        return "the static field " + field + " can change, and each process would have its own. Keep the value in a"
                + " shared object, make it a constant (an array must be private, and only read), or mark it @PerProcess.";
    }

    /** The cause and the fix for a method that locks a class. */
    public static String classLock(String method) {
        return method + " is static synchronized or locks a class, which would exclude only threads of one process."
                + " Lock a shared object instead, or mark the method @PerProcess.";
    }

    /** Runs at the end of the class's initialiser, when its constants have their values. */
    public static void check(Class<?> type, @Nullable String foundByWeaver) {
        String cause = foundByWeaver != null ? foundByWeaver : cause(type);
        if (cause != null) {
            throw RefusedClasses.refuse(type, cause);
        }
    }

    private static @Nullable String cause(Class<?> type) {
        if (type.isAnnotationPresent(PerProcess.class) || !SharedObject.class.isAssignableFrom(type)) {
            return null;
        }
        Class<?> parent = Objects.requireNonNull(type.getSuperclass());
        String inherited = cause(parent);
        if (inherited != null) {
            return "in its superclass " + parent.getName() + ", " + inherited;
        }
        for (Method method : type.getDeclaredMethods()) {
            if (Modifier.isStatic(method.getModifiers())
                    && Modifier.isSynchronized(method.getModifiers())
                    && !method.isAnnotationPresent(PerProcess.class)) {
                return classLock(method.getName());
            }
        }
        for (Field field : type.getDeclaredFields()) {
            if (field.isSynthetic() || field.isAnnotationPresent(PerProcess.class)) {
                continue;
            }
            if (ThreadLocal.class.isAssignableFrom(field.getType()) || field.getType() == ScopedValue.class) {
                return "the thread-local " + field.getName() + " would not follow a thread from node to node. Pass the"
                        + " value as an argument, or mark the field @PerProcess.";
            }
            if (Modifier.isStatic(field.getModifiers()) && !Loggers.isLogger(field.getType()) && !isConstant(field)) {
                return mutable(field.getName());
            }
        }
        return null;
    }

    /**
     * The weaver has checked that the class only reads its arrays, which is enough if they are private. A value that only
     * seems immutable is frozen, so that a change to it is refused when it comes.
     */
    private static boolean isConstant(Field field) {
        if (!Modifier.isFinal(field.getModifiers())) {
            return false;
        }
        Object value = Fields.read(field, null);
        if (value == null
                || (field.getType().isArray()
                        && (Modifier.isPrivate(field.getModifiers()) || Array.getLength(value) == 0))
                || Immutables.isImmutable(value)) {
            return true;
        }
        boolean accepted = Immutables.seemsImmutable(value);
        if (accepted) {
            Parts.freeze(field, value);
        }
        return accepted;
    }
}
