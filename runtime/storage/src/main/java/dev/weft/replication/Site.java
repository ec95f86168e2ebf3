package dev.weft.replication;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.placement.Layout;
import dev.weft.store.Store;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What all of a node's copies share. */
final class Site {
    private static final long TICK_NANOS = 100_000_000;

    final Loop loop;
    final Store store;
    final ItemBatcher outbox;
    final FlushTimer flushTimer;
    final ConditionWatch condition;
    final DiskQueue diskQueue = new DiskQueue();
    final OldVersions oldVersions;
    final RoomReports room;
    final Crowding crowding;
    final Mending mending = new Mending(this);

    /** By shard: the leaders whose logs are read, and those of them that serve. Each {@link Service} keeps its own places. */
    @Nullable
    Leader[] read = new Leader[0];

    @Nullable
    Leader[] serving = new Leader[0];

    private Shards.@Nullable Listener listener;
    private final Membership membership;
    private final Runnable tick;
    private boolean tickDue;
    private long lastSession;

    Site(Loop loop, Store store, Membership membership, ItemBatcher outbox, Runnable tick) {
        this.loop = loop;
        this.store = store;
        this.outbox = outbox;
        this.flushTimer = new FlushTimer(loop, store);
        this.condition = new ConditionWatch(loop, store, outbox::report);
        this.oldVersions = new OldVersions(this, membership);
        this.membership = membership;
        this.tick = tick;
        this.room = new RoomReports(this);
        this.crowding = new Crowding(this, this::wakeWriters);
    }

    /** This node has that ID in the layout, or {@link dev.weft.placement.Node#NONE} while it is no member. */
    void follow(Layout layout, int self) {
        crowding.follow(layout, self);
        mending.follow(layout, self);
        room.follow(layout, self);
    }

    private void wakeWriters() {
        for (Leader leader : read) {
            if (leader != null) {
                leader.service.announceSaved();
            }
        }
    }

    /** By the controllers' clocks, of which a member has heard a majority. */
    long timeOfDayMillis() {
        return membership.agreedMillis(0);
    }

    /** There is one listener, as a hand-over has one note. */
    void listen(Shards.Listener only) {
        if (listener != null) {
            throw new IllegalStateException("the shards already have a listener");
        }
        listener = only;
    }

    Shards.Listener listener() {
        return Objects.requireNonNull(listener, "the shards need a listener before the node joins");
    }

    /** Syncs all that is in the log now, and then runs the action, which may be at once. */
    void whenDurable(Runnable action) {
        if (store.durable() >= store.appended()) {
            action.run();
        } else {
            diskQueue.add(store.appended(), action);
            store.sync();
        }
    }

    /** Records of that size have been added to the store. */
    void applied(int bytes) {
        room.applied(bytes);
        condition.lookSoon();
    }

    boolean isShortOfCores() {
        return loop.paceNanos() > 0 || loop.isOverloaded();
    }

    long newSession() {
        return ++lastSession;
    }

    /** There is one timer, and it runs only while something waits for time to pass. */
    void tickSoon() {
        if (!tickDue) {
            tickDue = true;
            loop.schedule(TICK_NANOS, () -> {
                tickDue = false;
                tick.run();
            });
        }
    }
}
