package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * A node as the shard map knows it: by name, across restarts.
 *
 * @param id its index in {@link Layout#nodes}
 * @param incarnation 0 while it is not a member
 * @param since the first of the unbroken run of incarnations that one process has had under this name
 * @param revision the epoch of its last change, or 0 until that is committed
 */
public record Node(int id, String name, String machine, long incarnation, long since, boolean draining, long revision) {
    /** In place of an id. */
    public static final int NONE = -1;

    public boolean live() {
        return incarnation != 0;
    }

    /** Whether it may be given copies and primaries. */
    boolean open() {
        return live() && !draining;
    }

    Node joined(String newMachine, long newIncarnation, long newSince) {
        return new Node(id, name, newMachine, newIncarnation, newSince, draining, 0);
    }

    Node gone() {
        return new Node(id, name, machine, 0, since, draining, 0);
    }

    Node draining(boolean on) {
        return new Node(id, name, machine, incarnation, since, on, 0);
    }

    Node at(long epoch) {
        return new Node(id, name, machine, incarnation, since, draining, epoch);
    }

    static Node read(int id, In in) {
        return new Node(id, in.string(), in.string(), in.varint(), in.varint(), in.bool(), in.varint());
    }

    void write(Out out) {
        out.string(name)
                .string(machine)
                .varint(incarnation)
                .varint(since)
                .bool(draining)
                .varint(revision);
    }
}
