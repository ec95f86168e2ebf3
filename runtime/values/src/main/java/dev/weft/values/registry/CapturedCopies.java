package dev.weft.values.registry;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Keeps track of the objects that a callback holds in place of originals which are elsewhere, as graphs are written and read. */
public interface CapturedCopies {
    /** The objects that the graph must list for this callback, since its reader could not tell that they are such copies. */
    default Collection<Object> copiesToList(Object callback, boolean isState) {
        return List.of();
    }

    /** The values of the variables that the callback has captured. */
    default List<Object> capturedBy(Object callback) {
        return List.of();
    }

    /** For a state of an earlier release, which lists nothing: whether the callback shows that this body did not make it. */
    default boolean wasMadeElsewhere(Object callback, Object body) {
        return false;
    }

    /** The calling thread is lending values, and these callbacks among them. Tells the copies that it lends for a kept callback. */
    default Predicate<Object> keptCopies(List<Object> lentCallbacks) {
        return _ -> false;
    }

    /** The callback has been read. Its copies are the roots and all that those lead to, as far as the objects pass the first test. The second tells those that the graph has listed twice. */
    default void copied(
            Object callback, List<Object> roots, Predicate<Object> isCopy, Predicate<Object> isListedTwice) {}

    /** These are all the callbacks that were {@link #copied} with the graph which has those roots. */
    default void allCopied(List<Object> callbacks, List<?> graphRoots) {}
}
