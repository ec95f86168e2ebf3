package dev.weft.controller.lease;

import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.PackedDeltas;
import dev.weft.membership.protocol.ViewDelta;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest changes of the view, and the messages that bring a member from some epoch to the present one. */
final class ViewHistory {
    private static final int MOST_BYTES = 4 << 20;
    private static final int MOST_DELTAS = 512;

    /** Changes of less than this are sent without a look at the size of the whole view. */
    private static final int FEW_BYTES = 64 << 10;

    private static final int MOST_MESSAGES = 16;

    /** By the epoch that each starts from. */
    private final TreeMap<Long, byte[]> deltas = new TreeMap<>();

    /** By the epoch that each starts from. Most members are at one of a few. */
    private final Map<Long, byte[]> messages = new HashMap<>();

    private long bytes;

    /** The view that the next delta starts from. */
    private ClusterView newest = ClusterView.EMPTY;

    void add(ViewDelta delta, ClusterView after) {
        if (delta.from() != newest.epoch()) {
            restart(after);
            return;
        }
        messages.clear();
        byte[] encoded = PackedDeltas.pack(newest, delta);
        newest = after;
        deltas.put(delta.from(), encoded);
        bytes += encoded.length;
        while (deltas.size() > MOST_DELTAS || (bytes > MOST_BYTES && deltas.size() > 1)) {
            bytes -= deltas.pollFirstEntry().getValue().length;
        }
    }

    void restart(ClusterView view) {
        newest = view;
        deltas.clear();
        messages.clear();
        bytes = 0;
    }

    /** The changes since that epoch, or the whole view if those are forgotten or larger. */
    byte[] since(long epoch, ClusterView view) {
        byte[] known = messages.get(epoch);
        if (known != null) {
            return known;
        }
        List<byte[]> changes = epoch > 0 && deltas.containsKey(epoch)
                ? List.copyOf(deltas.tailMap(epoch).values())
                : List.of();
        long size = changes.stream().mapToLong(delta -> delta.length).sum();
        if (changes.isEmpty() || (size > FEW_BYTES && size > whole(view).length)) {
            return whole(view);
        }
        byte[] message = Encodings.bytes(new FromController.Changes(changes));
        if (messages.size() < MOST_MESSAGES) {
            messages.put(epoch, message);
        }
        return message;
    }

    private byte[] whole(ClusterView view) {
        return messages.computeIfAbsent(0L, _ -> Encodings.bytes(new FromController.Whole(PackedDeltas.pack(view))));
    }
}
