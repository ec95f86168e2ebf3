package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.change.ContainerUpdate;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.values.patch.Change;
import dev.weft.values.patch.LargeState;
import dev.weft.values.patch.Shadows;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a large plain body's {@link Shadows} of each change that is made in one of its frames, so that its release looks only there. A
 * report that says nothing more has the whole target looked at. See {@code docs/internals/patches.md}.
 */
public final class PatchReports {
    /** Whether a body in this process has had shadows. Its next holder sees that, since it gets the monitor under the loop lock. */
    private static boolean any;

    /** Stands for the target of a call whose change has been reported to those shadows, as they were after so many patches. */
    private record Reported(Object target, Shadows shadows, int patches) {}

    private PatchReports() {}

    /** Comes before a body gets shadows. */
    public static void begin() {
        if (!any) {
            any = true;
            WriteBarrier.switchOn();
        }
    }

    private static @Nullable Frame frame() {
        return any ? CurrentThreads.frameAmongOthers() : null;
    }

    private static @Nullable Shadows shadowsIn(@Nullable Frame frame) {
        Identity identity = frame == null ? null : Identity.of(frame.maybeBody());
        LargeState large = identity == null ? null : identity.largeState();
        return large == null ? null : large.shadows();
    }

    /** Null unless the calling thread has a body with shadows to itself, or holds its monitor. Any other's change to a part has the body saved whole. */
    private static @Nullable Shadows ofHolder(@Nullable Object target) {
        Frame frame = frame();
        Shadows shadows = shadowsIn(frame);
        if (frame == null || shadows == null || frame.resident == null || frame.isInHold()) {
            return shadows;
        }
        if (target != null) {
            PartType.forEachBehind(target, shadows::changedByAnother);
        }
        return null;
    }

    /** Before a store into one of the target's fields, or into any of its elements. */
    static void storing(Object target) {
        Shadows shadows = ofHolder(target);
        if (shadows != null) {
            shadows.changingField(target);
        }
    }

    /** Before a store that only fills a cache, which a reader may make too. */
    public static void caching(Object target) {
        Shadows shadows = ofHolder(null);
        if (shadows != null) {
            shadows.changingField(target);
        }
    }

    /** Before the array is changed in that range. Returns what to give {@link #after}. */
    static Object changingElements(Object array, int from, int to) {
        Shadows shadows = ofHolder(array);
        if (shadows == null) {
            return array;
        }
        shadows.changingElements(array, from, to);
        return new Reported(array, shadows, shadows.patches());
    }

    /** Before a loop with no calls stores into the array. It must give each index to the result. */
    public static @Nullable IntConsumer changingInLoop(Object array) {
        Shadows shadows = ofHolder(array);
        return shadows == null ? null : shadows.changingInLoop(array);
    }

    /** Before a call that may change the target, or what that is a view of. Returns what to give {@link #after}. */
    static Object calling(Object target, Change change, @Nullable Object argument, int index) {
        Shadows shadows = ofHolder(target);
        if (shadows == null) {
            return target;
        }
        Change.Call call = new Change.Call(target, change, argument, index);
        PartType.forEachBehind(target, each -> {
            shadows.changing(each, call);
            if (PartType.isUnattachedView(each)) {
                shadows.changingUnattached(call);
            }
        });
        return new Reported(target, shadows, shadows.patches());
    }

    /** A callback may have waited, so that a save has used up the report before the call made its change. Returns the call's target. */
    static @Nullable Object after(@Nullable Object given) {
        Object target = targetOf(given);
        boolean stands = given instanceof Reported reported
                && reported.shadows.patches() == reported.patches
                && reported.shadows == ofHolder(null);
        if (target != null && !stands) {
            anywhereIn(target);
        }
        return target;
    }

    static @Nullable Object targetOf(@Nullable Object given) {
        return given instanceof Reported reported ? reported.target : given;
    }

    /**
     * The thread may have waited in a callback of the JDK's, so that a save has used up that call's report. A stream has no hook after
     * its stores, and an exception skips the hook of any other call.
     */
    public static void waited() {
        Frame innermost = frame();
        if (innermost == null || shadowsIn(innermost) == null || !innermost.isInHold()) {
            return;
        }
        for (Frame frame = innermost; frame != null; frame = frame.outer) {
            frame.updates().inputs().forEach(PatchReports::anywhereIn);
            for (ContainerUpdate update = frame.updates().innermost(); update != null; update = update.outer()) {
                anywhereIn(update.container());
            }
        }
    }

    static void anywhereIn(Object target) {
        var _ = calling(target, Change.UNKNOWN, null, 0);
    }

    /** A collector that groups adds to the containers which it finds in its map. */
    public static void collectingInto(@Nullable Object target) {
        Shadows shadows = target instanceof Map ? ofHolder(null) : null;
        if (shadows != null && target instanceof Map<?, ?> map && !map.isEmpty()) {
            shadows.lose();
        }
    }

    public static void listingEntries(Object map) {
        Shadows shadows = ofHolder(null);
        if (shadows != null) {
            PartType.forEachBehind(map, shadows::listingEntries);
        }
    }

    /** Before and after a call that may change any part. */
    public static void changingUnknown() {
        Shadows shadows = shadowsIn(frame());
        if (shadows != null) {
            shadows.lose();
        }
    }
}
