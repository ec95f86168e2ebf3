package dev.weft.store.table;

import java.util.Arrays;

/** A stack of cells of one size, outside the heap. Its owner fills each hole with the last cell, so it has no gaps. */
final class Slab {
    final int cellBytes;

    private final Pages pages;
    private final int cellsPerPage;

    /** The raw addresses of its pages. */
    private long[] starts = new long[1];

    private int pageCount;
    private int size;

    Slab(Pages pages, int cellBytes) {
        this.pages = pages;
        this.cellBytes = cellBytes;
        this.cellsPerPage = Pages.BYTES / cellBytes;
    }

    /** What a cell of that size takes, with its share of the end of its page. */
    static int footprint(int cellBytes) {
        return Pages.BYTES / (Pages.BYTES / cellBytes);
    }

    int size() {
        return size;
    }

    /** Adds a cell that holds anything, and returns its index. */
    int push() {
        if (size == pageCount * cellsPerPage) {
            if (pageCount == starts.length) {
                starts = Arrays.copyOf(starts, 2 * pageCount);
            }
            starts[pageCount] = pages.take();
            pageCount++;
        }
        return size++;
    }

    void pop() {
        if (--size == (pageCount - 1) * cellsPerPage) {
            giveBackPage();
        }
    }

    void clear() {
        size = 0;
        while (pageCount > 0) {
            giveBackPage();
        }
    }

    /** The cell's raw address. */
    long place(int index) {
        int page = index / cellsPerPage;
        return starts[page] + (long) (index - page * cellsPerPage) * cellBytes;
    }

    private void giveBackPage() {
        pages.giveBack(starts[--pageCount]);
    }
}
