package dev.weft.thread.change;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A call in which the JDK updates a container, and may call the application back midway.
 *
 * @param tears false if the container is whole during the callback, and only must not be refilled
 * @param storesOnce whether it stores only after its last callback, so that the write barrier follows the store
 * @param awake for a call that may first wait: whether it is past that just now
 * @param outer the update whose callback has begun this one
 */
public record ContainerUpdate(
        Object container,
        boolean tears,
        boolean storesOnce,
        @Nullable BooleanSupplier awake,
        @Nullable ContainerUpdate outer) {
    public boolean isUnderWay() {
        return awake == null || awake.getAsBoolean();
    }

    /** Whether the JDK may store and then call back again, in this update or in one further out. */
    public boolean storesBetweenCallbacks() {
        return (!storesOnce && awake == null) || (outer != null && outer.storesBetweenCallbacks());
    }
}
