package dev.weft.store;

import dev.weft.wire.Bytes;
import java.util.TreeMap;

/** All that the log stands for, and how far back in the log each part starts. */
final class Contents {
    final TreeMap<Integer, CopyState> copies = new TreeMap<>();
    final TreeMap<Integer, Image> staged = new TreeMap<>();
    byte[] meta = Bytes.NONE;

    /** The position of the record that holds {@link #meta}, if there is one. */
    long metaBase = Long.MAX_VALUE;

    /** The oldest position that a restart would need, or {@code end} if it needs none. */
    long floor(long end) {
        long floor = Math.min(end, metaBase);
        for (CopyState copy : copies.values()) {
            floor = Math.min(floor, copy.base);
        }
        for (Image image : staged.values()) {
            floor = Math.min(floor, image.base);
        }
        return floor;
    }

    /** No less than a snapshot of everything takes in the log. */
    long imageBytes() {
        long bytes = meta.length;
        for (CopyState copy : copies.values()) {
            bytes += copy.table.imageBytes() + copy.meta.length;
        }
        for (Image image : staged.values()) {
            bytes += image.table.imageBytes();
        }
        return bytes;
    }
}
