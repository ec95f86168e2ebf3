package dev.weft.thread.feed;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.thread.api.RefusedCursorException;
import dev.weft.thread.feed.Position.Moment;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A reader's {@link Position} in each shard, and its text. It never changes. Users store the text, so its form is a stored format.
 *
 * <pre>
 * text     = "w1" base64url(cluster:i64 class:i64 restoreStep shards position* origin? crc32c:i32)
 * position = index*8+flags term? hour? (stamp hour place)?     the flags say what follows; a missing term or hour is the last shard's
 * </pre>
 */
final class FeedCursor {
    private static final String FORMAT = "w1";
    private static final int HAS_TERM = 1;
    private static final int HAS_HOUR = 2;
    private static final int HAS_PASS = 4;
    private static final int FLAG_BITS = 3;

    private final long cluster;
    private final long type;
    private final long restoreStep;

    /** Empty until some shard has been read. */
    private final Position[] positions;

    private FeedCursor(long cluster, long type, long restoreStep, Position[] positions) {
        this.cluster = cluster;
        this.type = type;
        this.restoreStep = restoreStep;
        this.positions = positions;
    }

    /** With no text, it is at the beginning. */
    static FeedCursor of(long cluster, String storedName, @Nullable String text) {
        long type = Ref.of(storedName, "").hash();
        if (text == null) {
            return new FeedCursor(cluster, type, 0, new Position[0]);
        }
        FeedCursor cursor;
        try {
            cursor = parse(text.strip());
        } catch (IllegalArgumentException _) {
            throw new RefusedCursorException("it is malformed, or was cut short");
        }
        if (cursor.cluster != cluster) {
            throw new RefusedCursorException("it is another cluster's");
        }
        if (cursor.type != type) {
            throw new RefusedCursorException("it is of another class than " + storedName);
        }
        return cursor;
    }

    /** Throws unless it suits a cluster with so many shards, and that {@linkplain dev.weft.membership.Restoration#step step} of its restores. */
    void requireFit(int shards, long step) {
        if (positions.length > 0 && (step != restoreStep || shards != positions.length)) {
            throw new RefusedCursorException("a restore has begun in the cluster after it was made");
        }
    }

    Position in(int shard) {
        return positions.length == 0 ? Position.START : positions[shard];
    }

    /** The same, but for those shards. They were read in a cluster that it {@linkplain #requireFit fits}. */
    FeedCursor movedTo(Map<Integer, Position> moves, int shards, long step) {
        if (moves.isEmpty()) {
            return this;
        }
        Position[] next = Arrays.copyOf(positions, shards);
        Arrays.fill(next, positions.length, shards, Position.START);
        moves.forEach((shard, position) -> next[shard] = position);
        return new FeedCursor(cluster, type, step, next);
    }

    String text() {
        Out out = new Out().i64(cluster).i64(type).varint(restoreStep).varint(positions.length);
        Moment last = Moment.NONE;
        for (Position position : positions) {
            write(position, last, out);
            last = position.since();
        }
        if (in(0).origin() != 0) {
            out.varint(in(0).origin());
        }
        out.i32(checksum(out.array(), out.size()));
        return FORMAT + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    private static void write(Position position, Moment last, Out out) {
        Moment since = position.since();
        boolean hasTerm = Stamp.term(since.stamp()) != Stamp.term(last.stamp());
        boolean hasHour = since.hour() != last.hour();
        int flags = (hasTerm ? HAS_TERM : 0) | (hasHour ? HAS_HOUR : 0) | (position.isInPass() ? HAS_PASS : 0);
        out.varint(Stamp.index(since.stamp()) << FLAG_BITS | flags);
        if (hasTerm) {
            out.varint(Stamp.term(since.stamp()));
        }
        if (hasHour) {
            out.varint(since.hour());
        }
        if (position.isInPass()) {
            position.pass().write(out);
            out.varint(position.place());
        }
    }

    private static FeedCursor parse(String text) {
        require(text.startsWith(FORMAT));
        byte[] bytes = Base64.getUrlDecoder().decode(text.substring(FORMAT.length()));
        int length = bytes.length - Integer.BYTES;
        require(length > 0 && Bytes.i32(bytes, length) == checksum(bytes, length));
        In in = new In(bytes, 0, length);
        long cluster = in.i64();
        long type = in.i64();
        long restoreStep = in.varint();
        int shards = in.count();
        require(shards <= in.remaining());
        Position[] positions = new Position[shards];
        for (int shard = 0; shard < shards; shard++) {
            positions[shard] = read(in, shard == 0 ? Moment.NONE : positions[shard - 1].since());
        }
        if (shards > 0 && in.remaining() > 0) {
            positions[0] = positions[0].withOrigin(in.varint());
        }
        require(in.remaining() == 0);
        return new FeedCursor(cluster, type, restoreStep, positions);
    }

    private static Position read(In in, Moment last) {
        long head = in.varint();
        int term = (head & HAS_TERM) != 0 ? in.count() : Stamp.term(last.stamp());
        long hour = (head & HAS_HOUR) != 0 ? in.varint() : last.hour();
        Moment since = new Moment(Stamp.of(term, head >>> FLAG_BITS), hour);
        Position position =
                (head & HAS_PASS) != 0 ? new Position(since, Moment.read(in), in.varint()) : Position.after(since);
        require(since.stamp() >= 0 && position.pass().stamp() >= 0);
        require(position.place() >= 0 && position.place() < Position.END);
        return position;
    }

    private static void require(boolean isWellFormed) {
        if (!isWellFormed) {
            throw new IllegalArgumentException("malformed cursor");
        }
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
