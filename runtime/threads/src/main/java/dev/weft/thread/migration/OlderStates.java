package dev.weft.thread.migration;

import dev.weft.model.Ref;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.thread.state.ResidentObject;
import dev.weft.wire.Bytes;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds, reads and replaces the older states in the shards that this node serves. It works on the store alone, and takes no
 * monitor. Guarded by the loop lock.
 */
public final class OlderStates {
    private final LocalMember local;
    private final ResidentObjects residents;
    private final ShardWriter writer;
    private final int format;

    public OlderStates(LocalMember local, ResidentObjects residents, ShardWriter writer, int format) {
        this.local = local;
        this.residents = residents;
        this.writer = writer;
        this.format = format;
    }

    FormatMark mark(int shard) {
        return FormatMark.read(local.shards().read(shard, StoredKeys.FORMAT_MARK), format);
    }

    void setMark(int shard, FormatMark mark) {
        if (mark.stage() == FormatMark.Stage.UNKNOWN) {
            writer.put(shard, StoredKeys.FORMAT_MARK, mark.stored(format));
        } else {
            writer.writePrivately(shard, StoredKeys.FORMAT_MARK, mark.stored(format));
        }
        local.shards().hurry(shard);
    }

    boolean isSaved(int shard, long stamp) {
        return local.serves(shard) && local.shards().saved(shard) >= stamp;
    }

    boolean mayWrite(int shard) {
        return local.serves(shard)
                && local.membership.leased()
                && writer.takesWrites(shard)
                && !local.view().restoration().isUnderWay();
    }

    /** Those in one of that many shares of the shard. */
    List<Ref> find(int shard, int part, int parts) {
        return local.shards().refs(shard, Bytes.NONE, part, parts).stream()
                .filter(ref -> has(shard, ref))
                .toList();
    }

    boolean has(int shard, Ref ref) {
        try {
            int first = local.shards().firstByte(shard, ref);
            return first >= 0 && first < format && StoredKeys.isObject(ref);
        } catch (UncheckedIOException _) {
            return false; // only a state that this release has changed in part needs the disk for that
        }
    }

    /** Null if the object has none. */
    byte @Nullable [] read(int shard, Ref ref) {
        return has(shard, ref)
                ? StoredValue.state(Objects.requireNonNull(local.shards().view(shard, ref)))
                : null;
    }

    /**
     * Returns false, and writes nothing, if the object has been written or deleted since that state was read. Both states hold
     * the same values, so a body in the heap goes on from the older. Its next write must then be whole, as those of an object on
     * loan always are.
     */
    boolean replace(int shard, Ref ref, byte[] older, byte[] upgraded) {
        if (!mayWrite(shard) || !Arrays.equals(read(shard, ref), older)) {
            return false;
        }
        RecordSet written = writer.writeNow(shard, ref, StoredValue.of(upgraded), RecordSet.NONE);
        ResidentObject resident = residents.get(shard, ref);
        if (resident != null) {
            resident.storedFormReplaced(written);
        }
        return true;
    }
}
