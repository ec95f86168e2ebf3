package dev.weft.values.tracking;

import static dev.weft.values.tracking.StaleIndexException.require;

import dev.weft.values.codec.GraphNode;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.SizeLimits;
import dev.weft.values.format.Tag;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.Numbering;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.StepWriter;
import dev.weft.values.graph.WriteListener;
import dev.weft.values.object.Reachable;
import dev.weft.values.reflect.IdentityIndex;
import dev.weft.values.tracking.Span.Block;
import dev.weft.values.tracking.Span.Branch;
import dev.weft.values.tracking.Span.Gap;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where each object of a large state lies in its bytes, so that a save writes again only the {@link Span spans} whose
 * objects were reported as changed. The result is the very bytes that writing it all would give. Where that cannot be
 * had, because something that is mentioned twice would change its number, the index {@linkplain StaleIndexException gives up}.
 *
 * <p>A save has two passes. The first finds the gaps and forgets what they held, so that an object may move from one to
 * another. The second writes them in order.
 */
final class StateIndex implements Numbering, WriteListener, ObjectTable {
    private static final int BLOCK_BYTES = 2048;

    /** An object with this many parts is a branch wherever it is. One with fewer is so only near the body. */
    private static final int MANY_PARTS = 64;

    private static final int DEEPEST_BRANCH = 6;
    private static final int MOST_SMALL_BRANCHES = 4096;

    /** How many parts may have been put in before a block, for it to be found again. */
    private static final int FURTHEST_SHIFT = 1024;

    private static final int MOST_KEYS = 4096;

    /** The listener hears of them while the node waits. */
    private static final int MOST_FORGOTTEN = 20_000;

    private final IdentityIndex typeIds = new IdentityIndex();
    private final IdentityIndex objectIds = new IdentityIndex();
    private final Map<Object, Integer> stringIds = new HashMap<>();

    private final StableNumbering types = new StableNumbering(typeIds::number);
    private final StableNumbering objects = new StableNumbering(objectIds::number);
    private final StableNumbering strings =
            new StableNumbering(text -> stringIds.computeIfAbsent(text, _ -> stringIds.size()));
    private final List<StableNumbering> numberings = List.of(types, objects, strings);

    private final StepWriter writer;
    private final Branch root;
    private int smallBranches;
    private long unwatchedBytes;

    /** The span that is being written. */
    private Block current = new Block();

    /** For the save in hand. */
    private ChangeTracker.@Nullable Listener listener;

    /** For the listener: the ids that the first pass has forgotten. */
    private final IntArrayList forgotten = new IntArrayList();

    /** The bit of each of the body's parts, and those of the parts that the walk is in. */
    private final long[] fieldBits;

    private long fields;

    /** In the second pass: how far it has come in the old bytes. */
    private int offset;

    /** Writes the body's whole state. {@code fieldBits} has the bit of each of its reference fields. */
    StateIndex(GraphCodec graphs, Object body, long[] fieldBits, Out out) {
        this.fieldBits = fieldBits;
        writer = graphs.stepWriter(this, this);
        writer.begin(out);
        int start = out.u8(Tag.VERSION).u8(1).size();
        root = branch(writer.openBody(body), start, 0);
        root.length += start;
        root.typeLength += start;
        writer.end();
        require(unwatchedBytes < out.size() / 4);
    }

    // What the writer asks

    @Override
    public int numberOfType(TypeCodec codec) {
        return types.numberOrDefine(codec, current);
    }

    @Override
    public int numberOfObject(Object value, TypeCodec codec) {
        int number = objects.numberOrDefine(value, current);
        if (number < 0) {
            reading(value);
        }
        current.unwatched |= number < 0 && !WatchedTypes.is(value, codec);
        return number;
    }

    @Override
    public int numberOfString(String text) {
        return strings.numberOrDefine(text, current);
    }

    @Override
    public void unrepeatable() {
        throw new StaleIndexException();
    }

    // What the listener hears

    private void reading(@Nullable Object value) {
        ChangeTracker.Listener told = listener;
        if (told != null && value != null) {
            withInsides(value, part -> told.reading(part, fields));
        }
    }

