package dev.weft.values.patch;

import dev.weft.values.format.Tag;
import dev.weft.values.format.TypeLayout;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Folds a state's patches into its graph, with no need of its classes. The result has the bytes of a whole save, so nothing else has
 * to read patches.
 *
 * <p>A value is known here by an int: the complement of its number if it has identity, and else its offset in the state.
 */
final class PatchedGraph {
    private final byte[] state;
    private final In in;

    /** Where each type's descriptor begins, and the number of the type that is declared at an offset. */
    private final IntArrayList descriptors = new IntArrayList();

    private final Int2IntOpenHashMap declared = new Int2IntOpenHashMap();
    private final BitSet hasIdentity = new BitSet();
    private final IntArrayList longStrings = new IntArrayList();

    /** By object: where it begins in the state, and where its parts begin in {@link #parts}. */
    private final IntArrayList offsets = new IntArrayList();

    private final IntArrayList firstParts = new IntArrayList();
    private final IntArrayList parts = new IntArrayList();
    private final Int2ObjectOpenHashMap<Out> editedHeads = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<SplicedInts> editedParts = new Int2ObjectOpenHashMap<>();

    /** A state with no patches, and for each of its objects the number that the patches knew it by. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Folded(byte[] state, int[] oldNumbers) {}

    private PatchedGraph(byte[] state) {
        this.state = state;
        in = new In(state, 1, state.length - 1);
    }

    static Folded fold(byte[] state) {
        PatchedGraph graph = new PatchedGraph(state);
        int[] roots = graph.readValues();
        if (roots.length != 1 || roots[0] != ~0) {
            throw malformed("it is not the state of a shared object");
        }
        while (graph.in.remaining() > 0) {
            graph.readChange();
        }
        return graph.new Writer().write();
    }

    private void readChange() {
        int tag = in.u8();
        if (tag == Tag.PATCH) {
            longStrings.clear();
            return;
        }
        int number = earlier(offsets.size());
        int at = in.count();
        int gone = in.count();
        if (tag == Tag.HEAD_CHANGE) {
            Out head = editedHeads.computeIfAbsent(number, this::copyOfHead);
            int length = in.count();
            spliceBytes(head, at, gone, state, in.skip(length), length);
        } else if (tag == Tag.PARTS_CHANGE) {
            int[] added = readValues();
            editedParts
                    .computeIfAbsent(
                            number, _ -> new SplicedInts(parts.elements(), firstPart(number), endOfParts(number)))
                    .splice(at, gone, added);
        } else {
            throw malformed("it has a change with tag " + tag);
        }
    }

    private Out copyOfHead(int number) {
        In head = new In(state);
        head.skip(offsets.getInt(number));
        readType(head, head.count());
        return Out.holding(head.bytes());
    }

    /** Replaces some of the buffer's bytes. */
    static void spliceBytes(Out bytes, int at, int gone, byte[] added, int from, int length) {
        int size = bytes.size();
        if (gone > size - at) {
            throw malformed("a change goes past the end of a head");
        }
        if (length != gone) {
            bytes.reserve(Math.max(0, length - gone));
            System.arraycopy(bytes.array(), at + gone, bytes.array(), at + length, size - at - gone);
            bytes.truncate(size - gone + length);
        }
        System.arraycopy(added, from, bytes.array(), at, length);
    }

    private int firstPart(int number) {
        return firstParts.getInt(number) + 1;
    }

    /** An object's count comes before its parts. */
    private int endOfParts(int number) {
        return firstPart(number) + parts.getInt(firstParts.getInt(number));
    }

    /** Reads a count, and so many values with all their parts. */
    private int[] readValues() {
        IntArrayList open = new IntArrayList();
        int first = makeRoom(open);
        int count = parts.getInt(first);
        long owed = count;
        while (!open.isEmpty()) {
            int next = open.getInt(open.size() - 2);
            if (next == open.topInt()) {
                open.size(open.size() - 2);
                continue;
            }
            open.set(open.size() - 2, next + 1);
            int objects = offsets.size();
            parts.set(next, readValue());
            if (offsets.size() > objects) {
                firstParts.add(makeRoom(open));
                owed += parts.getInt(firstParts.topInt());
            }
            if (--owed > in.remaining()) {
                throw malformed("it announces more values than it has bytes");
            }
        }
        return Arrays.copyOfRange(parts.elements(), first + 1, first + 1 + count);
    }

    /** Reads a count, and pushes the range of {@link #parts} that so many values will fill. */
    private int makeRoom(IntArrayList open) {
        int count = in.count();
        if (count > in.remaining()) {
            throw malformed("it announces more values than it has bytes");
        }
        int first = parts.size();
        parts.add(count);
        for (int i = 0; i < count; i++) {
            parts.add(0);
        }
        open.push(first + 1);
        open.push(parts.size());
        return first;
    }

