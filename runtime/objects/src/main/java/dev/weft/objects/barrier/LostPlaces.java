package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.Identity;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.undo.QueueNodes;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses an iterator's {@code remove} if an undoing has left its element in another node. The collection is still a part, so its
 * own claim would let the call pass, and the element would stay.
 */
public final class LostPlaces {
    private static final Set<String> NAMES = JdkField.namesOf(
            JdkField.CONCURRENT_QUEUE_ITERATOR_LAST,
            JdkField.CONCURRENT_DEQUE_ITERATOR_LAST,
            JdkField.LINKED_QUEUE_ITERATOR_LAST,
            JdkField.LINKED_DEQUE_ITERATOR_LAST,
            JdkField.TRANSFER_QUEUE_ITERATOR_LAST,
            JdkField.TREE_MAP_ITERATOR_LAST,
            JdkField.TREE_MAP_RANGE_ITERATOR_LAST);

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
                if (node != null && (node instanceof Map.Entry || QueueNodes.isOfAQueue(node))) {
                    require(node);
                }
            }
            return false;
        });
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