    /** The last edit has been applied. */
    void saved() {
        ChangeTracker.Listener told = listener;
        listener = null;
        for (int i = 0; told != null && i < forgotten.size(); i++) {
            if (objects.home(forgotten.getInt(i)) == null) {
                withInsides(objectIds.items().get(forgotten.getInt(i)), part -> {
                    told.dropped(part);
                    return true;
                });
            }
        }
        forgotten.clear();
    }

    /** Goes from the value into the JDK's objects and the arrays that no span defines. */
    private void withInsides(Object value, Predicate<Object> enters) {
        Reachable.walk(
                value,
                part -> (part == value
                                || ((part.getClass().isArray()
                                                || part.getClass().getClassLoader() == null)
                                        && homeOf(part) == null))
                        && enters.test(part));
    }

    /** The walk goes into the body's child that has these parts. Returns where the next child's begin. */
    private int enterFields(int first, Span child) {
        fields = Arrays.stream(fieldBits, first, first + child.parts.length).reduce(0, (some, more) -> some | more);
        return first + child.parts.length;
    }

    // Reports of changes

    /** False if the object is not in the state. */
    boolean changed(Object target) {
        Span home = homeOf(target);
        if (home != null) {
            home.dirty = true;
        }
        return home != null;
    }

    /** The map or set changes only under a key with this hash code. */
    boolean changedKey(Object table, int hash) {
        if (homeOf(table) instanceof Branch branch && branch.buckets != null && branch.changedKeys.size() < MOST_KEYS) {
            branch.changedKeys.add(hash);
            return true;
        }
        return false;
    }

    private @Nullable Span homeOf(Object target) {
        int id = objectIds.find(target);
        return id < 0 ? null : objects.home(id);
    }

    // Saving

    /** The edits that bring the last state up to date. The index describes the new one from now on. */
    Splice revise(byte[] state, Out scratch, ChangeTracker.@Nullable Listener told) {
        listener = told;
        // The ids keep alive all that has ever been in the state.
        require(objectIds.size() + stringIds.size() < 2L * (objects.next() + strings.next()) + MOST_KEYS);
        writer.begin(scratch);
        root.dirty = true; // a body's own fields are not reported
        plan(root);
        require(forgotten.size() <= MOST_FORGOTTEN);
        Splice splice = new Splice(state);
        numberings.forEach(each -> each.setNext(0));
        offset = 0;
        rewrite(root, splice, 0);
        writer.end();
        require(splice.length() <= SizeLimits.MAX_STATE_BYTES);
        return splice;
    }

    private void plan(Branch branch) {
        HashBuckets buckets = branch.buckets;
        if (!branch.dirty && buckets != null && !branch.changedKeys.isEmpty() && buckets.fit(branch.children)) {
            planByKey(branch, buckets);
        } else if (branch.dirty || !branch.changedKeys.isEmpty()) {
            planByListing(branch);
        }
        branch.dirty = false;
        branch.changedKeys.clear();
        List<Span> children = branch.children;
        for (int i = 0, part = 0; i < children.size(); i++) {
            Span child = children.get(i);
            part = branch == root ? enterFields(part, child) : 0;
            if (child instanceof Branch inner) {
                plan(inner);
            } else if (child instanceof Gap gap) {
                gap.replaced.forEach(this::forget);
            } else if (child.dirty || ((Block) child).unwatched) {
                forget(child);
                children.set(i, new Gap(child.parts, List.of(child)));
            }
        }
    }

    private void planByKey(Branch branch, HashBuckets buckets) {
        branch.changedKeys.forEach(hash -> {
            reading(buckets.firstNode(hash));
            buckets.refresh(branch.children, hash);
        });
        branch.partCount =
                branch.children.stream().mapToInt(child -> child.parts.length).sum();
        require(branch.partCount == buckets.partCount());
        branch.newHead = new Out()
                .raw(branch.tableHead, 0, branch.tableHead.length)
                .varint(branch.partCount)
                .toBytes();
    }

