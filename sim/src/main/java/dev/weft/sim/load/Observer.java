package dev.weft.sim.load;

import org.jspecify.annotations.Nullable;

/** Hears what the application does and is told. Invariants are observers, and see no more than a user could. */
public interface Observer {
    /** The plan, one call that needs saves and no lock, has been given to its origin. */
    default void probing(Plan plan) {}

    /** The thread is about to make this call or enter this block. */
    default void calling(Step step, Place place) {}

    /** The step's body has begun. */
    default void began(Step step, Place place) {}

    /** The frame that runs this call has been packed, and is likely to move next. */
    default void packed(Step step, Place place) {}

    /** The step's frame has moved with its object, and goes on here. */
    default void moved(Step step, Place place) {}

    /** The step's body is over, in any way. */
    default void finished(Step step, Place place) {}

    /** The call or block has returned normally, with its monitor left. */
    default void returned(Step step, Place place) {}

    /** The hold has the monitor, for the first time or after a wait. */
    default void entered(Step hold, Place place) {}

    /** The hold is about to leave the monitor, or to wait. */
    default void leaving(Step hold, Place place) {}

    /** Application code runs inside this step. */
    default void running(Step step, Place place) {}

    /** The step's handler begins, and lasts until the step has finished. */
    default void handling(Step step, Place place) {}

    default void read(Step step, Place place, Write value) {}

    /** The step has found a permit that nobody has taken. */
    default void sparePermit(Step step) {}

    /** The step is about to reach the outside. */
    default void exposing(Step step, Place place) {}

    /** The outside has learnt of all that the plan has seen. */
    default void exposed(Plan plan) {}

    default void token(Step hold, Place place, long token) {}

    default void interrupting(Plan target, Place from) {}

    /** The call that interrupts the target has returned. */
    default void interrupted(Plan target) {}

    /** The thread has found its interrupt status set, and cleared it. */
    default void raised(Plan plan) {}

    /** Another thread has been told that this one is not alive. */
    default void notAlive(Plan target) {}

    /** The thread has run its last step. */
    default void lastStep(Plan plan) {}

    /** The plan's caller has its outcome. */
    default void ended(Plan plan, @Nullable Throwable failure) {}
}
