package dev.weft.thread.state;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.HashedTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** This member's {@link UnlistedHead}s. Nearly all leave within their batch. Used under the loop lock. */
public final class UnlistedHeads {
    private final HashedTable<ThreadId, UnlistedHead> table = new HashedTable<>() {
        @Override
        protected long hash(ThreadId id) {
            return HashCommon.murmurHash3(id.origin()) + id.number();
        }

        @Override
        protected ThreadId keyOf(UnlistedHead head) {
            return head.thread();
        }
    };

    public void add(UnlistedHead head) {
        table.put(head);
    }

    /** False if it has been listed. */
    public boolean remove(UnlistedHead head) {
        return table.remove(head);
    }

    int size() {
        return table.size();
    }

    void list(ThreadId thread) {
        UnlistedHead head = table.get(thread);
        if (head != null && table.remove(head)) {
            head.list();
        }
    }

    public void listAll() {
        listIf(_ -> true);
    }

    /** The test sees each head once, oldest first. */
    public void listIf(Predicate<UnlistedHead> test) {
        if (table.size() == 0) {
            return;
        }
        List<UnlistedHead> heads = table.values();
        long anyNanos = heads.getFirst().arrivedNanos();
        heads.sort(Comparator.comparingLong(head -> head.arrivedNanos() - anyNanos));
        for (UnlistedHead head : heads) {
            if (test.test(head) && table.remove(head)) {
                head.list();
            }
        }
    }
}
