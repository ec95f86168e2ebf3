package dev.weft.objects;

import dev.weft.thread.Barrier;
import org.jspecify.annotations.Nullable;

/** What happens around a change while the write barrier is on. It serves {@link Parts}, {@link ChangeReports} and {@link Tracking}. */
final class Stores {
    private Stores() {}

    /** Returns the target, unless it needs no second look. */
    static @Nullable Object before(@Nullable Object target) {
        boolean admitted = admit(target);
        if (Tracking.any) {
            Tracking.changing(target);
            return target;
        }
        return admitted ? null : target;
    }

    static void beforeKey(@Nullable Object table, @Nullable Object key) {
        admit(table);
        if (Tracking.any) {
            Tracking.changingKey(table, key);
        }
    }

    private static boolean admit(@Nullable Object target) {
        boolean admitted = Parts.any && target != null && !PartType.isIgnored(target) && Parts.changing(target);
        if (Barrier.armed != 0) {
            ChangeReports.changing(target);
        }
        return admitted;
    }

    static void after(@Nullable Object target) {
        lookAgain(target);
        if (Tracking.any) {
            Tracking.changing(target);
        }
    }

    static void afterKey(@Nullable Object table, @Nullable Object key) {
        lookAgain(table);
        if (Tracking.any) {
            Tracking.changingKey(table, key);
        }
    }

    private static void lookAgain(@Nullable Object target) {
        if (Parts.any && target != null && !PartType.isStillIgnored(target)) {
            Parts.changing(target);
        }
        if (Barrier.armed != 0) {
            ChangeReports.changing(target);
        }
    }
}
