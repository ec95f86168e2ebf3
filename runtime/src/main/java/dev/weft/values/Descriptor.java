package dev.weft.values;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A type as some bytes described it, and the kind that reads it with today's classes. */
final class Descriptor {
    final Kind unread;
    private final byte[] bytes;
    private volatile @Nullable Kind kind;

    private Descriptor(byte[] bytes) {
        this.bytes = bytes;
        this.unread = new Unread.Verbatim(this, Layout.parse(bytes));
    }

    Kind kind(Kinds kinds) {
        Kind known = kind;
        if (known == null) {
            known = kinds.forLayout(unread.layout);
            kind = known;
        }
        return known;
    }

    @Nullable
    Kind maybeKind(Kinds kinds) {
        try {
            return kind(kinds);
        } catch (Unfit e) {
            return null;
        }
    }

    /** Finds descriptors by their bytes, so that each is parsed once. */
    static final class Cache {
        private static final int MAX_SIZE = 1 << 14;
        private static final int RECENT_BITS = 10;

        private final Map<ByteBuffer, Descriptor> all = new ConcurrentHashMap<>();

        /** Raced on purpose: what a hit is checked against is final. */
        private final @Nullable Descriptor[] recent = new Descriptor[1 << RECENT_BITS];

        Descriptor find(byte[] bytes, int from, int length) {
            int place = place(bytes, from, length);
            Descriptor found = recent[place];
            if (found == null || !Arrays.equals(found.bytes, 0, found.bytes.length, bytes, from, from + length)) {
                if (all.size() > MAX_SIZE) {
                    all.clear();
                }
                byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
                // computeIfAbsent may lock even for a hit, and each thread that blocks there waits a whole turn to go
                // on.
                ByteBuffer key = ByteBuffer.wrap(copy);
                found = all.get(key);
                if (found == null) {
                    Descriptor parsed = new Descriptor(copy);
                    found = Objects.requireNonNullElse(all.putIfAbsent(key, parsed), parsed);
                }
                recent[place] = found;
            }
            return found;
        }

        /** Samples the end of the name and the end of the fields, which is where types differ. */
        private static int place(byte[] bytes, int from, int length) {
            if (length < 2) {
                return 0;
            }
            int nameEnd = from + Math.min(length - 1, 1 + (bytes[from + 1] & 0x7F));
            int sample = bytes[nameEnd] << 24 ^ bytes[nameEnd - 1] << 16 ^ bytes[from + length - 1] << 8 ^ length;
            return (sample * 0x9E3779B9) >>> (32 - RECENT_BITS);
        }
    }
}
