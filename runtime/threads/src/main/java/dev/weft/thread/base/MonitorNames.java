package dev.weft.thread.base;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Names monitors in call chains, by SipHash-1-3 of the ref under a key that the whole cluster has. Two monitors with
 * one name would pass for a re-entry, and {@link Ref#hash} would let a user choose two keys with the same hash.
 */
public final class MonitorNames {
    private static final int FINAL_ROUNDS = 3;

    private final long key0;
    private final long key1;

    public MonitorNames(byte[] clusterSecret) {
        try {
            In key = new In(MessageDigest.getInstance("SHA-256").digest(clusterSecret));
            key0 = key.i64();
            key1 = key.i64();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Stands for any of the application's own locks in the object. It is even, and so no monitor's name. */
    public long ofPrivateLocks(Ref ref) {
        return of(ref) ^ 1;
    }

    /** Odd, and so never 0. */
    public long of(Ref ref) {
        byte[] bytes = ref.bytes();
        long v0 = key0 ^ 0x736f6d6570736575L;
        long v1 = key1 ^ 0x646f72616e646f6dL;
        long v2 = key0 ^ 0x6c7967656e657261L;
        long v3 = key1 ^ 0x7465646279746573L;
        int words = bytes.length / Long.BYTES;
        for (int round = 0; round <= words + FINAL_ROUNDS; round++) {
            long word = round < words ? Bytes.i64(bytes, round * Long.BYTES) : round == words ? lastWord(bytes) : 0;
            v2 ^= round == words + 1 ? 0xff : 0;
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return (v0 ^ v1 ^ v2 ^ v3) | 1;
    }

    private static long lastWord(byte[] bytes) {
        long word = (long) bytes.length << 56;
        int left = bytes.length % Long.BYTES;
        if (bytes.length >= Long.BYTES) {
            return word
                    | (left == 0 ? 0 : Bytes.i64(bytes, bytes.length - Long.BYTES) >>> (Long.SIZE - left * Byte.SIZE));
        }
        for (int at = 0; at < left; at++) {
            word |= (bytes[at] & 0xFFL) << (at * Byte.SIZE);
        }
        return word;
    }
}
