package dev.weft.values;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values that a {@link GraphWriter} has written, in order, and where their bytes start; see {@link Revision}. */
final class Tape implements Roster {
    @Nullable
    Object[] values;

    int[] offsets;

    /** Null for a value whose bytes cannot change: an immutable one, or a second mention of an object. */
    @Nullable
    Kind[] kinds;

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
    boolean spoilt;

    Tape(int capacity) {
        values = new Object[capacity];
        offsets = new int[capacity];
        kinds = new Kind[capacity];
        counts = new int[capacity];
    }

    void add(@Nullable Object value, int offset) {
        reserve(1);
        values[size] = value;
        offsets[size++] = offset;
    }

    /** The last value was written in full, as this type; a negative one is declared here. */
    void opened(Kind kind, int type, int parts) {
        if (type < 0) {
            declarations.add(offsets[size - 1]);
        }
        lastType = Math.max(lastType, type);
        kinds[size - 1] = kind.hasIdentity ? kind : null;
        counts[size - 1] = parts;
        spoilt |= !kind.hasIdentity && (parts > 0 || !kind.is(Kind.IMMUTABLE));
    }

    /** Adds a stretch of another tape, whose bytes have moved by {@code shift}. */
    void append(Tape other, int from, int to, int shift) {
        reserve(to - from);
        System.arraycopy(other.values, from, values, size, to - from);
        System.arraycopy(other.kinds, from, kinds, size, to - from);
        System.arraycopy(other.counts, from, counts, size, to - from);
        for (int i = from; i < to; i++) {
            offsets[size++] = other.offsets[i] + shift;
        }
    }

    @Override
    public List<Object> objects() {
        return IntStream.range(0, size)
                .filter(at -> kinds[at] != null)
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

    private void reserve(int more) {
        if (size + more > values.length) {
            int capacity = Math.max(size + more, 2 * values.length);
            values = Arrays.copyOf(values, capacity);
            offsets = Arrays.copyOf(offsets, capacity);
            kinds = Arrays.copyOf(kinds, capacity);
            counts = Arrays.copyOf(counts, capacity);
        }
    }
}
