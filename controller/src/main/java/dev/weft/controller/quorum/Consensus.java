package dev.weft.controller.quorum;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Comparator;
import java.util.List;

/**
 * A replicated log, real or simulated. Every method and callback runs under the loop lock, and no callback runs inside
 * a method.
 */
public interface Consensus {
    /**
     * Stops for good whatever Raft instance is open, reads the disk, and opens a new instance that is in no group. The former
     * listener hears nothing more.
     */
    void open(Listener listener);

    /** Enters a group, once for each Raft instance: as one of its founders, or with no voters, to wait for the leader. */
    void start(Group group, List<RaftInstance> voters);

    /** On the leader: replaces the voters, once the new ones have caught up. May do nothing; ask again. */
    void setVoters(List<RaftInstance> voters);

    /**
     * The newest voters in this instance's log, committed or not. Unlike a {@link Standing} this never lags: it shows a change
     * before the instance has acknowledged that to the leader. The lease loop calls it, without the main loop's lock.
     */
    List<RaftInstance> newestVoters();

    /** On the leader: appends to the log. May do nothing; ask again. */
    void propose(byte[] entry);

    /** On the leader: has another voter take the lead. May do nothing; ask again. */
    void giveWay();

    /** One vote, used by one process in one group and never again. */
    record RaftInstance(int index, long id, int port) implements Writable {
        static RaftInstance read(In in) {
            return new RaftInstance(in.count(), in.i64(), in.count());
        }

        @Override
        public void write(Out out) {
            out.varint(index).i64(id).varint(port);
        }
    }

    /** One log. The era is higher than that of the log which its first state came from. */
    record Group(long era, long nonce) implements Writable {
        static Group read(In in) {
            return new Group(in.varint(), in.i64());
        }

        @Override
        public void write(Out out) {
            out.varint(era).i64(nonce);
        }
    }

    /** A log's last entry. Of the logs of a whole group, the highest has every entry that was committed. */
    record Position(long era, long term, long index) implements Comparable<Position>, Writable {
        public static final Position NONE = new Position(0, 0, 0);

        private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::era)
                .thenComparingLong(Position::term)
                .thenComparingLong(Position::index);

        static Position read(In in) {
            return new Position(in.varint(), in.varint(), in.varint());
        }

        @Override
        public void write(Out out) {
            out.varint(era).varint(term).varint(index);
        }

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }
    }

    /**
     * The newest log on this controller's disk, committed or not.
     *
     * @param snapshot empty if the entries are the log from its start
     */
    record Saved(Position position, byte[] snapshot, List<byte[]> entries) {
        public static final Saved NONE = new Saved(Position.NONE, new byte[0], List.of());
    }

    /**
     * A Raft instance's place in its group.
     *
     * @param leads true only after every entry of earlier leaders has been applied here
     * @param admitted this instance is a voter, and every entry from before it became one has been applied here
     * @param voters the newest that this instance knows of
     * @param formerVoters during a change of voters, those whose majority is needed too; otherwise empty
     */
    record Standing(boolean leads, boolean admitted, List<RaftInstance> voters, List<RaftInstance> formerVoters) {
        public static final Standing NONE = new Standing(false, false, List.of(), List.of());
    }

    /** Hears of one Raft instance. */
    interface Listener {
        void opened(RaftInstance instance, Saved saved);

        void changed(Standing standing);

        /** The next committed entry. */
        void applied(byte[] entry);

        /** The state after the entries applied so far. */
        byte[] snapshot();

        /** Another controller's snapshot stands in for the entries up to it. */
        void restored(byte[] snapshot);

        /** The Raft instance is of no more use, as after a disk error. */
        void failed(String reason);
    }
}
