package dev.weft.model;

/**
 * What an undoing could not put back in place, so that a running method may still refer to an object that is not the
 * state's.
 *
 * @param fields those below which an object was replaced, dropped or moved away
 * @param movable whether one of those objects was in the saved state, where it may once have been in another field
 * @param unmarked whether one may be immutable, so that a method can have read it and have no mark
 * @param refilled the fields that hold a collection which has new nodes, so that its iterators and entries are stale
 * @param refilledBelow those that lead to such a collection by way of another object
 */
public record Replaced(long fields, boolean movable, boolean unmarked, long refilled, long refilledBelow) {
    public static final Replaced NOTHING = new Replaced(0, false, false, 0, 0);
}
