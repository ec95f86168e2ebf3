package dev.weft.thread.records;

import dev.weft.model.Ref;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes, sends and saves one incarnation's {@link RecordSet}s. Everything runs under the loop lock, and no callback runs
 * inside the method that was given it. A client has no set but {@link RecordSet#NONE}.
 */
public interface RecordSets {
    /** The bytes of records that a thread takes along without waiting for a save. */
    int SMALL_BOUND = 1_400;

    /**
     * The same on a node that is short of cores. Its saves are slow, so a long route would stop for one, and be among the slowest. Its
     * logs commit all the time, so the larger sets soon shrink. See journal/turn.md.
     */
    int PACED_BOUND = 4 << 10;

    /** The same for a thread that others queue behind. It also bounds what a write or a loan's message carries. */
    int LARGE_BOUND = 16 << 10;

    /** A thread fails well before it has waited this long for a save. Its wait must end too, or an outage would fill the heap. */
    long PATIENCE_NANOS = 10_000_000_000L;

    /** Whether all its records are known to be saved. If so, the set {@linkplain RecordSet#isEmpty is empty} from now on. */
    boolean isSaved(RecordSet set);

    /** What the key's value, or its absence, has made or followed. It is empty unless the shard's log is read here. */
    RecordSet ofKey(int shard, Ref ref);

    /**
     * The open records, for a message; no bytes if there are none. Null if they take more than the bound, so that the set
     * must be {@linkplain #save saved} first. A result of over {@link #SMALL_BOUND} starts to save what this node
     * has written of it, unless another has just done so.
     */
    byte @Nullable [] encode(RecordSet set, int bound);

    /**
     * As {@link #encode}, for a head that goes to the peer. It first writes what that, if it is a node, has not been told of this node's
     * latest saves. False, with nothing written, if the records take more than the bound.
     */
    boolean pack(RecordSet set, int bound, long peer, Out to);

    /**
     * Takes in and remembers what another node has encoded. The array is kept, and must never change. Call this in the hold
     * of the lock that delivered the message, or a fence could miss the records.
     */
    RecordSet arrive(byte[] set);

    /**
     * Comes before a write to a shard that is served here, and appends the records that its log lacks. False, with nothing
     * appended, if those take more than the bound, or than there is {@linkplain GuestRoom room} for. The set must then be
     * {@linkplain #save saved} first. With {@link Integer#MAX_VALUE} it is never false.
     */
    boolean follow(int shard, RecordSet set, int bound);

    /** What the key's next record comes {@linkplain dev.weft.model.Records#after after}, in a shard that is served here. */
    long lastOf(int shard, Ref ref);

    /**
     * Comes straight after a write, and returns the key's new set: its record, its earlier ones, and what it followed.
     *
     * @param value the rest of the record, if that is not whole. Both arrays are kept
     */
    RecordSet wrote(Ref ref, byte[] record, byte @Nullable [] value, RecordSet followed);

    /** Tries logs until one has saved the set, which is then empty, or for {@link #PATIENCE_NANOS}. The callback runs either way. */
    void save(RecordSet set, Runnable whenOver);

    /** The callback of a {@link #save} that an interrupt waits for. Other nodes' logs are tried soon enough for that to be in time. */
    interface Rushed extends Runnable {}

    /**
     * Has the shard's own log save up to that stamp soon. It gives false if the stamp's term is over here before that, and may do so
     * after {@link #PATIENCE_NANOS}.
     */
    void whenSavedAtHome(int shard, long stamp, BooleanConsumer saved);
}
