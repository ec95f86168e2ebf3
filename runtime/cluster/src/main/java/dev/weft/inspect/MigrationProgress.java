package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far some nodes have got with saving the objects of earlier releases in today's format.
 *
 * @param shardsDone the shards that they serve in which every object has been tried
 * @param migrated the objects that they have saved anew since they joined the cluster
 * @param waiting the objects that they have found, and not tried yet
 * @param skipped the objects that they have tried, and left in their old format
 * @param skippedObjects some of those
 * @param refusal why a node may not open such objects with its application; empty if all may
 */
public record MigrationProgress(
        int shardsDone, long migrated, long waiting, long skipped, List<Skipped> skippedObjects, String refusal)
        implements Writable {
    public static final MigrationProgress NONE = new MigrationProgress(0, 0, 0, 0, List.of(), "");

    /** An object that stays in its old format. The reason says how to mend it. */
    public record Skipped(String object, String reason) implements Writable {
        @Override
        public void write(Out out) {
            out.string(object).string(reason);
        }
    }

    public static MigrationProgress read(In in) {
        return new MigrationProgress(
                in.count(),
                in.varint(),
                in.varint(),
                in.varint(),
                Encodings.list(in, from -> new Skipped(from.string(), from.string())),
                in.string());
    }

    @Override
    public void write(Out out) {
        out.varint(shardsDone).varint(migrated).varint(waiting).varint(skipped);
        Encodings.list(out, skippedObjects);
        out.string(refusal);
    }

    public MigrationProgress plus(MigrationProgress other) {
        return new MigrationProgress(
                shardsDone + other.shardsDone,
                migrated + other.migrated,
                waiting + other.waiting,
                skipped + other.skipped,
                Stream.concat(skippedObjects.stream(), other.skippedObjects.stream())
                        .toList(),
                refusal.isEmpty() ? other.refusal : refusal);
    }
}
