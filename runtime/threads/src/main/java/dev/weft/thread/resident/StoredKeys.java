package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.replication.DeletedKeys;
import dev.weft.thread.change.SubmissionKeys;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.timers.WakeUpKey;
import java.util.List;

/** Tells the runtime's own keys in a shard from those of objects. No Java class can have their names. */
public final class StoredKeys {
    /** Says how far the shard's states have been migrated. */
    public static final Ref FORMAT_MARK = Ref.of("weft.format-mark", "");

    /** The keys that speak of the shard itself, and so are in no backup. */
    public static final List<Ref> MARKS =
            List.of(FencingTokens.MARK, FORMAT_MARK, TransactionKeys.FLAG, SubmissionKeys.FLAG, DeletedKeys.MARK);

    private StoredKeys() {}

    public static boolean isObject(Ref key) {
        return !WakeUpKey.isOne(key) && !TransactionKeys.isOne(key) && !SubmissionKeys.isOne(key) && !isOfTheShard(key);
    }

    /** Whether it is one of the {@link #MARKS} or a {@link LifeMark}, or notes deletions. No backup has it. */
    public static boolean isOfTheShard(Ref key) {
        return MARKS.contains(key) || DeletedKeys.isBlock(key) || LifeMark.isOne(key);
    }
}
