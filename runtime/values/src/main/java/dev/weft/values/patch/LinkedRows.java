package dev.weft.values.patch;

import dev.weft.values.registry.CodecRegistry;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a linked list, a linked hash table or a sorted collection. A report gives nodes. What lies in place of dirty chunks is all
 * that lies between their clean neighbours. So a node that no chunk has needs no mark: it is new, and lies there.
 */
final class LinkedRows extends Rows {
    private final Chain chain;
    private final CodecRegistry codecs;
    private final IdentityHashMap<Object, Chunk> chunkOfNode;

    /** For a linked hash table, whose growth may replace any of its nodes. */
    private final @Nullable Object table;

    private LinkedRows(Shadow shadow, Chain chain, CodecRegistry codecs) {
        super(shadow);
        this.chain = chain;
        this.codecs = codecs;
        chunkOfNode = new IdentityHashMap<>(Math.max(0, chain.size()));
        table = maybeTable();
    }

    static @Nullable LinkedRows maybeOf(Shadow shadow, CodecRegistry codecs) {
        Chain chain = Chain.maybeOf(Views.inside(shadow.value));
        return chain == null ? null : new LinkedRows(shadow, chain, codecs);
    }

    private @Nullable Object maybeTable() {
        return chain instanceof Chain.LinkedHash ? Buckets.PLAIN.of(chain.collection) : null;
    }

    @Override
    int size() {
        return chain.size();
    }

    @Override
    boolean prepare() {
        return maybeTable() == table;
    }

    @Override
    @Nullable
    Listing list(int first, int end, int start, int counted) {
        Object[] before = first == 0 ? null : chunks.get(first - 1).stored.nodes();
        Object until = end == chunks.size() ? null : chunks.get(end).stored.nodes()[0];
        List<Object> nodes = new ArrayList<>(Math.max(counted, 0) + 1);
        Object node = before == null ? chain.first() : chain.next(before[before.length - 1]);
        for (; node != until; node = chain.next(node)) {
            if (node == null) {
                return null;
            }
            nodes.add(node);
        }
        @Nullable Object[] parts = new Object[nodes.size() * stride];
        for (int i = 0; i < nodes.size(); i++) {
            parts[i * stride] = chain.key.get(nodes.get(i));
            if (stride > 1 && chain.value != null) {
                parts[i * stride + 1] = chain.value.get(nodes.get(i));
            }
        }
        return new Listing(parts, nodes.toArray());
    }

    /** A node that has moved may have its new chunk already. */
    @Override
    void listed(Chunk chunk, boolean has) {
        for (Object node : chunk.stored.nodes()) {
            if (has) {
                chunkOfNode.put(node, chunk);
            } else {
                chunkOfNode.remove(node, chunk);
            }
        }
    }

    // Reports

    @Override
    boolean note(Change.Call call) {
        Object receiver = Views.withoutLocks(call.receiver());
        if (receiver instanceof Iterator) {
            return noteAtCursor(receiver, call.change());
        } else if (call.change() == Change.ENTRY) {
            markNode(receiver);
            return chain.key.isOf(receiver);
        } else if (chain.value == null) {
            return receiver == chain.collection && noteInSequence(call);
        } else if (call.change() == Change.TAKE_FIRST || call.change() == Change.TAKE_LAST) {
            if (chain instanceof Chain.LinkedHash || receiver == shadow.value) {
                return markEnds();
            }
        } else if (chain instanceof Chain.LinkedHash) {
            markEnds(); // a put may move its key to an end, and drop the eldest
        } else if (chain instanceof Chain.Tree
                && call.change() == Change.UNKNOWN
                && receiver instanceof SortedMap<?, ?> range) {
            // A comparator need not find the keys that are there. A tree's entries are its nodes.
            if (!Keys.ask(codecs, () -> range.entrySet().stream().allMatch(this::markOwnNode))) {
                return false;
            }
        }
        return Keys.all(call, shadow.value, codecs, this::markKey);
    }

    private boolean noteAtCursor(Object iterator, Change change) {
        if (change == Change.ADD && Chain.Linked.ITERATOR_NEXT.isOf(iterator)) {
            markNode(Chain.Linked.ITERATOR_NEXT.get(iterator));
            return markEnds();
        }
        Object node = change == Change.CURSOR ? Views.lastNode(iterator) : null;
        if (node != null) {
            chain.aroundNode(node, this::markNode);
        }
        return node != null;
    }

    private boolean noteInSequence(Change.Call call) {
        if (call.change() == Change.INDEX && chain instanceof Chain.Linked list) {
            markNode(list.nodeAt(call.index()));
            return true;
        }
        return switch (call.change()) {
            case ADD, ADD_FIRST, ADD_ALL, PUSH, POP, TAKE_FIRST, TAKE_LAST -> markEnds();
            default -> false;
        };
    }

    private boolean markEnds() {
        mark(chunks.getFirst());
        mark(chunks.getLast());
        markEnd(chain.first());
        markEnd(chain.last());
        return true;
    }

    private void markEnd(@Nullable Object node) {
        if (node != null && chain.key.isOf(node)) {
            chain.aroundNode(node, this::markNode);
        }
    }

    private boolean markKey(@Nullable Object key) {
        chain.around(key, this::markNode);
        return true;
    }

    private boolean markOwnNode(Object node) {
        markNode(node);
        return chain.key.isOf(node);
    }

    private void markNode(@Nullable Object node) {
        Chunk chunk = node == null ? null : chunkOfNode.get(node);
        if (chunk != null) {
            mark(chunk);
        }
    }

    /** Look-ups have moved up to so many nodes to the end of a map that is in order of use. */
    void noteMovesToEnd(int most) {
        mark(chunks.getLast());
        Object node = chain.last();
        for (int i = 0; i < most && node != null; i++) {
            markNode(node);
            node = Chain.LinkedHash.BEFORE.get(node);
        }
    }
}
