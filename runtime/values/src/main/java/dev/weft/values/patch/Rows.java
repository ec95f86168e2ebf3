package dev.weft.values.patch;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.CollectionCodec;
import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored elements of a large collection or array, cut into chunks. A report marks chunks as dirty, and a save lists only what
 * now lies in their place. Each subclass knows how one family of collections lies in memory.
 *
 * <p>The chunks must add up to the collection's size, or a report has been wrong, and the save looks at all of it.
 */
abstract sealed class Rows extends Places permits HashRows, IndexedRows, LinkedRows {
    /** To look at all of a smaller one costs no more than to find a place in it. */
    private static final int LEAST_ELEMENTS = 64;

    private static final int CHUNK_ELEMENTS = 32;

    /** Some elements in a row: their parts, and for a linked collection their nodes. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Listing(@Nullable Object[] parts, Object[] nodes) {}

    static final class Chunk {
        Listing stored;
        int index;

        /** The elements that it counts for in {@link Rows#sums}. */
        int counted;

        boolean isDirty;

        Chunk(Listing stored) {
            this.stored = stored;
        }
    }

    /** Dirty chunks in a row, and what lies in their place. */
    private record Run(int first, int end, int start, Listing live) {}

    final Shadow shadow;
    final int stride;
    final List<Chunk> chunks = new ArrayList<>();
    final List<Chunk> dirty = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();

    /** A Fenwick tree of the chunks' counts, which gives each one's position. */
    private int[] sums = {};

    /** The sum of all counts. */
    int total;

    Rows(Shadow shadow) {
        this.shadow = shadow;
        stride = shadow.stride();
    }

    /** Null if the object can only be looked at whole, or does not have these parts just now. */
    static @Nullable Rows maybeOf(Shadow shadow, @Nullable Object[] parts, CodecRegistry codecs) {
        int first = shadow.firstElement();
        if (parts.length - first < LEAST_ELEMENTS * shadow.stride() || headHasHashes(shadow, parts, first)) {
            return null;
        }
        Rows rows = IndexedRows.maybeOf(shadow, codecs);
        rows = rows != null ? rows : LinkedRows.maybeOf(shadow, codecs);
        rows = rows != null ? rows : HashRows.maybeOf(shadow, codecs);
        if (rows == null || !rows.cutAll() || !Differences.areSame(rows.after(Arrays.copyOf(parts, first)), parts)) {
            return null;
        }
        rows.renumber();
        return rows;
    }

    private static boolean headHasHashes(Shadow shadow, @Nullable Object[] parts, int first) {
        return shadow.codec.is(TypeCodec.SETTLES) && CollectionCodec.needsSavedHashes(parts, first, shadow.stride());
    }

    /** Fills {@link #chunks} from the live collection. */
    boolean cutAll() {
        Listing all = list(0, 0, 0, size());
        if (all != null) {
            replace(0, 0, all);
        }
        return all != null;
    }

    /** The live collection's size, or -1 if that would take a walk. */
    abstract int size();

    /**
     * What lies in place of those chunks now. Null if that cannot be told.
     *
     * @param start the index of the first element there
     * @param counted what the chunks count for
     */
    abstract @Nullable Listing list(int first, int end, int start, int counted);

    /** Whether the head is still as it is stored, and the marks are complete. It may mark more. */
    abstract boolean prepare();

    /** Whether each chunk has a place of its own, and so is never joined or split. */
    boolean hasFixedChunks() {
        return false;
    }

    /** The chunk has begun or ceased to have that listing. */
    void listed(Chunk chunk, boolean has) {}

    @Override
    public void accept(int index) {
        throw new IllegalStateException("a collection is no array");
    }

    @Override
    void noteRange(int from, int to) {
        throw new IllegalStateException("a collection is no array");
    }

    final void mark(Chunk chunk) {
        if (!chunk.isDirty) {
            chunk.isDirty = true;
            dirty.add(chunk);
        }
    }

    /** The stored parts, with these in front. */
    final @Nullable Object[] after(@Nullable Object[] front) {
        return stored(front, 0, chunks.size());
    }

    private @Nullable Object[] stored(@Nullable Object[] front, int first, int end) {
        int length = front.length;
        for (int i = first; i < end; i++) {
            length += chunks.get(i).stored.parts.length;
        }
        @Nullable Object[] all = Arrays.copyOf(front, length);
        for (int i = first, at = front.length; i < end; i++) {
            @Nullable Object[] parts = chunks.get(i).stored.parts;
            System.arraycopy(parts, 0, all, at, parts.length);
            at += parts.length;
        }
        return all;
    }

    @Override
    final boolean look(Findings findings) {
        if (!listRuns()) {
            return false;
        }
        for (Run run : runs) {
            findings.parts(shadow, shadow.parts.length + run.start * stride, storedIn(run), run.live.parts);
        }
        return true;
    }

    private @Nullable Object[] storedIn(Run run) {
        return run.end - run.first == 1
                ? chunks.get(run.first).stored.parts
                : stored(TypeCodec.NO_PARTS, run.first, run.end);
    }

    private boolean listRuns() {
        runs.clear();
        if (!prepare()) {
            return false;
        }
        dirty.sort(Comparator.comparingInt(chunk -> chunk.index));
        int growth = 0;
        for (int i = 0; i < dirty.size(); ) {
            int first = dirty.get(i).index;
            int end = first;
            int counted = 0;
            do {
                counted += dirty.get(i++).counted;
                end++;
            } while (!hasFixedChunks() && i < dirty.size() && dirty.get(i).index == end);
            int start = startOf(first) + growth;
            Listing live = list(first, end, start, counted);
            if (live == null || headHasHashes(shadow, live.parts, 0) || (start == 0 && !beginsAlike(live))) {
                return false;
            }
            runs.add(new Run(first, end, start, live));
            growth += live.parts.length / stride - counted;
        }
        int size = size();
        return total + growth >= LEAST_ELEMENTS / 2 && (size < 0 || size == total + growth);
    }

    /** The head of a sorted collection depends on the class of its first key. */
    private boolean beginsAlike(Listing live) {
        if (!shadow.codec.is(TypeCodec.ORDERED)) {
            return true;
        }
        Object was = chunks.getFirst().stored.parts[0];
        Object is = live.parts.length > 0 ? live.parts[0] : firstClean();
        return was != null && is != null && was.getClass() == is.getClass();
    }

    private @Nullable Object firstClean() {
        return chunks.stream()
                .filter(chunk -> !chunk.isDirty)
                .findFirst()
                .map(chunk -> chunk.stored.parts[0])
                .orElse(null);
    }

    @Override
    void adopt() {
        boolean isReshaped = false;
        for (Run run : runs.reversed()) {
            isReshaped |= replace(run.first, run.end, run.live);
        }
        if (isReshaped) {
            renumber();
        } else {
            dirty.forEach(chunk -> count(chunk, chunk.stored.parts.length / stride - chunk.counted));
        }
        dirty.forEach(chunk -> chunk.isDirty = false);
        dirty.clear();
        runs.clear();
    }

    /** Spreads the elements evenly over those chunks, or over as many as suits them. Returns whether their number has changed. */
    private boolean replace(int first, int end, Listing live) {
        List<Chunk> run = chunks.subList(first, end);
        run.forEach(chunk -> listed(chunk, false));
        int elements = live.parts.length / stride;
        int had = run.size();
        boolean fits = hasFixedChunks() || (elements >= had && elements <= 2 * CHUNK_ELEMENTS * had);
        int count = fits ? had : Math.ceilDiv(elements, CHUNK_ELEMENTS);
        if (count != had) {
            run.clear();
            List<Chunk> fresh = new ArrayList<>(count);
            for (int i = 0; i < count; i++) {
                fresh.add(new Chunk(live));
            }
            run.addAll(fresh);
        }
        for (int i = 0; i < count; i++) {
            Chunk chunk = run.get(i);
            chunk.stored =
                    count == 1 ? live : slice(live, (long) elements * i / count, (long) elements * (i + 1) / count);
            listed(chunk, true);
        }
        return count != had;
    }

    private Listing slice(Listing all, long from, long to) {
        return new Listing(
                Arrays.copyOfRange(all.parts, (int) from * stride, (int) to * stride),
                all.nodes.length == 0 ? all.nodes : Arrays.copyOfRange(all.nodes, (int) from, (int) to));
    }

    // Positions

    private void renumber() {
        sums = new int[chunks.size() + 1];
        total = 0;
        for (int i = 1; i < sums.length; i++) {
            Chunk chunk = chunks.get(i - 1);
            chunk.index = i - 1;
            chunk.counted = chunk.stored.parts.length / stride;
            total += chunk.counted;
            sums[i] += chunk.counted;
            if (i + (i & -i) < sums.length) {
                sums[i + (i & -i)] += sums[i];
            }
        }
    }

    /** The chunk counts for so many more elements. */
    final void count(Chunk chunk, int more) {
        chunk.counted += more;
        total += more;
        for (int i = chunk.index + 1; more != 0 && i < sums.length; i += i & -i) {
            sums[i] += more;
        }
    }

    /** What the chunks before this one count for. */
    final int startOf(int index) {
        int start = 0;
        for (int i = index; i > 0; i -= i & -i) {
            start += sums[i];
        }
        return start;
    }

    /** The chunk that counts for the element at this index, or else the last one. */
    final Chunk chunkAt(int element) {
        int index = 0;
        int left = element;
        for (int step = Integer.highestOneBit(chunks.size()); step > 0; step >>= 1) {
            if (index + step < sums.length && sums[index + step] <= left) {
                index += step;
                left -= sums[index];
            }
        }
        return chunks.get(Math.min(index, chunks.size() - 1));
    }
}
