package dev.weft.thread.lifecycle;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.stream.LongStream;

/** A set of one origin's thread numbers, with a bit for each. It has blocks of 64, and forgets the block that it was told of longest ago. */
final class ThreadNumbers {
    /** These cover at least the threads whose results an origin remembers, unless it names few of its threads. */
    private static final int MOST_BLOCKS = EndedThreads.REMEMBERED / Long.SIZE;

    private final Long2LongLinkedOpenHashMap blocks = new Long2LongLinkedOpenHashMap(2);

    /** No block above this one has been forgotten. */
    private long forgotten = -1;

    void add(long number) {
        add(number / Long.SIZE, 1L << number);
    }

    /** Takes what {@link #pairs} gave. */
    void addAll(long[] pairs, long theirForgotten) {
        forgotten = Math.max(forgotten, theirForgotten);
        for (int i = 0; i < pairs.length; i += 2) {
            add(pairs[i], pairs[i + 1]);
        }
    }

    private void add(long block, long bits) {
        blocks.putAndMoveToLast(block, blocks.get(block) | bits);
        if (blocks.size() > MOST_BLOCKS) {
            forgotten = Math.max(forgotten, blocks.firstLongKey());
            blocks.removeFirstLong();
        }
    }

    boolean contains(long number) {
        return (blocks.get(number / Long.SIZE) & (1L << number)) != 0;
    }

    boolean mayHaveForgotten(long number) {
        return number / Long.SIZE <= forgotten;
    }

    long forgotten() {
        return forgotten;
    }

    int blocks() {
        return blocks.size();
    }

    /** Each block's index and its bits. */
    long[] pairs() {
        return blocks.long2LongEntrySet().stream()
                .flatMapToLong(block -> LongStream.of(block.getLongKey(), block.getLongValue()))
                .toArray();
    }
}
