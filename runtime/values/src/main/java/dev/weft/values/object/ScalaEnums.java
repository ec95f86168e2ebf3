package dev.weft.values.object;

import dev.weft.jdk.JdkAccess;
import dev.weft.values.format.ValueException;
import dev.weft.values.format.Waiver;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cases of Scala's {@code enum}s and the values of its {@code Enumeration}s. Their {@code readResolve} goes by a number,
 * which an edit may shift, so they must go by their names as Java's enum constants do.
 */
public final class ScalaEnums {
    private static final String ENUMERATION = "scala.Enumeration";
    private static final String VALUE = ENUMERATION + "$Value";

    private ScalaEnums() {}

    /** Whether its objects are such cases or values. */
    public static boolean includes(Class<?> type) {
        return isCase(type) || descends(type, VALUE);
    }

    /** Whether a load always gives this process's own instance, so that nothing inside one is an object's state. */
    public static boolean isPerProcess(Class<?> type) {
        if (!isCase(type)) {
            return descends(type, VALUE) || descends(type, ENUMERATION);
        }
        // An enum inside a class has cases of its own for each instance.
        Class<?> companion = maybeCompanion(type);
        return companion != null
                && Arrays.stream(companion.getDeclaredFields())
                        .anyMatch(field -> field.getName().equals("MODULE$"));
    }

    private static @Nullable Class<?> maybeCompanion(Class<?> ofCase) {
        try {
            return Class.forName(ofCase.getSuperclass().getName() + "$", false, ofCase.getClassLoader());
        } catch (ClassNotFoundException _) {
            return null;
        }
    }

    /** Whether a copy of one of its objects needs {@link #maybeToday}. */
    static boolean hasNumbers(Class<?> type) {
        return isCase(type) || descends(type, ENUMERATION);
    }

    private static boolean isCase(Class<?> type) {
        return Arrays.stream(type.getInterfaces())
                .anyMatch(parent -> parent.getName().equals("scala.runtime.EnumValue"));
    }

    private static boolean descends(@Nullable Class<?> type, String name) {
        return type != null && (type.getName().equals(name) || descends(type.getSuperclass(), name));
    }

    /** The class that declares it. A constant of any other is an alias, which an edit may point elsewhere. Null for other values. */
    public static @Nullable Class<?> maybeHome(Object value) {
        Class<?> type = value.getClass();
        if (isCase(type)) {
            return maybeCompanion(type);
        }
        return !descends(type, VALUE)
                ? null
                : Fields.of(type).stream()
                        .filter(field -> Fields.name(field).equals(VALUE + ".$outer"))
                        .findAny()
                        .map(field -> Fields.read(field, value))
                        .map(Object::getClass)
                        .orElse(null);
    }

    /** Refuses a value of an Enumeration that no static field names. It would be saved by an id, which an edit may shift. */
    public static void requireNoBareId(Object unnamed) {
        if (descends(unnamed.getClass(), VALUE) && !Waiver.waives()) {
            throw new ValueException("a value of the Enumeration "
                    + Objects.requireNonNullElse(maybeHome(unnamed), unnamed.getClass())
                            .getName()
                    + " has no static field to name it, so an edit could put another value in its place. Declare it as a val"
                    + " of a top-level object that is compiled with Scala 2.13 or later, or save its name");
        }
    }

    /** Today's case for one that was written in full, as by 0.3.0. Null if the copy may be left to its own hooks. */
    static @Nullable Object maybeToday(Object copy) {
        if (!isCase(copy.getClass())) {
            requireSameIds(copy);
            return null;
        }
        Class<?> home = maybeHome(copy);
        List<Object> cases = Arrays.stream(home == null ? new Field[0] : home.getDeclaredFields())
                .filter(field -> Modifier.isStatic(field.getModifiers())
                        && field.getType().isInstance(copy))
                .map(field -> Fields.read(field, null))
                .filter(Objects::nonNull)
                .filter(value -> isCase(value.getClass()))
                .toList();
        if (cases.isEmpty()) {
            return null; // the enum is inside a class
        }
        Object name = call(copy, "productPrefix");
        return cases.stream()
                .filter(today -> call(today, "productPrefix").equals(name))
                .findFirst()
                .orElseThrow(() -> new ValueException("it holds the case " + name + " of "
                        + copy.getClass().getSuperclass().getName() + ", which is gone. Put the case back"));
    }

    /** A {@code ValueSet} has only ids, and its Enumeration. A copy of that has today's values under the ids that they had. */
    private static void requireSameIds(Object enumeration) {
        Reachable.walk(enumeration, part -> {
            boolean isValue = descends(part.getClass(), VALUE);
            if (isValue && maybeHome(part) == enumeration.getClass() && !hasUnderItsId(enumeration, part)) {
                throw new ValueException(
                        "it holds a ValueSet of " + enumeration.getClass().getName()
                                + ", or that Enumeration itself, whose values have other ids than when it was written."
                                + " Give them their old ids, as with Value(3), or add new values at the end");
            }
            return !isValue;
        });
    }

    private static boolean hasUnderItsId(Object enumeration, Object value) {
        Object id = call(value, "id");
        try {
            return call(call(enumeration, "apply", id), "id").equals(id);
        } catch (NoSuchElementException _) {
            return false;
        }
    }

    /** The method's parameters are ints. */
    private static Object call(Object target, String method, Object... numbers) {
        Class<?>[] parameters = Arrays.stream(numbers).map(_ -> int.class).toArray(Class<?>[]::new);
        try {
            return JdkAccess.LOOKUP
                    .unreflect(target.getClass().getMethod(method, parameters))
                    .bindTo(target)
                    .invokeWithArguments(numbers);
        } catch (Throwable e) {
            throw JdkAccess.unchecked(e);
        }
    }
}
