package dev.weft.thread.change;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A call in which the JDK updates a container, and may call the application back midway.
 *
 * @param tears false if the container is whole during the callback, and only must not be refilled
 * @param awake for a call that may first wait: whether it is past that just now
 * @param outer the update whose callback has begun this one
 */
public record ContainerUpdate(
        Object container,
        boolean tears,
        @Nullable BooleanSupplier awake,
        @Nullable ContainerUpdate outer) {
    public boolean isUnderWay() {
        return awake == null || awake.getAsBoolean();
    }
}
