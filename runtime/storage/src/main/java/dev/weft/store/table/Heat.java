package dev.weft.store.table;

/** How much a warm entry has been used lately, from 0 to {@link #MOST}. A {@link Hand} takes it away again, a degree at a time. */
final class Heat {
    static final int MOST = 7;
    static final int NEW = 1;

    /** Of an entry that was cold. */
    static final int BROUGHT_BACK = 3;

    private Heat() {}

    static int afterUse(int heat) {
        return Math.min(MOST, heat + 2);
    }
}
