package dev.weft.values.object;

import dev.weft.Shared;
import dev.weft.values.jdk.Loggers;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.reflect.JdkValues;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that one transient field led to at some moment in a constructor. */
final class FieldContents {
    /** The fields that {@link Reachable} passes over, and that a constructor may fill all the same. */
    private static final ClassValue<List<FieldSlot>> UNSAVED = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .filter(field -> !field.getType().isPrimitive() && isUnsavedData(field))
                    .map(FieldSlot::new)
                    .toList();
        }
    };

    /** The types of the parts to which the JDK's objects pass on their settings and contents. */
    private static final Set<String> OWN_PARTS = Set.of(
            "java.text.DecimalFormatSymbols",
            "java.net.CookieStore",
            "javax.net.ssl.SSLContextSpi",
            "java.awt.image.WritableRaster");

    /** The other classes change only in what they cache, or belong to the process or the cluster. */
    private static final ClassValue<Boolean> HOLDS_DATA = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return !(Classes.isAny(type, Thread.class, ClassLoader.class, Enum.class)
                    || JdkValues.contains(type.getName())
                    || Loggers.isLogger(type)
                    || type.isAnnotationPresent(Shared.class));
        }
    };

    private final Object owner;
    private final Object value;
    private final boolean wasEmpty;
    private final SavedData data;
    private boolean isAssigned;
    private boolean isCommanded;

    FieldContents(Object owner, Object value) {
        this.owner = owner;
        this.value = value;
        this.wasEmpty = isEmpty(value);
        IdentityIndex parts = new IdentityIndex();
        List<@Nullable Object> roots = new ArrayList<>(List.of(value));
        while (!roots.isEmpty()) {
            Reachable.walk(roots.removeLast(), part -> {
                boolean isNew = part != owner && HOLDS_DATA.get(part.getClass()) && parts.numberOrAdd(part) < 0;
                if (isNew) {
                    UNSAVED.get(part.getClass()).forEach(slot -> roots.add(slot.get(part)));
                }
                return isNew;
            });
        }
        this.data = new SavedData(parts.items());
    }

    /** Most of the JDK's other fields lead to what the whole process shares. */
    private static boolean isUnsavedData(Field field) {
        Class<?> declarer = field.getDeclaringClass();
        return Classes.isJdk(declarer)
                ? declarer.getPackageName().equals("java.beans")
                        || declarer == StringWriter.class
                        || OWN_PARTS.contains(field.getType().getName())
                        || "java.xml".equals(declarer.getModule().getName())
                : Modifier.isTransient(field.getModifiers()) && !field.isSynthetic();
    }

    /** A method that the constructor calls is about to give the field another value. */
    void markAssigned() {
        isAssigned = true;
    }

    void markCommanded() {
        isCommanded = HOLDS_DATA.get(value.getClass());
    }

    /** Scratch space that is empty again has not changed. Nor does a saved object count that the field only shows, as a view does. */
    boolean differFrom(@Nullable Object now) {
        if (isCommanded) {
            return true;
        }
        if (wasEmpty && now != null && now.getClass() == value.getClass() && isEmpty(now)) {
            return false;
        }
        if (isAssigned && now != value) {
            return !(JdkValues.contains(value.getClass().getName()) && value.equals(now));
        }
        List<Object> changed = data.changed();
        if (changed.isEmpty()) {
            return false;
        }
        IdentityIndex saved = new IdentityIndex();
        int[] visits = {0}; // the owner may become a constant, and so must not be hashed
        Reachable.walk(owner, part -> part == owner ? visits[0]++ == 0 : saved.numberOrAdd(part) < 0);
        return changed.stream().anyMatch(part -> saved.find(part) < 0);
    }

    /** Only the JDK's classes are asked. Another may have more data than its elements. */
    private static boolean isEmpty(Object value) {
        return value.getClass().getClassLoader() == null
                && switch (value) {
                    case Collection<?> elements -> elements.isEmpty();
                    case Map<?, ?> map -> map.isEmpty();
                    case CharSequence text -> text.isEmpty();
                    default -> false;
                };
    }
}
