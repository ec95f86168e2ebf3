package dev.weft.replication;

import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/**
 * The entries in which a shard notes the keys that it deletes, for feeds. A <em>note</em> is only a hint, and its reader looks whether the key is gone.
 * Notes are packed into <em>blocks</em>, each of one class, term and hour. {@link DeletionLog} writes them.
 *
 * <pre>
 * key   = "deleted-keys" 0 class 0 hour "-" stamp      in decimal: hours since 1970, and the stamp of its first note
 * block = version:u8(1) note* 0:i32
 * note  = index keyLength key                          the index of its own stamp; the key lacks its class
 * </pre>
 */
public final class DeletedKeys {
    /** A note is kept for at least so long. */
    public static final int KEPT_HOURS = 7 * 24;

    /** Holds the shard's {@link FollowedClasses}. It is written before the first block. */
    public static final Ref MARK = Ref.of("weft.followed-classes", "");

    static final byte VERSION = 1;

    private static final String TYPE = "deleted-keys";
    private static final byte[] PREFIX = Ref.prefix(TYPE);

    private DeletedKeys() {}

    public static boolean isBlock(Ref key) {
        return key.startsWith(PREFIX);
    }

    /** What the keys of all blocks start with. */
    public static byte[] prefix() {
        return PREFIX.clone();
    }

    /** What the keys of that class's blocks start with. */
    public static byte[] prefix(String type) {
        return Ref.prefix(TYPE + '\0' + type);
    }

    public static long hour(long millis) {
        return millis / 3_600_000;
    }

    /** Gives the key of each note in a block of that version whose stamp is above {@code since}. */
    public static void forEachAfter(long since, In block, long version, byte[] classPrefix, Consumer<Ref> action) {
        for (In in = afterVersion(block); in.remaining() > Integer.BYTES; ) {
            long stamp = Stamp.of(Stamp.term(version), in.varint());
            int length = in.count();
            int at = in.skip(length);
            if (stamp > since) {
                action.accept(new Ref(new Out(classPrefix.length + length)
                        .raw(classPrefix, 0, classPrefix.length)
                        .raw(in.array(), at, length)
                        .toBytes()));
            }
        }
    }

    public static Ref blockKey(String type, long hour, long stamp) {
        return new Ref((TYPE + '\0' + type + '\0' + hour + '-' + stamp).getBytes(StandardCharsets.UTF_8));
    }

    /** A block that has only this note. */
    public static byte[] block(long stamp, Ref deleted) {
        return note(new Out().u8(VERSION), stamp, deleted);
    }

    /** What takes the place of a block's last four bytes, to add this note. */
    static byte[] nextNote(long stamp, Ref deleted) {
        return note(new Out(), stamp, deleted);
    }

    static String typeOf(Ref block) {
        String key = block.key();
        return key.substring(0, key.indexOf('\0'));
    }

    static long hourOf(Ref block) {
        String key = block.key();
        return Long.parseLong(key, key.indexOf('\0') + 1, key.lastIndexOf('-'), 10);
    }

    private static byte[] note(Out to, long stamp, Ref deleted) {
        int from = deleted.typeLength() + 1;
        int length = deleted.bytes().length - from;
        return to.varint(Stamp.index(stamp))
                .varint(length)
                .raw(deleted.bytes(), from, length)
                .i32(0)
                .toBytes();
    }

    static In afterVersion(In stored) {
        int version = stored.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException("a shard's deleted keys have format " + version + ", which is unknown");
        }
        return stored;
    }
}
