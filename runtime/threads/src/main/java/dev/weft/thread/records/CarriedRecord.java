package dev.weft.thread.records;

import dev.weft.model.Horizon;
import dev.weft.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** One record in this node's memory. Its bytes are a range of the set that it arrived in, and are never parsed again. */
sealed class CarriedRecord permits OwnRecord {
    final int shard;
    final long stamp;
    final long round;
    final int length;

    /** Its home, if this node wrote it. That term may have ended since. */
    final @Nullable TermLog home;

    /** As {@link RecordSet#visit}. */
    long visit;

    /** The last log that took it as a guest. */
    @Nullable
    TermLog keptIn;

    byte[] bytes;
    private final int offset;

    CarriedRecord(int shard, long stamp, long round, @Nullable TermLog home, byte[] bytes, int offset, int length) {
        this.shard = shard;
        this.stamp = stamp;
        this.round = round;
        this.home = home;
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** No member holds a record that is lost, so one that the horizon has passed is saved. */
    final boolean isSaved(Horizon horizon) {
        return visit == RecordSet.SAVED || horizon.hasPassed(shard, round);
    }

    /** Its home, while this node leads that. */
    final @Nullable TermLog liveHome() {
        return home != null && home.isLive() ? home : null;
    }

    void markSaved() {
        visit = RecordSet.SAVED;
        bytes = Bytes.NONE;
    }

    void copyTo(byte[] set, int at) {
        System.arraycopy(bytes, offset, set, at, length);
    }
}
