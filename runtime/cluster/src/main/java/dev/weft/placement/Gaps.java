package dev.weft.placement;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The spans of time in which this history has begun no term. There is one for each era of the controllers, from the last term that it
 * knew of to the first that it began. Controllers can go back to old disks only between eras, so all that they have forgotten lies in a gap.
 * Views do not carry this.
 */
final class Gaps {
    private static final long OPEN = Long.MAX_VALUE;

    /** No {@link Entry#servedAt} that this history has given out is between the two ends. */
    private static final class Gap {
        final long after;
        long before = OPEN;

        /** By shard, the highest forgotten term that a node has told of in time for the shard's recovery. */
        final Map<Integer, Integer> recalled = new TreeMap<>();

        Gap(long after) {
            this.after = after;
        }

        boolean contains(long millis) {
            return after < millis && millis < before;
        }

        boolean isOverFor(Entry entry) {
            return entry.servedAt() >= before;
        }
    }

    private final List<Gap> gaps = new ArrayList<>();

    /** Controllers that have begun no term may have lost their disks, so everything so far is a gap. */
    Gaps() {
        gaps.add(new Gap(0));
    }

    void eraBegan(long lastServedAt) {
        if (gaps.getLast().before != OPEN) {
            gaps.add(new Gap(lastServedAt));
        }
    }

    void termBegan(long servedAt) {
        for (Gap gap : gaps) {
            if (gap.contains(servedAt)) {
                gap.before = servedAt;
            }
        }
    }

    /** A node with that line joins. The entry is as it was before. */
    void heard(JoinHistory.Line line, Entry entry) {
        if (line.servedAt() > entry.servedAt() || (line.servedAt() != 0 && line.newerThan(entry))) {
            for (Gap gap : gaps) {
                if (!gap.isOverFor(entry)) {
                    gap.recalled.merge(line.shard(), line.term(), Math::max);
                }
            }
        }
    }

    /** Whether the line has a term that began in a gap, and the shard has since been served with no word of that term. */
    boolean hide(JoinHistory.Line line, Entry entry) {
        return gaps.stream()
                .anyMatch(gap -> gap.contains(line.servedAt())
                        && gap.isOverFor(entry)
                        && line.settled() > gap.recalled.getOrDefault(line.shard(), 0));
    }

    static Gaps read(In in) {
        Gaps read = new Gaps();
        read.gaps.clear();
        for (int left = in.count(); left > 0; left--) {
            Gap gap = new Gap(in.varint());
            gap.before = in.varint();
            for (int shards = in.count(); shards > 0; shards--) {
                gap.recalled.put(in.count(), in.count());
            }
            read.gaps.add(gap);
        }
        return read;
    }

    void write(Out out) {
        out.varint(gaps.size());
        for (Gap gap : gaps) {
            out.varint(gap.after).varint(gap.before).varint(gap.recalled.size());
            gap.recalled.forEach((shard, term) -> out.varint(shard).varint(term));
        }
    }
}
