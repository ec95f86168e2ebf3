package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.timers.WakeUpKey;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Runs each {@link Op} that is for a whole shard, on its primary. */
final class ShardOperations {
    private static final Reply ELSEWHERE = Reply.of(Reply.Kind.MOVED, 0);

    private final Site site;
    private final Application app;
    private final Cells cells;
    private final Loans loans;
    private final Exports exports;
    private final ShardWriter writer;
    private final ObjIntConsumer<Ref> onWakeUp;

    ShardOperations(
            Site site,
            Application app,
            Cells cells,
            Loans loans,
            Exports exports,
            ShardWriter writer,
            ObjIntConsumer<Ref> onWakeUp) {
        this.site = site;
        this.app = app;
        this.cells = cells;
        this.loans = loans;
        this.exports = exports;
        this.writer = writer;
        this.onWakeUp = onWakeUp;
    }

    Reply run(Strand strand, Op op, Route route, byte[] payload) {
        if (op == Op.HAS_CLASS) {
            return Reply.of(
                    app.hasClass(new String(payload, StandardCharsets.UTF_8))); // may load it, so without the lock
        }
        int shard = route.shard;
        try (var _ = site.loop.lock()) {
            if (!site.serves(shard) || !site.membership.leased()) {
                return ELSEWHERE;
            }
            return switch (op) {
                case LIST -> list(strand, shard, route.ref.type());
                case IS_EMPTY -> Reply.of(site.shards().isEmpty(shard));
                case CUT -> exports.cut(strand.id.origin());
                case RESUME -> exports.resume(strand.id.origin());
                case EXPORT -> exports.page(strand, shard);
                case IMPORT -> writer.takesWrites(shard) ? add(strand, shard, payload) : ELSEWHERE;
                case KEEP_WAKE_UPS, DROP_WAKE_UPS ->
                    writer.takesWrites(shard) ? changeWakeUps(strand, shard, op, payload) : ELSEWHERE;
                default -> throw new IllegalArgumentException(op + " is for one object");
            };
        }
    }

    private Reply list(Strand strand, int shard, String type) {
        Out out = new Out();
        site.shards().refs(shard, Ref.prefix(type)).forEach(ref -> ref.write(out));
        dependOnAll(strand, shard);
        return Reply.done(out.toBytes());
    }

    /** Replaces nothing. An object that already has this very state is passed over, so a page can be sent again. */
    private Reply add(Strand strand, int shard, byte[] page) {
        for (SavedState added : SavedState.readAll(page)) {
            Ref ref = added.ref();
            byte[] value = History.of(added.state()).encode();
            byte[] present = site.shards().read(shard, ref);
            if (present == null && cells.get(ref) == null && loans.borrower(ref) == 0) {
                writer.write(shard, ref, value);
            } else if (!Arrays.equals(present, value)) {
                return Reply.of(Reply.Kind.REFUSED, "a client has used " + ref + " meanwhile");
            }
        }
        dependOnAll(strand, shard);
        return Reply.DONE;
    }

    /** Either may be asked again. */
    private Reply changeWakeUps(Strand strand, int shard, Op op, byte[] keys) {
        for (In in = new In(keys); in.remaining() > 0; ) {
            Ref key = Ref.read(in);
            if (op == Op.DROP_WAKE_UPS) {
                if (site.shards().read(shard, key) != null) {
                    writer.write(shard, key, null);
                }
            } else {
                addKey(shard, WakeUpKey.FLAG);
                if (addKey(shard, key)) {
                    onWakeUp.accept(key, shard);
                }
            }
        }
        dependOnAll(strand, shard);
        return Reply.DONE;
    }

    private boolean addKey(int shard, Ref key) {
        boolean isNew = site.shards().read(shard, key) == null;
        if (isNew) {
            writer.write(shard, key, History.of(Reply.EMPTY).encode());
        }
        return isNew;
    }

    private void dependOnAll(Strand strand, int shard) {
        strand.dependOn(Deps.of(shard, site.shards().written(shard)));
    }
}
