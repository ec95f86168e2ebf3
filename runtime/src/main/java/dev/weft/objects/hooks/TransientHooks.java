package dev.weft.objects.hooks;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.object.UnsetFields;
import org.jspecify.annotations.Nullable;

/** What woven code calls before it uses a transient field that a load has to rebuild. For a null target the JVM throws. */
public final class TransientHooks {
    private TransientHooks() {}

    public static void readingTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.requireSet(target, field);
            using(target, field, false);
        }
    }

    public static void assigningTransient(@Nullable Object target, String field) {
        if (target != null) {
            UnsetFields.assigning(target, field);
            using(target, field, true);
        }
    }

    /** A body's own transient fields are judged by their values, when a frame leaves it. */
    private static void using(Object target, String field, boolean assigns) {
        Frame frame = Identity.of(target) == null ? CurrentThreads.frame() : null;
        Identity identity = frame == null ? null : Identity.of(frame.maybeBody());
        if (identity != null) {
            identity.usingTransient(target, field, assigns);
        }
    }
}
