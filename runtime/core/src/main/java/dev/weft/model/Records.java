package dev.weft.model;

import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * The encoding of records, and a reusable cursor over a set of them. A record is a change to one key, with its place in its
 * shard's log. It has the same bytes on the wire, in memory and in other logs, so passing one on is a copy.
 *
 * <pre>
 * record = length shard term index gap epoch count change     varints but for the change; the length is of all that follows it
 * set    = (record | note)*                                   in any order
 * note   = 0 length bytes
 * </pre>
 */
public final class Records {
    /** Begins something else that travels with records. The cursor passes over it. */
    public static final int NOTE = 0;

    private final In in = new In(Bytes.NONE);

    private int offset;
    private int shard;
    private long stamp;
    private long after;
    private long round;
    private int changeOffset;

    /**
     * Makes a record in one array of its exact size. If the change has a rest, which is a {@linkplain Bytes#HUGE huge}
     * value, the record is these bytes and then that rest.
     */
    public static byte[] encode(int shard, long stamp, long after, long round, Out changeHead, int restLength) {
        int term = Stamp.term(stamp);
        long index = Stamp.index(stamp);
        long gap = stamp - after;
        long epoch = Round.epoch(round);
        long count = round & Round.MAX_COUNT;
        if (gap <= 0 || gap > index) {
            throw new IllegalArgumentException("record " + stamp + " cannot come after " + after);
        }
        int body = size(shard) + size(term) + size(index) + size(gap) + size(epoch) + size(count) + changeHead.size();
        int length = Math.addExact(body, restLength);
        byte[] record = new byte[size(length) + body];
        int at = put(record, 0, length);
        at = put(record, at, shard);
        at = put(record, at, term);
        at = put(record, at, index);
        at = put(record, at, gap);
        at = put(record, at, epoch);
        at = put(record, at, count);
        System.arraycopy(changeHead.array(), 0, record, at, changeHead.size());
        return record;
    }

    /** Puts the cursor before the set's first record. */
    public Records over(byte[] set) {
        return over(set, 0, set.length);
    }

    public Records over(byte[] array, int setOffset, int setLength) {
        in.reset(array, setOffset, setLength);
        return this;
    }

    /** Moves to the next record. False if there is none. A malformed one is an IllegalArgumentException. */
    public boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        offset = in.position();
        int length = in.count();
        if (length == NOTE) {
            in.skip(in.count());
            return next();
        }
        int start = in.position();
        shard = in.count();
        stamp = Stamp.of(in.count(), in.varint());
        after = stamp - in.varint();
        round = Round.of(in.varint(), in.count());
        changeOffset = in.skip(length - (in.position() - start));
        return true;
    }

    public int shard() {
        return shard;
    }

    public long stamp() {
        return stamp;
    }

    /** The stamp of its key's previous record, or what its shard's log had saved if that is higher. It is of the same term. */
    public long after() {
        return after;
    }

    public long round() {
        return round;
    }

    /** The array that the offsets are in. */
    public byte[] array() {
        return in.array();
    }

    /** Where the whole record starts. */
    public int offset() {
        return offset;
    }

    /** The bytes of the whole record, so that copying them adds it to another set. */
    public int length() {
        return in.position() - offset;
    }

    public int changeOffset() {
        return changeOffset;
    }

    public int changeLength() {
        return in.position() - changeOffset;
    }

    private static int size(long varint) {
        return (70 - Long.numberOfLeadingZeros(varint | 1)) / 7;
    }

    /** As {@link Out#varint}, which needs room to spare, and so would cost a second array. */
    private static int put(byte[] record, int from, long varint) {
        int at = from;
        long rest = varint;
        for (; rest > 0x7F; rest >>>= 7) {
            record[at++] = (byte) (rest | 0x80);
        }
        record[at] = (byte) rest;
        return at + 1;
    }
}
