package dev.weft.membership.protocol;

import dev.weft.membership.Levels;
import dev.weft.membership.Restoration;
import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.placement.Health;
import dev.weft.placement.Speed;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;

/**
 * The cluster as one controller sees it.
 *
 * @param whyNotReady empty when every object is served and has all its copies, and every controller has caught up
 * @param unfitNodes names those that are absent or can take no copies, whether or not it is ready
 * @param level see {@link Levels}; 0 if this controller has no state yet
 * @param leader the leading controller's index, or -1
 * @param absentNodes those that the cluster expects back. One that was drained and holds no copy is retired, not absent
 * @param shardsThatMayLackWrites those that went on without a lost log that may have had their last writes
 * @param zones those that count
 * @param whyZoneLossHurts empty if the loss of any one zone would lose no write and stop no object
 * @param evictions the most recent ones, oldest first
 */
public record ClusterStatus(
        List<String> whyNotReady,
        List<String> unfitNodes,
        int level,
        long epoch,
        long fenceEpoch,
        long stableEpoch,
        int leader,
        List<ControllerInfo> controllers,
        List<MemberInfo> members,
        List<AbsentNode> absentNodes,
        int shards,
        int shardsServed,
        int shardsFullyCopied,
        IntList shardsThatMayLackWrites,
        List<String> zones,
        List<String> whyZoneLossHurts,
        List<View.Stuck> stuck,
        List<Departure> evictions)
        implements Writable {

    public boolean ready() {
        return whyNotReady.isEmpty();
    }

    /** Whether all that keeps it from being ready is a restore that has not ended. */
    public boolean awaitsOnlyRestore() {
        return whyNotReady.equals(List.of(Restoration.UNDER_WAY));
    }

    /** Whether the controllers have no leader, and those that answer could go on without the others. */
    public boolean awaitsAbsentControllers() {
        return leader < 0 && adviceOnAbsent(controllers).isPresent();
    }

    /** What an operator can do for controllers that have no leader. Empty unless a minority of them is absent. */
    public static Optional<String> adviceOnAbsent(List<ControllerInfo> controllers) {
        List<String> absent = controllers.stream()
                .filter(controller -> !controller.reachable())
                .map(controller ->
                        "machine " + controller.address().host() + " (controller-" + (controller.index() + 1) + ")")
                .toList();
        if (absent.isEmpty() || 2 * absent.size() >= controllers.size()) {
            return Optional.empty();
        }
        return Optional.of(
                "start " + String.join(" and ", absent) + ", or if that is gone for good, go on without it with"
                        + " `weft accept-data-loss --yes`, which loses nothing if the other disks are sound");
    }

    /** Words for {@link #shardsThatMayLackWrites}, if there are any. */
    public Optional<String> lossWarning() {
        if (shardsThatMayLackWrites.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("shards that may have lost their last writes, if two copies of one shard were lost: "
                + Health.listed(shardsThatMayLackWrites));
    }

    /** With only those members and absent nodes, and no other list that grows with the cluster. */
    public ClusterStatus about(List<MemberInfo> someMembers, List<AbsentNode> someAbsent) {
        return new ClusterStatus(
                whyNotReady,
                unfitNodes,
                level,
                epoch,
                fenceEpoch,
                stableEpoch,
                leader,
                controllers,
                someMembers,
                someAbsent,
                shards,
                shardsServed,
                shardsFullyCopied,
                IntList.of(),
                zones,
                whyZoneLossHurts,
                List.of(),
                List.of());
    }

    public static ClusterStatus read(In in) {
        return new ClusterStatus(
                Encodings.list(in, In::string),
                Encodings.list(in, In::string),
                in.count(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.i32(),
                Encodings.list(in, ControllerInfo::read),
                Encodings.list(in, MemberInfo::read),
                Encodings.list(in, AbsentNode::read),
                in.count(),
                in.count(),
                in.count(),
                Encodings.counts(in),
                Encodings.list(in, In::string),
                Encodings.list(in, In::string),
                Encodings.stuck(in),
                Encodings.list(in, Departure::read));
    }

    @Override
    public void write(Out out) {
        Encodings.list(out, whyNotReady, (why, to) -> to.string(why));
        Encodings.list(out, unfitNodes, (names, to) -> to.string(names));
        out.varint(level).varint(epoch).varint(fenceEpoch).varint(stableEpoch).i32(leader);
        Encodings.list(out, controllers);
        Encodings.list(out, members);
        Encodings.list(out, absentNodes);
        out.varint(shards).varint(shardsServed).varint(shardsFullyCopied);
        Encodings.counts(out, shardsThatMayLackWrites);
        Encodings.list(out, zones, (zone, to) -> to.string(zone));
        Encodings.list(out, whyZoneLossHurts, (why, to) -> to.string(why));
        Encodings.stuck(out, stuck);
        Encodings.list(out, evictions);
    }

    /** A controller. The machine and the zone are empty and the numbers 0, if it has not been heard from. */
    public record ControllerInfo(
            int index,
            Address address,
            String machine,
            String zone,
            int newestLevel,
            long pid,
            boolean reachable,
            boolean caughtUp)
            implements Writable {
        static ControllerInfo read(In in) {
            return new ControllerInfo(
                    in.count(),
                    Encodings.address(in),
                    in.string(),
                    in.string(),
                    in.count(),
                    in.varint(),
                    in.bool(),
                    in.bool());
        }

        @Override
        public void write(Out out) {
            Encodings.address(out.varint(index), address);
            out.string(machine)
                    .string(zone)
                    .varint(newestLevel)
                    .varint(pid)
                    .bool(reachable)
                    .bool(caughtUp);
        }
    }

    /** A node that has been a member, and is none now. */
    public record AbsentNode(String name, String machine) implements Writable {
        static AbsentNode read(In in) {
            return new AbsentNode(in.string(), in.string());
        }

        /** As in a {@link Departure}. */
        public String title() {
            return Profile.title(true, name);
        }

        @Override
        public void write(Out out) {
            out.string(name).string(machine);
        }
    }

    /** A node or a client. {@code copies} counts every shard that it holds, those that it is primary of included. */
    public record MemberInfo(
            long incarnation,
            Profile profile,
            long silentMillis,
            boolean draining,
            Speed speed,
            int primaries,
            int copies)
            implements Writable {
        static MemberInfo read(In in) {
            return new MemberInfo(
                    in.varint(), Profile.read(in), in.varint(), in.bool(), Speed.of(in.u8()), in.count(), in.count());
        }

        @Override
        @SuppressWarnings("EnumOrdinal")
        public void write(Out out) {
            profile.write(out.varint(incarnation));
            out.varint(silentMillis)
                    .bool(draining)
                    .u8(speed.ordinal())
                    .varint(primaries)
                    .varint(copies);
        }
    }
}
