package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in a backup: it keeps its shards as they were at one moment while a reader fetches them.
 *
 * <pre>
 * CUT      notes each shard's stamp, and holds back writes
 * RESUME   gives each shard's stamp again, and lets writes go on; from here each keeps the value that it replaces
 * EXPORT   one shard's values as of the cut, a page at a time
 * </pre>
 *
 * The reader sends RESUME only once every node has answered CUT. If no stamp has moved in between, then at that moment
 * every shard stood at its cut. Holding back only makes that likely, and ends by itself. Every shard was open then, so each
 * write that another had followed was applied in its own shard.
 */
public final class BackupExports {
    private static final long HOLD_NANOS = 1_000 * Limits.MILLI;
    private static final int PAGE_BYTES = 256 * 1024;

    /** One shard as it was at a stamp. */
    private static final class Cut {
        final long stamp;

        /** What each object written since then had; null if it did not exist. */
        final Map<Ref, byte @Nullable []> replaced = new HashMap<>();

        @Nullable
        Iterator<Ref> unread;

        Cut(long stamp) {
            this.stamp = stamp;
        }
    }

    private static final class Export {
        final Int2ObjectLinkedOpenHashMap<Cut> cuts = new Int2ObjectLinkedOpenHashMap<>();
        boolean holding = true;
    }

    private final LocalMember local;

    /** By the member that reads. */
    private final Map<Long, Export> exports = new LinkedHashMap<>();

    public BackupExports(LocalMember local) {
        this.local = local;
    }

    boolean holdsWrites() {
        return !exports.isEmpty() && exports.values().stream().anyMatch(export -> export.holding);
    }

    void beforeWrite(int shard, Ref ref) {
        if (!exports.isEmpty()) {
            for (Export export : exports.values()) {
                Cut cut = export.cuts.get(shard);
                if (cut != null && !cut.replaced.containsKey(ref)) {
                    cut.replaced.put(ref, local.shards().read(shard, ref));
                }
            }
        }
    }

    public Reply cut(long reader) {
        Export export = new Export();
        for (int shard = 0; shard < local.view().shards().count(); shard++) {
            if (local.serves(shard)) {
                export.cuts.put(shard, new Cut(local.shards().written(shard)));
            }
        }
        exports.put(reader, export);
        local.loop.schedule(HOLD_NANOS, () -> release(export));
        return stamps(export);
    }

    public Reply resume(long reader) {
        Export export = exports.get(reader);
        if (export == null) {
            return Reply.DONE;
        }
        release(export);
        return stamps(export);
    }

    private void release(Export export) {
        export.holding = false;
        local.wakeStalled();
    }

    /** A log's guests change no value, so a shard stands at its cut until a write or a new term. */
    private Reply stamps(Export export) {
        Out out = new Out();
        for (int shard : export.cuts.keySet()) {
            if (local.serves(shard)) {
                Cut cut = export.cuts.get(shard);
                boolean stands = cut.replaced.isEmpty()
                        && Stamp.term(cut.stamp) == local.shards().term(shard);
                out.varint(shard).varint(stands ? cut.stamp : local.shards().written(shard));
            }
        }
        return Reply.done(out.toBytes());
    }

    /** Refs and states; an empty page is the last. */
    public Reply page(ThreadSegment segment, int shard) {
        Shards shards = local.shards();
        Export export = exports.get(segment.id.origin());
        Cut cut = export == null ? null : export.cuts.get(shard);
        if (export == null || cut == null || Stamp.term(cut.stamp) != shards.term(shard)) {
            return Reply.of(Reply.Kind.FAILED, "shard " + shard + " moved while it was being read");
        }
        if (cut.unread == null) {
            List<Ref> refs = new ArrayList<>(shards.refs(shard, Reply.EMPTY));
            refs.removeIf(cut.replaced::containsKey);
            refs.addAll(cut.replaced.keySet());
            refs.removeIf(StoredKeys::isOfTheShard);
            cut.unread = refs.iterator();
        }
        Out page = new Out();
        while (page.size() < PAGE_BYTES && cut.unread.hasNext()) {
            Ref ref = cut.unread.next();
            byte[] stored = cut.replaced.containsKey(ref) ? cut.replaced.get(ref) : shards.read(shard, ref);
            if (stored != null) {
                new SavedState(ref, StoredValue.state(new In(stored))).write(page);
            }
        }
        if (page.size() == 0) {
            export.cuts.remove(shard);
        }
        return Reply.done(page.toBytes());
    }

    public void viewChanged() {
        exports.keySet().removeIf(local::isGone);
    }
}
