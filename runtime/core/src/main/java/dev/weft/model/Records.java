package dev.weft.model;

import dev.weft.jdk.RawBytes;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;

/**
 * The layout of a <em>record</em>, which is one step of a shard's log, and a reusable cursor over a run of them. A record has the same
 * bytes in a thread's set, on the wire and in every log. So it is encoded once, and passing it on is a copy.
 *
 * <pre>
 * record = length:i32 kind:u8 shard:u24 stamp:i64 round:i64 body     the length is of the whole record
 * body   = after:i64 change                                          if it changes a key, as all in a set do
 * set    = (record | note)*                                          in any order
 * note   = -length:i32 bytes                                         something else that travels with records
 * </pre>
 *
 * The store knows the kinds. The static methods take the array, and where the record starts in it.
 */
public final class Records {
    public static final int HEADER_BYTES = 24;

    /** Where the change starts in a record that has one. */
    public static final int CHANGE = HEADER_BYTES + Long.BYTES;

    public static final int NOTE_HEADER_BYTES = Integer.BYTES;

    private static final int KIND = 4;
    private static final int STAMP = 8;
    private static final int ROUND = 16;

    private byte[] bytes = Bytes.NONE;
    private int offset;
    private int next;
    private int end;

    public static void setHeader(byte[] to, int at, int length, int kind, int shard, long stamp, long round) {
        Bytes.setI64(to, at, length | (long) (kind | shard << Byte.SIZE) << Integer.SIZE);
        Bytes.setI64(to, at + STAMP, stamp);
        Bytes.setI64(to, at + ROUND, round);
    }

    public static void setAfter(byte[] to, int at, long after) {
        Bytes.setI64(to, at + HEADER_BYTES, after);
    }

    /** A record in an array of its exact size. If its change has a rest, which is a huge value, the record is these bytes and then that. */
    public static byte[] encode(int kind, int shard, long stamp, long after, long round, Out change, int restLength) {
        byte[] record = new byte[CHANGE + change.size()];
        setHeader(record, 0, Math.addExact(record.length, restLength), kind, shard, stamp, round);
        setAfter(record, 0, after);
        System.arraycopy(change.array(), 0, record, CHANGE, change.size());
        return record;
    }

    /** It is negative for a note. */
    public static int length(byte[] run, int at) {
        return Bytes.i32(run, at);
    }

    /** Where the record ends. One that does not lie before the limit is an IllegalArgumentException. */
    public static int end(byte[] run, int at, int limit) {
        int length = limit - at < HEADER_BYTES ? 0 : Bytes.i32(run, at);
        if (length < HEADER_BYTES || length > limit - at) {
            throw malformed();
        }
        return at + length;
    }

    /** Where the note that starts there ends, or that very place if none does. */
    public static int skipNote(byte[] set, int at, int limit) {
        int length = limit - at < NOTE_HEADER_BYTES ? 0 : Bytes.i32(set, at);
        if (length < at - limit) {
            throw malformed();
        }
        return at - Math.min(length, 0);
    }

    /** The length is of the whole note. */
    public static void setNoteHeader(byte[] to, int at, int length) {
        Bytes.setI32(to, at, -length);
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("malformed input: a record is cut short");
    }

    // These three are for a record that is known to lie whole in its array. They check nothing, since every hop reads
    // each record of a set several times.

    /** Its length in the low half, and its shard in the top three bytes. */
    public static long knownHead(byte[] run, int at) {
        return RawBytes.get64(run, RawBytes.FIRST_BYTE + at);
    }

    public static long knownStamp(byte[] run, int at) {
        return RawBytes.get64(run, RawBytes.FIRST_BYTE + STAMP + at);
    }

    public static long knownRound(byte[] run, int at) {
        return RawBytes.get64(run, RawBytes.FIRST_BYTE + ROUND + at);
    }

    public static int shardIn(long head) {
        return (int) (head >>> (Integer.SIZE + Byte.SIZE));
    }

    public static int kind(byte[] run, int at) {
        return run[at + KIND];
    }

    public static int shard(byte[] run, int at) {
        return Bytes.i32(run, at + KIND) >>> Byte.SIZE;
    }

    public static long stamp(byte[] run, int at) {
        return Bytes.i64(run, at + STAMP);
    }

    public static long round(byte[] run, int at) {
        return Bytes.i64(run, at + ROUND);
    }

    /**
     * The record that a log must have before this one. For a change to a part of a value, that is the value's version. For any other it
     * is the key's previous record, or what its log had saved if that is higher.
     */
    public static long after(byte[] run, int at) {
        return Bytes.i64(run, at + HEADER_BYTES);
    }

    /** Puts the cursor before the set's first record. */
    public Records over(byte[] set) {
        return over(set, 0, set.length);
    }

    public Records over(byte[] array, int setOffset, int setLength) {
        bytes = array;
        next = setOffset;
        end = setOffset + setLength;
        return this;
    }

    /** Moves to the next record, past any notes. False if there is none. A malformed one is an IllegalArgumentException. */
    public boolean next() {
        do {
            offset = next;
            next = skipNote(bytes, offset, end);
        } while (next > offset);
        if (offset == end) {
            return false;
        }
        next = end(bytes, offset, end);
        return true;
    }

    public int shard() {
        return shard(bytes, offset);
    }

    public long stamp() {
        return stamp(bytes, offset);
    }

    public long after() {
        return after(bytes, offset);
    }

    public long round() {
        return round(bytes, offset);
    }

    /** The array that the offsets are in. */
    public byte[] array() {
        return bytes;
    }

    /** Where the whole record starts. */
    public int offset() {
        return offset;
    }

    /** The bytes of the whole record, so that copying them adds it to another set. */
    public int length() {
        return next - offset;
    }
}
