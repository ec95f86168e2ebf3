package dev.weft.thread.resident;

import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.model.Stamp;
import dev.weft.replication.Shards;
import dev.weft.store.disk.Spool;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.change.StoredValue;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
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
 *
 * <p>A shard is read in parts, and its cold values stay on disk. An object that is written before its turn is taken out of turn, and its old
 * state waits in the {@link Spool}. Its new version keeps it from being listed again. So a cut holds only one part's keys and a few pages.
 */
public final class BackupExports {
    private static final long HOLD_NANOS = 1_000 * Limits.MILLI;
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int SPOOLED_BYTES = 64 * 1024;
    private static final int KEYS_OF_A_PART = 1024;

    /** An export fails once the old states that the disk has not taken fill this many allowances, which is a quarter of the heap. */
    private static final int KEPT_ALLOWANCES = 8;

    /** One shard as it was at a stamp. */
    private static final class Cut {
        final long stamp;

        final int parts;

        /** The parts below this have been listed. */
        int nextPart;

        /** Of the part that is being read. */
        final SequencedSet<Ref> unread = new LinkedHashSet<>();

        /** What the objects had that were written before their turn: full pages, and the one that is being filled. */
        final ArrayDeque<Spool.Page> spooled = new ArrayDeque<>();

        Out replaced = new Out(0);

        boolean isWritten;

        Cut(long stamp, long keys) {
            this.stamp = stamp;
            this.parts = Math.toIntExact(keys / KEYS_OF_A_PART + 1);
        }

        byte[] takeReplaced() {
            byte[] page = replaced.toBytes();
            replaced = new Out(0);
            return page;
        }
    }

    private static final class Export {
        final Int2ObjectLinkedOpenHashMap<Cut> cuts = new Int2ObjectLinkedOpenHashMap<>();
        boolean holding = true;

        /** Why a value was replaced without being kept. */
        @Nullable
        String failure;

        void fail(String why) {
            failure = why;
            dropPages();
        }

        void dropPages() {
            for (Cut cut : cuts.values()) {
                cut.spooled.forEach(Spool.Page::drop);
                cut.spooled.clear();
                cut.replaced = new Out(0);
            }
        }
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
                if (cut != null) {
                    keepValue(export, cut, shard, ref);
                }
            }
        }
    }

    private void keepValue(Export export, Cut cut, int shard, Ref ref) {
        cut.isWritten = true;
        if (export.failure != null
                || StoredKeys.isOfTheShard(ref)
                || !isAsAtCut(cut, shard, ref)
                || (Shards.part(ref, cut.parts) < cut.nextPart && !cut.unread.remove(ref))) {
            return;
        }
        try {
            write(shard, ref, cut.replaced);
        } catch (UncheckedIOException e) {
            export.fail(String.valueOf(e.getMessage()));
        }
        if (cut.replaced.size() >= SPOOLED_BYTES) {
            Spool spool = local.shards().spool();
            cut.spooled.add(spool.add(cut.takeReplaced()));
            if (spool.heapBytes() / KEPT_ALLOWANCES
                    > local.shards().room().budget().allowance()) {
                export.fail("the objects that were changed meanwhile have outgrown the memory of "
                        + local.nameOf(local.self) + ": " + spool.trouble());
            }
        }
    }

    private void write(int shard, Ref ref, Out page) {
        In stored = Objects.requireNonNull(local.shards().view(shard, ref));
        new SavedState(ref, StoredValue.state(stored)).write(page);
    }

    private boolean isAsAtCut(Cut cut, int shard, Ref ref) {
        long version = local.shards().version(shard, ref);
        return version != 0 && version <= cut.stamp;
    }

    public Reply cut(long reader) {
        Export export = new Export();
        for (int shard = 0; shard < local.view().shards().count(); shard++) {
            if (local.serves(shard)) {
                export.cuts.put(
                        shard,
                        new Cut(local.shards().written(shard), local.shards().size(shard)));
            }
        }
        Export earlier = exports.put(reader, export);
        if (earlier != null) {
            earlier.dropPages();
        }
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
                boolean stands = !cut.isWritten
                        && Stamp.term(cut.stamp) == local.shards().term(shard);
                out.varint(shard).varint(stands ? cut.stamp : local.shards().written(shard));
            }
        }
        return Reply.done(out.toBytes());
    }

    /** Refs and states; an empty page is the last. Null if the thread is to ask again when it is woken. */
    public @Nullable Reply page(ThreadSegment segment, int shard) {
        Export export = exports.get(segment.id.origin());
        Cut cut = export == null ? null : export.cuts.get(shard);
        if (export == null
                || cut == null
                || Stamp.term(cut.stamp) != local.shards().term(shard)) {
            return Reply.of(Reply.Kind.FAILED, "shard " + shard + " moved while it was being read");
        }
        if (export.failure != null) {
            return Reply.of(Reply.Kind.FAILED, export.failure);
        }
        if (!cut.spooled.isEmpty()) {
            return spooledPage(segment, export, cut);
        }
        while (cut.unread.isEmpty() && cut.nextPart < cut.parts) {
            listNextPart(cut, shard);
        }
        if (!cut.unread.isEmpty()) {
            return unreadPage(segment, cut, shard);
        }
        if (cut.replaced.size() == 0) {
            export.cuts.remove(shard);
        }
        return Reply.done(cut.takeReplaced());
    }

    private static @Nullable Reply spooledPage(ThreadSegment segment, Export export, Cut cut) {
        try {
            byte[] page = cut.spooled.element().take(segment::wake);
            if (page == null) {
                return null;
            }
            cut.spooled.remove();
            return Reply.done(page);
        } catch (UncheckedIOException e) {
            String why = String.valueOf(e.getMessage());
            export.fail(why);
            return Reply.of(Reply.Kind.FAILED, why);
        }
    }

    private @Nullable Reply unreadPage(ThreadSegment segment, Cut cut, int shard) {
        Shards shards = local.shards();
        Out page = new Out();
        while (page.size() < PAGE_BYTES && !cut.unread.isEmpty()) {
            if (!shards.isAtHand(shard, cut.unread.getFirst())) {
                // With a page to send, this only reads ahead.
                var _ = shards.fetch(shard, cut.unread, page.size() == 0 ? segment::wake : () -> {});
                break;
            }
            write(shard, cut.unread.removeFirst(), page);
        }
        return page.size() == 0 ? null : Reply.done(page.toBytes());
    }

    private void listNextPart(Cut cut, int shard) {
        local.shards().refs(shard, Reply.EMPTY, cut.nextPart++, cut.parts).stream()
                .filter(ref -> isAsAtCut(cut, shard, ref) && !StoredKeys.isOfTheShard(ref))
                .forEach(cut.unread::add);
    }

    public void viewChanged() {
        exports.forEach((reader, export) -> {
            if (local.isGone(reader)) {
                export.dropPages();
            }
        });
        exports.keySet().removeIf(local::isGone);
    }

    /** The spool outlasts this incarnation. */
    public void expelled() {
        exports.values().forEach(Export::dropPages);
        exports.clear();
    }
}
