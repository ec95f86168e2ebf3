package dev.weft.objects.barrier;

import dev.weft.thread.jvm.WriteBarrier;
import org.jspecify.annotations.Nullable;

/** What happens around a change while the write barrier is on. It serves {@link Parts}, {@link ChangeReports} and {@link Tracking}. */
public final class Stores {
    private Stores() {}

    /** Returns the target, unless it needs no second look. */
    public static @Nullable Object before(@Nullable Object target) {
        boolean admitted = admit(target);
        if (Tracking.any) {
            Tracking.changing(target);
            return target;
        }
        return admitted ? null : target;
    }

    public static void beforeKey(@Nullable Object table, @Nullable Object key) {
        admit(table);
        if (Tracking.any) {
            Tracking.changingKey(table, key);
        }
    }

    private static boolean admit(@Nullable Object target) {
        boolean admitted = Parts.any() && target != null && !PartType.isIgnored(target) && Parts.changing(target);
        if (WriteBarrier.armed != 0) {
            ChangeReports.changing(target);
        }
        return admitted;
    }

    public static void after(@Nullable Object target) {
        lookAgain(target);
        if (Tracking.any) {
            Tracking.changing(target);
        }
    }

    public static void afterKey(@Nullable Object table, @Nullable Object key) {
        lookAgain(table);
        if (Tracking.any) {
            Tracking.changingKey(table, key);
        }
    }

    private static void lookAgain(@Nullable Object target) {
        if (Parts.any() && target != null && !PartType.isStillIgnored(target)) {
            Parts.changing(target);
        }
        if (WriteBarrier.armed != 0) {
            ChangeReports.changing(target);
        }
    }
}
