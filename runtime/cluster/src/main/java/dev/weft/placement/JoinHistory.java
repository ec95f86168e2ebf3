package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a joining node tells the placer.
 *
 * @param since its {@link Node#since} if this process has been a member before, otherwise 0
 * @param lines the last that it saw of each shard that it ever had a copy of. For a copy that has moved on, this points
 *     to where it went
 */
public record JoinHistory(long since, List<Line> lines) implements Writable {
    private static final int VERSION = 2;

    /** The parts of an {@link Entry} that must never go back. Nodes are named, as ids are forgotten with the map. */
    public record Line(
            int shard,
            int term,
            int settled,
            int generation,
            int replicaSetVersion,
            List<String> voters,
            long servedAt) {
        public static Line of(int shard, Layout layout) {
            Entry entry = layout.entry(shard);
            List<String> voters = entry.voters()
                    .intStream()
                    .mapToObj(node -> layout.nodes().get(node).name())
                    .toList();
            return new Line(
                    shard,
                    entry.term(),
                    entry.settled(),
                    entry.generation(),
                    entry.replicaSetVersion(),
                    voters,
                    entry.servedAt());
        }

        /** Whether this proves that the controllers have forgotten something. */
        public boolean newerThan(Entry entry) {
            return term > entry.term()
                    || replicaSetVersion > entry.replicaSetVersion()
                    || generation > entry.generation();
        }

        /**
         * Whether the map has served the shard in another history than this line's. Within one history, what was served later has
         * no lower numbers. So the times tell a map that has gone back and served again from one that has only forgotten.
         */
        boolean hasForkedFrom(Layout layout) {
            Entry entry = layout.entry(shard);
            Line present = of(shard, layout);
            // An accepted loss forgets the settled term and changes the voters, before anything is served with them.
            boolean isSalvaged = present.settled == 0;
            if (present.servedAt > servedAt) {
                return contradicts(present) || (!isSalvaged && settled > present.settled);
            }
            if (!isSalvaged
                    && present.servedAt != 0
                    && present.servedAt < servedAt
                    && present.replicaSetVersion > replicaSetVersion) {
                return true;
            }
            return (entry.serving() || present.settled > term) && contradicts(present);
        }

        /** Whether the present voters cannot have followed these. */
        private boolean contradicts(Line present) {
            return replicaSetVersion > present.replicaSetVersion
                    || (replicaSetVersion == present.replicaSetVersion && !voters.equals(present.voters));
        }

        /** Whether a recovery under way has a number that the node may know from a forgotten one. */
        public boolean mayClashWith(Entry entry) {
            boolean recovering = !entry.serving() && entry.outgoingPrimary() == Node.NONE;
            return recovering && (term == entry.term() || generation == entry.generation());
        }
    }

    public static JoinHistory read(In in) {
        int version = in.u8();
        if (version < 1 || version > VERSION) {
            throw new IllegalArgumentException(
                    "a node's history has format " + version + ", but this Weft reads 1 to " + VERSION);
        }
        long since = in.varint();
        List<Line> lines = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            lines.add(new Line(
                    in.count(),
                    in.count(),
                    in.count(),
                    in.count(),
                    in.count(),
                    readNames(in),
                    version < 2 ? 0 : in.varint()));
        }
        return new JoinHistory(since, lines);
    }

    private static List<String> readNames(In in) {
        String[] names = new String[in.u8()];
        Arrays.setAll(names, i -> in.string());
        return List.of(names);
    }

    @Override
    public void write(Out out) {
        out.u8(VERSION).varint(since).varint(lines.size());
        for (Line line : lines) {
            out.varint(line.shard)
                    .varint(line.term)
                    .varint(line.settled)
                    .varint(line.generation)
                    .varint(line.replicaSetVersion);
            out.u8(line.voters.size());
            line.voters.forEach(out::string);
            out.varint(line.servedAt);
        }
    }
}
