package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ToController.Place;
import dev.weft.membership.protocol.ToController.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What one incarnation has asked of the controllers and not yet seen take effect. Each request is sent at once, and
 * again at ticks until the replicated state shows it, so none depends on one controller's memory.
 */
final class PendingRequests {
    private static final int REPORTS_PER_MESSAGE = 4_096;
    private static final long SAY_AGAIN_NANOS = 200 * Timing.MILLI;

    private final Loop loop;
    private final Consumer<ToController> sender;

    private Report report = new Report(0, 0, List.of());

    /** The shard map's reports from number {@code placed} on. Those below {@code placesSent} have gone out. */
    private final List<byte[]> places = new ArrayList<>();

    private long placed;
    private long placesSent;

    /** What had been sent one and two ticks ago. A grant's count can lag by a whole tick. */
    private long sentByLastTick;

    private long sentByTickBefore;

    /** When {@link #saySparingly} last sent each message. */
    private final Map<ToController, Long> saidAt = new HashMap<>();

    PendingRequests(Loop loop, Consumer<ToController> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    void report(long epoch, List<View.Stuck> stuck) {
        if (epoch > report.epoch() || !stuck.equals(report.stuck())) {
            report = new Report(report.serial() + 1, Math.max(epoch, report.epoch()), List.copyOf(stuck));
            sender.accept(report);
        }
    }

    void place(byte[] bytes) {
        if (placesSent == placed + places.size()) {
            loop.atBatchEnd(this::sendPlaces);
        }
        places.add(bytes);
    }

    /** For a message that its caller repeats anyway. */
    void saySparingly(ToController message) {
        saidAt.values().removeIf(at -> loop.nanoTime() - at >= SAY_AGAIN_NANOS);
        if (saidAt.putIfAbsent(message, loop.nanoTime()) == null) {
            sender.accept(message);
        }
    }

    void placed(long count) {
        if (count > placed) {
            places.subList(0, (int) (count - placed)).clear();
            placed = count;
            placesSent = Math.max(placesSent, placed);
        }
    }

    void tick(ClusterView view, long self) {
        if (placed < sentByTickBefore) {
            placesSent = placed;
            sentByLastTick = 0;
            sendPlaces();
        }
        sentByTickBefore = sentByLastTick;
        sentByLastTick = placesSent;
        repeat(view, self);
    }

    /** Repeats all that is small. A new leader has heard none of it. */
    void repeat(ClusterView view, long self) {
        if (!shows(view, self)) {
            sender.accept(report);
        }
    }

    boolean isSettled(ClusterView view, long self) {
        return places.isEmpty() && shows(view, self);
    }

    private boolean shows(ClusterView view, long self) {
        return report.epoch() <= view.stableEpoch() && report.stuck().equals(view.stuckOn(self));
    }

    private void sendPlaces() {
        while (placesSent < placed + places.size()) {
            int from = (int) (placesSent - placed);
            int to = Math.min(places.size(), from + REPORTS_PER_MESSAGE);
            sender.accept(new Place(placesSent, places.subList(from, to)));
            placesSent = placed + to;
        }
    }
}
