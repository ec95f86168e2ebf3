package dev.weft.membership.client;

/** What a node's disk remembers, so that controllers whose own disks are old can go on above it. */
public interface NodeMemory {
    /** A client's. */
    NodeMemory NONE = new NodeMemory() {
        @Override
        public byte[] joinBytes() {
            return new byte[0];
        }

        @Override
        public long highestEpoch() {
            return 0;
        }
    };

    /** What the shard map is told with a join. Asked for once at each attempt. */
    byte[] joinBytes();

    /** The highest epoch that this node has seen in any run. It may lag by a few seconds. */
    long highestEpoch();
}
