package dev.weft.values;

import dev.weft.model.Draft;
import dev.weft.model.Replaced;
import dev.weft.model.StateDiff;
import dev.weft.values.direct.PartialState;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.graph.Sequels;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.lending.CallNotes;
import dev.weft.values.lending.LentValues;
import dev.weft.values.patch.LargeState;
import dev.weft.values.registry.SharedReferences;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.lang.reflect.Field;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns application values into bytes and back. Safe for many threads. A <em>body</em> is the Java object that has a shared
 * object's fields, and its <em>state</em> is those fields as bytes. What cannot be written or read is a RefusedError.
 */
public interface Values {
    /** Writes the values as one graph, so that what they share stays shared. {@code what} names them in errors. */
    void write(Out out, @Nullable Object[] values, String what);

    @Nullable
    Object[] read(In in);

    /** As {@link #write}, for a call's arguments. Returns the callbacks in them that may hold something which can change. */
    List<Object> writeArguments(Out out, @Nullable Object[] values, String what);

    /**
     * Writes a call's arguments so that changes to whatever {@code lent} leads to can come back. Writes nothing and returns null
     * if none of that can change, unless the result {@code mayComeBack} with one of those objects.
     */
    @Nullable
    LentValues lend(
            Out out,
            @Nullable Object[] values,
            List<? extends @Nullable Object> lent,
            boolean mayComeBack,
            String what);

    /** As {@link #lend}, but it always writes them, and then what the call {@linkplain CallNotes notes}. */
    LentValues lend(
            Out out, @Nullable Object[] values, List<? extends @Nullable Object> lent, CallNotes notes, String what);

    /** Reads what {@link #lend} has written, which must be all the rest of the input. */
    BorrowedValues borrow(In in);

    Sequels sequels();

    /** The body's state. */
    byte[] save(Object body);

    /**
     * As {@link #save}, while other threads may be changing the body. Null if that would run the application's code, would be refused,
     * or is better done from the last state, which is given. The room is an array of that length, which may be overwritten and become the new state.
     */
    @Nullable
    Draft maybeDraft(Object body, byte[] last, byte @Nullable [] room);

    /** What saves a large body by patches. The action is given any part that it finds to have changed with no report. */
    LargeState newLargeState(Object body, Consumer<Object> onUnreported);

    /** The body's last saved state with its patches folded in, as its {@link ObjectTables table} then has it. */
    byte[] folded(Object body, byte[] state, @Nullable LargeState large);

    /** Has the body's saves list the fields that its constructor has yet to set, or with false, no longer; see {@code UnmadeFields}. */
    void setHalfMade(Object body, boolean isHalfMade);

    /** Fills the fields of a blank body. Returns whether the state lacked any, in it or in a part, which so got defaults. */
    boolean load(Object body, byte[] state);

    /** As {@link #load}, if that runs none of the application's code. Otherwise it returns false, and a load must follow. */
    boolean loadIfPlain(Object body, byte[] state);

    /** As {@link #write}, but false, with nothing written, unless the values are plain data whose writing runs none of the application's code. */
    boolean writeIfPlain(Out out, @Nullable Object[] values);

    /**
     * As {@link #loadIfPlain}, for a body that will be thrown away, and of whose collections only those in the fields are needed. Null if the
     * state is not flat, in which case some fields may have been set.
     */
    @Nullable
    PartialState maybeLoadOnly(Object body, byte[] state, long fields);

    /** Compares the body with that state, field by field. The action runs before the result writes a state. */
    StateDiff compare(Object body, byte[] state, Runnable beforeSave);

    /**
     * Gives the body's fields their values in that state, but for those in the mask {@code keep}. Objects keep their identity
     * where they can.
     */
    Replaced restore(Object body, byte[] state, long keep);

    /** The names of the fields in the mask, for a message. */
    String fieldNames(Object body, long fields);

    /** What the codec needs of the layer that keeps shared objects. */
    interface References extends SharedReferences, ObjectTables {
        /** Which bit of a mask stands for this field of a shared class. */
        int bit(Field field);
    }
}
