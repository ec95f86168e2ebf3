package dev.weft.store.table;

import dev.weft.store.delta.Slice;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * Completes a peer's chunk from the copy that it is to replace. So a node that has been away is sent only the keys of the cold values that
 * it has, and goes on with its own files. One key and version have one value in every copy, since a stamp has one history.
 */
public final class KnownEntries {
    private KnownEntries() {}

    /** A chunk that needs no other copy. Null if the old one lacks one of the versions. */
    public static @Nullable Slice complete(Slice chunk, Table old) {
        In in = chunk.in();
        Out whole = new Out().varint(in.varint()).varint(in.varint());
        long to = in.varint();
        whole.varint(to).u8(in.u8());
        int length = in.count();
        if (in.count() > 0 || in.remaining() != length || to == 0) {
            return chunk; // a known entry comes only in a whole section
        }
        Out section = new Out(length);
        Cursor own = new Cursor();
        while (in.remaining() > 0) {
            int kind = in.u8();
            long version = in.i64();
            Slice key = Slice.read(in);
            if (kind == TableScan.VALUE) {
                Slice.read(in).write(begin(section, kind, version, key));
                continue;
            }
            int hash = Table.hash(key.array(), key.offset(), key.length());
            if (!own.seek(old, hash, key.array(), key.offset(), key.length()) || own.version() != version) {
                return null;
            }
            if (own.isCold()) {
                old.cold.write(own, begin(section, TableScan.COLD, version, key));
            } else {
                begin(section, TableScan.VALUE, version, key).varint(own.valueLength());
                own.keptPieces().forEach(piece -> section.raw(piece.array(), piece.offset(), piece.length()));
            }
        }
        return Slice.of(whole.varint(section.size()).varint(0).raw(section.array(), 0, section.size()));
    }

    private static Out begin(Out section, int kind, long version, Slice key) {
        key.write(section.u8(kind).i64(version));
        return section;
    }
}
