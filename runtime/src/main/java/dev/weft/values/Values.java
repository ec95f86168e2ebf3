package dev.weft.values;

import dev.weft.LogicalThread;
import dev.weft.model.Ref;
import dev.weft.model.StateDiff;
import dev.weft.model.StateEdit;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Turns application values into bytes and back. Safe for many threads. */
public interface Values {
    /** Writes the values as one graph, so that what they share stays shared. {@code what} names them in errors. */
    void write(Out out, @Nullable Object[] values, String what);

    @Nullable
    Object[] read(In in);

    /** See {@link dev.weft.thread.Application} for these three. */
    byte[] save(Object body);

    /** The action runs before the result writes a state. */
    StateDiff compare(Object body, byte[] state, Runnable beforeSave);

    long restore(Object body, byte[] state, long keep);

    /** For a message. */
    String fieldNames(Object body, long fields);

    /** What has changed since that state, as far as the tracker was told. Null if the body needs an ordinary save. */
    @Nullable
    StateEdit edit(Object body, byte[] state, ChangeTracker tracker, ChangeTracker.@Nullable Listener listener);

    /** Fills the fields of a blank body. */
    void load(Object body, byte[] state);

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
