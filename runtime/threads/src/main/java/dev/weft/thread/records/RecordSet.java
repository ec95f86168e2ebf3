package dev.weft.thread.records;

import dev.weft.wire.Bytes;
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
public sealed class RecordSet permits OwnWrite {
    /** In place of a walk's number, it says that a link is saved. */
    static final long SAVED = Long.MAX_VALUE;

    ;

    public static final RecordSet NONE = new RecordSet(null, Bytes.NONE, null, null);

    /** A thread that only reads could add unions for as long as one record is open. A chain this long starts a save. */
    private static final int LONG_CHAIN = 64;

    static {
        NONE.clear();
    }

    /** The number of the last {@link SetWalk} that came here, or {@link #SAVED}. */
    long visit;

    /** Its own records are these bytes from {@link #start} on. They never change, and no object is made of any. */
    byte[] records;

    int start;

    /** An arrival has neither link. A write has the second only if that is open. */
    @Nullable
    RecordSet first;

    @Nullable
    RecordSet second;

    /** The last log that was given all of this set. */
    @Nullable
    TermLog keptIn;

    /** The set is saved once the horizon has passed this round for every shard. */
    private Remembered.@Nullable Round round;

    private byte unionsInARow;

    RecordSet(Remembered.@Nullable Round round, byte[] records, @Nullable RecordSet first, @Nullable RecordSet second) {
        this.round = round;
        this.records = records;
        this.first = first;
        this.second = second;
    }

    static RecordSet arrival(Remembered.Round highest, byte[] set, int start) {
        RecordSet link = new RecordSet(highest, set, null, null);
        link.start = start;
        return link;
    }

    /**
     * True is final, and means that all its records are saved. False may be out of date; {@link RecordSets#isSaved} looks
     * harder. It reads one field, and needs no lock.
     */
    public final boolean isEmpty() {
        return visit == SAVED;
    }

    /** It is one of the two if that plainly has the other, and {@link #NONE} if they are two empty ones. */
    public final RecordSet union(RecordSet other) {
        return other == this || (other.visit == SAVED && visit != SAVED) ? this : unionWith(other);
    }

    private RecordSet unionWith(RecordSet other) {
        if (isEmpty()) {
            return other.isEmpty() ? NONE : other;
        }
        if (first == other || second == other) {
            return this;
        }
        return other.first == this || other.second == this ? other : join(other);
    }

    private RecordSet join(RecordSet other) {
        Remembered.Round later = round().number >= other.round().number ? round() : other.round();
        RecordSet both = new RecordSet(later, Bytes.NONE, this, other);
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

    /** All that it stands for is saved. */
    void clear() {
        visit = SAVED;
        records = Bytes.NONE;
        start = 0;
        first = null;
        second = null;
        keptIn = null;
        round = null;
    }
}
