package dev.weft.model;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An object's live fields beside its last saved state. A set of fields is a bit mask, and a <em>part</em> is a mutable
 * object that a field leads to. The defaults are right for a body that has no parts.
 */
public interface StateDiff {
    /** Those of the fields whose values are not the saved ones. */
    long differing(long fields);

    /**
     * The saved state, but with these fields as they are now, and then with the values given by their fields' bit
     * numbers. It looks at no other live field.
     */
    byte[] save(long fields, Map<Integer, @Nullable Object> values);

    /** A checksum of each of these fields as it is now, by bit number. One that cannot be saved gives 0. */
    default Map<Integer, Long> checksums(long fields) {
        return Map.of();
    }

    /** Empties the live fields, so that an undoing must give them new objects. */
    default void detach(long fields) {}

    /** These fields, and all that have a part in common with them, now or in the saved state. */
    default long sharing(long fields) {
        return fields;
    }

    /**
     * The fields that lead to one of the objects, or did so in the saved state if none does now. Those in {@code asSaved}
     * count only as they were saved. If it is not known which objects were saved, the {@code suspects} count too.
     */
    default long fieldsWith(Collection<Object> objects, long asSaved, long suspects) {
        return 0;
    }

    /** The mutable objects that the value is or leads to. */
    default List<Object> partsOf(@Nullable Object value) {
        return List.of();
    }

    default boolean leadsToAny(@Nullable Object value, Collection<Object> objects) {
        return false;
    }
}
