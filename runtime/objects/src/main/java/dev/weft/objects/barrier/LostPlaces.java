package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.MapNodes;
import dev.weft.values.undo.MapIterators;
import dev.weft.values.undo.QueueIterators;
import java.lang.ref.WeakReference;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an iterator's {@code remove} if an undoing may have left its element in another node or slot. The queue is still a part, so its
 * own claim would let the call pass, and the element would stay. Also refuses {@code setValue} on an entry that an undone hold
 * may have removed.
 *
 * <p>An iterator also loses its place to an ordinary change, and then fares as in Java. So only one that is older than its
 * queue's last undoing is judged. One that woven code has not been seen to make counts as older.
 */
public final class LostPlaces {
    /** A queue's undoings so far, or those that it had had when an iterator was made. */
    private static final class Undoings extends WeakReference<Object> {
        volatile long count;

        Undoings(Object subject, long count) {
            super(subject);
            this.count = count;
        }
    }

    private static final WeakTable<Undoings> UNDOINGS = new WeakTable<>();

    private static volatile boolean any;

    /** It is not volatile, since each loop over an iterator reads it. A change looks at {@link #any}. */
    private static boolean anyInAQueue;

    /** It is {@link #any} for those loops. To miss it costs only a refusal. */
    private static boolean anyAtAll;

    /** The map's iterator that the thread advanced last, in a call that may have a lost entry. */
    private static final ThreadLocal<WeakReference<Object>> WALKING = new ThreadLocal<>();

    private LostPlaces() {}

    /** Comes before the body is put back to a save, but for those fields. */
    public static void undoing(Identity identity, long keep) {
        if (identity.owner() == null) {
            return;
        }
        any = true;
        anyAtAll = true;
        for (Object part : Parts.partsNow(identity)) {
            if (part instanceof Queue && (Parts.fieldsOf(part) == 0 || (Parts.fieldsOf(part) & ~keep) != 0)) {
                anyInAQueue = true;
                Undoings undoings = UNDOINGS.add(part, new Undoings(part, 0));
                long before = undoings.count; // only the saver writes
                undoings.count = before + 1;
            }
        }
    }

    public static boolean anyInAQueue() {
        return anyInAQueue;
    }

    public static boolean anyAtAll() {
        return anyAtAll;
    }

    /** Comes before the {@code next} of one of the {@link MapIterators}. */
    public static void advancingInAMap(Object iterator) {
        Frame frame = CurrentThreads.frameAmongOthers();
        if (frame != null && frame.mayHaveLostEntry()) {
            WALKING.set(new WeakReference<>(iterator));
        }
    }

    private static boolean isStillInItsMap(Object entry) {
        WeakReference<Object> walking = WALKING.get();
        Object iterator = walking == null ? null : walking.get();
        return iterator != null && MapIterators.standsAt(iterator, entry);
    }

    /** Follows the making of one of the {@link QueueIterators}. */
    public static void made(Object iterator) {
        Undoings undoings = ofItsQueue(iterator);
        if (undoings != null) {
            var _ = UNDOINGS.add(iterator, new Undoings(iterator, undoings.count));
        }
    }

    private static @Nullable Undoings ofItsQueue(Object iterator) {
        Object queue = PartType.behind(iterator, Queue.class::isInstance);
        return queue == null ? null : UNDOINGS.get(queue);
    }

    private static boolean isOlderThanAnUndoing(Object iterator) {
        Undoings now = ofItsQueue(iterator);
        Undoings then = now == null ? null : UNDOINGS.get(iterator);
        return now != null && (then == null || then.count != now.count);
    }

    /** Comes before the {@code next} of an {@code ArrayDeque}'s iterator, which would give any element that is now in its slot. */
    public static void advancing(Object iterator) {
        if (QueueIterators.hasLostASlot(iterator) && isOlderThanAnUndoing(iterator)) {
            throw new ConcurrentModificationException(
                    "Writes to this deque have been undone, so its elements have moved.");
        }
    }

    /** Comes before a change to the target. */
    static void changing(Object target) {
        Object iterator = target instanceof Iterator && any ? PartType.behind(target, QueueIterators::includes) : null;
        if (iterator == null || !isOlderThanAnUndoing(iterator)) {
            return;
        }
        if (QueueIterators.hasLostItsLast(iterator)) {
            throw new RefusedError("An iterator may not change its "
                    + iterator.getClass().getNestHost().getName()
                    + " here: its element has been taken out or moved, and writes to that"
                    + " queue have been undone since, so the element may be back. Go through the queue again.");
        }
        Object node = QueueIterators.lastNode(iterator);
        if (node != null) {
            var _ = Parts.changing(node); // one that has left the state shows by its old claim
        }
    }

    /**
     * An entry does not name its map, and one that a hold removed before the parts were claimed has no claim. So only the state's pass,
     * and one that an iterator shows to be in its map, unless that whole map may have left the state.
     */
    static void changingIfEntry(@Nullable Object entry) {
        if (!any || !(entry instanceof Map.Entry)) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        if (frame != null
                && frame.mayHaveLostEntry()
                && MapNodes.isNode(entry)
                && !frame.isInDeletedBody()
                && (frame.mayHaveLostMap() || !isStillInItsMap(entry))
                && !Parts.isClaimed(entry)
                && !Parts.partsNow(Identity.require(frame.body())).contains(entry)) {
            throw new RefusedError("A map's entry may not be changed here: writes to " + frame.ref()
                    + " have been undone, so the entry may belong to no map any more. Use the map's put.");
        }
    }
}
