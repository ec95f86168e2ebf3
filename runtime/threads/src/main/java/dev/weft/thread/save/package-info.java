/**
 * Turns an object's state into a record ({@link dev.weft.thread.save.Saves}), and puts the last saved state back
 * ({@link dev.weft.thread.save.Restorer}). The other classes keep the holder's unreleased writes apart from those of
 * calls without the monitor. See {@code docs/internals/unlocked-writes.md}.
 */
package dev.weft.thread.save;
