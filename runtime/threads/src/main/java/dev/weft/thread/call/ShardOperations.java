package dev.weft.thread.call;

import dev.weft.membership.Restoration;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.replication.Shards;
import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.History;
import dev.weft.thread.message.Deps;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.resident.BackupExports;
import dev.weft.thread.resident.FencingTokens;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.resident.ShardWriter;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Runs each {@link Op} that is for a whole shard, on its primary. */
public final class ShardOperations {
    private static final Reply ELSEWHERE = Reply.of(Reply.Kind.MOVED, 0);

    private final LocalMember local;
    private final Application app;
    private final ResidentObjects residents;
    private final BackupExports exports;
    private final ShardWriter writer;
    private final FencingTokens tokens;
    private final ObjIntConsumer<Ref> onWakeUp;

    public ShardOperations(
            LocalMember local,
            Application app,
            ResidentObjects residents,
            BackupExports exports,
            ShardWriter writer,
            FencingTokens tokens,
            ObjIntConsumer<Ref> onWakeUp) {
        this.local = local;
        this.app = app;
        this.residents = residents;
        this.exports = exports;
        this.writer = writer;
        this.tokens = tokens;
        this.onWakeUp = onWakeUp;
    }

    Reply run(ThreadSegment segment, Op op, Route route, byte[] payload) {
        if (op == Op.HAS_CLASS) {
            return Reply.of(app.lifecycle()
                    .hasClass(new String(payload, StandardCharsets.UTF_8))); // may load it, so without the lock
        }
        int shard = route.shard;
        try (var _ = local.loop.lock()) {
            if (!local.serves(shard) || !local.membership.leased()) {
                return ELSEWHERE;
            }
            return switch (op) {
                case LIST -> list(segment, shard, route.ref.type(), new In(payload));
                case IS_EMPTY -> Reply.of(isEmpty(shard));
                case CUT -> exports.cut(segment.id.origin());
                case RESUME -> exports.resume(segment.id.origin());
                case EXPORT -> exports.page(segment, shard);
                case IMPORT -> writer.takesWrites(shard) ? add(segment, shard, new In(payload)) : ELSEWHERE;
                case KEEP_WAKE_UPS, DROP_WAKE_UPS ->
                    writer.takesWrites(shard) ? changeWakeUps(segment, shard, op, payload) : ELSEWHERE;
                default -> throw new IllegalArgumentException(op + " is for one object");
            };
        }
    }

    /** The shard's marks are no objects, nor are the wake-ups of deleted ones. */
    private boolean isEmpty(int shard) {
        Shards shards = local.shards();
        long marks = StoredKeys.MARKS.stream()
                .filter(mark -> shards.read(shard, mark) != null)
                .count();
        int wakeUps = shards.read(shard, WakeUpKey.FLAG) == null
                ? 0
                : shards.refs(shard, WakeUpKey.FLAG.bytes()).size();
        return shards.size(shard) == marks + wakeUps;
    }

    /** The request is empty, or names one of some equal shares of the shard. */
    private Reply list(ThreadSegment segment, int shard, String type, In share) {
        List<Ref> refs = share.remaining() == 0
                ? local.shards().refs(shard, Ref.prefix(type))
                : local.shards().refs(shard, Ref.prefix(type), share.count(), share.count());
        Out out = new Out();
        for (Ref ref : refs) {
            ResidentObject resident = residents.get(shard, ref);
            if (resident == null || resident.holder() != segment || resident.exists()) {
                ref.write(out);
            }
        }
        dependOnAll(segment, shard);
        return Reply.done(out.toBytes());
    }

    /**
     * Only the restore's latest command may add a page. The cluster was empty when the restore began, and nothing else has
     * written since. So what is there already is of the same backup, and a page can be sent again.
     */
    private Reply add(ThreadSegment segment, int shard, In page) {
        long step = page.varint();
        long latest = local.view().restoration().step();
        if (step != latest) {
            return step > latest ? ELSEWHERE : Reply.of(Reply.Kind.REFUSED, Restoration.OVERTAKEN);
        }
        for (SavedState added : SavedState.readAll(page.bytes())) {
            Ref ref = added.ref();
            if (WakeUpKey.isOne(ref)) {
                keepWakeUp(shard, ref);
            } else if (ref.equals(FencingTokens.MARK)) {
                tokens.restore(shard, added);
            } else if (local.shards().read(shard, ref) == null) {
                writer.write(shard, ref, History.of(added.state()).encode());
            }
        }
        dependOnAll(segment, shard);
        return Reply.DONE;
    }

    /** Either may be asked again. */
    private Reply changeWakeUps(ThreadSegment segment, int shard, Op op, byte[] keys) {
        for (In in = new In(keys); in.remaining() > 0; ) {
            Ref key = Ref.read(in);
            if (op == Op.DROP_WAKE_UPS) {
                if (local.shards().read(shard, key) != null) {
                    writer.write(shard, key, null);
                }
            } else {
                keepWakeUp(shard, key);
            }
        }
        dependOnAll(segment, shard);
        return Reply.DONE;
    }

    private void keepWakeUp(int shard, Ref key) {
        addKey(shard, WakeUpKey.FLAG);
        if (addKey(shard, key)) {
            onWakeUp.accept(key, shard);
        }
    }

    private boolean addKey(int shard, Ref key) {
        boolean isNew = local.shards().read(shard, key) == null;
        if (isNew) {
            writer.write(shard, key, History.of(Reply.EMPTY).encode());
        }
        return isNew;
    }

    private void dependOnAll(ThreadSegment segment, int shard) {
        segment.dependOn(Deps.of(shard, local.shards().written(shard)));
    }
}
