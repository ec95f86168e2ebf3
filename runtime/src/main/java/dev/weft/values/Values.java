package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns application values into bytes and back. Safe for many threads. */
public interface Values {
    /** Writes the values as one graph, so that what they share stays shared. {@code what} names them in errors. */
    void write(Out out, @Nullable Object[] values, String what);

    @Nullable
    Object[] read(In in);

    /** The body's state, for a caller that will not save it. */
    byte[] peek(Object body);

    /** See {@link dev.weft.thread.Application} for these twelve. */
    byte[] save(Object body);

    byte[] saveFields(Object body, byte[] base, long fields);

    Object note(Object body, byte[] base);

    long changedSince(Object body, Object note, long fields);

    long differing(Object body, byte[] state, long fields);

    long sharing(Object body, byte[] state, long fields);

    byte @Nullable [] merge(Object body, byte[] base, @Nullable Object note, long assigned, long whole);

    boolean leadToChange(Object body, byte[] state, Set<Object> values);

    String fieldNames(Object body, long fields);

    long concurrentFields(Object body);

    long fieldsWithConcurrentParts(Object body);

    long restore(Object body, byte[] state, long keep);

    /** Where the note keeps the thread's writes to the target. Null if that is not in the state. */
    @Nullable
    Writes writesTo(Object note, Object target);

    /** Fills the fields of a blank body. */
    void load(Object body, byte[] state);

    /** The objects in the body's state that can change, as a set by identity. */
    Set<Object> parts(Object body);

    /** The fields of the body that lead to the part. */
    long fieldsWith(Object body, Object part);

    /** Bytes that are equal as long as nothing in the value changes. Null if it cannot be written just now. */
    byte @Nullable [] image(Object value, boolean skipsCaches);

    /**
     * Shows {@code enters} each object that the root leads to, short of shared objects, and goes on through those that it
     * accepts. Returns the steps taken, about one for each object, which are over the limit if it gave up.
     */
    int walk(Object root, int limit, Predicate<Object> enters);

    /** What the codec must know of shared objects and threads, which travel by reference. */
    interface References {
        /** Null if the value is not a shared object. */
        @Nullable
        Ref refOf(Object value);

        Object handle(Ref ref);

        LogicalThread<?> thread(ThreadId id);

        /** The bit of {@link dev.weft.thread.Frame#written} that stands for this field of a shared class. */
        int bit(java.lang.reflect.Field field);

        /** Keeps with a live body which of its objects are which in that state. */
        default void enrol(Object body, byte[] state, @Nullable Roster roster) {}

        /** What was last enrolled, if that was for this state. */
        default @Nullable Roster roster(Object body, byte[] state) {
            return null;
        }

        /** An empty IdentityHashMap, of a subclass if handles to one shared object need to be made one key. */
        default IdentityHashMap<Object, Object> identityMap() {
            return new IdentityHashMap<>();
        }
    }
}
