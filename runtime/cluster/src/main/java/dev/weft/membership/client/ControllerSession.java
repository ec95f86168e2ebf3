package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.membership.Levels;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.FromController.Changes;
import dev.weft.membership.protocol.FromController.Evicted;
import dev.weft.membership.protocol.FromController.Grant;
import dev.weft.membership.protocol.FromController.Whole;
import dev.weft.membership.protocol.Incarnation;
import dev.weft.membership.protocol.PackedDeltas;
import dev.weft.membership.protocol.ToController;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a member, from its admission to its end: keeps its view up to date, and repeats its requests. Once it
 * has ended it sends nothing, and its owner hears nothing. The {@link LeaseKeeper} renews its lease.
 */
final class ControllerSession {
    private static final long FETCH_FROM_ALL_AFTER = 30 * Timing.MILLI;

    /** The leader needs about this long to send a small change to one member, so that one is not late sooner. */
    private static final long PUSH_NANOS_PER_MEMBER = 50_000;

    /** A member that has waited this long for a change stands in the leader's queue. Each then also asks one that its number picks, so all share the work. */
    private static final long QUEUED_NANOS = 750 * Timing.MILLI;

    /** Among fewer, that queue is short, and a late view has another cause. */
    private static final int QUEUEING_MEMBERS = 256;

    /** While a barrier is open, every member repeats its reports. So the leader gets at most 4,000 repeats a second. */
    private static final long REPEAT_NANOS_PER_MEMBER = 250_000;

    /** Nothing else may be sent to a follower for days, and a firewall forgets an idle connection. */
    private static final long CHECK_NANOS = 30_000 * Timing.MILLI;

    /** Hears what becomes of it. */
    interface Owner {
        void viewChanged(ClusterView next);

        void evicted(String reason);
    }

    final long number;
    final PendingRequests requests;
    final ControllerClocks clocks;

    private final Incarnation self;
    private final Loop loop;
    private final List<ControllerConnection> controllers;
    private final LeaseKeeper keeper;
    private final Owner owner;

    /** A whole view is large, so only this controller is asked for the first, while it answers. */
    private @Nullable ControllerConnection source;

    private ClusterView view = ClusterView.EMPTY;
    private int level = Levels.OWN.oldest();
    private long wantedEpoch;
    private long behindSince;
    private long repeatedAt;
    private long checkedAt;
    private boolean ended;

    ControllerSession(
            Incarnation self, Loop loop, List<ControllerConnection> controllers, LeaseKeeper keeper, Owner owner) {
        this.self = self;
        this.loop = loop;
        this.controllers = controllers;
        this.keeper = keeper;
        this.owner = owner;
        number = self.number();
        wantedEpoch = number;
        checkedAt = loop.nanoTime();
        behindSince = checkedAt;
        repeatedAt = checkedAt;
        clocks = new ControllerClocks(controllers.size());
        requests =
                new PendingRequests(loop, this::sendToBest, () -> view.shards().isAnyClosed());
    }

    /** Joiners ask the controllers in turn, so the one that has welcomed each shares the work of the whole views evenly. */
    void begin(ControllerConnection welcomer) {
        source = welcomer;
        controllers.forEach(controller -> follow(controller, 0));
        insist();
    }

    void end() {
        ended = true;
    }

    ClusterView view() {
        return view;
    }

    int level() {
        return level;
    }

    void tick() {
        for (ControllerConnection controller : controllers) {
            if (!controller.isOpen()) {
                follow(controller, 0);
            }
        }
        if (loop.nanoTime() - checkedAt > CHECK_NANOS) {
            checkedAt = loop.nanoTime();
            controllers.forEach(this::check);
        }
        if (loop.nanoTime() - repeatedAt + Timing.RETRY
                < REPEAT_NANOS_PER_MEMBER * view.members().size()) {
            return;
        }
        repeatedAt = loop.nanoTime();
        if (!isSettled()) {
            insist();
        }
        requests.tick(view, number);
    }

    /** Whether there is nothing to repeat. */
    boolean isSettled() {
        return wantedEpoch <= view.epoch()
                && requests.isSettled(view, number)
                && controllers.stream().allMatch(ControllerConnection::isOpen);
    }

