package dev.weft.thread.call;

import dev.weft.membership.Restoration;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.replication.DeletedKeys;
import dev.weft.replication.Shards;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.Growth;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.thread.transaction.Decisions;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import java.nio.charset.StandardCharsets;

/** The operations that take a backup and restore one. */
public final class BackupOps {
    public static final Op IS_EMPTY = Op.forRestore(12);

    // BackupExports explains these three.
    public static final Op CUT = Op.onShard(13);
    public static final Op RESUME = Op.onShard(14);
    public static final Op EXPORT = Op.onShard(15);

    public static final Op IMPORT = Op.forRestore(16);

    /** Whether the shard's primary has a shared class for the objects that are stored under the name in the payload. */
    public static final Op HAS_CLASS = Op.forRestore(19);

    private final LocalMember local;
    private final Application app;
    private final BackupExports exports;
    private final ShardWriter writer;
    private final FencingTokens tokens;
    private final WakeUpOps wakeUps;
    private final Decisions decisions;

    public BackupOps(
            LocalMember local,
            Application app,
            BackupExports exports,
            ShardWriter writer,
            FencingTokens tokens,
            WakeUpOps wakeUps,
            Decisions decisions) {
        this.decisions = decisions;
        this.local = local;
        this.app = app;
        this.exports = exports;
        this.writer = writer;
        this.tokens = tokens;
        this.wakeUps = wakeUps;
    }

    public void register(Operations operations) {
        operations.onShard(IS_EMPTY, (route, _) -> Reply.of(isEmpty(route.shard)));
        operations.onShard(CUT, (route, _) -> exports.cut(route.segment.id.origin()));
        operations.onShard(RESUME, (route, _) -> exports.resume(route.segment.id.origin()));
        operations.onColdShard(EXPORT, route -> exports.page(route.segment, route.shard));
        operations.onWholeShard(
                IMPORT,
                (route, page) ->
                        writer.takesWrites(route.shard) ? add(route.shard, new In(page)) : Operations.ELSEWHERE);
        operations.on(HAS_CLASS, (_, name) -> Reply.of(hasClass(name)));
    }

    /** This may load the class, so it runs without the lock. */
    private boolean hasClass(byte[] name) {
        return app.lifecycle().hasClass(new String(name, StandardCharsets.UTF_8));
    }

    /** The shard's marks are no objects, nor are the wake-ups and the notes of deleted ones. */
    private boolean isEmpty(int shard) {
        Shards shards = local.shards();
        long marks = StoredKeys.MARKS.stream()
                .filter(mark -> shards.read(shard, mark) != null)
                .count();
        int wakeUps = shards.read(shard, WakeUpKey.FLAG) == null
                ? 0
                : shards.refs(shard, WakeUpKey.FLAG.bytes()).size();
        int deletions = shards.read(shard, DeletedKeys.MARK) == null
                ? 0
                : shards.refs(shard, DeletedKeys.prefix()).size();
        return shards.size(shard) == marks + wakeUps + deletions;
    }

    /**
     * Only the restore's latest command may add a page. The cluster was empty when the restore began, and nothing else has
     * written since. So what is there already is of the same backup, and a page can be sent again.
     */
    private Reply add(int shard, In page) {
        long step = page.varint();
        long latest = local.view().restoration().step();
        if (step != latest) {
            return step > latest ? Operations.ELSEWHERE : Reply.of(Reply.Kind.REFUSED, Restoration.OVERTAKEN);
        }
        Growth.requireRoomToRestore(local, shard, page.remaining());
        for (SavedState added : SavedState.readAll(page.bytes())) {
            Ref ref = added.ref();
            if (WakeUpKey.isOne(ref)) {
                var _ = wakeUps.keep(shard, ref);
            } else if (ref.equals(FencingTokens.MARK)) {
                tokens.restore(shard, added);
            } else if (local.shards().length(shard, ref) == 0) {
                if (TransactionKeys.isId(ref)) {
                    var _ = decisions.raiseFlag(shard); // it is before the ID in the same log
                }
                writer.writePrivately(shard, ref, StoredValue.of(added.state()));
            }
        }
        return Reply.DONE;
    }
}
