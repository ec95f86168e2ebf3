package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The write barrier's other half: a thread that is armed tells its frame of each object that it changes. */
public final class ChangeReports {
    private ChangeReports() {}

    static void changing(@Nullable Object target) {
        Frame frame = target == null || !WriteBarrier.isArmed() ? null : CurrentThreads.frame();
        if (frame != null && target != null) {
            report(frame, target);
        }
    }

    public static void changingUnknown() {
        Frame frame = WriteBarrier.isArmed() ? CurrentThreads.frame() : null;
        if (frame != null) {
            frame.changing(null);
        }
    }

    /** A getter keeps its result in the target. That may alter the target's bytes, and is still no change. */
    public static void caching(Object target) {
        Frame frame = WriteBarrier.isArmed() ? CurrentThreads.frame() : null;
        if (frame != null) {
            frame.caching(target);
        }
    }

    /** A view, an iterator or a wrapper changes what lies behind it. A body's own fields are reported by name. */
    private static void report(Frame frame, Object target) {
        if (Identity.of(target) != null) {
            frame.assigning(0);
            return;
        }
        PartType type = PartType.of(target);
        if (!type.isReadOnly) {
            frame.changing(target);
            for (var getter : type.backings) {
                Object backing = getter.apply(target);
                if (backing != null && backing != target) {
                    report(frame, backing);
                }
            }
        }
    }

    /** Before a look-up, which changes a map that keeps its entries in order of use. */
    public static void reading(@Nullable Object target) {
        if (target instanceof Map && WriteBarrier.isArmed()) {
            if (PartType.isChangedByReads(target)) {
                changing(target);
            } else {
                PartType.of(target).backings.stream()
                        .map(getter -> getter.apply(target))
                        .filter(backing -> backing != target)
                        .forEach(ChangeReports::reading);
            }
        }
    }
}