    /** Connects again ahead of the next tick, once at most. */
    void hurry(ControllerConnection controller) {
        if (!controller.hurried) {
            controller.hurried = true;
            follow(controller, 0);
        }
    }

    /** Has the connection replaced unless it answers. */
    void check(ControllerConnection controller) {
        controller.request(new ToController.Follow(self, view.epoch(), 0, true));
    }

    void catchUp(long epoch) {
        if (epoch <= view.epoch() || epoch <= wantedEpoch) {
            return;
        }
        if (wantedEpoch <= view.epoch()) {
            behindSince = loop.nanoTime();
        }
        wantedEpoch = epoch;
        if (view != ClusterView.EMPTY) {
            // The leader sends every change unasked.
            if (!best().leads()) {
                insist();
            }
            long patience = FETCH_FROM_ALL_AFTER
                    + PUSH_NANOS_PER_MEMBER * view.members().size();
            loop.schedule(patience, () -> fetchFromAll(epoch));
        }
    }

    void received(ControllerConnection controller, FromController message) {
        switch (message) {
            case Changes changes -> changed(changes.deltas());
            case Whole whole -> adopt(PackedDeltas.apply(ClusterView.EMPTY, whole.view()));
            case FromController.AskReceipt _ -> controller.send(new ToController.Receipt());
            case Evicted evicted -> owner.evicted(evicted.reason());
            default -> {}
        }
    }

    void granted(ControllerConnection controller, Grant grant, long arrivedAt) {
        boolean newLeader = grant.leads() && !controller.leads();
        controller.grant = grant;
        level = Math.max(level, grant.level());
        clocks.granted(controller.index, grant.time(), grant.sentAt(), arrivedAt);
        requests.placed(grant.placed());
        if (newLeader) {
            requests.repeat(view, number);
        }
        catchUp(grant.epoch());
    }

    /** Each connection begins with this, which ties it to the incarnation. */
    private void follow(ControllerConnection controller, long wanted) {
        controller.connect();
        controller.send(new ToController.Follow(self, view.epoch(), wanted, false));
    }

    /** A controller may grant leases while its main loop is stuck. The answer to this shows that it is not. */
    private void insist() {
        if (source != null && !source.isResponsive()) {
            source = null;
        }
        ControllerConnection asked = source == null ? best() : source;
        source = view == ClusterView.EMPTY ? asked : null;
        var follow = new ToController.Follow(self, view.epoch(), wantedEpoch, true);
        asked.request(follow);
        ControllerConnection own = controllers.get((int) (number % controllers.size()));
        if (isQueued() && own != asked) {
            own.request(follow);
        }
    }

    private boolean isQueued() {
        return view.members().size() >= QUEUEING_MEMBERS
                && wantedEpoch > view.epoch()
                && loop.nanoTime() - behindSince >= QUEUED_NANOS;
    }

    private ControllerConnection best() {
        return Collections.max(
                controllers,
                Comparator.comparing(ControllerConnection::isResponsive)
                        .thenComparingLong(controller -> keeper.rank(controller.index)));
    }

    private void sendToBest(ToController message) {
        if (!ended) {
            best().send(message);
        }
    }

    /** Messages, interrupts among them, wait for the view, so one slow controller must not hold it up. */
    private void fetchFromAll(long epoch) {
        if (!ended && view.epoch() < epoch) {
            controllers.forEach(controller -> follow(controller, epoch));
        }
    }

    private void changed(List<byte[]> deltas) {
        ClusterView next = view;
        for (byte[] bytes : deltas) {
            next = PackedDeltas.apply(next, bytes);
        }
        adopt(next);
    }

    private void adopt(ClusterView next) {
        if (next.epoch() <= view.epoch() || next.epoch() < number) {
            return;
        }
        if (next.member(number) == null) {
            owner.evicted(next.describeGone(number));
            return;
        }
        // The other controllers must hear of it, or they would send the same.
        boolean isNews = view == ClusterView.EMPTY || isQueued();
        view = next;
        behindSince = loop.nanoTime();
        if (isNews) {
            source = null;
            controllers.forEach(controller -> follow(controller, 0));
        }
        owner.viewChanged(next);
        keeper.applied(next.epoch());
    }
}
