package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * A node as the shard map knows it: by name, across restarts.
 *
 * @param id its index in {@link Layout#nodes}
 * @param zone empty if it has none
 * @param incarnation 0 while it is not a member
 * @param since the first of the unbroken run of incarnations that one process has had under this name
 * @param draining it is being retired, so the cluster no longer counts on it
 * @param stopping this incarnation is about to stop, and the node is expected back
 * @param speed outlasts an incarnation, since the cause is mostly in the machine
 * @param revision the epoch of its last change, or 0 until that is committed
 */
public record Node(
        int id,
        String name,
        String machine,
        String zone,
        long incarnation,
        long since,
        boolean draining,
        boolean stopping,
        Condition condition,
        Speed speed,
        long revision) {
    /** In place of an id. */
    public static final int NONE = -1;

    private static final int DRAINING = 1;
    private static final int STOPPING = 2;
    private static final int SPEED_SHIFT = 2;

    /** What a live node says of itself. The order is stored. */
    public enum Condition {
        SOUND,
        /** Its memory has no room for another copy. Those that it has still count. */
        NO_ROOM,
        /** Its disk is full, fails or hangs, so its copies do not count. */
        DISK_FAILED,
        /** Its process is frozen for most of the time. Its copies count, but it should lead no shard. */
        STALLING,
        /** It has just joined, and is still connecting to the other nodes. If it led a shard, all their calls would dial it at once. */
        MEETING;

        static Condition of(long ordinal) {
            if (ordinal >= values().length) {
                throw new IllegalArgumentException("malformed input: a node's condition " + ordinal);
            }
            return values()[(int) ordinal];
        }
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

    /** Whether its shards and threads are to go elsewhere. */
    public boolean leaving() {
        return draining || stopping;
    }

    public boolean slow() {
        return speed == Speed.SLOW;
    }

    /** Whether its primaries go for its own relief, and not for balance. */
    public boolean needsRelief() {
        return leaving() || speed != Speed.USUAL;
    }

    /** Whether it may be given copies and primaries. */
    boolean open() {
        return sound() && !leaving() && condition != Condition.STALLING;
    }

    Node joined(Location location, long newIncarnation, long newSince) {
        return new Node(
                id,
                name,
                location.machine(),
                location.zone(),
                newIncarnation,
                newSince,
                draining,
                false,
                Condition.SOUND,
                speed,
                0);
    }

    Node gone() {
        return new Node(id, name, machine, zone, 0, since, draining, false, Condition.SOUND, speed, 0);
    }

    Node draining(boolean on) {
        return new Node(id, name, machine, zone, incarnation, since, on, false, condition, speed, 0);
    }

    Node aboutToStop() {
        return new Node(id, name, machine, zone, incarnation, since, draining, true, condition, speed, 0);
    }

    Node in(Condition now) {
        return new Node(id, name, machine, zone, incarnation, since, draining, stopping, now, speed, 0);
    }

    Node going(Speed now) {
        return new Node(id, name, machine, zone, incarnation, since, draining, stopping, condition, now, 0);
    }

    Node at(long epoch) {
        return new Node(id, name, machine, zone, incarnation, since, draining, stopping, condition, speed, epoch);
    }

    static Node read(int id, In in, int version) {
        String name = in.string();
        String machine = in.string();
        String zone = version < 4 ? "" : in.string();
        long incarnation = in.varint();
        long since = in.varint();
        int marks = in.u8();
        return new Node(
                id,
                name,
                machine,
                zone,
                incarnation,
                since,
                (marks & DRAINING) != 0,
                (marks & STOPPING) != 0,
                version < 3 ? Condition.SOUND : Condition.of(in.varint()),
                Speed.of(marks >> SPEED_SHIFT),
                in.varint());
    }

    void write(Out out) {
        out.string(name)
                .string(machine)
                .string(zone)
                .varint(incarnation)
                .varint(since)
                .u8((draining ? DRAINING : 0) | (stopping ? STOPPING : 0) | (speed.ordinal() << SPEED_SHIFT))
                .varint(condition.ordinal())
                .varint(revision);
    }
}
