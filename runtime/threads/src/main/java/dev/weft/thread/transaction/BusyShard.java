package dev.weft.thread.transaction;

import dev.weft.thread.state.Transaction;

/**
 * The shard in which most transactions of one site have lately met a busy object. Their decisions go there, so that this object's
 * node can commit without a message. A wrong guess costs only time. Guarded by the loop lock.
 */
final class BusyShard {
    private static final int MOST_LEAD = 8;

    /** Objects that are busy now and then must not draw decisions to a shard that their transactions do not use. */
    private static final int LEAD_TO_COUNT = 4;

    private int shard = Transaction.NO_SHARD;

    /** How many more recent commits have named that shard than have not. */
    private int lead;

    int guess() {
        return lead >= LEAD_TO_COUNT ? shard : Transaction.NO_SHARD;
    }

    void committed(int busyShard) {
        if (lead == 0) {
            shard = busyShard;
        }
        lead = shard == busyShard ? Math.min(MOST_LEAD, lead + 1) : lead - 1;
    }
}
