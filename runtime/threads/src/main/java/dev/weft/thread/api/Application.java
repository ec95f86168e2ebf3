package dev.weft.thread.api;

import dev.weft.thread.state.Frame;

/**
 * What the thread runtime needs of application code; requests, replies and state are only bytes to it. Called on the
 * logical thread, without the loop lock. Sets of fields are bit masks, as in {@link Frame}.
 */
public record Application(
        Invoking invoking, Lifecycle lifecycle, Encoding encoding, Undoing undoing, TaskRunning tasks) {
    /** One that runs no submission. */
    public Application(Invoking invoking, Lifecycle lifecycle, Encoding encoding, Undoing undoing) {
        this(invoking, lifecycle, encoding, undoing, TaskRunning.NONE);
    }
}
