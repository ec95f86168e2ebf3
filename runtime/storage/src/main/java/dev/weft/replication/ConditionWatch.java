package dev.weft.replication;

import dev.weft.loop.Loop;
import dev.weft.placement.Node;
import dev.weft.placement.Report;
import dev.weft.store.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the map's {@link Node.Condition} of this node true. A node with a bad disk keeps its lease, so nothing else would
 * take its copies out of the count. Its timer runs only while the disk has work, or something is wrong.
 */
final class ConditionWatch {
    private static final long LOOK_NANOS = 1_000_000_000;

    /** A disk that gives no error has this many looks to finish one commit. */
    private static final int STALL_LOOKS = 10;

    /** After this many it tries to take a copy again, since that is the only way to learn whether one fits. */
    private static final int NO_ROOM_LOOKS = 30;

    private final Loop loop;
    private final Store store;
    private final Consumer<Report> reports;
    private final StallWatch stalls;

    /** As the map has it; null while this node is no member. */
    private Node.@Nullable Condition known;

    private boolean isMeeting;
    private boolean lookDue;
    private long durable;
    private int stalledLooks;
    private int noRoomLooks;

    ConditionWatch(Loop loop, Store store, Consumer<Report> reports) {
        this.loop = loop;
        this.store = store;
        this.reports = reports;
        stalls = new StallWatch(loop, () -> {
            report();
            lookSoon();
        });
    }

    void mapSays(Node.@Nullable Condition condition) {
        if (known == null) {
            // The map takes each joiner for sound, and would give it shards to lead before the next look.
            loop.execute(this::report);
        }
        known = condition;
        lookSoon();
    }

    void setMeeting(boolean now) {
        isMeeting = now;
        loop.execute(this::report); // by then it may have met them all
        lookSoon();
    }

    void refusedACopy() {
        boolean isNews = noRoomLooks == 0;
        noRoomLooks = NO_ROOM_LOOKS;
        if (isNews) {
            report();
        }
        lookSoon();
    }

    /** Something may have been added to the log. */
    void lookSoon() {
        stalls.keepWatching();
        if (!lookDue && (store.awaitsDisk() || noRoomLooks > 0 || isNews())) {
            lookDue = true;
            durable = store.durable();
            loop.schedule(LOOK_NANOS, this::look);
        }
    }

    private void look() {
        lookDue = false;
        stalledLooks = store.durable() == durable && store.awaitsDisk() ? stalledLooks + 1 : 0;
        noRoomLooks = Math.max(0, noRoomLooks - 1);
        report();
        lookSoon();
    }

    private void report() {
        if (isNews()) {
            reports.accept(Report.of(condition()));
        }
    }

    private boolean isNews() {
        return known != null && known != condition();
    }

    private Node.Condition condition() {
        if (stalledLooks >= (store.failure() == null ? STALL_LOOKS : 1)) {
            return Node.Condition.DISK_FAILED;
        }
        if (stalls.stalls()) {
            return Node.Condition.STALLING;
        }
        return noRoomLooks > 0 ? Node.Condition.NO_ROOM : isMeeting ? Node.Condition.MEETING : Node.Condition.SOUND;
    }
}
