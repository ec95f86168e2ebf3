package dev.weft.thread.state;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a part that a frame or a resident object lacks until it is first written to, if more than one thread may be that
 * writer or one of them does not hold the loop lock.
 *
 * <p>The owner's field is volatile, is set once by a compare-and-set, and is never cleared. So of several threads exactly
 * one makes the part, and all write to that one. A reader that finds null has read the first value of each of the part's fields.
 */
final class LazyPart {
    private LazyPart() {}

    /** The part in that field of the owner, which is made if there is none. */
    static <O, P> P of(O owner, AtomicReferenceFieldUpdater<O, @Nullable P> field, Supplier<P> maker) {
        if (field.get(owner) == null) {
            field.compareAndSet(owner, null, maker.get());
        }
        return Objects.requireNonNull(field.get(owner));
    }
}
