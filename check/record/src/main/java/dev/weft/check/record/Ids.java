package dev.weft.check.record;

import dev.weft.model.Ref;

/** Numbers for operations and their writes, unique across all the clients of a check, and never 0. */
public final class Ids {
    public static final int MAX_CLIENT = (1 << 20) - 1;
    public static final long DIGEST_FACTOR = 0x9E3779B97F4A7C15L;
    private static final int STEP_BITS = 4;
    private static final int INDEX_BITS = 31;

    private Ids() {}

    /** Client numbers start at 1. Each start of a client process has its own. */
    public static long operation(int client, int sequence) {
        return (long) client << INDEX_BITS | Math.multiplyExact(sequence, 1 << STEP_BITS);
    }

    public static long write(long operation, int step) {
        return operation | step;
    }

    /** An object whose key has no tag. The number gives its shard. */
    public static long object(Class<?> type, String key) {
        return object(type.getName(), key);
    }

    public static long object(String className, String key) {
        return Ref.of(className, key).hash();
    }

    public static int client(long id) {
        return (int) (id >>> INDEX_BITS);
    }

    /** Dense within one client. */
    public static int index(long id) {
        return (int) id & Integer.MAX_VALUE;
    }

    /** Folds one more write into the digest of a cell's history. */
    public static long digest(long digest, long write) {
        return digest * DIGEST_FACTOR + write;
    }

    public static String show(long id) {
        int step = index(id) & ((1 << STEP_BITS) - 1);
        return client(id) + "." + (index(id) >>> STEP_BITS) + (step == 0 ? "" : "/" + step);
    }
}
