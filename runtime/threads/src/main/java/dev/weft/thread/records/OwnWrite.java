package dev.weft.thread.records;

import dev.weft.model.Records;
import dev.weft.wire.Bytes;
import dev.weft.wire.Out;
import org.jspecify.annotations.Nullable;

/**
 * A record that this node has written, which is also its key's set. Its home has both links behind it before the record. It keeps its
 * bytes until that home has saved it, even as an empty set, since it may need a rescue until then.
 */
final class OwnWrite extends RecordSet {
    /** That term may have ended since. */
    final TermLog home;

    final long stamp;
    final long keyHash;

    /** These two belong to {@link UnsavedWrites}. */
    @Nullable
    OwnWrite next;

    @Nullable
    OwnWrite earlierInBucket;

    private byte[] record;

    /** A huge value that completes the record, or none. */
    private byte[] rest;

    OwnWrite(
            TermLog home,
            long keyHash,
            Remembered.Round round,
            byte[] record,
            byte[] rest,
            RecordSet followed,
            @Nullable RecordSet ofKey) {
        super(round, record, followed, ofKey);
        this.home = home;
        this.keyHash = keyHash;
        this.stamp = Records.stamp(record, 0);
        this.record = record;
        this.rest = rest;
    }

    // The next three are for as long as its home has not saved it.

    int length() {
        return record.length + rest.length;
    }

    long roundNumber() {
        return Records.round(record, 0);
    }

    void appendTo(Out set) {
        set.raw(record, 0, record.length);
        if (rest.length > 0) {
            set.raw(rest, 0, rest.length);
        }
    }

    void savedAtHome() {
        record = Bytes.NONE;
        rest = Bytes.NONE;
    }
}
