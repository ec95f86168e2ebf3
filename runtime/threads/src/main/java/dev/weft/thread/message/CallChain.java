package dev.weft.thread.message;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Where a thread has frames and which monitors it holds, on all members. It is a stack, since Java nests both, and each
 * call carries it.
 *
 * <p>An entry is a member with a monitor's name, or with 0 for a frame on a member that no earlier entry names. Each
 * re-entry into a monitor pushes an entry, so it needs no message. While the head is elsewhere, a member remembers a
 * prefix of the true stack. So it never fails a thread for the eviction of a member that the thread has already left.
 */
public final class CallChain implements Writable {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private long[] entries;
    private int size;

    /** See {@link #keep}. */
    private int kept;

    /** What the call that brought the chain said of the parts before it, and what the next call is to say. */
    private boolean areOuterPartsQuiet;

    private boolean isQuietSoFar;

    public CallChain(int capacity) {
        entries = new long[2 * capacity];
    }

    private CallChain(long[] entries) {
        this.entries = entries;
    }

    public static CallChain read(In in) {
        return new CallChain(Baggage.NONE).readAgain(in);
    }

    /** Forgets all that it had, and becomes the chain that comes next. */
    CallChain readAgain(In in) {
        int header = in.count();
        int size = header >>> 1;
        int at = in.skip(Math.multiplyExact(size, ENTRY_BYTES));
        byte[] bytes = in.array();
        long[] entries = startAgain(size, (header & 1) != 0);
        for (int i = 0; i < 2 * size; i++) {
            entries[i] = Bytes.i64(bytes, at + i * Long.BYTES);
        }
        return this;
    }

    /** Forgets all that it had, and becomes as the other's {@link #first} would be if that took all. */
    public void copyFrom(CallChain other) {
        System.arraycopy(other.entries, 0, startAgain(other.size, other.areOuterPartsQuiet), 0, 2 * other.size);
    }

    /** Gives the array, whose first so many entries the caller must fill. */
    private long[] startAgain(int count, boolean areQuiet) {
        if (entries.length < 2 * count) {
            entries = new long[2 * count + 4];
        }
        size = count;
        kept = 0;
        areOuterPartsQuiet = areQuiet;
        isQuietSoFar = false;
        return entries;
    }

    @Override
    public void write(Out out) {
        int at = out.varint(size << 1 | (isQuietSoFar ? 1 : 0)).skip(size * ENTRY_BYTES);
        byte[] bytes = out.array();
        long[] all = entries;
        for (int i = 0; i < 2 * size; i++) {
            Bytes.setI64(bytes, at + i * Long.BYTES, all[i]);
        }
    }

    /** Whether the parts of the thread further out are known to run nothing in a shared call or monitor once it is dead. */
    public boolean areOuterPartsQuiet() {
        return areOuterPartsQuiet;
    }

    /** Comes before a call takes the chain along: whether that holds for this member's part too. */
    public void setQuietSoFar(boolean isQuiet) {
        isQuietSoFar = isQuiet;
    }

    public int size() {
        return size;
    }

    public long member(int index) {
        return entries[2 * index];
    }

    public long monitor(int index) {
        return entries[2 * index + 1];
    }

    public void push(long member, long monitor) {
        if (2 * size == entries.length) {
            entries = Arrays.copyOf(entries, 4 * size + 4);
        }
        entries[2 * size] = member;
        entries[2 * size + 1] = monitor;
        size++;
    }

    public void truncate(int newSize) {
        size = Math.min(size, Math.max(kept, newSize));
    }

    /** A transaction keeps its monitors as if each began a block that lasts to its end. So the first so many entries outlast their calls. */
    public void keep(int entries) {
        kept = entries;
    }

    public int kept() {
        return kept;
    }

    /** Whether the thread's transaction keeps the monitor. */
    public boolean keeps(long monitor) {
        return find(monitor, kept) >= 0;
    }

    /** The members on which it has a monitor, in order. */
    public LongSet owners() {
        LongSet owners = new LongLinkedOpenHashSet(4);
        for (int i = 0; i < size; i++) {
            if (monitor(i) != 0) {
                owners.add(member(i));
            }
        }
        return owners;
    }

    /** A transaction that is ending has given those monitors up. Their members stay in the chain, in their order. */
    public void dropHolds(LongPredicate monitors) {
        for (int i = 0; i < size; i++) {
            if (monitors.test(monitor(i))) {
                entries[2 * i + 1] = 0;
            }
        }
    }

