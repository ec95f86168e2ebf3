package dev.weft.values.revision;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.WriteListener;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of a state in the order in which they were written, and where their bytes start. A {@link Revision} goes by it. */
final class WriteLog implements WriteListener, ObjectTable {
    @Nullable
    Object[] values;

    int[] offsets;

    /** Null for a value whose bytes cannot change: an immutable one, or a second mention of an object. */
    @Nullable
    TypeCodec[] codecs;

    /** How many parts each has. They follow it, each with its own. */
    int[] counts;

    int size;

    /** Where each type is declared. */
    final List<Integer> declarations = new ArrayList<>();

    /** The highest number of an object that is mentioned twice. The body is number 0. */
    int lastMentioned;

    boolean repeatsStrings;

    /** The highest number of a type that was used. */
    int lastType = -1;

    /** Writing did something that a revision could not repeat. */
    boolean unrepeatable;

    WriteLog(int capacity) {
        values = new Object[capacity];
        offsets = new int[capacity];
        codecs = new TypeCodec[capacity];
        counts = new int[capacity];
    }

    @Override
    public void value(@Nullable Object value, int offset) {
        reserve(1);
        values[size] = value;
        offsets[size++] = offset;
    }

    @Override
    public void opened(TypeCodec codec, int type, int parts) {
        if (type < 0) {
            declarations.add(offsets[size - 1]);
        }
        lastType = Math.max(lastType, type);
        codecs[size - 1] = codec.hasIdentity() ? codec : null;
        counts[size - 1] = parts;
        unrepeatable |= !codec.hasIdentity() && (parts > 0 || !codec.is(TypeCodec.IMMUTABLE));
    }

    @Override
    public void repeatedObject(int number) {
        lastMentioned = Math.max(lastMentioned, number);
    }

    @Override
    public void repeatedString() {
        repeatsStrings = true;
    }

    @Override
    public void unrepeatable() {
        unrepeatable = true;
    }

    /** Adds a stretch of another log, whose bytes have moved by {@code shift}. */
    void append(WriteLog other, int from, int to, int shift) {
        reserve(to - from);
        System.arraycopy(other.values, from, values, size, to - from);
        System.arraycopy(other.codecs, from, codecs, size, to - from);
        System.arraycopy(other.counts, from, counts, size, to - from);
        for (int i = from; i < to; i++) {
            offsets[size++] = other.offsets[i] + shift;
        }
    }

    @Override
    public List<Object> objects() {
        return IntStream.range(0, size)
                .filter(at -> codecs[at] != null)
                .mapToObj(at -> Objects.requireNonNull(values[at]))
                .toList();
    }

    /** The place after this value and all its parts. */
    int after(int place) {
        int next = place;
        for (long due = 1; due > 0; next++) {
            due += counts[next] - 1;
        }
        return next;
    }

    /** Where the value's bytes go on after its type. */
    int headOf(int at, byte[] state) {
        int start = offsets[at];
        start += state[start] == Tag.HASHED ? 1 + Integer.BYTES : 0;
        if (state[start] >= Tag.FIRST_TYPE) {
            return start + 1;
        }
        In in = new In(state, start, state.length - start);
        if (in.count() == Tag.NEW_TYPE) {
            in.skip(in.count());
        }
        return in.position();
    }

    private void reserve(int more) {
        if (size + more > values.length) {
            int capacity = Math.max(size + more, 2 * values.length);
            values = Arrays.copyOf(values, capacity);
            offsets = Arrays.copyOf(offsets, capacity);
            codecs = Arrays.copyOf(codecs, capacity);
            counts = Arrays.copyOf(counts, capacity);
        }
    }
}
