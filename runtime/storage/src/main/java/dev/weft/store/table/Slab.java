package dev.weft.store.table;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A stack of cells of one size, outside the heap. Its owner fills each hole with the last cell, so it has no gaps. */
final class Slab {
    final int cellBytes;

    private final Pages pages;
    private final int cellsPerPage;

    /** Its pages, with no object to follow for each. */
    private ByteBuffer[] blocks = new ByteBuffer[1];

    private int[] offsets = new int[1];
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
            if (pageCount == blocks.length) {
                blocks = Arrays.copyOf(blocks, 2 * pageCount);
                offsets = Arrays.copyOf(offsets, 2 * pageCount);
            }
            Pages.Page page = pages.take();
            blocks[pageCount] = page.block();
            offsets[pageCount++] = page.offset();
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

    /** Makes the working cell a copy of that one. */
    void read(int index, Cell into) {
        int page = index / cellsPerPage;
        into.load(blocks[page], offset(page, index), cellBytes);
    }

    void write(int index, byte[] from, int length) {
        int page = index / cellsPerPage;
        blocks[page].put(offset(page, index), from, 0, length);
    }

    void expect(int index, CellFetch fetch) {
        int page = index / cellsPerPage;
        fetch.add(blocks[page], offset(page, index), cellBytes);
    }

    private int offset(int page, int index) {
        return offsets[page] + (index - page * cellsPerPage) * cellBytes;
    }

    private void giveBackPage() {
        pageCount--;
        pages.giveBack(new Pages.Page(blocks[pageCount], offsets[pageCount]));
    }
}
