package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.FrameUpdates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The write barrier's other half: a thread that is armed tells its frame of each object that it changes. */
public final class ChangeReports {
    private ChangeReports() {}

    static void changing(@Nullable Object target) {
        report(target, false);
    }

    static void changed(@Nullable Object target) {
        report(target, true);
    }

    private static void report(@Nullable Object target, boolean done) {
        Frame frame = target == null || !WriteBarrier.isArmed() ? null : CurrentThreads.frame();
        if (frame != null && target != null) {
            report(frame, target, done);
        }
    }

    /** Follows a store before which the thread was not armed. It may have died in between. */
    static void changedAdmitted() {
        Frame frame = WriteBarrier.isArmed() ? CurrentThreads.frame() : null;
        if (frame != null) {
            FrameReports.assigned(frame, frame.changed());
        }
    }

    /** The calling code may change a part that no hook names. That matters only beside a failed call, whose thread is armed. */
    public static void changingUnseen() {
        Frame frame = WriteBarrier.armed != 0 ? CurrentThreads.frameAmongOthers() : null;
        if (frame != null) {
            frame.setExact(false);
        }
    }

    public static void changingUnknown() {
        Frame frame = WriteBarrier.isArmed() ? CurrentThreads.frame() : null;
        if (frame != null) {
            FrameReports.changing(frame, null);
        }
    }

    /** The JDK is about to fill the target from the outside or from a callback, and may block between its stores. */
    public static void readingInto(Object target) {
        Frame frame = CurrentThreads.frameAmongOthers();
        if (frame == null || frame.touched() == 0) {
            return; // a frame has marked a field before it changes a part
        }
        List<Object> filled = new ArrayList<>(List.of(target));
        for (int i = 0; i < filled.size(); i++) {
            Object each = filled.get(i);
            for (var getter : PartType.of(each).backings) {
                Object backing = getter.apply(each);
                if (backing != null && backing != each) {
                    filled.add(backing);
                }
            }
        }
        long fieldsOfLast = 0;
        for (Object last : frame.updates().inputs()) {
            fieldsOfLast |= Parts.fieldsOf(last); // a frame that reads has exposed its object, so the parts are claimed
        }
        FrameUpdates.setInputs(frame, filled, fieldsOfLast);
    }

    /** A getter keeps its result in the target. That may alter the target's bytes, and is still no change. */
    public static void caching(Object target) {
        Frame frame = WriteBarrier.isArmed() ? CurrentThreads.frame() : null;
        if (frame != null) {
            FrameReports.caching(frame, target);
        }
    }

    /** A view, an iterator or a wrapper changes what lies behind it. A body's own fields are reported by name. */
    @SuppressWarnings("ReferenceEquality") // a handle may equal the body
    private static void report(Frame frame, Object target, boolean done) {
        if (Identity.of(target) != null) {
            if (done && target == frame.maybeBody()) {
                FrameReports.assigned(frame, frame.written); // as by reflection
            }
            FrameReports.assigning(frame, 0);
            return;
        }
        PartType type = PartType.of(target);
        if (!type.isReadOnly) {
            if (done) {
                FrameReports.changed(frame, target);
            }
            for (var getter : type.backings) {
                Object backing = getter.apply(target);
                if (backing != null && backing != target) {
                    report(frame, backing, done);
                }
            }
            // The thread may stop here, so what lies behind the target has been judged first.
            FrameReports.changing(frame, target);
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
