package dev.weft.thread.records;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some open records, with all their open ancestors. A visitor inherits all that earlier visitors of an object have left
 * unsaved, and copying that at each visit would be quadratic. So a set is one <em>link</em> in a graph, and stands for its own
 * records and those of the links behind it. A message makes an <em>arrival</em>, a release makes a <em>write</em>, and entering
 * an object makes a <em>union</em>.
 *
 * <p>Every link is emptied in the end, by its {@link TermLog} or by {@link Remembered}. So an idle holder keeps nothing but that
 * one link in the heap. All but {@link #isEmpty} runs under the loop lock.
 */
public final class RecordSet {
    /** In place of a walk's number, it says that a link or a record is saved. */
    static final long SAVED = Long.MAX_VALUE;

    private static final CarriedRecord[] NO_RECORDS = {};

    public static final RecordSet NONE = new RecordSet(null, NO_RECORDS, null, null, false);

    /** A thread that only reads could add unions for as long as one record is open. A chain this long starts a save. */
    private static final int LONG_CHAIN = 64;

    static {
        NONE.clear();
    }

    /** The number of the last {@link SetWalk} that came here, or {@link #SAVED}. */
    long visit;

    CarriedRecord[] records;

    @Nullable
    RecordSet first;

    @Nullable
    RecordSet second;

    /** The last log that was given all of this set. */
    @Nullable
    TermLog keptIn;

    /** The set is saved once the horizon has passed this round for every shard. */
    private Remembered.@Nullable Round round;

    private final boolean isWrite;
    private byte unionsInARow;

    private RecordSet(
            Remembered.@Nullable Round round,
            CarriedRecord[] records,
            @Nullable RecordSet first,
            @Nullable RecordSet second,
            boolean isWrite) {
        this.round = round;
        this.records = records;
        this.first = first;
        this.second = second;
        this.isWrite = isWrite;
    }

    static RecordSet arrival(Remembered.Round highest, CarriedRecord[] records) {
        return new RecordSet(highest, records, null, null, false);
    }

    /** The record's home has both sets before the record. */
    static RecordSet write(Remembered.Round round, CarriedRecord record, RecordSet followed, RecordSet ofKey) {
        return new RecordSet(round, new CarriedRecord[] {record}, followed, ofKey, true);
    }

    /**
     * True is final, and means that all its records are saved. False may be out of date; {@link RecordSets#isSaved} looks
     * harder. It reads one field, and needs no lock.
     */
    public boolean isEmpty() {
        return visit == SAVED;
    }

    /** It is {@link #NONE} if both are empty, and one of the two if that plainly has the other. */
    public RecordSet union(RecordSet other) {
        if (isEmpty()) {
            return other.isEmpty() ? NONE : other;
        }
        if (other == this || other.isEmpty() || first == other || second == other) {
            return this;
        }
        return other.first == this || other.second == this ? other : join(other);
    }

    private RecordSet join(RecordSet other) {
        Remembered.Round later = round().number >= other.round().number ? round() : other.round();
        RecordSet both = new RecordSet(later, NO_RECORDS, this, other, false);
        later.memory.watch(both);
        both.unionsInARow = (byte) ((Math.max(unionsInARow, other.unionsInARow) + 1) % LONG_CHAIN);
        if (both.unionsInARow == 0) {
            later.memory.onLongChain.accept(both);
        }
        return both.isEmpty() ? NONE : both;
    }

    /** Of a link that is not empty. */
    Remembered.Round round() {
        return Objects.requireNonNull(round);
    }

    /** Null unless this is a write that is not empty. */
    @Nullable
    CarriedRecord written() {
        return isWrite && records.length > 0 ? records[0] : null;
    }

    /** All that it stands for is saved. */
    void clear() {
        visit = SAVED;
        records = NO_RECORDS;
        first = null;
        second = null;
        keptIn = null;
        round = null;
    }
}
