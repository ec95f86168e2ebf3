package dev.weft.thread.change;

import org.jspecify.annotations.Nullable;

/**
 * A call in which the JDK updates a container, and may call the application back midway.
 *
 * @param tears false if the container is whole during the callback, and only must not be refilled
 * @param outer the update whose callback has begun this one
 */
public record ContainerUpdate(
        Object container, boolean tears, @Nullable ContainerUpdate outer) {}
