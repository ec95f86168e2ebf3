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
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.UncheckedIOException;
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
 * <p>A shard is read in parts, and its cold values stay on disk. So a cut holds only one part's keys, and the old values of the objects
 * that have been written before their turn.
 */
public final class BackupExports {
    private static final long HOLD_NANOS = 1_000 * Limits.MILLI;
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int KEYS_OF_A_PART = 1024;

    /** A shard may be far larger than the heap. So an export fails once its old values take this many allowances, which is a quarter of it. */
    private static final int KEPT_ALLOWANCES = 8;

    /** About what the objects take that keep an old value. */
    private static final int OVERHEAD_BYTES = 128;

    /** One shard as it was at a stamp. */
    private static final class Cut {
        final long stamp;

        final int parts;

        /** The parts below this have been listed. */
        int nextPart;

        /** Of the part that is being read. */
        final SequencedSet<Ref> unread = new LinkedHashSet<>();

        /** By part: what each object had that has been written since, and is yet to be read. */
        final Int2ObjectMap<Map<Ref, byte[]>> replaced = new Int2ObjectOpenHashMap<>();

        boolean isWritten;

        Cut(long stamp, long keys) {
            this.stamp = stamp;
            this.parts = Math.toIntExact(keys / KEYS_OF_A_PART + 1);
        }

        Map<Ref, byte[]> replacedIn(int part) {
            return replaced.computeIfAbsent(part, _ -> new LinkedHashMap<>());
        }
    }

    private static final class Export {
        final Int2ObjectLinkedOpenHashMap<Cut> cuts = new Int2ObjectLinkedOpenHashMap<>();
        boolean holding = true;
        long keptBytes;

        /** Why a value was replaced without being kept. */
        @Nullable
        String failure;

        void fail(String why) {
            failure = why;
            cuts.values().forEach(cut -> cut.replaced.clear());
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
        int part = Shards.part(ref, cut.parts);
        if (export.failure != null
                || (part < cut.nextPart && !cut.unread.contains(ref))
                || StoredKeys.isOfTheShard(ref)
                || !isAsAtCut(cut, shard, ref)) {
            return;
        }
        try {
            byte[] value = Objects.requireNonNull(local.shards().read(shard, ref));
            cut.replacedIn(part).put(ref, value);
            export.keptBytes += keptBytes(ref, value);
        } catch (UncheckedIOException e) {
            export.fail(String.valueOf(e.getMessage()));
        }
        if (export.keptBytes / KEPT_ALLOWANCES > local.shards().room().budget().allowance()) {
            export.fail("the objects that were changed meanwhile have outgrown the memory of "
                    + local.nameOf(local.self) + ". Try again when fewer change");
        }
    }

    private static long keptBytes(Ref ref, byte[] value) {
        return (long) OVERHEAD_BYTES + ref.bytes().length + value.length;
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
                boolean stands = !cut.isWritten
                        && Stamp.term(cut.stamp) == local.shards().term(shard);
                out.varint(shard).varint(stands ? cut.stamp : local.shards().written(shard));
            }
        }
        return Reply.done(out.toBytes());
    }

    /** Refs and states; an empty page is the last. Null if the thread is to ask again when it is woken. */
    public @Nullable Reply page(ThreadSegment segment, int shard) {
        Shards shards = local.shards();
        Export export = exports.get(segment.id.origin());
        Cut cut = export == null ? null : export.cuts.get(shard);
        if (export == null || cut == null || Stamp.term(cut.stamp) != shards.term(shard)) {
            return Reply.of(Reply.Kind.FAILED, "shard " + shard + " moved while it was being read");
        }
        if (export.failure != null) {
            return Reply.of(Reply.Kind.FAILED, export.failure);
        }
        while (cut.unread.isEmpty() && cut.nextPart < cut.parts) {
            listNextPart(cut, shard);
        }
        if (cut.unread.isEmpty()) {
            export.cuts.remove(shard);
            return Reply.DONE;
        }
        Map<Ref, byte[]> replaced = cut.replacedIn(cut.nextPart - 1);
        Out page = new Out();
        while (page.size() < PAGE_BYTES && !cut.unread.isEmpty()) {
            Ref ref = cut.unread.getFirst();
            byte[] kept = replaced.remove(ref);
            if (kept == null && !shards.isAtHand(shard, ref)) {
                // With a page to send, this only reads ahead.
                var _ = shards.fetch(shard, cut.unread, page.size() == 0 ? segment::wake : () -> {});
                break;
            }
            cut.unread.removeFirst();
            export.keptBytes -= kept == null ? 0 : keptBytes(ref, kept);
            In stored = kept != null ? new In(kept) : Objects.requireNonNull(shards.view(shard, ref));
            new SavedState(ref, StoredValue.state(stored)).write(page);
        }
        return page.size() == 0 ? null : Reply.done(page.toBytes());
    }

    private void listNextPart(Cut cut, int shard) {
        int part = cut.nextPart++;
        cut.replaced.remove(part - 1);
        local.shards().refs(shard, Reply.EMPTY, part, cut.parts).stream()
                .filter(ref -> isAsAtCut(cut, shard, ref))
                .forEach(cut.unread::add);
        cut.unread.addAll(cut.replacedIn(part).keySet());
        cut.unread.removeIf(StoredKeys::isOfTheShard);
    }

    public void viewChanged() {
        exports.keySet().removeIf(local::isGone);
    }
}
