package dev.weft.store.table;

import dev.weft.model.Records;
import dev.weft.store.delta.Slice;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy's <em>guests</em>: {@linkplain Records records} that its log stores without applying them. They come in
 * <em>blocks</em>, one for each entry, and go in the order in which they came. Few are ever read, so nothing indexes them.
 *
 * <p>Blocks are packed into pages, and a page that has been <em>lent</em> is never written over. So a scan needs no copy.
 *
 * <pre>
 * block = a record of the kind {@link Change#GUESTS}, whose shard is left at 0
 * image = mark block*
 * </pre>
 */
public final class GuestBlocks {
    private static final int LEAST_PAGE_BYTES = 512;

    private final GuestPages memory;
    private final ArrayDeque<Page> pages = new ArrayDeque<>(0);
    private @Nullable Page newest;
    private long bytes;
    private long mark;

    /** One record, which is in a page. */
    public record Guest(long stamp, long after, Slice record) {
        /** It goes by the keys' hashes, since a change may have no more. */
        public boolean hasSameKey(Guest other) {
            return Change.hashOfKey(record.array(), record.offset())
                    == Change.hashOfKey(other.record.array(), other.record.offset());
        }
    }

    private static final class Page {
        final byte[] blocks;

        /** Where the first block that is not trimmed starts, and where the last ends. */
        int start;

        int end;
        long lastStamp;
        long highestRound;

        /** Somebody has been given a slice of it, and may keep that. */
        boolean isLent;

        Page(byte[] blocks) {
            this.blocks = blocks;
        }
    }

    GuestBlocks(Pages memory) {
        this.memory = memory.guests;
    }

    /** The start of the last term that opened the shard, or 0. Its own guests below that were replayed or given up then. */
    public long mark() {
        return mark;
    }

    void raiseMark(long stamp) {
        mark = Math.max(mark, stamp);
    }

    /** What the blocks take, which is 0 only if there are none. */
    public long bytes() {
        return bytes;
    }

    /** Adds a copy of the set as a block, with its highest round. */
    public void add(long stamp, long round, byte[] set, int offset, int setLength) {
        int length = Records.HEADER_BYTES + setLength;
        Page page = newest;
        if (page == null || page.blocks.length - page.end < length) {
            page = addPage(length);
        }
        Records.setHeader(page.blocks, page.end, length, Change.GUESTS, 0, stamp, round);
        System.arraycopy(set, offset, page.blocks, page.end + Records.HEADER_BYTES, setLength);
        page.end += length;
        page.lastStamp = stamp;
        page.highestRound = Math.max(page.highestRound, round);
        bytes += length;
    }

    private Page addPage(int leastBytes) {
        int ample = Math.clamp(bytes / 2, LEAST_PAGE_BYTES, GuestPages.FULL_BYTES);
        Page page = new Page(memory.take(Math.max(leastBytes, ample)));
        pages.add(page);
        newest = page;
        return page;
    }

    /** Drops the blocks up to that stamp. */
    void trim(long last) {
        while (!pages.isEmpty() && pages.getFirst().lastStamp <= last) {
            Page page = pages.removeFirst();
            bytes -= page.end - page.start;
            memory.giveBack(page.blocks, page.isLent);
        }
        newest = pages.peekLast();
        Page first = pages.peekFirst();
        while (first != null && Records.stamp(first.blocks, first.start) <= last) {
            int length = Records.length(first.blocks, first.start);
            bytes -= length;
            first.start += length;
        }
    }

    /** The highest stamp of a block such that it and all before it have only earlier rounds, or 0 if there is none. */
    public long lastBefore(long round) {
        long last = 0;
        for (Page page : pages) {
            if (page.highestRound >= round) {
                for (int at = page.start; at < page.end; at += Records.length(page.blocks, at)) {
                    if (Records.round(page.blocks, at) >= round) {
                        return last;
                    }
                    last = Records.stamp(page.blocks, at);
                }
            }
            last = page.lastStamp;
        }
        return last;
    }

    /** Shows the visitor each record in the blocks up to that stamp, in order. The bytes are valid until the next trim. */
    public void forEach(long last, Consumer<Records> visitor) {
        Records records = new Records();
        for (Page page : pages) {
            for (int at = page.start; at < page.end; at += Records.length(page.blocks, at)) {
                if (Records.stamp(page.blocks, at) > last) {
                    return;
                }
                int length = Records.length(page.blocks, at) - Records.HEADER_BYTES;
                records.over(page.blocks, at + Records.HEADER_BYTES, length);
                while (records.next()) {
                    visitor.accept(records);
                }
            }
        }
    }

    /** All the guests, as one set. */
    public byte[] toSet() {
        Out set = new Out(Math.toIntExact(bytes));
        forEach(Long.MAX_VALUE, record -> set.raw(record.array(), record.offset(), record.length()));
        return set.toBytes();
    }

    /** That shard's records, by their stamps, and each once. */
    public SortedMap<Long, Guest> of(int shard) {
        SortedMap<Long, Guest> found = new TreeMap<>();
        lendAll();
        forEach(Long.MAX_VALUE, record -> {
            if (record.shard() == shard) {
                Slice whole = new Slice(record.array(), record.offset(), record.length());
                found.put(record.stamp(), new Guest(record.stamp(), record.after(), whole));
            }
        });
        return found;
    }

    /** The parts of an image of it as it is now. There are none if it is as a new one. */
    List<Slice> image() {
        List<Slice> parts = new ArrayList<>();
        lendAll();
        if (mark > 0 || bytes > 0) {
            parts.add(Slice.of(new Out().varint(mark)));
            pages.forEach(page -> parts.add(new Slice(page.blocks, page.start, page.end - page.start)));
        }
        return parts;
    }

    private void lendAll() {
        pages.forEach(page -> page.isLent = true);
    }

    void load(In image) {
        raiseMark(image.varint());
        Records blocks = new Records().over(image.array(), image.position(), image.remaining());
        while (blocks.next()) {
            int body = blocks.offset() + Records.HEADER_BYTES;
            add(blocks.stamp(), blocks.round(), image.array(), body, blocks.length() - Records.HEADER_BYTES);
        }
    }

    void clear() {
        trim(Long.MAX_VALUE);
        mark = 0;
    }
}
