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
 * <p>Blocks are packed into pages, and a page's bytes never change once they are written. So a scan needs no copy.
 *
 * <pre>
 * block = stamp:i64 length highestRound set       the length is of all that follows it
 * image = mark block*
 * </pre>
 */
public final class GuestBlocks {
    private static final int LEAST_PAGE_BYTES = 512;
    private static final int MOST_PAGE_BYTES = 32 << 10;

    /** The stamp, and the room that {@link Out} wants for a varint. */
    private static final int HEAD_BYTES = Long.BYTES + 10;

    private final ArrayDeque<Page> pages = new ArrayDeque<>(0);
    private @Nullable Page newest;
    private long bytes;
    private long mark;

    /** One record. The change is in a page. */
    public record Guest(long stamp, long after, Slice change) {
        /** It goes by the keys' hashes, since a change may have no more. */
        public boolean hasSameKey(Guest other) {
            return Change.hashOfKey(change.in()) == Change.hashOfKey(other.change.in());
        }
    }

    private static final class Page {
        final Out blocks;

        /** Where the first block that is not trimmed starts. */
        int start;

        long lastStamp;
        long highestRound;

        Page(int capacity) {
            blocks = new Out(capacity);
        }

        Slice live() {
            return new Slice(blocks.array(), start, blocks.size() - start);
        }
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

    /** The body is a round and a set, and is copied. */
    void add(long stamp, byte[] body, int offset, int length) {
        long round = new In(body, offset, length).varint();
        Page page = newest;
        if (page == null || page.blocks.array().length - page.blocks.size() < HEAD_BYTES + length) {
            page = new Page(Math.max(HEAD_BYTES + length, Math.clamp(bytes / 4, LEAST_PAGE_BYTES, MOST_PAGE_BYTES)));
            pages.add(page);
            newest = page;
        }
        int before = page.blocks.size();
        bytes += page.blocks.i64(stamp).varint(length).raw(body, offset, length).size() - before;
        page.lastStamp = stamp;
        page.highestRound = Math.max(page.highestRound, round);
    }

    /** Drops the blocks up to that stamp. */
    void trim(long last) {
        while (!pages.isEmpty() && pages.getFirst().lastStamp <= last) {
            bytes -= pages.removeFirst().live().length();
        }
        newest = pages.peekLast();
        Page first = pages.peekFirst();
        if (first != null) {
            for (In blocks = first.live().in(); blocks.i64() <= last; ) {
                blocks.skip(blocks.count());
                bytes -= blocks.position() - first.start;
                first.start = blocks.position();
            }
        }
    }

    /** The highest stamp of a block such that it and all before it have only earlier rounds, or 0 if there is none. */
    public long lastBefore(long round) {
        long last = 0;
        for (Page page : pages) {
            if (page.highestRound >= round) {
                for (In blocks = page.live().in(); blocks.remaining() > 0; ) {
                    long stamp = blocks.i64();
                    int end = blocks.count() + blocks.position();
                    if (blocks.varint() >= round) {
                        return last;
                    }
                    blocks.skip(end - blocks.position());
                    last = stamp;
                }
            }
            last = page.lastStamp;
        }
        return last;
    }

    /** Shows the visitor each record in the blocks up to that stamp, in order. */
    public void forEach(long last, Consumer<Records> visitor) {
        Records records = new Records();
        for (Page page : pages) {
            for (In blocks = page.live().in(); blocks.remaining() > 0; ) {
                if (blocks.i64() > last) {
                    return;
                }
                In body = Slice.read(blocks).in();
                var _ = body.varint();
                records.over(body.array(), body.position(), body.remaining());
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
        forEach(Long.MAX_VALUE, record -> {
            if (record.shard() == shard) {
                Slice change = new Slice(record.array(), record.changeOffset(), record.changeLength());
                found.put(record.stamp(), new Guest(record.stamp(), record.after(), change));
            }
        });
        return found;
    }

    /** The parts of an image of it as it is now. There are none if it is as a new one. */
    List<Slice> image() {
        List<Slice> parts = new ArrayList<>();
        if (mark > 0 || bytes > 0) {
            parts.add(Slice.of(new Out().varint(mark)));
            pages.forEach(page -> parts.add(page.live()));
        }
        return parts;
    }

    void load(In image) {
        raiseMark(image.varint());
        while (image.remaining() > 0) {
            long stamp = image.i64();
            int length = image.count();
            add(stamp, image.array(), image.skip(length), length);
        }
    }

    void clear() {
        trim(Long.MAX_VALUE);
        mark = 0;
    }
}
