package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.MapNodes;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.undo.QueueNodes;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an iterator's {@code remove} if an undoing has left its element in another node. The collection is still a part, so its
 * own claim would let the call pass, and the element would stay. Also refuses {@code setValue} on an entry that its own call's
 * undone hold may have removed.
 */
public final class LostPlaces {
    private static final Set<String> NAMES = JdkField.namesOf(
            JdkField.CONCURRENT_QUEUE_ITERATOR_LAST,
            JdkField.CONCURRENT_DEQUE_ITERATOR_LAST,
            JdkField.LINKED_QUEUE_ITERATOR_LAST,
            JdkField.LINKED_DEQUE_ITERATOR_LAST,
            JdkField.TRANSFER_QUEUE_ITERATOR_LAST);

    /** The field in which an iterator has the node that it would remove, if there is one. */
    private static final ClassValue<List<FieldSlot>> PLACES = new ClassValue<>() {
        @Override
        protected List<FieldSlot> computeValue(Class<?> type) {
            return !Classes.isJdk(type)
                    ? List.of()
                    : Fields.references(type).stream()
                            .filter(slot -> NAMES.contains(slot.field().getName()))
                            .toList();
        }
    };

    /** The empty nodes that a queue still led to after an undoing. Any other lost node shows by its old claim. */
    private static final WeakTable<WeakReference<Object>> EMPTIED = new WeakTable<>();

    private static volatile boolean any;

    private LostPlaces() {}

    /** Comes before the body is put back to a save. */
    public static void undoing(Identity identity) {
        if (identity.owner() == null) {
            return;
        }
        any = true;
        for (Object part : Parts.partsNow(identity)) {
            if (QueueNodes.isEmptyNode(part)) {
                var _ = EMPTIED.add(part, new WeakReference<>(part));
            }
        }
    }

    /** Comes before a change to the target. */
    static void changing(Object target) {
        if (!(target instanceof Iterator) || !any) {
            return;
        }
        var _ = PartType.behind(target, one -> {
            for (FieldSlot slot : one instanceof Iterator ? PLACES.get(one.getClass()) : List.<FieldSlot>of()) {
                Object node = slot.get(one);
                if (node != null && QueueNodes.isOfAQueue(node)) {
                    require(node);
                }
            }
            return false;
        });
    }

    /** An entry does not name its map, and one that a hold removed before the parts were claimed has no claim. So only the state's pass. */
    static void changingIfEntry(@Nullable Object entry) {
        if (!any || !(entry instanceof Map.Entry)) {
            return;
        }
        Frame frame = CurrentThreads.frame();
        if (frame != null
                && frame.mayHaveLostEntry()
                && MapNodes.isNode(entry)
                && !frame.isInDeletedBody()
                && !Parts.isClaimed(entry)
                && !Parts.partsNow(Identity.require(frame.body())).contains(entry)) {
            throw new RefusedError("A map's entry may not be changed here: this call's writes to " + frame.ref()
                    + " have been undone, so the entry may belong to no map any more. Use the map's put.");
        }
    }

    private static void require(Object node) {
        if (EMPTIED.get(node) != null && QueueNodes.isEmptyNode(node)) {
            throw new RefusedError("An iterator may not change its "
                    + node.getClass().getNestHost().getName()
                    + " here: its element has been taken out, and writes to that"
                    + " queue have been undone since, so the element may be back. Go through the queue again.");
        }
        var _ = Parts.changing(node);
    }
}
