package dev.weft.replication;

import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import dev.weft.store.memory.MemoryBudget;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells other nodes how much room for writes this one has, and keeps what they tell. A backup must apply every record, and may be
 * fuller than its primary, so the primary refuses for it.
 *
 * <p>A report goes out when the room has changed by an eighth, so reports are rare until little is left. They are always a little
 * old, which the budget above {@link MemoryBudget#WRITES_PERCENT} allows for.
 */
final class RoomReports implements Room {
    /** No state is this large, so more room is no news. A node that has reported nothing is taken to have this much. */
    private static final long AMPLE_BYTES = 256 << 20;

    /** Below this, all nodes are told, since any may write to an object on loan. Above it, only the primaries of the copies here are. */
    private static final long SCARCE_BYTES = 8 << 20;

    /** What a node reports once it has no room for loads either. */
    private static final long NONE_FOR_LOADS = -1;

    /** The same, once it has no room for any change. */
    private static final long NONE_FOR_CHANGES = -2;

    private static final long LEAST_BYTES_PER_LOOK = 64 << 10;
    private static final long LOOK_NANOS = 200_000_000;

    private final Site site;
    private final MemoryBudget budget;

    /** By incarnation: what each node has been told, and what it has reported. */
    private final Long2LongOpenHashMap told = new Long2LongOpenHashMap();

    private final Long2LongOpenHashMap heard = new Long2LongOpenHashMap();
    private LongOpenHashSet primaries = new LongOpenHashSet();

    private Layout layout = Layout.EMPTY;
    private int self = Node.NONE;
    private long own = AMPLE_BYTES;
    private long bytesUntilLook;
    private boolean lookDue;

    /** The least room of any node. A smaller write needs no closer look, and so no lock. */
    private volatile long least = AMPLE_BYTES;

    RoomReports(Site site) {
        this.site = site;
        budget = site.store.budget();
        told.defaultReturnValue(AMPLE_BYTES);
        heard.defaultReturnValue(AMPLE_BYTES);
    }

    @Override
    public MemoryBudget budget() {
        return budget;
    }

    @Override
    public @Nullable String nodeWithout(int shard, long bytes) {
        return nodeWithout(shard, bytes, budget::roomForWrites, reported -> bytes > reported);
    }

    @Override
    public @Nullable String nodeWithoutRoomToLoad(int shard, long bytes) {
        return nodeWithout(shard, bytes, budget::roomForLoads, reported -> reported <= NONE_FOR_LOADS);
    }

    @Override
    public @Nullable String nodeWithoutRoomToChange(int shard) {
        return least > NONE_FOR_CHANGES
                ? null
                : nodeWithout(shard, NONE_FOR_LOADS, () -> own, reported -> reported == NONE_FOR_CHANGES);
    }

    private @Nullable String nodeWithout(int shard, long bytes, LongSupplier roomHere, LongPredicate isTooLittle) {
        if (bytes <= least) {
            return null;
        }
        try (var _ = site.loop.lock()) {
            if (self == Node.NONE) {
                return null;
            }
            for (int id : layout.entry(shard).voters()) {
                if (id == self ? bytes > roomHere.getAsLong() : isTooLittle.test(heard.get(layout.incarnation(id)))) {
                    return layout.node(id).name();
                }
            }
            return null;
        }
    }

    /** This node has that ID in the layout, or {@link Node#NONE} while it is no member. */
    void follow(Layout now, int id) {
        boolean sameNodes = now.sharesNodesWith(layout) && id == self;
        layout = now;
        self = id;
        if (!sameNodes) {
            LongOpenHashSet live = new LongOpenHashSet();
            now.nodes().forEach(node -> live.add(node.incarnation()));
            told.keySet().retainAll(live);
            heard.keySet().retainAll(live);
        }
        LongOpenHashSet before = primaries;
        primaries = new LongOpenHashSet();
        if (id != Node.NONE) {
            for (int shard : site.store.shards()) {
                primaries.add(now.primary(shard));
            }
        }
        look();
        if (!sameNodes || !primaries.equals(before)) {
            tell();
        }
    }

    /** Records of that size have been applied here. */
    void applied(int bytes) {
        bytesUntilLook -= bytes;
        if (bytesUntilLook < 0) {
            look();
        }
        lookLater();
    }

    void reported(long from, long room) {
        heard.put(from, room);
        findLeast();
    }

    private void look() {
        budget.measure(site.loop.nanoTime());
        site.crowding.look();
        long room = Math.min(AMPLE_BYTES, budget.roomForWrites());
        if (room == 0 && budget.roomForLoads() == 0) {
            room = budget.hasRoomForChanges() ? NONE_FOR_LOADS : NONE_FOR_CHANGES;
        }
        bytesUntilLook = Math.max(LEAST_BYTES_PER_LOOK, room / 16);
        if (Math.abs(room - own) > Math.min(room, own) / 8) {
            own = room;
            tell();
        }
        if (budget.percentUsed() >= MemoryBudget.WARNING_PERCENT) {
            lookLater(); // room may come back with no record, as when calls end
        }
    }

    private void lookLater() {
        if (!lookDue && budget.isLimited()) {
            lookDue = true;
            site.loop.schedule(LOOK_NANOS, () -> {
                lookDue = false;
                look();
            });
        }
    }

    private void tell() {
        for (Node node : layout.nodes()) {
            long to = node.incarnation();
            long room = own < SCARCE_BYTES || primaries.contains(to) ? own : AMPLE_BYTES;
            if (node.live() && node.id() != self && told.put(to, room) != room) {
                site.outbox.peer(to).live().add(Item.ROOM, 0, 0, room);
            }
        }
        findLeast();
    }

    private void findLeast() {
        least = heard.values().longStream().reduce(own, Math::min);
    }
}
