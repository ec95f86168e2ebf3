package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.membership.Levels;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.FromController.Answer;
import dev.weft.membership.protocol.FromController.Changes;
import dev.weft.membership.protocol.FromController.Evicted;
import dev.weft.membership.protocol.FromController.Grant;
import dev.weft.membership.protocol.FromController.Probe;
import dev.weft.membership.protocol.FromController.Refuse;
import dev.weft.membership.protocol.FromController.Wait;
import dev.weft.membership.protocol.FromController.Welcome;
import dev.weft.membership.protocol.FromController.Whole;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ViewDelta;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.wire.In;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One incarnation of a member, from its admission to its end: renews its lease and keeps its view up to date. Once it
 * has ended it sends nothing, and its owner hears nothing.
 */
final class ControllerSession {
    /** Generous, because thousands of members may be fetching whole views at once. */
    private static final long FIRST_LEASE_LIMIT = 15_000 * Timing.MILLI;

    private static final long FETCH_FROM_ALL_AFTER = 30 * Timing.MILLI;

    /** Hears what becomes of it. */
    interface Owner {
        void viewChanged(ClusterView next);

        /** The lease now runs until then, which is later than before and still to come. */
        void leased(long end, ClusterView newest);

        void noticedByAll();

        List<ToController.Claim> claims();

        /** The view has reached the epoch of the grant that brought these. */
        void heard(long round, Horizon horizon);

        void readWallClock(int controller, long millis);

        void evicted(String reason);

        /** It has had no lease for too long. */
        void expired();
    }

    final long number;
    final PendingRequests requests;
    final ControllerClocks clocks;

    private final long session;
    private final Loop loop;
    private final LongSupplier clock;
    private final List<ControllerConnection> controllers;
    private final Owner owner;
    private final Lease lease;

    private ClusterView view = ClusterView.EMPTY;
    private int level = Levels.OWN.oldest();
    private long wantedEpoch;
    private long noticedHere;
    private long noticedByAll;
    private long leaseStart = Lease.NEVER;
    private boolean ended;

    /** When it is given up unless its lease is renewed. */
    private long deadline;

    ControllerSession(
            long number,
            long session,
            Loop loop,
            LongSupplier clock,
            List<ControllerConnection> controllers,
            Owner owner) {
        this.number = number;
        this.session = session;
        this.loop = loop;
        this.clock = clock;
        this.controllers = controllers;
        this.owner = owner;
        lease = new Lease(controllers.size());
        clocks = new ControllerClocks(controllers.size());
        requests =
                new PendingRequests(loop, this::sendToBest, () -> view.shards().isAnyClosed());
        deadline = clock.getAsLong() + FIRST_LEASE_LIMIT;
    }

    void end() {
        ended = true;
    }

    void tick() {
        if (!endIfLate()) {
            controllers.forEach(this::renew);
            fetch();
            requests.tick(view, number);
            long left = deadline - clock.getAsLong();
            if (left < Timing.RETRY) {
                loop.schedule(Math.max(0, left), this::endIfLate);
            }
        }
    }

    /** Whether the requests sent since then have renewed the lease, and nothing else is open. */
    boolean isAnswered(long since) {
        return leaseStart >= since
                && wantedEpoch <= view.epoch()
                && requests.isSettled(view, number)
                && controllers.stream().noneMatch(ControllerConnection::awaitsAnswer);
    }

    void renew(ControllerConnection controller) {
        long grantTick = controller.grant == null ? 0 : controller.grant.tick();
        controller.request(new ToController.Renew(
                number, session, clock.getAsLong(), grantTick, view.epoch(), noticedHere, owner.claims()));
    }

    /** Errors wait for this news, so it does not wait for the next tick. */
    void notice(long epoch) {
        if (epoch > Math.max(noticedHere, number)) {
            noticedHere = epoch;
            controllers.forEach(this::renew);
        }
    }

    int level() {
        return level;
    }

    long noticedByAll() {
        return noticedByAll;
    }

