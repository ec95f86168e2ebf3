package dev.weft.thread.feed;

import dev.weft.store.table.Table;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/**
 * How far a reader has got in one shard. It reads in <em>passes</em>. Each shows what has changed after {@code since}, the deletions first, and
 * the next goes on from the moment at which that one began. So what changes behind a pass is in the next.
 *
 * @param since all that was written up to here has been shown, or a later state has. It is {@link Moment#NONE} in the first pass
 * @param pass when the unfinished pass began, or {@link Moment#NONE} if there is none
 * @param place where that pass goes on: a {@linkplain Table#place place} among the deletions' blocks, or {@link #STATES} plus one among the objects
 * @param origin see {@link dev.weft.replication.Shards#firstFollowed}. It is 0 if unknown, and in every shard but the first, to keep cursors short
 */
record Position(Moment since, Moment pass, long place, long origin) {
    static final Position START = after(Moment.NONE);

    static final long STATES = Table.HASHES;
    static final long END = 2 * Table.HASHES;

    /** A stamp that is saved in the shard's own log, and the {@linkplain dev.weft.replication.DeletedKeys#hour hour} in which it was read. */
    record Moment(long stamp, long hour) {
        static final Moment NONE = new Moment(0, 0);

        boolean isNone() {
            return stamp == 0;
        }

        static Moment read(In in) {
            return new Moment(in.varint(), in.varint());
        }

        void write(Out out) {
            out.varint(stamp).varint(hour);
        }
    }

    Position(Moment since, Moment pass, long place) {
        this(since, pass, place, 0);
    }

    Position withOrigin(long known) {
        return new Position(since, pass, place, known);
    }

    static Position after(Moment since) {
        return new Position(since, Moment.NONE, 0);
    }

    boolean isInPass() {
        return !pass.isNone();
    }

    /** The reader needs the deletions after this. It is none if the reader has seen nothing. */
    Moment oldest() {
        return since.isNone() ? pass : since;
    }

    static Position read(In in) {
        return new Position(Moment.read(in), Moment.read(in), in.varint(), in.varint());
    }

    void write(Out out) {
        since.write(out);
        pass.write(out);
        out.varint(place).varint(origin);
    }
}
