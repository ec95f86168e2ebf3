package dev.weft.values.object;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.format.ValueException;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.NotActiveException;
import java.io.ObjectInputStream;
import java.io.ObjectInputValidation;
import java.io.ObjectStreamException;
import java.io.Serializable;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A class's hooks for Java's serialisation. A copy is made field by field, so hooks are needed for only two things:
 * {@code readObject} or {@code readResolve} rebuilds the transient fields that were left out, and {@code readResolve}
 * gives the one instance of a singleton or an interned value.
 */
public final class SerialHooks {
    private static final int MOST_CAUSES = 16;

    private static final ClassValue<SerialHooks> HOOKS = new ClassValue<>() {
        @Override
        protected SerialHooks computeValue(Class<?> type) {
            return new SerialHooks(type);
        }
    };

    private final Class<?> type;

    /** Those of superclasses first. */
    private final List<MethodHandle> readObject = new ArrayList<>();

    private final @Nullable MethodHandle readResolve;

    /** Only for a class that goes by identity, whose stand-in may resolve to its one instance. */
    private final @Nullable MethodHandle writeReplace;

    /** The static that has the one instance of a Scala {@code object}, if a copy might not equal that. */
    private final @Nullable Field module;

    private final boolean hasEquals;

    private SerialHooks(Class<?> type) {
        this.type = type;
        hasEquals = !type.isHidden() && !ClassFiles.equalsOnlyItself(type);
        module = maybeModule(type);
        for (Class<?> level = type; !Classes.isJdk(level); level = level.getSuperclass()) {
            MethodHandle hook = maybeDeclared(level, "readObject", ObjectInputStream.class);
            if (hook != null) {
                readObject.addFirst(hook);
            }
        }
        readResolve = maybeInherited(type, "readResolve");
        MethodHandle replace = type.isHidden() || hasEquals ? null : maybeInherited(type, "writeReplace");
        writeReplace = replace != null && mayGiveItsKindBack(type) ? replace : null;
    }

    /** Scala's empty Vector takes any other Vector to be unequal. */
    private static @Nullable Field maybeModule(Class<?> type) {
        return !type.getName().endsWith("$")
                        || !Classes.overrides(type, "equals", Object.class)
                        || !Fields.of(type).stream().allMatch(field -> Modifier.isFinal(field.getModifiers()))
                ? null
                : Arrays.stream(type.getDeclaredFields())
                        .filter(field -> field.getName().equals("MODULE$") && Modifier.isStatic(field.getModifiers()))
                        .findAny()
                        .orElse(null);
    }

