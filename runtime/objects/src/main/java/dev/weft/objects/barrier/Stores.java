package dev.weft.objects.barrier;

import dev.weft.thread.jvm.WriteBarrier;
import org.jspecify.annotations.Nullable;

/** What happens around a change while the write barrier is on. It serves {@link Parts} and {@link ChangeReports}. */
public final class Stores {
    private Stores() {}

    /** Returns the target, unless it needs no second look. */
    public static @Nullable Object before(@Nullable Object target) {
        boolean admitted = Parts.any() && target != null && !PartType.isIgnored(target) && Parts.changing(target);
        if (WriteBarrier.armed != 0) {
            ChangeReports.changing(target);
        }
        return admitted ? null : target;
    }

    public static void after(@Nullable Object target) {
        if (Parts.any() && target != null && !PartType.isStillIgnored(target)) {
            Parts.changing(target);
        }
        if (WriteBarrier.armed != 0) {
            ChangeReports.changing(target);
        }
    }
}
