package dev.weft.thread.feed;

import dev.weft.Change;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to {@link FeedOps#PAGE}.
 *
 * @param parts one for each shard that was asked for
 * @param refusal why the reader's position is no longer valid, in which case the page has nothing else
 */
record FeedPage(
        List<Part> parts,
        List<Change<byte[]>> changes,
        @Nullable String refusal) {
    /** What has become of one shard. The order is sent. */
    enum Outcome {
        /** The page has all that the shard had. */
        CAUGHT_UP,
        /** The page had no room for all of it. */
        HAS_MORE,
        /** This node does not serve it now. */
        ELSEWHERE,
        /** What was read was not saved in time, and so is left out. */
        UNSAVED,
        /** It has a state that no copy can read. */
        UNREADABLE
    }

    /** A shard, and the reader's position in it after the page. */
    record Part(int shard, Outcome outcome, Position position) {}

    static FeedPage refusing(String why) {
        return new FeedPage(List.of(), List.of(), why);
    }

    static FeedPage read(In in) {
        if (in.bool()) {
            return refusing(in.string());
        }
        List<Part> parts = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            parts.add(new Part(in.count(), Outcome.values()[in.u8()], Position.read(in)));
        }
        List<Change<byte[]>> changes = new ArrayList<>();
        while (in.remaining() > 0) {
            changes.add(new Change<>(in.string(), in.varint(), in.bool(), in.bytes()));
        }
        return new FeedPage(parts, changes, null);
    }

    byte[] toBytes() {
        Out out = new Out().bool(refusal != null);
        if (refusal != null) {
            return out.string(refusal).toBytes();
        }
        out.varint(parts.size());
        for (Part part : parts) {
            part.position.write(out.varint(part.shard).u8(part.outcome.ordinal()));
        }
        for (Change<byte[]> change : changes) {
            out.string(change.key())
                    .varint(change.version())
                    .bool(change.deleted())
                    .bytes(change.value());
        }
        return out.toBytes();
    }
}
