package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the thread runtime needs of application code; requests, replies and state are only bytes to it. Called on the
 * logical thread, without the loop lock. Sets of fields are bit masks, as in {@link Frame}.
 */
public interface Application {
    /** Runs the constructor of {@code frame.ref()}, and calls {@link Frame#bind} before any code can use the body. */
    Object construct(Frame frame) throws Throwable;

    /**
     * A body with that saved state. Runs no constructor. Throws if this version of the class would misread it. If
     * loading runs application code, such as a comparator, {@code bind} is given the body first.
     */
    Object load(Ref ref, byte[] state, Consumer<Object> bind);

    /** Runs a request on {@code frame.body()} and returns the reply, which may hold what the method threw. */
    byte[] invoke(Frame frame, byte[] request);

    /**
     * Whether the request is for a synchronized method. The runtime then takes the monitor around {@link #invoke}, so
     * that the result is copied before the release.
     */
    boolean isSynchronized(Ref ref, byte[] request);

    /** Whether nothing in the object can change once it is constructed. */
    default boolean isConstant(Ref ref) {
        return false;
    }

    /** The reply that makes the caller throw this. */
    byte[] failure(Throwable thrown);

    /** The body's state. Unchanged state gives equal bytes. Throws an error that names a field that cannot be saved. */
    byte[] save(Object body);

    /** The state {@code base}, with these fields as the body has them now. */
    byte[] saveFields(Object body, byte[] base, long fields);

    /** Those of the fields whose values are otherwise than in that state. */
    default long differing(Object body, byte[] state, long fields) {
        return fields;
    }

    /** These fields, and all that have a mutable part in common with them, now or in that state. */
    default long sharing(Object body, byte[] state, long fields) {
        return fields;
    }

    /** What the body holds now, for {@link #changedSince} and {@link #merge}. Its last saved state is {@code base}. */
    default Object note(Object body, byte[] base) {
        return save(body);
    }

    /** Those of the fields whose values are otherwise than they were noted. */
    default long changedSince(Object body, Object note, long fields) {
        return differing(body, (byte[]) note, fields);
    }

    /**
     * The state {@code base}, with all that has happened since the note, if there is one; with the values that the
     * {@code assigned} fields have now; and with all that the {@code whole} fields lead to as it is now. Null only if
     * what has happened cannot be told from earlier changes.
     */
    default byte @Nullable [] merge(Object body, byte[] base, @Nullable Object note, long assigned, long whole) {
        return note == null ? saveFields(body, base, assigned | whole) : null;
    }

    /** Whether one of the values is or leads to a part of the body that is otherwise than in that state. */
    default boolean leadToChange(Object body, byte[] state, Set<Object> values) {
        return true;
    }

    /** Whether the body has unsaved data that may reflect its state, and that {@link #restore} would leave stale. */
    default boolean hasCaches(Object body) {
        return false;
    }

    /** For an error's message. */
    default String fieldNames(Object body, long fields) {
        return "a field";
    }

    /** The fields that hold something made for use without a lock, such as an atomic or a concurrent collection. */
    long concurrentFields(Object body);

    /** The fields that lead to such a thing, at any depth. */
    default long fieldsWithConcurrentParts(Object body) {
        return concurrentFields(body);
    }

    /**
     * Puts the saved state back into the body, in place where it can, leaving the fields in {@code keep} alone. Returns
     * the fields below which a mutable object was replaced, so that a running method might still refer to the old one.
     */
    long restore(Object body, byte[] state, long keep);

    /** Whether an idle body must stay in the heap, because it has something that {@link #load} would not bring back. */
    boolean mustStay(Object body);

    /**
     * The thread has ended or is fenced, and the body is given up. Unlocks the locks that it left held there, which
     * threads that are blocked in the JDK need before they can fail. Runs under the lock, and no application code.
     */
    default void abandon(Object body, ThreadId thread) {}

    /** The body's object has been deleted, so changes to the body no longer count. */
    default void deleted(Object body) {}
}
