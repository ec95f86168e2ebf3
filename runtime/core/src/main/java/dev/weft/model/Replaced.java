package dev.weft.model;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * What an undoing has made <em>stale</em>: the objects that are no longer the state's, and the iterators and entries that have
 * lost their place in a collection.
 *
 * @param fields those below which an object was replaced, dropped or moved away
 * @param renewed those that lead to a collection which stays, but whose entries or iterators may have lost their places
 * @param withEntries those that lead to a map in which a key that was removed and put back has a new entry, which no comparison shows
 * @param elsewhere those whose types allow that they once led to a replaced object
 * @param toChanged those whose types allow that they once led to any object in a changed field
 * @param unmarked whether a replaced object may be immutable, so that a method can have read it and have no mark
 * @param isReachedFrom whether any of these values may lead to something stale. It is right only until the state next changes
 * @param losesHeldLock whether a lock that is held may have left the state. The same goes for it
 */
public record Replaced(
        long fields,
        long renewed,
        long withEntries,
        long elsewhere,
        long toChanged,
        boolean unmarked,
        Predicate<List<Object>> isReachedFrom,
        BooleanSupplier losesHeldLock) {
    public static final Replaced NOTHING = new Replaced(0, 0, 0, 0, 0, false, _ -> false, () -> false);
}
