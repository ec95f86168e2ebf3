package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.thread.state.Frame;
import dev.weft.values.identity.IdentityHashes;
import dev.weft.values.patch.Change;
import dev.weft.values.reflect.Classes;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** What happens around a change while the write barrier is on. It serves {@link Parts}, {@link KeptCopies}, {@link CollectedCopies}, {@link LostPlaces}, {@link BorrowedStores}, {@link LateStores}, {@link PatchReports} and {@link ChangeReports}. */
public final class Stores {
    /** Stands for a target whose change the thread has taken on, and had no need to report. */
    private static final Object ADMITTED = new Object();

    private Stores() {}

    /** Spares the slow path a store into an object's own fields or elements that has come here only because another thread is armed. */
    private static boolean mayConcern(Object target) {
        return IdentityHashes.mayHaveOne(target) || WriteBarrier.isArmed();
    }

    /** As {@link #attaching} and {@link #before}, for such a store. The value is null if it can be no part. */
    public static @Nullable Object beforeStore(Object target, @Nullable Object value) {
        if (!mayConcern(target)) {
            return target;
        }
        if (value != null) {
            attaching(target, value);
        }
        Object admitted = admit(target);
        PatchReports.storing(target);
        return admitted;
    }

    /** The same, for the elements of an array in that range. A loop gives an empty one, and reports its indexes by itself. */
    public static @Nullable Object beforeStore(Object array, int from, int to, @Nullable Object value) {
        if (!mayConcern(array)) {
            return array;
        }
        if (value != null) {
            attaching(array, value);
        }
        Object admitted = admit(array);
        if (from != to) {
            var _ = PatchReports.changingElements(array, from, to);
        }
        return admitted;
    }

    public static void afterStore(Object target) {
        if (mayConcern(target)) {
            lookAgain(target);
        }
    }

    /** Comes before the value is stored in the target. */
    public static void attaching(@Nullable Object given, @Nullable Object value) {
        Object target = PatchReports.targetOf(given);
        if (target != null && value != null) {
            CollectedCopies.attaching(target, value);
        }
        if (Parts.any() && target != null && value != null && !PartType.isIgnored(target)) {
            Parts.attaching(value, target, -1);
        }
    }

    /** Comes ahead of {@link #before} if the target may change though all its fields are final. */
    public static void unfixing(Object target) {
        if (PartType.isFixed(target) && Identity.of(target) == null) {
            Frame frame = CurrentThreads.frame();
            if (frame != null) {
                frame.reach(Frame.ALL_FIELDS); // reading a field of an immutable type has left no mark
            }
            if (!Classes.isJdk(target.getClass())) {
                Parts.forcing(target);
            }
        }
    }

    /** A look-up changes a map that keeps its entries in order of use. */
    public static void beforeLookUp(Object map) {
        KeptCopies.reading(map);
        if (Parts.anyChangedByReads()) {
            Parts.reading(map);
        }
        ChangeReports.reading(map);
    }

    /** Before a call that may change the target anywhere. Returns what to give {@link #after}. */
    public static @Nullable Object before(@Nullable Object target) {
        Object admitted = admit(target);
        if (target != null) {
            PatchReports.anywhereIn(target);
        }
        return admitted;
    }

    /** The same, for a call whose name and first argument say where it changes its receiver. */
    public static Object before(Object target, Change change, @Nullable Object argument, int index) {
        var _ = admit(target);
        return PatchReports.calling(target, change, argument, index);
    }

    /** The same, for a call that changes a range of an array. */
    public static Object before(Object array, int from, int to) {
        var _ = admit(array);
        return PatchReports.changingElements(array, from, to);
    }

    public static void after(@Nullable Object given) {
        lookAgain(PatchReports.after(given));
    }

    private static @Nullable Object admit(@Nullable Object target) {
        boolean admitted = false;
        LostPlaces.changingIfEntry(target); // it has no claim, so the rest ignores it
        if (target != null && !PartType.isIgnored(target)) {
            if (KeptCopies.any()) {
                KeptCopies.changing(target);
            }
            CollectedCopies.changing(target);
            LostPlaces.changing(target);
            BorrowedStores.storing(target);
            checkLateStores(target);
            admitted = Parts.any() && Parts.changing(target);
        }
        if (WriteBarrier.isArmed()) {
            ChangeReports.changing(target);
        }
        return admitted && !WriteBarrier.isArmed() && !LateStores.any() ? ADMITTED : target;
    }

    @SuppressWarnings("ReferenceEquality") // it is a sentinel
    private static void lookAgain(@Nullable Object target) {
        if (target == ADMITTED) {
            ChangeReports.changedAdmitted();
        } else if (target == null || PartType.isIgnored(target)) {
            ChangeReports.changed(target);
        } else {
            VarHandle.fullFence(); // it keeps the look at the claim from passing the change
            if (Parts.any()) {
                Parts.changing(target);
            }
            BorrowedStores.storing(target); // the call may have run a callback that had the earlier stores given back
            ChangeReports.changed(target);
            checkLateStores(target);
        }
    }

    private static void checkLateStores(Object target) {
        if (LateStores.any()) {
            LateStores.changing(target);
        }
    }
}
