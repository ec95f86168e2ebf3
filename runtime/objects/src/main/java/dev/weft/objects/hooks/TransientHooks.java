package dev.weft.objects.hooks;

import dev.weft.objects.shared.Caches;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Frame;
import dev.weft.values.object.Births;
import dev.weft.values.object.UnsetFields;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What woven code calls before it uses a transient field that a load has to rebuild. For a null target the JVM throws. */
public final class TransientHooks {
    /** The name of each accessor's field, if that can be told. */
    private static final WeakIdentityMap<Optional<String>> NAMES = new WeakIdentityMap<>();

    private TransientHooks() {}

    public static void readingTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.requireSet(target, field);
            Births.using(target, field, false);
            using(target, field, false);
        }
    }

    /** Gives what the constructor must keep, and pass to {@link #birthTurnsTo} and {@link #birthEnds}. */
    public static Object birthBegins(Object target) {
        return Births.begin(target, ClassInits.isRunning(Thread.currentThread()));
    }

    /** The code is about to make a setting in the field's object, which the JDK may keep in native memory. */
    public static void commandingTransient(@Nullable Object target, String field) {
        if (target != null) {
            Births.commanding(target, field);
        }
    }

    /** A constructor itself is about to read the field. */
    public static void readingAtBirth(Object target, String field) {
        Births.using(target, field, false);
    }

    public static void birthTurnsTo(Object target, Object birth, String assigned) {
        Births.turnTo(target, birth, assigned);
    }

    public static void birthEnds(Object target, Object birth) {
        Births.end(target, birth);
    }

    public static void assigningTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.assigning(target, field);
            Births.using(target, field, true);
            using(target, field, true);
        }
    }

    /** The accessor is about to be applied to a plain object. One whose field is unknown may reach any. */
    static void reflecting(Object accessor, Object target, boolean writes) {
        if (accessor instanceof Field field) {
            if (Modifier.isTransient(field.getModifiers())) {
                using(target, field.getName(), writes);
            }
        } else if (CurrentThreads.frame() != null
                && Caches.anyOf(target.getClass())
                && Reflection.reachesField(accessor)) {
            Optional<String> name = NAMES.get(accessor);
            if (name == null) {
                name = Optional.ofNullable(Fields.accessedBy(accessor, target.getClass()))
                        .map(Field::getName);
                NAMES.put(accessor, name);
            }
            using(target, name.orElse(null), writes);
        }
    }

    /** A body's own transient fields are judged by their values, when a frame leaves it. */
    private static void using(Object target, @Nullable String field, boolean assigns) {
        Frame frame = Identity.of(target) == null ? CurrentThreads.frame() : null;
        Identity identity = frame == null ? null : Identity.of(frame.maybeBody());
        if (identity != null) {
            identity.usingTransient(target, field, assigns);
        }
    }
}
