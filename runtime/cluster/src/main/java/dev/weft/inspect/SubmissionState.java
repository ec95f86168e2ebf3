package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A submission as its shard has it.
 *
 * @param primary the node that has that shard
 * @param attempt null unless one has begun. It may have failed since
 * @param why what it waits for, if it turns out to have no thread
 */
public record SubmissionState(
        String id,
        String name,
        long ageMillis,
        long primary,
        boolean hasEnded,
        @Nullable ThreadId attempt,
        String why) implements Writable {
    /** How many match, and the oldest of them, in no order. */
    public record Some(int count, List<SubmissionState> oldest) implements Writable {
        public static Some read(In in) {
            return new Some(in.count(), Encodings.list(in, SubmissionState::read));
        }

        @Override
        public void write(Out out) {
            Encodings.list(out.varint(count), oldest);
        }
    }

    public static SubmissionState read(In in) {
        return new SubmissionState(
                in.string(),
                in.string(),
                in.varint(),
                in.varint(),
                in.bool(),
                in.bool() ? ThreadId.read(in) : null,
                in.string());
    }

    @Override
    public void write(Out out) {
        out.string(id)
                .string(name)
                .varint(ageMillis)
                .varint(primary)
                .bool(hasEnded)
                .bool(attempt != null);
        if (attempt != null) {
            attempt.write(out);
        }
        out.string(why);
    }
}
