package dev.weft.objects.hooks;

import dev.weft.objects.barrier.LostPlaces;
import dev.weft.values.undo.MapIterators;
import dev.weft.values.undo.QueueIterators;
import org.jspecify.annotations.Nullable;

/** The hooks by which {@link LostPlaces} follows iterators. Each tests the class first, so that a list's iterator need not be allocated. */
public final class IteratorHooks {
    private IteratorHooks() {}

    /** After a call that makes an iterator. */
    public static void madeIterator(@Nullable Object iterator) {
        if (LostPlaces.anyInAQueue() && iterator != null && QueueIterators.includes(iterator)) {
            LostPlaces.made(iterator);
        }
    }

    /** Before an iterator's {@code next}. */
    public static void takingNext(@Nullable Object iterator) {
        if (LostPlaces.anyInAQueue() && iterator != null && QueueIterators.isOfAnArrayDeque(iterator)) {
            LostPlaces.advancing(iterator);
        }
        if (LostPlaces.anyAtAll() && iterator != null && MapIterators.includes(iterator)) {
            LostPlaces.advancingInAMap(iterator);
        }
    }
}
