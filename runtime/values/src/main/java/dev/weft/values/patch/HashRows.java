package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The rows of a hash table that is listed bucket by bucket. A chunk is a range of buckets, so the rows end when the table grows. */
final class HashRows extends Rows {
    private static final int CHUNK_BUCKETS = 16;

    private final Object map;
    private final Buckets buckets;
    private final @Nullable Object[] table;
    private final CodecRegistry codecs;

    private HashRows(Shadow shadow, Object map, Buckets buckets, CodecRegistry codecs) {
        super(shadow);
        this.map = map;
        this.buckets = buckets;
        this.codecs = codecs;
        table = buckets.of(map);
    }

    static @Nullable HashRows maybeOf(Shadow shadow, CodecRegistry codecs) {
        Object map = Views.inside(shadow.value);
        Buckets buckets = shadow.value instanceof Properties ? null : Buckets.maybeOf(map);
        return buckets == null ? null : new HashRows(shadow, map, buckets, codecs);
    }

    @Override
    boolean hasFixedChunks() {
        return true;
    }

    @Override
    boolean cutAll() {
        for (int i = 0; i * CHUNK_BUCKETS < table.length; i++) {
            chunks.add(new Chunk(list(i, i + 1, 0, 0)));
        }
        return true;
    }

    @Override
    int size() {
        return Buckets.sizeOf(map);
    }

    @Override
    Listing list(int first, int end, int start, int counted) {
        List<@Nullable Object> parts = new ArrayList<>(stride * CHUNK_BUCKETS);
        for (int i = first * CHUNK_BUCKETS; i < Math.min(end * CHUNK_BUCKETS, table.length); i++) {
            for (Object node = Buckets.first(table[i]);
                    node != null;
                    node = buckets.next().get(node)) {
                parts.add(buckets.key().get(node));
                if (stride > 1) {
                    parts.add(buckets.value().get(node));
                }
            }
        }
        return new Listing(parts.toArray(), TypeCodec.NO_PARTS);
    }

    @Override
    boolean prepare() {
        return buckets.of(map) == table;
    }

    @Override
    boolean note(Change.Call call) {
        Object receiver = call.receiver();
        if (receiver instanceof Iterator) {
            return markNode(Views.lastNode(receiver));
        } else if (call.change() != Change.ENTRY) {
            return Keys.all(call, shadow.value, codecs, this::markKey);
        }
        // The entry of a concurrent map is a copy, and puts its key again.
        if (map instanceof ConcurrentHashMap && receiver instanceof Map.Entry<?, ?> entry) {
            return Keys.ask(codecs, () -> markKey(entry.getKey()));
        }
        return markNode(receiver);
    }

    private boolean markKey(@Nullable Object key) {
        mark(chunks.get(Buckets.indexOfKey(key, table) / CHUNK_BUCKETS));
        return true;
    }

    /** An iterator removes by its node's hash, but that of a concurrent map by its key's. */
    private boolean markNode(@Nullable Object node) {
        if (node == null || !buckets.hash().isOf(node)) {
            return false;
        }
        mark(chunks.get(buckets.indexOfNode(node, table) / CHUNK_BUCKETS));
        return !(map instanceof ConcurrentHashMap)
                || Keys.ask(codecs, () -> markKey(buckets.key().get(node)));
    }
}
