package dev.weft.objects;

import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.Fields;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the copies of callbacks that no running call has borrowed, such as a saved listener. Nothing leads from their captured values
 * to the originals, so a change to those would be lost. Each copy has a handle of its own to its maker, and that bears the mark.
 */
final class KeptCallbacks {
    private KeptCallbacks() {}

    /** The handle to the object that made the callback, if this is a kept copy that has one. */
    static @Nullable Identity maybeMaker(Object callback) {
        for (Object link : Reachable.linksOf(callback)) {
            Identity maker = Identity.of(link);
            if (maker != null && maker.maybeKeptCallback() == callback) {
                return maker;
            }
        }
        return null;
    }

    /** A call has borrowed these. They do not count as kept until the result is run. */
    static Runnable borrow(List<Object> callbacks) {
        List<Runnable> marks = new ArrayList<>();
        for (Object callback : callbacks) {
            Identity maker = maybeMaker(callback);
            if (maker != null) {
                maker.setKeptCallback(null);
                marks.add(() -> maker.setKeptCallback(callback));
            }
        }
        return () -> marks.forEach(Runnable::run);
    }

    /** Adds all that the callback's captured variables lead to. An inner class's declared fields are its own data. */
    static void addCaptured(Object callback, boolean declaredFieldsToo, Set<Object> values) {
        for (Field field : Fields.of(callback.getClass())) {
            if (declaredFieldsToo || field.isSynthetic() || callback.getClass().isHidden()) {
                Reachable.walk(Fields.read(field, callback), value -> !Immutables.isAtom(value) && values.add(value));
            }
        }
    }
}