    /** Renews ahead of the next tick, once at most. */
    void hurry(ControllerConnection controller) {
        if (!controller.hurried) {
            controller.hurried = true;
            renew(controller);
        }
    }

    void catchUp(long epoch) {
        if (epoch > view.epoch() && epoch > wantedEpoch) {
            wantedEpoch = epoch;
            fetch();
            if (view != ClusterView.EMPTY) {
                loop.schedule(FETCH_FROM_ALL_AFTER, () -> fetchFromAll(epoch));
            }
        }
    }

    void received(ControllerConnection controller, FromController message) {
        if (endIfLate()) {
            return;
        }
        switch (message) {
            case Grant grant -> granted(controller, grant);
            case Changes changes -> changed(changes.deltas());
            case Whole whole -> adopt(ClusterView.read(new In(whole.view())));
            case Evicted evicted -> owner.evicted(evicted.reason());
            case FromController.Noticed(long epoch) -> {
                if (epoch > noticedByAll) {
                    noticedByAll = epoch;
                    owner.noticedByAll();
                }
            }
            case Wait _ -> controller.grant = null;
            case Welcome _, Refuse _, Probe _, Answer _ -> {}
        }
    }

    private void sendToBest(ToController message) {
        if (!ended) {
            Collections.max(controllers, Comparator.comparingLong(ControllerConnection::rank))
                    .send(message);
        }
    }

    private void fetch() {
        if (wantedEpoch > view.epoch()) {
            sendToBest(new ToController.Fetch(view.epoch(), wantedEpoch));
        }
    }

    /** Messages, interrupts among them, wait for the view, so one slow controller must not hold it up. */
    private void fetchFromAll(long epoch) {
        if (!ended && view.epoch() < epoch) {
            controllers.forEach(controller -> controller.send(new ToController.Fetch(view.epoch(), epoch)));
        }
    }

    private void granted(ControllerConnection controller, Grant grant) {
        if (controller.grant != null
                && controller.grant.voters() == grant.voters()
                && lease.isOutvoted(controller.grant)) {
            // This process may have been replaced, and its name may now lead to its successor.
            controller.close();
            return;
        }
        boolean newLeader = grant.leads() && (controller.grant == null || !controller.grant.leads());
        controller.grant = grant;
        level = Math.max(level, grant.level());
        clocks.granted(controller.index, grant.time(), grant.sentAt(), clock.getAsLong());
        owner.readWallClock(controller.index, grant.wallMillis());
        lease.add(controller.index, grant);
        requests.placed(grant.placed());
        // A horizon passes lost records too. If this member holds one, the view that is missing evicts it.
        if (grant.epoch() <= view.epoch()) {
            owner.heard(Round.of(grant.epoch(), grant.count()), grant.horizon());
        }
        if (!grant.counted()) {
            hurry(controller);
        }
        if (newLeader) {
            requests.repeat(view, number);
        }
        // A whole view is large, so it is asked for once: from the leader, or else at the next tick.
        if (view == ClusterView.EMPTY) {
            wantedEpoch = Math.max(wantedEpoch, grant.epoch());
            if (newLeader) {
                fetch();
            }
        } else {
            catchUp(grant.epoch());
        }
        extendLease();
    }

    private void changed(List<byte[]> deltas) {
        ClusterView next = view;
        for (byte[] bytes : deltas) {
            ViewDelta delta = ViewDelta.read(new In(bytes));
            if (delta.from() == next.epoch()) {
                next = next.apply(delta);
            }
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
        view = next;
        owner.viewChanged(next);
        extendLease();
    }

    private void extendLease() {
        long start = lease.start(view.epoch());
        if (ended || start <= leaseStart) {
            return;
        }
        leaseStart = start;
        deadline = start + Timing.EXPEL;
        if (start + Timing.LEASE > clock.getAsLong()) {
            owner.leased(start + Timing.LEASE, view);
        }
    }

    /** Returns whether it has ended. */
    private boolean endIfLate() {
        if (!ended && clock.getAsLong() >= deadline) {
            owner.expired();
        }
        return ended;
    }
}
