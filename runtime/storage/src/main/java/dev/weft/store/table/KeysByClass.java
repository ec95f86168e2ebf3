package dev.weft.store.table;

import dev.weft.model.Ref;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * The hashes of a table's keys by their class, so that listing a class costs nothing for the others. It changes only when a key is made or deleted.
 * It is derived, and so no part of any format.
 *
 * <p>A class is known by the hash of its name alone. Two that collide share their list, and a reader compares the keys anyway.
 */
final class KeysByClass {
    /** About what it takes for the keys of one {@link Bucket}. */
    static final int BYTES_FOR_A_BUCKET = 1400;

    private static final int MOST_IN_A_MEAN_BIN = 256;

    private final Long2ObjectOpenHashMap<Hashes> classes = new Long2ObjectOpenHashMap<>(0);

    /** Whether all keys with that prefix are of one class. */
    static boolean namesAClass(byte[] prefix) {
        return classOf(prefix, 0, prefix.length) != 0;
    }

    /** It is 0 for a key that names none. */
    private static long classOf(byte[] key, int at, int length) {
        for (int end = at; end < at + length; end++) {
            if (key[end] == 0) {
                return Ref.hash(key, at, end);
            }
        }
        return 0;
    }

    void add(int hash, byte[] key, int at, int length) {
        classes.computeIfAbsent(classOf(key, at, length), _ -> new Hashes()).add(hash);
    }

    void remove(int hash, byte[] key, int at, int length) {
        long name = classOf(key, at, length);
        Hashes hashes = classes.get(name);
        hashes.remove(hash);
        if (hashes.count == 0) {
            classes.remove(name);
        }
    }

    /** No fewer than the keys of the prefix's class. */
    long count(byte[] prefix) {
        Hashes hashes = classes.get(classOf(prefix, 0, prefix.length));
        return hashes == null ? 0 : hashes.count;
    }

    /** The hashes of the prefix's class in that range, ascending as unsigned numbers. One that several keys have is repeated. */
    IntArrayList between(byte[] prefix, long from, long to) {
        Hashes hashes = classes.get(classOf(prefix, 0, prefix.length));
        return hashes == null || from >= to ? new IntArrayList() : hashes.between(from, to);
    }

    void clear() {
        classes.clear();
    }

    /** The top bits of a hash pick a bin. That holds its count, and then its hashes in no order. */
    private static final class Hashes {
        long count;
        private int[][] bins = {new int[2]};

        private int binOf(long unsignedHash) {
            return (int) ((unsignedHash * bins.length) >>> Integer.SIZE);
        }

        void add(int hash) {
            if (++count > (long) MOST_IN_A_MEAN_BIN * bins.length) {
                split();
            }
            append(hash);
        }

        private void append(int hash) {
            int index = binOf(Integer.toUnsignedLong(hash));
            int[] bin = bins[index];
            if (bin[0] + 1 == bin.length) {
                bin = Arrays.copyOf(bin, bin.length + bin.length / 4 + 4);
                bins[index] = bin;
            }
            bin[++bin[0]] = hash;
        }

        private void split() {
            int[][] old = bins;
            bins = new int[2 * old.length][];
            for (int index = 0; index < old.length; index++) {
                bins[2 * index] = new int[old[index][0] / 2 + 2];
                bins[2 * index + 1] = new int[old[index][0] / 2 + 2];
                for (int at = old[index][0]; at > 0; at--) {
                    append(old[index][at]);
                }
            }
        }

        void remove(int hash) {
            int index = binOf(Integer.toUnsignedLong(hash));
            int[] bin = bins[index];
            int at = bin[0];
            while (bin[at] != hash) {
                at--;
            }
            bin[at] = bin[bin[0]--];
            count--;
            if (bin.length > 4 * (bin[0] + 4)) {
                bins[index] = Arrays.copyOf(bin, bin.length / 2);
            }
        }

        IntArrayList between(long from, long to) {
            IntArrayList found = new IntArrayList();
            for (int index = binOf(from); index <= binOf(to - 1); index++) {
                int first = found.size();
                int[] bin = bins[index];
                for (int at = bin[0]; at > 0; at--) {
                    long hash = Integer.toUnsignedLong(bin[at]);
                    if (hash >= from && hash < to) {
                        found.add(bin[at]);
                    }
                }
                IntArrays.quickSort(found.elements(), first, found.size(), Integer::compareUnsigned);
            }
            return found;
        }
    }
}