    /** A stand-in that cannot resolve to the class is not asked for, since making it may have effects, as a lazy value's has. */
    private static boolean mayGiveItsKindBack(Class<?> type) {
        List<String> made = ClassFiles.chain(type).stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString("writeReplace"))
                .flatMap(method -> ClassFiles.code(method).stream())
                .flatMap(element -> element instanceof NewObjectInstruction object
                        ? Stream.of(object.className().asInternalName().replace('/', '.'))
                        : null)
                .toList();
        return made.isEmpty() || made.stream().anyMatch(name -> hasReadResolve(name, type.getClassLoader()));
    }

    private static boolean hasReadResolve(String name, ClassLoader loader) {
        try {
            return maybeInherited(Class.forName(name, false, loader), "readResolve") != null;
        } catch (ClassNotFoundException | LinkageError _) {
            return false;
        }
    }

    static SerialHooks of(Class<?> type) {
        return HOOKS.get(type);
    }

    /**
     * Whether the class has code of its own that writes it. In such a class {@code transient} marks the data that this
     * code writes, not data to leave out, so skipping those fields would empty the object.
     */
    public static boolean writesItself(Class<?> type) {
        if (!Serializable.class.isAssignableFrom(type) || Throwable.class.isAssignableFrom(type)) {
            return false;
        }
        for (Class<?> level = type; !Classes.isJdk(level); level = level.getSuperclass()) {
            for (Method method : level.getDeclaredMethods()) {
                if (List.of("writeObject", "writeReplace", "writeExternal").contains(method.getName())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static @Nullable MethodHandle maybeInherited(Class<?> type, String name) {
        MethodHandle hook = null;
        for (Class<?> level = type; hook == null && !Classes.isJdk(level); level = level.getSuperclass()) {
            hook = maybeDeclared(level, name);
        }
        return hook;
    }

    private static @Nullable MethodHandle maybeDeclared(Class<?> level, String name, Class<?>... parameters) {
        for (Method method : level.getDeclaredMethods()) {
            if (method.getName().equals(name)
                    && Arrays.equals(method.getParameterTypes(), parameters)
                    && (method.getModifiers() & (Modifier.STATIC | Modifier.ABSTRACT)) == 0) {
                try {
                    return JdkAccess.LOOKUP.unreflectSpecial(method, level);
                } catch (IllegalAccessException e) {
                    throw JdkAccess.unchecked(e);
                }
            }
        }
        return null;
    }

    boolean hasEquals() {
        return hasEquals;
    }

    boolean reads() {
        return !readObject.isEmpty();
    }

    boolean resolves() {
        return readResolve != null || writeReplace != null || module != null;
    }

    boolean mayRebuild() {
        return reads() || readResolve != null;
    }

    /** Runs {@code readObject} on an object that has its saved fields already. Returns the validations that it registered. */
    List<Runnable> read(Object value) {
        try {
            Filled stream = new Filled();
            for (MethodHandle hook : readObject) {
                hook.invoke(value, stream);
            }
            return stream.validations.descendingMap().values().stream()
                    .flatMap(List::stream)
                    .<Runnable>map(validation -> () -> validate(validation))
                    .toList();
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw failed("readObject", e);
        }
    }

    private void validate(ObjectInputValidation validation) {
        try {
            validation.validateObject();
        } catch (InvalidObjectException | RuntimeException e) {
            throw failed("readObject", e);
        }
    }

    /** Whether the thread has had a signal, or a file, the network or a database has failed, so that the same values may load at the next try. */
    static boolean isFromOutside(ValueException failure) {
        return LoadSignals.any()
                || Stream.iterate(failure.getCause(), Objects::nonNull, Throwable::getCause)
                        .limit(MOST_CAUSES)
                        .anyMatch(cause -> cause instanceof SQLException
                                || cause instanceof InterruptedException
                                || cause instanceof CancellationException
                                || (cause instanceof IOException
                                        && cause.getClass() != IOException.class
                                        && !(cause instanceof ObjectStreamException)));
    }

    /** What stands for a copy that lacks its transient fields. */
    Object rebuilt(Object copy) {
        try {
            Object resolved = readResolve == null ? null : readResolve.invoke(copy);
            return resolved != null ? resolved : readResolve == null ? canonical(copy) : copy;
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw failed("readResolve", e);
        }
    }

    /**
     * The process's one instance of a complete copy, or else the copy. A hook that makes a new object each time, gives
     * another class or throws has nothing to add to such a copy.
     */
    Object canonical(Object copy) {
        if (module != null) {
            return Objects.requireNonNullElse(Fields.read(module, null), copy);
        }
        try {
            Object resolved = resolveOnce(copy);
            return resolved != null && resolved != copy && resolved.getClass() == type && resolved == resolveOnce(copy)
                    ? resolved
                    : copy;
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            return copy;
        }
    }

    /** Whether it is an empty collection that Java's serialisation gives back as itself, as Guava's immutable ones. */
    public static boolean isEmptySingleton(Object value) {
        return maybeInherited(value.getClass(), "writeReplace") != null
                && (value instanceof Map<?, ?> map
                        ? map.isEmpty()
                        : value instanceof Collection<?> all && all.isEmpty())
                && maybeRemade(value) == value;
    }

    /** What the value's stand-in makes of its contents, as Guava's builds a collection anew. Null if it has none. */
    public static @Nullable Object maybeRemade(Object value) {
        MethodHandle replace = maybeInherited(value.getClass(), "writeReplace");
        try {
            return replace == null ? null : resolveOnce(value, replace);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            return null;
        }
    }

    private @Nullable Object resolveOnce(Object copy) throws Throwable {
        return resolveOnce(copy, writeReplace);
    }

    private static @Nullable Object resolveOnce(Object copy, @Nullable MethodHandle replace) throws Throwable {
        Object standIn = replace == null ? copy : replace.invoke(copy);
        MethodHandle hook = standIn == null ? null : of(standIn.getClass()).readResolve;
        return hook == null ? standIn : hook.invoke(standIn);
    }

    private ValueException failed(String hook, Throwable cause) {
        return new ValueException(
                type.getName() + "." + hook + ", which has to rebuild its transient fields, threw " + cause
                        + ". Let it read nothing but defaultReadObject, or give those fields initialisers and remove it",
                cause);
    }

    /** A stream whose object has been filled, and that has nothing more in it. */
    private static final class Filled extends ObjectInputStream {
        /** By priority. */
        final TreeMap<Integer, List<ObjectInputValidation>> validations = new TreeMap<>();

        Filled() throws IOException {}

        @Override
        public void defaultReadObject() {}

        @Override
        public void registerValidation(ObjectInputValidation validation, int priority) {
            validations.computeIfAbsent(priority, _ -> new ArrayList<>()).add(validation);
        }

        @Override
        protected Object readObjectOverride() throws IOException {
            throw new NotActiveException("only the fields were written");
        }
    }
}
