package dev.weft.objects.barrier;

import dev.weft.thread.jvm.WriteBarrier;
import org.jspecify.annotations.Nullable;

/** What happens around a change while the write barrier is on. It serves {@link Parts} and {@link ChangeReports}. */
public final class Stores {
    /** Stands for a target whose change the thread has taken on, and had no need to report. */
    private static final Object ADMITTED = new Object();

    private Stores() {}

    /** Returns what to give {@link #after}. */
    public static @Nullable Object before(@Nullable Object target) {
        boolean admitted = Parts.any() && target != null && !PartType.isIgnored(target) && Parts.changing(target);
        if (WriteBarrier.armed != 0) {
            ChangeReports.changing(target);
        }
        return admitted && !WriteBarrier.isArmed() ? ADMITTED : target;
    }

    @SuppressWarnings("ReferenceEquality") // it is a sentinel
    public static void after(@Nullable Object target) {
        if (target == ADMITTED) {
            ChangeReports.changedAdmitted();
            return;
        }
        if (Parts.any() && target != null && !PartType.isStillIgnored(target)) {
            Parts.changing(target);
        }
        if (WriteBarrier.armed != 0) {
            ChangeReports.changed(target);
        }
    }
}
