package dev.weft.model;

/**
 * What an undoing could not put back in place, so that a running method may still refer to an object that is not the
 * state's.
 *
 * @param fields those below which an object was replaced, dropped or moved away
 * @param movable whether one of those objects was in the saved state, where it may once have been in another field
 * @param unmarked whether one may be immutable, so that a method can have read it and have no mark
 */
public record Replaced(long fields, boolean movable, boolean unmarked) {
    public static final Replaced NOTHING = new Replaced(0, false, false);
}