    /** Keeps the children whose parts are still there in a row. Any way to line them up gives the right bytes. */
    private void planByListing(Branch branch) {
        reading(branch == root ? null : branch.value);
        writer.out().truncate(0);
        @Nullable Object[] parts = writer.writeHead(branch.value, branch.codec);
        branch.newHead = writer.out().toBytes();
        boolean isReordered = branch.buckets != null && branch.buckets.hasGrown();
        opened(branch, parts.length);
        List<Span> children = new ArrayList<>(branch.children.size() + 2);
        List<Span> lost = new ArrayList<>();
        int covered = 0;
        for (Span child : branch.children) {
            int at = isReordered ? -1 : find(child.parts, parts, covered);
            if (child instanceof Block block) {
                block.firstBucket = -1;
            }
            if (at < 0) {
                lost.add(child);
            } else {
                addGap(children, parts, covered, at, lost);
                children.add(child);
                covered = at + child.parts.length;
            }
        }
        addGap(children, parts, covered, parts.length, lost);
        branch.children = children;
    }

    private static int find(@Nullable Object[] row, @Nullable Object[] parts, int from) {
        int last = Math.min(from + FURTHEST_SHIFT, parts.length - row.length);
        for (int at = from; at <= last; at++) {
            int same = 0;
            while (same < row.length && row[same] == parts[at + same]) {
                same++;
            }
            if (same == row.length) {
                return at;
            }
        }
        return -1;
    }

    /** New parts join a short block before them, or each addition would leave a span of its own. */
    private static void addGap(List<Span> children, @Nullable Object[] parts, int from, int to, List<Span> lost) {
        if (from == to && lost.isEmpty()) {
            return;
        }
        int start = from;
        if (!children.isEmpty() && children.getLast() instanceof Block before && before.length < BLOCK_BYTES) {
            lost.addFirst(children.removeLast());
            start -= before.parts.length;
        }
        children.add(new Gap(Arrays.copyOfRange(parts, start, to, Object[].class), List.copyOf(lost)));
        lost.clear();
    }

    private void forget(Span span) {
        if (listener != null) {
            forgotten.addElements(forgotten.size(), span.defined[numberings.indexOf(objects)]);
        }
        for (int i = 0; i < numberings.size(); i++) {
            numberings.get(i).forget(span.defined[i]);
        }
        if (span instanceof Branch branch) {
            branch.children.forEach(this::forget);
        }
    }

    private void rewrite(Branch branch, Splice splice, int depth) {
        int head = offset + branch.typeLength;
        pass(branch);
        if (branch.newHead != null) {
            splice.replace(head, offset, branch.newHead, branch.newHead.length);
            branch.length = branch.typeLength + branch.newHead.length;
            branch.newHead = null;
        }
        writer.enter(branch.value, branch.codec);
        List<Span> children = branch.children;
        for (int i = 0, part = 0; i < children.size(); i++) {
            part = branch == root ? enterFields(part, children.get(i)) : 0;
            switch (children.get(i)) {
                case Branch inner -> rewrite(inner, splice, depth + 1);
                case Block block -> pass(block);
                case Gap gap -> {
                    List<Span> written = fill(branch, gap, splice, depth);
                    children.remove(i);
                    children.addAll(i, written);
                    i += written.size() - 1;
                }
            }
        }
        writer.leave();
    }

    /** Goes past the span's own bytes, and what they define. */
    private void pass(Span span) {
        offset += span.length;
        for (int i = 0; i < numberings.size(); i++) {
            numberings.get(i).setNext(numberings.get(i).next() + span.defined[i].length);
        }
    }

    private void passAll(Span span) {
        pass(span);
        if (span instanceof Branch branch) {
            branch.children.forEach(this::passAll);
        }
    }

    private List<Span> fill(Branch parent, Gap gap, Splice splice, int depth) {
        int start = offset;
        int[] before = numberings.stream().mapToInt(StableNumbering::next).toArray();
        gap.replaced.forEach(this::passAll);
        int[] oldEnds = numberings.stream().mapToInt(StableNumbering::next).toArray();
        for (int i = 0; i < numberings.size(); i++) {
            numberings.get(i).setNext(before[i]);
        }
        writer.out().truncate(0);
        List<Span> written = write(parent, gap.parts, depth);
        for (int i = 0; i < numberings.size(); i++) {
            if (numberings.get(i).next() != oldEnds[i]) {
                numberings.get(i).moveFrom(Math.min(numberings.get(i).next(), oldEnds[i]));
            }
        }
        splice.replace(start, offset, writer.out().array(), writer.out().size());
        return written;
    }