    public boolean holdsAny() {
        for (int i = 0; i < size; i++) {
            if (monitor(i) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Whether it has two different monitors. */
    public boolean holdsSeveral() {
        long first = 0;
        for (int i = 0; i < size; i++) {
            if (first == 0) {
                first = monitor(i);
            } else if (monitor(i) != 0 && monitor(i) != first) {
                return true;
            }
        }
        return false;
    }

    public boolean names(long member) {
        for (int i = size - 1; i >= 0; i--) {
            if (member(i) == member) {
                return true;
            }
        }
        return false;
    }

    /**
     * Cuts it to what the member may remember once the head has left: at least that many entries, and all its holds.
     * A re-entry does not count, since it ends without a message, and so may the holds below it.
     */
    public void leave(long member, int least) {
        if (kept > 0 && !names(member)) {
            kept = 0; // the transaction has nothing there, so that member will not hear of its end
        }
        while (size > Math.max(kept, least) && (member(size - 1) != member || isReentry(size - 1))) {
            size--;
        }
    }

    private boolean isReentry(int index) {
        return monitor(index) != 0 && find(monitor(index), index) >= 0;
    }

    /** The incarnation on which the thread holds the monitor, or 0. */
    public long holder(long monitor) {
        int index = find(monitor, size);
        return index < 0 ? 0 : member(index);
    }

    /** How often the thread has entered the monitor. */
    public int entriesOf(long monitor) {
        int count = 0;
        for (int i = 0; i < size; i++) {
            count += monitor(i) == monitor ? 1 : 0;
        }
        return count;
    }

    public boolean holdsTwice(long monitor) {
        int index = find(monitor, size);
        return index >= 0 && isReentry(index);
    }

    /** Takes off the newest hold of the monitor, if there is one. */
    public void pop(long monitor) {
        int index = find(monitor, size);
        if (index >= 0) {
            remove(index);
        }
    }

    private void remove(int index) {
        size--;
        System.arraycopy(entries, 2 * index + 2, entries, 2 * index, 2 * (size - index));
    }

    /** How many of its entries are holds or re-entries. No edit changes that. */
    public int countHolds(int below) {
        int holds = 0;
        for (int i = 0; i < below; i++) {
            holds += monitor(i) == 0 ? 0 : 1;
        }
        return holds;
    }

    /** Takes entries off until only so many holds are left. */
    public void cutToHolds(int holds) {
        for (int left = countHolds(size); left > holds; size--) {
            left -= monitor(size - 1) == 0 ? 0 : 1;
        }
    }

    /** The index of the monitor's outermost entry, or -1. */
    public int indexOfHold(long monitor) {
        int index = 0;
        while (index < size && monitor(index) != monitor) {
            index++;
        }
        return index < size ? index : -1;
    }

    // Edits. The head's own thread reads its chain without the lock, so they are made in a copy.

    /** A copy of the first so many entries. */
    public CallChain first(int count) {
        CallChain copy = new CallChain(Arrays.copyOf(entries, 2 * count + 4));
        copy.size = count;
        copy.areOuterPartsQuiet = areOuterPartsQuiet;
        return copy;
    }

    /** Adds those entries of a longer prefix of the same chain that this one lacks. */
    public void extendTo(CallChain longer) {
        while (size < longer.size) {
            push(longer.member(size), longer.monitor(size));
        }
    }

    public void setMember(int index, long member) {
        entries[2 * index] = member;
    }

    /** Takes out the entries for frames on the member, from that index on. */
    public void removeFrames(long member, int from) {
        for (int index = size - 1; index >= from; index--) {
            if (member(index) == member && monitor(index) == 0) {
                remove(index);
            }
        }
    }

    /** Adds an entry for a frame on the member. */
    public void insert(int index, long member) {
        push(member, 0);
        if (index < size - 1) {
            System.arraycopy(entries, 2 * index, entries, 2 * index + 2, 2 * (size - 1 - index));
            entries[2 * index] = member;
            entries[2 * index + 1] = 0;
        }
    }

    public List<Long> monitors() {
        Set<Long> monitors = new LinkedHashSet<>();
        for (int i = 0; i < size; i++) {
            if (monitor(i) != 0) {
                monitors.add(monitor(i));
            }
        }
        return List.copyOf(monitors);
    }

    private int find(long monitor, int below) {
        int index = below - 1;
        while (index >= 0 && monitor(index) != monitor) {
            index--;
        }
        return index;
    }
}
