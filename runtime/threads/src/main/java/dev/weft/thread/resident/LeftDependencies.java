package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.records.RecordSets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The dependencies of objects that are not in the heap. A key's last record has only those that a write has followed. A hold
 * that changes nothing makes no record, and yet the next holder must follow all that its thread had released.
 *
 * <p>Runs under the loop lock.
 */
final class LeftDependencies {
    /** What one object has left. */
    record Left(Ref ref, int shard, int term, RecordSet deps) {}

    private final RecordSets sets;

    /** Oldest first, which is about the order in which they are saved. */
    private final SequencedMap<Ref, Left> byKey = new LinkedHashMap<>();

    LeftDependencies(RecordSets sets) {
        this.sets = sets;
    }

    void keep(Ref ref, int shard, int term, RecordSet deps) {
        if (deps.isEmpty() || deps == sets.ofKey(shard, ref)) {
            return;
        }
        while (!byKey.isEmpty() && byKey.firstEntry().getValue().deps.isEmpty()) {
            byKey.pollFirstEntry();
        }
        byKey.put(ref, new Left(ref, shard, term, remove(ref).union(deps)));
    }

    /** All the dependencies of an object that is not in the heap. */
    RecordSet of(Ref ref, int shard) {
        Left left = byKey.isEmpty() ? null : byKey.get(ref);
        return left == null ? sets.ofKey(shard, ref) : left.deps.union(sets.ofKey(shard, ref));
    }

    /** All the dependencies of an object that is coming into the heap. */
    RecordSet take(Ref ref, int shard) {
        return remove(ref).union(sets.ofKey(shard, ref));
    }

    private RecordSet remove(Ref ref) {
        Left left = byKey.remove(ref);
        return left == null ? RecordSet.NONE : left.deps;
    }

    /** Gives up those of the shard's that are still open. */
    List<Left> takeAll(int shard) {
        List<Left> ofShard =
                byKey.values().stream().filter(left -> left.shard == shard).toList();
        ofShard.forEach(left -> byKey.remove(left.ref));
        return ofShard.stream().filter(left -> !sets.isSaved(left.deps)).toList();
    }
}
