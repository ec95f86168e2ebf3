package dev.weft.replication;

import dev.weft.placement.Layout;
import dev.weft.placement.Node;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Holds back what would fill a node's memory while that is {@linkplain dev.weft.store.Store#isMakingRoom making room}. Writers then wait
 * for its disk, and are not refused. A node tells the primaries of its copies, and must keep telling them, so one that stops holds up nobody.
 */
final class Crowding {
    private static final long TELL_NANOS = 100_000_000;
    private static final long BELIEVED_NANOS = 3 * TELL_NANOS;

    private final Site site;
    private final Runnable relieved;

    /** By incarnation: until when each node counts as crowded. */
    private final Long2LongOpenHashMap others = new Long2LongOpenHashMap();

    private final List<Runnable> waiting = new ArrayList<>();
    private Layout layout = Layout.EMPTY;
    private int self = Node.NONE;
    private boolean isCrowded;
    private boolean isTickDue;

    /** @param relieved runs when a shard may no longer be held back */
    Crowding(Site site, Runnable relieved) {
        this.site = site;
        this.relieved = relieved;
        site.store.onRoom(this::look);
    }

    /** This node has that ID in the layout, or {@link Node#NONE} while it is no member. */
    void follow(Layout now, int id) {
        layout = now;
        self = id;
    }

    boolean holdsBack(int shard) {
        return isCrowded || (!others.isEmpty() && hasCrowdedVoter(shard));
    }

    private boolean hasCrowdedVoter(int shard) {
        return layout.entry(shard).voters().intStream().anyMatch(node -> others.containsKey(layout.incarnation(node)));
    }

    /** Runs the action once this node is not crowded, which may be at once. */
    void whenRoomy(Runnable action) {
        if (isCrowded) {
            waiting.add(action);
        } else {
            action.run();
        }
    }

    /** This node's memory may have filled or emptied. */
    void look() {
        site.store.makeRoom();
        if (site.store.isMakingRoom() != isCrowded) {
            isCrowded = !isCrowded;
            tell();
            changed();
        }
    }

    void reported(long from, boolean isNow) {
        if (isNow) {
            others.put(from, site.loop.nanoTime() + BELIEVED_NANOS);
        } else {
            others.remove(from);
        }
        changed();
    }

    private void tell() {
        if (self != Node.NONE) {
            Arrays.stream(site.store.shards())
                    .mapToLong(layout::primary)
                    .filter(primary -> primary != 0 && primary != layout.incarnation(self))
                    .distinct()
                    .forEach(primary -> site.outbox.peer(primary).live().add(Item.CROWDED, 0, 0, isCrowded ? 1 : 0));
        }
    }

    /** This may be inside a write, where no listener may be called. */
    private void changed() {
        site.loop.execute(this::relieve);
        if (!isTickDue && (isCrowded || !others.isEmpty())) {
            isTickDue = true;
            site.loop.schedule(TELL_NANOS, this::tick);
        }
    }

    private void relieve() {
        if (!isCrowded) {
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
            relieved.run();
        }
    }

    private void tick() {
        isTickDue = false;
        others.values().removeIf(until -> site.loop.nanoTime() - until >= 0);
        look();
        if (isCrowded) {
            tell();
        }
        changed();
    }
}
