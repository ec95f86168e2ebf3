package dev.weft.objects.hooks;

import dev.weft.values.object.UnsetFields;
import org.jspecify.annotations.Nullable;

/** What woven code calls before it uses a transient field that a load has to rebuild. For a null target the JVM throws. */
public final class TransientHooks {
    private TransientHooks() {}

    public static void readingTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.requireSet(target, field);
        }
    }

    public static void assigningTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.assigning(target, field);
        }
    }
}