    // Writing

    /** Writes some parts of the object that the writer is in. */
    private List<Span> write(Branch parent, @Nullable Object[] parts, int depth) {
        List<Span> spans = new ArrayList<>();
        boolean isSmall = parent.partCount < MANY_PARTS;
        int stride = parent.value instanceof Map ? 2 : 1;
        int first = 0;
        int start = writer.out().size();
        current = new Block();
        for (int at = 0; at < parts.length; at++) {
            int[] marks = {types.pendingCount(), objects.pendingCount(), strings.pendingCount()};
            int partStart = writer.out().size();
            GraphNode opened = writer.open(parts[at]);
            if (opened != null && isBranch(opened, isSmall, depth)) {
                endBlock(spans, parts, first, at, partStart - start, marks);
                spans.add(branch(opened, partStart, depth + 1));
            } else {
                if (opened != null) {
                    writer.finish();
                }
                boolean isFull = (isSmall || writer.out().size() - start >= BLOCK_BYTES) && (at + 1) % stride == 0;
                if (!isFull && at + 1 < parts.length) {
                    continue;
                }
                endBlock(spans, parts, first, at + 1, writer.out().size() - start, null);
            }
            first = at + 1;
            start = writer.out().size();
            current = new Block();
        }
        return spans;
    }

    private boolean isBranch(GraphNode node, boolean isInSmall, int depth) {
        return depth < DEEPEST_BRANCH
                && WatchedTypes.is(node.value(), node.codec())
                && (node.parts().length >= MANY_PARTS || (isInSmall && smallBranches++ < MOST_SMALL_BRANCHES));
    }

    /** {@code counts} says how many of the pending definitions are the block's, if not all. */
    private void endBlock(
            List<Span> spans, @Nullable Object[] parts, int from, int to, int length, int @Nullable [] counts) {
        if (from < to) {
            current.parts = Arrays.copyOfRange(parts, from, to, Object[].class);
            current.length = length;
            takeDefined(current, counts);
            unwatchedBytes += current.unwatched ? length : 0;
            spans.add(current);
        }
    }

    private void takeDefined(Span span, int @Nullable [] counts) {
        span.defined = new int[numberings.size()][];
        for (int i = 0; i < numberings.size(); i++) {
            StableNumbering each = numberings.get(i);
            span.defined[i] = each.takeDefined(counts == null ? each.pendingCount() : counts[i], span);
        }
    }

    /** The writer has just opened the object, at that place. */
    private Branch branch(GraphNode opened, int start, int depth) {
        Branch branch = new Branch(opened.value(), opened.codec());
        branch.length = writer.out().size() - start;
        branch.typeLength = writer.lastHead() - start;
        opened(branch, opened.parts().length);
        takeDefined(branch, null);
        branch.children = write(branch, opened.parts(), depth);
        writer.leave();
        return branch;
    }

    /** The writer has just written the branch's head. */
    private void opened(Branch branch, int partCount) {
        branch.partCount = partCount;
        branch.buckets = HashBuckets.maybeOf(branch.value);
        if (branch.buckets != null) {
            int count = new Out().varint(partCount).size();
            branch.tableHead = Arrays.copyOfRange(
                    writer.out().array(), writer.lastHead(), writer.out().size() - count);
        }
    }

    @Override
    public List<Object> objects() {
        List<Object> all = new ArrayList<>(objects.next());
        addObjects(root, objectIds.items(), all);
        return all;
    }

    private void addObjects(Span span, List<Object> byId, List<Object> all) {
        for (int id : span.defined[numberings.indexOf(objects)]) {
            all.add(byId.get(id));
        }
        if (span instanceof Branch branch) {
            branch.children.forEach(child -> addObjects(child, byId, all));
        }
    }
}
