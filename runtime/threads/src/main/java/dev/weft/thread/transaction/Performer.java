package dev.weft.thread.transaction;

import dev.weft.model.Ref;
import dev.weft.thread.message.Op;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;

/** Takes a thread to an owner, and has it perform the operation there. */
public interface Performer {
    Reply perform(ThreadSegment segment, Op op, Ref ref, byte[] payload);
}