    /** Reads up to the count of an object's parts. */
    private int readValue() {
        int offset = in.position();
        int tag = in.count();
        if (tag == Tag.SAME_OBJECT) {
            return ~earlier(offsets.size());
        } else if (tag == Tag.SAME_STRING) {
            return longStrings.getInt(earlier(longStrings.size()));
        } else if (tag <= Tag.STRING) {
            if (skipScalar(in, tag)) {
                longStrings.add(offset);
            }
            return offset;
        }
        int type = readType(in, tag);
        in.skip(in.count());
        if (!hasIdentity.get(type)) {
            return offset;
        }
        offsets.add(offset);
        return ~(offsets.size() - 1);
    }

    /** Returns whether it is a long string. */
    private static boolean skipScalar(In from, int tag) {
        if (tag != Tag.STRING) {
            from.skip(tag == Tag.INT ? Integer.BYTES : tag == Tag.LONG ? Long.BYTES : 0);
            return false;
        }
        int lengthAndWidth = from.count();
        from.skip((lengthAndWidth >>> 1) << (lengthAndWidth & 1));
        return lengthAndWidth >>> 1 >= Tag.LONG_STRING;
    }

    /** Passes over any hash, and gives the type's number. */
    private int readType(In from, int firstTag) {
        int tag = firstTag;
        if (tag == Tag.HASHED) {
            from.skip(Integer.BYTES);
            tag = from.count();
        }
        if (tag != Tag.NEW_TYPE) {
            if (tag < Tag.FIRST_TYPE || tag - Tag.FIRST_TYPE >= descriptors.size()) {
                throw malformed("it has a value with tag " + tag);
            }
            return tag - Tag.FIRST_TYPE;
        }
        int offset = from.position();
        byte[] descriptor = from.bytes();
        if (!declared.containsKey(offset)) {
            declared.put(offset, descriptors.size());
            hasIdentity.set(
                    descriptors.size(), TypeLayout.parse(descriptor).form().hasIdentity());
            descriptors.add(offset);
        }
        return declared.get(offset);
    }

    private int earlier(int count) {
        int number = in.count();
        if (number >= count) {
            throw malformed("it refers to value " + number + " of " + count);
        }
        return number;
    }

    static IllegalArgumentException malformed(String why) {
        return new IllegalArgumentException("malformed input: a state with patches, but " + why);
    }

    /** Writes what the body still leads to, and numbers it afresh. */
    private final class Writer {
        private final Out out = new Out(state.length);
        private final In from = new In(state);
        private final IntArrayList oldNumbers = new IntArrayList();

        // One more than each new number, or zero.
        private final int[] objects = new int[offsets.size()];
        private final int[] types = new int[descriptors.size()];
        private int typeCount;
        private final Map<ByteBuffer, Integer> strings = new HashMap<>();

        /** The values that are yet to be written, the next one on top. */
        private final IntArrayList due = new IntArrayList();

        Folded write() {
            out.u8(Tag.VERSION).u8(1);
            due.push(~0);
            while (!due.isEmpty()) {
                int value = due.popInt();
                if (value >= 0) {
                    writeUpToParts(value, null);
                } else if (objects[~value] > 0) {
                    out.u8(Tag.SAME_OBJECT).varint(objects[~value] - 1);
                } else {
                    writeObject(~value);
                }
            }
            return new Folded(out.finish(), oldNumbers.toIntArray());
        }

        private void writeObject(int number) {
            oldNumbers.add(number);
            objects[number] = oldNumbers.size();
            writeUpToParts(offsets.getInt(number), editedHeads.get(number));
            SplicedInts edited = editedParts.get(number);
            int[] all = edited == null ? parts.elements() : edited.toArray();
            int first = edited == null ? firstPart(number) : 0;
            int end = edited == null ? endOfParts(number) : all.length;
            out.varint(end - first);
            for (int i = end - 1; i >= first; i--) {
                due.push(all[i]);
            }
        }

        private void writeUpToParts(int offset, @Nullable Out head) {
            int tag = from.reset(state, offset, state.length - offset).count();
            if (tag <= Tag.STRING) {
                writeScalar(tag, offset);
                return;
            }
            if (tag == Tag.HASHED) {
                out.raw(state, offset, 1 + Integer.BYTES);
            }
            writeType(readType(from, tag));
            int length = from.count();
            if (head == null) {
                out.varint(length).raw(state, from.position(), length);
            } else {
                out.varint(head.size()).raw(head.array(), 0, head.size());
            }
        }

        private void writeScalar(int tag, int offset) {
            boolean isLong = skipScalar(from, tag);
            int length = from.position() - offset;
            Integer earlier =
                    isLong ? strings.putIfAbsent(ByteBuffer.wrap(state, offset, length), strings.size()) : null;
            if (earlier == null) {
                out.raw(state, offset, length);
            } else {
                out.u8(Tag.SAME_STRING).varint(earlier);
            }
        }

        private void writeType(int type) {
            if (types[type] > 0) {
                out.varint(Tag.FIRST_TYPE + types[type] - 1L);
            } else {
                types[type] = ++typeCount;
                int offset = descriptors.getInt(type);
                out.u8(Tag.NEW_TYPE).bytes(new In(state, offset, state.length - offset).bytes());
            }
        }
    }
}
