package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.thread.api.Directory;
import dev.weft.thread.call.DirectoryOps;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** How {@link ThreadRuntime} implements {@link Directory}. */
interface DirectoryFacade extends Directory, Facade {
    @Override
    default boolean exists(Ref ref) {
        return process().perform(DirectoryOps.EXISTS, ref, Reply.EMPTY).yes();
    }

    @Override
    default boolean delete(Ref ref) {
        return process().perform(DirectoryOps.DELETE, ref, Reply.EMPTY).yes();
    }

    @Override
    default List<Ref> refs(String type) {
        ThreadSegment segment = process().segment();
        List<Ref> refs = new ArrayList<>();
        for (int shard = 0; shard == 0 || shard < process().shardCount(); ) {
            Reply reply = CallParts.of(segment)
                    .calls()
                    .perform(segment, DirectoryOps.LIST, Ref.of(type, Integer.toString(shard)), Reply.EMPTY);
            if (reply.kind() == Reply.Kind.DONE) {
                refs.addAll(DirectoryOps.listed(reply, this::exists));
                shard++;
            }
        }
        return refs;
    }

    @Override
    default Iterator<byte[]> scan(String type, byte[] request) {
        return new Scan(process(), type, request);
    }
}
