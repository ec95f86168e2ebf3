package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.List;
import java.util.function.Predicate;

/**
 * A node as the shard map knows it: by name, across restarts.
 *
 * @param id its index in {@link Layout#nodes}
 * @param incarnation 0 while it is not a member
 * @param since the first of the unbroken run of incarnations that one process has had under this name
 * @param revision the epoch of its last change, or 0 until that is committed
 */
public record Node(
        int id,
        String name,
        String machine,
        long incarnation,
        long since,
        boolean draining,
        Condition condition,
        long revision) {
    /** In place of an id. */
    public static final int NONE = -1;

    /** What a live node says of itself. The order is stored. */
    public enum Condition {
        SOUND,
        /** Its memory has no room for another copy. Those that it has still count. */
        NO_ROOM,
        /** Its disk is full, fails or hangs, so its copies do not count. */
        DISK_FAILED;

        static Condition of(long ordinal) {
            if (ordinal >= values().length) {
                throw new IllegalArgumentException("malformed input: a node's condition " + ordinal);
            }
            return values()[(int) ordinal];
        }
    }

    /** On how many machines some of those nodes are. One that is known only from another's memory has none yet. */
    static long machines(List<Node> nodes, Predicate<Node> which) {
        return nodes.stream()
                .filter(which)
                .map(Node::machine)
                .filter(machine -> !machine.isEmpty())
                .distinct()
                .count();
    }

    public boolean is(Condition other) {
        return condition == other;
    }

    /** Whether its copies can store a write. */
    public boolean sound() {
        return live() && condition != Condition.DISK_FAILED;
    }

    public boolean live() {
        return incarnation != 0;
    }

    /** Whether it may be given copies and primaries. */
    boolean open() {
        return sound() && !draining;
    }

    Node joined(String newMachine, long newIncarnation, long newSince) {
        return new Node(id, name, newMachine, newIncarnation, newSince, draining, Condition.SOUND, 0);
    }

    Node gone() {
        return new Node(id, name, machine, 0, since, draining, Condition.SOUND, 0);
    }

    Node draining(boolean on) {
        return new Node(id, name, machine, incarnation, since, on, condition, 0);
    }

    Node in(Condition now) {
        return new Node(id, name, machine, incarnation, since, draining, now, 0);
    }

    Node at(long epoch) {
        return new Node(id, name, machine, incarnation, since, draining, condition, epoch);
    }

    static Node read(int id, In in, int version) {
        return new Node(
                id,
                in.string(),
                in.string(),
                in.varint(),
                in.varint(),
                in.bool(),
                version < 3 ? Condition.SOUND : Condition.of(in.varint()),
                in.varint());
    }

    void write(Out out) {
        out.string(name)
                .string(machine)
                .varint(incarnation)
                .varint(since)
                .bool(draining)
                .varint(condition.ordinal())
                .varint(revision);
    }
}
