package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.thread.api.Directory;
import dev.weft.thread.call.DirectoryOps;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.BitSet;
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
        BitSet listed = new BitSet();
        // A cluster that has never been ready has no shards. The call on the first one waits for that.
        for (int shard = 0; shard == 0 || shard < process().shardCount(); shard = listed.nextClearBit(0)) {
            BitSet wanted = (BitSet) listed.clone();
            wanted.flip(0, process().shardCount());
            Reply reply = CallParts.of(segment)
                    .calls()
                    .perform(
                            segment,
                            DirectoryOps.LIST_SERVED,
                            Ref.of(type, Integer.toString(shard)),
                            wanted.toByteArray());
            if (reply.kind() == Reply.Kind.DONE) {
                In in = new In(reply.payload());
                listed.or(BitSet.valueOf(in.bytes()));
                refs.addAll(DirectoryOps.listed(in, this::exists));
            }
        }
        return refs;
    }

    @Override
    default Iterator<byte[]> scan(String type, byte[] request) {
        return new Scan(process(), type, request);
    }
}
