package dev.weft.model;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The name of a shared object: its class, a zero byte, and its key, in UTF-8. The bytes are the object's key in the
 * store, and the hashes decide where it lives, so both are part of the stored format.
 */
public final class Ref implements Writable {
    public static final int MAX_KEY_BYTES = 4096;

    /** The class of the objects that remember the calls over HTTP. */
    public static final String CLAIM_TYPE = "dev.weft.claims.SharedClaim";

    private final byte[] bytes;
    private final long hash;

    /** The key is known to have no tag. Any thread may set this, and one that misses it only looks again. */
    private boolean untagged;

    /** The length of the class's name, or 0 until it is asked for. The same holds for it. */
    private int typeLength;

    public Ref(byte[] bytes) {
        this.bytes = bytes;
        this.hash = hash(bytes, 0, bytes.length);
    }

    /** The same ref as one in another process, which has given its {@link #hash} and whether it {@link #isKnownUntagged}. */
    public Ref(byte[] bytes, long hash, boolean untagged) {
        this.bytes = bytes;
        this.hash = hash;
        this.untagged = untagged;
    }

    /** False may only mean that nobody has asked for its shard. */
    public boolean isKnownUntagged() {
        return untagged;
    }

    /** The bytes that all refs of one class start with. */
    public static byte[] prefix(String type) {
        return (type + '\0').getBytes(StandardCharsets.UTF_8);
    }

    public static Ref of(String type, String key) {
        return of(prefix(type), key);
    }

    public static Ref of(byte[] prefix, String key) {
        byte[] text = key.getBytes(StandardCharsets.UTF_8);
        if (text.length > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a key takes at most " + MAX_KEY_BYTES + " bytes, not " + text.length);
        }
        // UTF-8 turns half a surrogate pair into '?', which would give two keys one object.
        if (Bytes.indexOf(text, '?', 0) >= 0 && !new String(text, StandardCharsets.UTF_8).equals(key)) {
            throw new IllegalArgumentException("a key must be valid Unicode, and this one has an unpaired surrogate");
        }
        byte[] bytes = new byte[prefix.length + text.length];
        System.arraycopy(prefix, 0, bytes, 0, prefix.length);
        System.arraycopy(text, 0, bytes, prefix.length, text.length);
        return new Ref(bytes);
    }

    public static Ref read(In in) {
        return new Ref(in.bytes());
    }

    @Override
    public void write(Out out) {
        out.bytes(bytes);
    }

    public String type() {
        return new String(bytes, 0, typeLength(), StandardCharsets.UTF_8);
    }

    /** In bytes. */
    public int typeLength() {
        int known = typeLength;
        if (known == 0) {
            known = Bytes.indexOf(bytes, 0, 0);
            typeLength = known;
        }
        return known;
    }

    public String key() {
        int from = typeLength() + 1;
        return new String(bytes, from, bytes.length - from, StandardCharsets.UTF_8);
    }

    public boolean startsWith(byte[] prefix) {
        return bytes.length >= prefix.length && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
    }

    /** Not a copy: callers must not change it. */
    public byte[] bytes() {
        return bytes;
    }

    /** The same in every process, and never 0. */
    public long hash() {
        return hash;
    }

    /** Keys with the same first non-empty {@code {tag}} share a shard, whatever their classes. */
    public int shard(int shards) {
        int open = untagged ? -1 : Bytes.indexOf(bytes, '{', 0);
        if (open < 0) {
            untagged = true;
            return shard(hash, shards);
        }
        int close = Bytes.indexOf(bytes, '}', open);
        return shard(close > open + 1 ? hash(bytes, open + 1, close) : hash, shards);
    }

    /** The shard of a tag, or of a ref that has none, from its hash. */
    public static int shard(long hash, int shards) {
        return (int) Math.unsignedMultiplyHigh(hash, shards);
    }

    /** The hash of a ref whose bytes are the given range. */
    public static long hash(byte[] bytes, int from, int to) {
        long hash = (long) to - from;
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            hash = mix(hash ^ Bytes.i64(bytes, at));
        }
        long tail = 0;
        if (to >= Long.BYTES) {
            tail = Long.reverseBytes(Bytes.i64(bytes, to - Long.BYTES)) & ~(-1L << ((to - at) * Byte.SIZE));
        } else {
            for (; at < to; at++) {
                tail = tail << 8 | (bytes[at] & 0xFF);
            }
        }
        return mix(mix(hash ^ tail)) | 1L << 31;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Ref ref && hash == ref.hash && Arrays.equals(bytes, ref.bytes));
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }

    @Override
    public String toString() {
        return type() + "[" + key() + "]";
    }
}
