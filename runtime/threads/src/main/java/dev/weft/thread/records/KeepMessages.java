package dev.weft.thread.records;

import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages by which a node has records saved in another node's log. */
public final class KeepMessages {
    private KeepMessages() {}

    /** Asks the shard's primary to save the set in that log, as guests. */
    public record Keep(long request, int shard, byte[] set) implements Message {
        public static final int TAG = 17;

        public static Keep read(In in) {
            return new Keep(in.varint(), in.count(), in.bytes());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(request).varint(shard).bytes(set);
        }
    }

    /** The one answer to a {@link Keep}. Unless it says that the set is saved, the sender must try again. */
    public record Kept(long request, boolean saved) implements Message {
        public static final int TAG = 18;

        public static Kept read(In in) {
            return new Kept(in.varint(), in.bool());
        }

        @Override
        public void write(Out out) {
            out.u8(TAG).varint(request).bool(saved);
        }
    }
}
