package dev.weft.thread.records;

import dev.weft.model.Ref;
import dev.weft.wire.Bytes;

/** A record that this node has written. It keeps its bytes until its home has saved it, since it may need a rescue until then. */
final class OwnRecord extends CarriedRecord {
    final long keyHash;

    boolean isNewestOfKey;

    /** Its write, which is its key's set. */
    RecordSet link = RecordSet.NONE;

    /** A huge value that completes the bytes, or none. */
    private byte[] rest;

    OwnRecord(TermLog home, Ref ref, long stamp, long round, byte[] start, byte[] rest) {
        super(home.shard, stamp, round, home, start, 0, start.length + rest.length);
        keyHash = ref.hash();
        this.rest = rest;
    }

    @Override
    void markSaved() {
        visit = RecordSet.SAVED;
    }

    void markSavedAtHome() {
        super.markSaved();
        rest = Bytes.NONE;
    }

    @Override
    void copyTo(byte[] set, int at) {
        System.arraycopy(bytes, 0, set, at, bytes.length);
        System.arraycopy(rest, 0, set, at + bytes.length, rest.length);
    }
}
