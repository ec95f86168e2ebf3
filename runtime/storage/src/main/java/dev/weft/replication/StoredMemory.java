package dev.weft.replication;

import dev.weft.loop.Loop;
import dev.weft.membership.client.NodeMemory;
import dev.weft.placement.JoinHistory;
import dev.weft.placement.Node;
import dev.weft.store.Store;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps, in the store's metadata, what controllers with old or empty disks need to hear from this node. */
public final class StoredMemory implements NodeMemory {
    private static final int VERSION = 1;
    private static final long EPOCH_DELAY_NANOS = 1_000_000_000;

    private final Loop loop;
    private final Store store;
    private final Map<Integer, JoinHistory.Line> lines = new TreeMap<>();
    private long highestEpoch;
    private boolean linesChanged;
    private boolean writeDue;

    /** Not stored: a new process must not pass for the old one. */
    private long since;

    public StoredMemory(Loop loop, Store store) {
        this.loop = loop;
        this.store = store;
        In in = new In(store.meta());
        if (in.remaining() > 0) {
            int version = in.u8();
            if (version != VERSION) {
                throw new IllegalArgumentException(
                        "the node's data has format " + version + ", but this Weft reads " + VERSION);
            }
            highestEpoch = in.varint();
            JoinHistory.read(in).lines().forEach(line -> lines.put(line.shard(), line));
        }
    }

    @Override
    public byte[] joinBytes() {
        Out out = new Out();
        new JoinHistory(since, List.copyOf(lines.values())).write(out);
        return out.toBytes();
    }

    @Override
    public long highestEpoch() {
        return highestEpoch;
    }

    /** Returns whether the controllers know of no other process under this name since this one was last a member. */
    boolean joined(Node self) {
        boolean unbroken = self.since() == since;
        since = self.since();
        return unbroken;
    }

    void note(JoinHistory.Line line) {
        linesChanged |= !line.equals(lines.put(line.shard(), line));
    }

    /** Changed lines enter the log now, ahead of any record that is written under them. The epoch alone may wait. */
    void noted(long epoch) {
        highestEpoch = Math.max(highestEpoch, epoch);
        if (linesChanged) {
            write();
            store.commit();
        } else if (!writeDue) {
            writeDue = true;
            loop.schedule(EPOCH_DELAY_NANOS, () -> {
                writeDue = false;
                write();
            });
        }
    }

    private void write() {
        Out out = new Out().u8(VERSION).varint(highestEpoch);
        new JoinHistory(0, List.copyOf(lines.values())).write(out);
        store.setMeta(out.toBytes());
        linesChanged = false;
    }
}
