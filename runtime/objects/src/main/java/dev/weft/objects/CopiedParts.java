package dev.weft.objects;

import dev.weft.RefusedError;
import dev.weft.model.Ref;
import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.ScratchCopy;
import dev.weft.objects.shared.ScratchCopy.Purpose;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Modifier;
import java.util.function.Supplier;

/** The load of a {@link ScratchCopy} may put one of its parts where the real object's was, as in a static. A change to that would be lost. */
final class CopiedParts {
    private static final ClassValue<Boolean> HAS_TRANSIENTS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Fields.of(type).stream()
                    .anyMatch(field -> Modifier.isTransient(field.getModifiers())
                            && !field.isSynthetic()
                            && !Classes.isJdk(field.getDeclaringClass()));
        }
    };

    private CopiedParts() {}

    /** Whether the copy's load runs the initialiser of a transient field. */
    static boolean anyHasTransients(Identity copy) {
        return copy.type.hasTransients()
                || Parts.partsNow(copy).stream().anyMatch(part -> HAS_TRANSIENTS.get(part.getClass()));
    }

    /**
     * Runs the copy's load. If that may have given a part away, the parts are frozen once the copy is closed. A scan sees to that
     * itself, after its hook, and a check runs in a process that has no real objects.
     */
    static void loading(ScratchCopy copy, Runnable load) {
        if (copy.purpose == Purpose.SCAN || copy.purpose == Purpose.CHECK) {
            load.run();
            return;
        }
        Parts.ifExposedBy(load, () -> {
            if (anyHasTransients(copy.identity)) {
                copy.whenClosed(() -> freeze(copy.identity, "a look's"));
            }
        });
    }

    static void freeze(Identity copy, String whose) {
        Ref ref = copy.ref;
        Supplier<RefusedError> refusal = () -> new RefusedError(
                "This is a part of " + whose + " copy of " + ref
                        + ", so the change would not be saved. Have the load hook or the initialiser give statics the shared object itself, and a scan leave no job behind.");
        Parts.partsNow(copy).forEach(part -> Parts.freezeCopy(part, refusal));
    }
}
