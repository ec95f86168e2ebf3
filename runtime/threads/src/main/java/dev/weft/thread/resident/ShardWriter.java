package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import dev.weft.store.delta.Edits;
import dev.weft.store.delta.Patch;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one way in which a value changes in a shard that this node serves. Values are in their {@linkplain StoredValue stored form},
 * and null deletes one.
 *
 * <p>A write first logs the open records that it has followed, and then its own. A log survives as a prefix, so no write outlives
 * one that it followed. Each write returns the key's new set, which whoever relies on it must take on.
 */
public final class ShardWriter {
    private final LocalMember local;
    private final BackupExports exports;
    private final RecordSets sets;
    private final Consumer<Ref> onWrite;

    private final Edits edits = new Edits();
    private int stateFormat;
    private ObjIntConsumer<Ref> beforeOlderState = (_, _) -> {};

    /** @param onWrite is given the key of each record */
    public ShardWriter(LocalMember local, BackupExports exports, RecordSets sets, Consumer<Ref> onWrite) {
        this.local = local;
        this.exports = exports;
        this.sets = sets;
        this.onWrite = onWrite;
    }

    /** The watcher is given the object and its shard, before a state of a format below that one is written. */
    public void watchOlderStates(int format, ObjIntConsumer<Ref> watcher) {
        stateFormat = format;
        beforeOlderState = watcher;
    }

    /** Whether the shard is served here, and writers need not wait. */
    public boolean takesWrites(int shard) {
        Shards shards = local.shards();
        return shards.serves(shard) && !shards.congested(shard) && !exports.holdsWrites();
    }

    /** Returns null, and writes nothing, if the followed set is too large to log. That set must then be saved first. */
    public @Nullable RecordSet write(int shard, Ref ref, byte @Nullable [] value, RecordSet followed) {
        return write(shard, ref, value, followed, RecordSets.LARGE_BOUND);
    }

    /** As {@link #write}, for a writer that cannot wait. It logs the followed set whatever its size. */
    public RecordSet writeNow(int shard, Ref ref, byte @Nullable [] value, RecordSet followed) {
        return Objects.requireNonNull(write(shard, ref, value, followed, Integer.MAX_VALUE));
    }

    private @Nullable RecordSet write(int shard, Ref ref, byte @Nullable [] value, RecordSet followed, int bound) {
        RecordSet all = followed.union(noteFormat(shard, ref, value));
        if (!sets.follow(shard, all, bound)) {
            return null;
        }
        exports.beforeWrite(shard, ref);
        byte[] record = local.shards().write(shard, ref, value, sets.lastOf(shard, ref), local.membership.round());
        return wrote(ref, record, value, all);
    }

    /** As {@link #write}, from one state to the next. The key must hold the first, unless that is null. */
    public @Nullable RecordSet change(int shard, Ref ref, byte @Nullable [] before, byte[] state, RecordSet followed) {
        if (before == null || !edits.between(before, state)) {
            return write(shard, ref, StoredValue.of(state), followed);
        }
        if (!sets.follow(shard, followed, RecordSets.LARGE_BOUND)) {
            return null;
        }
        exports.beforeWrite(shard, ref);
        return wrote(ref, local.shards().edit(shard, ref, edits, local.membership.round()), null, followed);
    }

    /** As {@link #write}, by a {@link Patch} of the value that the key holds. */
    public @Nullable RecordSet patch(int shard, Ref ref, byte[] patch, RecordSet followed) {
        if (!sets.follow(shard, followed, RecordSets.LARGE_BOUND)) {
            return null;
        }
        exports.beforeWrite(shard, ref);
        return wrote(ref, local.shards().patch(shard, ref, patch, local.membership.round()), null, followed);
    }

    /** Writes a key that also has private writes. The record is whole, since a rescue may bring it back without those. */
    public void put(int shard, Ref ref, byte[] value) {
        exports.beforeWrite(shard, ref);
        byte[] record = local.shards().put(shard, ref, value, sets.lastOf(shard, ref), local.membership.round());
        var _ = wrote(ref, record, value, RecordSet.NONE);
    }

    /** Makes no record that could be rescued, so it survives only in its own log. No thread may rely on it until that has saved it. */
    public void writePrivately(int shard, Ref ref, byte[] value) {
        var _ = noteFormat(shard, ref, value); // the mark is before it in the same log
        exports.beforeWrite(shard, ref);
        local.shards().writePrivately(shard, ref, value);
    }

    private RecordSet wrote(Ref ref, byte[] record, byte @Nullable [] value, RecordSet followed) {
        onWrite.accept(ref);
        return sets.wrote(ref, record, value, followed);
    }

    /** Returns what the write must follow. An older state must not survive under a mark which says that there are none. */
    private RecordSet noteFormat(int shard, Ref ref, byte @Nullable [] value) {
        if (value == null || (value[0] & 0xFF) >= stateFormat || !StoredKeys.isObject(ref)) {
            return RecordSet.NONE;
        }
        beforeOlderState.accept(ref, shard);
        return sets.ofKey(shard, StoredKeys.FORMAT_MARK);
    }
}
