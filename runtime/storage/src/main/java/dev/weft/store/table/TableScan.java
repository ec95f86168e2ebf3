package dev.weft.store.table;

import dev.weft.model.Ref;
import dev.weft.store.delta.Rope;
import dev.weft.store.delta.Slice;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a changing table in hash order, for an {@link TableBuilder}.
 *
 * <p>A <em>section</em> is the entries of a range of hashes, as they were at one moment. It goes out in one chunk, or
 * in several if it has large values, whose pieces never change. A chunk is the source's stamp, the section's
 * range, bucket depth and length, the offset in it, and the bytes from there.
 *
 * <p>The first section is the {@linkplain GuestBlocks#image image of the guests}, if they have one. Its range is empty.
 *
 * <p>A snapshot has each cold entry's stub. Another node gets its value, unless it probably has that already.
 */
public final class TableScan {
    /** The kind of an entry in a section that has a value. It is followed by its version, and its key and value after their lengths. */
    static final int VALUE = 0;

    /** The kind of a cold entry in a snapshot. After the key comes what {@link ColdPart#write} gives. */
    static final int COLD = 2;

    /** The kind of an entry that the receiver is to {@linkplain KnownEntries take from its old copy}. Nothing follows the key. */
    static final int KNOWN = 3;

    /** The values of such entries count towards a section's size by this part, since the receiver may have to copy them. */
    private static final int KNOWN_ONE_IN = 32;

    /** The most that a small entry takes in a section, besides its key and value. */
    static final int ENTRY_OVERHEAD = 1 + Long.BYTES + 2 + 2;

    private final Table table;
    private final LongSupplier stamp;
    private final @Nullable Peer peer;

    /** What is left of the present section. */
    private final ArrayDeque<Slice> parts = new ArrayDeque<>();

    private final Out buffer = new Out();

    /** The end of the section that is being taken. */
    private Out small = buffer;

    private final Cursor entry = new Cursor();
    private final CellFetch ahead = new CellFetch();

    private long from;
    private long to;
    private int depth;
    private int length;
    private int sent;
    private boolean started;

    /** The section has a known entry, and so goes out in one chunk. */
    private boolean isIndivisible;

    /**
     * A receiver on another node.
     *
     * @param knownUpTo it probably has each entry whose version is no higher
     * @param isAtHand whether a cold value can be read now. A section ends before one that cannot, unless it begins with that
     * @param values gives a cold key's present value
     */
    public record Peer(long knownUpTo, Predicate<ColdEntry> isAtHand, Function<Ref, byte[]> values) {}

    /** For a snapshot. */
    public TableScan(Table table, LongSupplier stamp) {
        this(table, stamp, null);
    }

    public TableScan(Table table, LongSupplier stamp, @Nullable Peer peer) {
        this.table = table;
        this.stamp = stamp;
        this.peer = peer;
    }

    /** Empty if a chunk can be taken now. Otherwise, the cold values that are missing for one of that size. */
    public List<ColdEntry> missingFor(int maxBytes) {
        List<ColdEntry> missing = new ArrayList<>();
        if (sent == length && table.cold.count() > 0) {
            IntConsumer lister = kind -> {
                if (isMissing(kind)) {
                    missing.add(entry.cold());
                }
            };
            var _ = visitSection(0, false, lister);
            if (!missing.isEmpty()) {
                missing.clear();
                var _ = visitSection(maxBytes, false, lister);
            }
        }
        return missing;
    }

    private boolean isMissing(int kind) {
        return kind == VALUE
                && entry.isCold()
                && !Objects.requireNonNull(peer).isAtHand.test(entry.cold());
    }

    /** Writes the next chunk, of about that size at most. False if it was the last. */
    public boolean next(Out chunk, int maxBytes) {
        if (!started) {
            started = true;
            table.guests.image().forEach(this::add);
        }
        if (sent == length) {
            takeSection(maxBytes);
        }
        chunk.varint(stamp.getAsLong())
                .varint(from)
                .varint(to)
                .u8(depth)
                .varint(length)
                .varint(sent);
        for (int room = isIndivisible ? length : Math.max(1, maxBytes); room > 0 && !parts.isEmpty(); ) {
            Slice part = parts.removeFirst();
            int taken = Math.min(room, part.length());
            chunk.raw(part.array(), part.offset(), taken);
            if (taken < part.length()) {
                parts.addFirst(new Slice(part.array(), part.offset() + taken, part.length() - taken));
            }
            room -= taken;
            sent += taken;
        }
        return sent < length || to < Table.HASHES;
    }

    private void takeSection(int maxBytes) {
        length = 0;
        sent = 0;
        isIndivisible = false;
        small = buffer;
        small.truncate(0);
        long end = visitSection(maxBytes, true, this::take);
        add(Slice.of(small));
        from = to;
        to = end;
        depth = table.bucket((int) from).depth;
    }

    /** Puts the cursor at each entry of the next section, and gives the visitor its kind. Returns the hash at which the section ends. */
    private long visitSection(int maxBytes, boolean endsAtMissing, IntConsumer visitor) {
        if (to == Table.HASHES) {
            throw new IllegalStateException("the scan has ended");
        }
        Bucket bucket = table.bucket((int) to);
        long[] entries = bucket.inHashOrder();
        int next = 0;
        while (next < entries.length && entries[next] >>> 32 < to) {
            next++;
        }
        long bytes = 0;
        for (int first = next; next < entries.length; next++) {
            if ((next - first) % CellFetch.MOST == 0) {
                touch(entries, next);
            }
            entry.at(table, (int) entries[next]);
            int kind = entry.isCold() ? kindOfCold() : VALUE;
            bytes += ENTRY_OVERHEAD + entry.keyLength();
            bytes +=
                    kind == VALUE ? entry.length() : kind == KNOWN ? entry.length() / KNOWN_ONE_IN : Stub.COUNTED_BYTES;
            if ((bytes > maxBytes || (endsAtMissing && isMissing(kind)))
                    && next > first
                    && !hasSameHash(entries, next, next - 1)) {
                return entries[next] >>> 32;
            }
            visitor.accept(kind);
        }
        return (to | ((Table.HASHES >> bucket.depth) - 1)) + 1;
    }

    /** Copies that are not in step may have different values of {@link Table#OLD_VERSION}. */
    private int kindOfCold() {
        if (peer == null) {
            return COLD;
        }
        long version = entry.version();
        return version > Table.OLD_VERSION && version <= peer.knownUpTo ? KNOWN : VALUE;
    }

    private static boolean hasSameHash(long[] entries, int one, int other) {
        return entries[one] >>> 32 == entries[other] >>> 32;
    }

    /** Lets the cache misses of the next entries overlap. */
    private void touch(long[] entries, int next) {
        for (int i = next; i < Math.min(entries.length, next + CellFetch.MOST); i++) {
            table.cells.expect((int) entries[i], ahead);
        }
        ahead.fetch();
    }

    /** Adds the cursor's entry to the section. A large value is not copied. */
    private void take(int kind) {
        entry.appendKey(small.u8(kind).i64(entry.version()).varint(entry.keyLength()));
        Rope large = entry.large();
        if (kind == KNOWN) {
            isIndivisible = true;
        } else if (kind == COLD) {
            table.cold.write(entry, small);
        } else if (entry.isCold()) {
            byte[] value = Objects.requireNonNull(peer).values.apply(new Ref(entry.copyOfKey()));
            addApart(value.length, List.of(Slice.of(value)));
        } else if (large != null) {
            addApart(large.length(), large.pieces());
        } else {
            entry.appendValue(small.varint(entry.valueLength()));
        }
    }

    private void addApart(int valueLength, List<Slice> pieces) {
        add(Slice.of(small.varint(valueLength)));
        pieces.forEach(this::add);
        small = new Out();
    }

    private void add(Slice part) {
        if (part.length() > 0) {
            parts.add(part);
            length = Math.addExact(length, part.length());
        }
    }
}
