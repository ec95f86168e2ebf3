package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.FromController.Grant;
import dev.weft.membership.protocol.Incarnation;
import dev.weft.membership.protocol.ShardSets;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.model.Horizon;
import dev.weft.placement.Lag;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews one incarnation's lease on the {@link LeasePath}. It never gives the incarnation up: a lease that has lapsed runs again with
 * the next majority of grants, and only the controllers' word ends it.
 *
 * <p>The member's main loop calls the methods that are not private, and each takes the lease loop's lock. The {@link Owner} is called on the main loop.
 */
final class LeaseKeeper {
    /** The main loop starts each round, with fresh claims. If it is later than this, the round goes without it. */
    private static final long GRACE = 30 * Timing.MILLI;

    /** A main loop that misses this many rounds in a row is stuck. Rounds are counted as they run, so a pause of the whole process is none. */
    private static final int STUCK_ROUNDS = 7;

    /** After this many rounds with no majority's answer, the controllers that do hear the member are told so. */
    private static final int LAPSED_ROUNDS = 7;

    /** Hears on the main loop, also after {@link #end}. */
    interface Owner {
        /** {@link #reachesMajority} may have become true. */
        void connected();

        /** That controller's connection has had to be replaced, so any other to it is as useless. */
        void redialled(int controller);

        /** That controller's connection has broken. Another to it may have too, unnoticed while nothing is sent on it. */
        void broke(int controller);

        void granted(int controller, Grant grant, Horizon horizon, long arrivedAt);

        /** There is a lease to {@link #use}. This may come more than once. */
        void leased();

        void leaseRegained();

        void noticed(long epoch);

        void evicted(String reason);
    }

    private final Loop loop;
    private final Loop main;
    private final LongSupplier clock;
    private final Owner owner;
    private final List<ControllerConnection> controllers = new ArrayList<>();
    private final Lease lease;

    /** By controller: when it was last asked, when its host last took that, what its horizon excepts, and whether it is of another era. */
    private final long[] askedAt;

    private final long[] reachedAt;
    private final IntSet[] excepted;
    private final boolean[] disowns;

    /** Null until the member is admitted. */
    private @Nullable Incarnation self;

    /** Is given each new end of the lease. Null until the member uses it. */
    private @Nullable LongConsumer user;

    private Loop.@Nullable Timer timer;
    private List<ToController.Claim> claims = List.of();
    private Lag lag = Lag.NONE;
    private long epoch;
    private long noticed;
    private long leaseEnd = Lease.NEVER;
    private volatile long reachedByMajorityAt = Lease.NEVER;
    private long roundAt;
    private long answeredAt = Lease.NEVER;
    private int roundsWithoutMainLoop;
    private int roundsWithoutMajority;
    private boolean isResting;
    private boolean ended;

    LeaseKeeper(LeasePath path, Loop main, List<Address> addresses, LongSupplier clock, Owner owner) {
        this.loop = path.loop();
        this.main = main;
        this.clock = clock;
        this.owner = owner;
        lease = new Lease(addresses.size());
        askedAt = new long[addresses.size()];
        reachedAt = new long[addresses.size()];
        Arrays.fill(reachedAt, Lease.NEVER);
        excepted = new IntSet[addresses.size()];
        disowns = new boolean[addresses.size()];
        Arrays.fill(excepted, IntSet.of());
        ControllerConnection.Owner answers = new Answers();
        for (Address address : addresses) {
            controllers.add(new ControllerConnection(controllers.size(), address, path.network(), answers));
        }
    }

    /**
     * Opens the connections that are missing, and returns whether a majority are up. A member's silence counts from its admission, and a cold
     * process is slow to shake hands. So it does not ask to join until then.
     */
    boolean reachesMajority() {
        try (var _ = loop.lock()) {
            controllers.forEach(ControllerConnection::connect);
            return isMajority(
                    controllers.stream().filter(ControllerConnection::isUp).count());
        }
    }

    void begin(Incarnation admitted) {
        try (var _ = loop.lock()) {
            self = admitted;
            round();
        }
    }

    /** Returns false if there is no lease to use yet. */
    boolean use(LongConsumer ends) {
        try (var _ = loop.lock()) {
            if (!ended && leaseEnd > clock.getAsLong()) {
                user = ends;
                ends.accept(leaseEnd);
            }
            return user != null;
        }
    }

    /** The lease is over for good when this returns. */
    void end() {
        try (var _ = loop.lock()) {
            ended = true;
            if (user != null) {
                user.accept(Lease.NEVER);
                user = null;
            }
            cancelTimer();
            controllers.forEach(ControllerConnection::close);
        }
    }

    /** The main loop calls this twice a second, which shows that it runs. */
    void renew(List<ToController.Claim> newClaims, Lag newLag) {
        try (var _ = loop.lock()) {
            claims = newClaims;
            lag = newLag;
            roundsWithoutMainLoop = 0;
            if (!ended && clock.getAsLong() - roundAt >= Timing.RETRY / 2) {
                round();
            }
        }
    }

    /** The member has applied the view, and declared dead what that kills. */
    void applied(long viewEpoch) {
        try (var _ = loop.lock()) {
            epoch = viewEpoch;
            roundsWithoutMainLoop = 0;
            extend();
        }
    }

    /** Errors wait for this news, so it does not wait for the next round. */
    void notice(long fence) {
        try (var _ = loop.lock()) {
            if (fence > noticed && !ended) {
                noticed = fence;
                controllers.forEach(this::ask);
            }
        }
    }

    /** See {@link ControllerConnection#rank}. */
    long rank(int controller) {
        try (var _ = loop.lock()) {
            return controllers.get(controller).rank();
        }
    }

    /** Whether a majority of the controllers say that an eviction is overdue. */
    boolean isEvictionOverdue() {
        try (var _ = loop.lock()) {
            int overdue = 0;
            for (ControllerConnection controller : controllers) {
                overdue += controller.grant != null && controller.grant.overdue() ? 1 : 0;
            }
            return isMajority(overdue);
        }
    }

    /** The latest time such that the hosts of a majority have taken a request that was sent then or later. It needs no lock. */
    long reachedAt() {
        return reachedByMajorityAt;
    }

    private void reached(ControllerConnection controller, long sentAt) {
        reachedAt[controller.index] = Math.max(reachedAt[controller.index], sentAt);
        long[] sorted = reachedAt.clone();
        Arrays.sort(sorted);
        reachedByMajorityAt = sorted[(sorted.length - 1) / 2];
    }

    private void tick(ControllerConnection controller) {
        if (controller.showsItsHost()) {
            reached(controller, askedAt[controller.index]);
        }
        controller.tick();
    }

    private boolean isMajority(long count) {
        return count > controllers.size() / 2;
    }

    private void round() {
        roundAt = clock.getAsLong();
        roundsWithoutMajority++;
        isResting = false;
        cancelTimer();
        timer = loop.schedule(Timing.RETRY, this::retry);
        controllers.forEach(this::tick);
        controllers.forEach(this::ask);
    }

    /** A controller whose host has the request is only slow, and a second one would slow it more. */
    private void retry() {
        controllers.forEach(this::tick);
        for (ControllerConnection controller : controllers) {
            if (!controller.isOpen() || (controller.awaitsAnswer() && !controller.isDelivered())) {
                ask(controller);
            }
        }
        rest();
    }

    private void rest() {
        isResting = true;
        cancelTimer();
        long left = roundAt + Timing.RENEW + GRACE - clock.getAsLong();
        timer = loop.schedule(Math.max(0, left), () -> {
            roundsWithoutMainLoop++;
            round();
        });
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void ask(ControllerConnection controller) {
        if (self == null) {
            return;
        }
        if (roundsWithoutMainLoop >= STUCK_ROUNDS) {
            controller.connect();
            controller.send(new ToController.Stalled(self));
            return;
        }
        askedAt[controller.index] = clock.getAsLong();
        controller.request(new ToController.Renew(
                self,
                askedAt[controller.index],
                controller.grant == null ? 0 : controller.grant.tick(),
                epoch,
                noticed,
                roundsWithoutMajority > LAPSED_ROUNDS,
                claims,
                lag));
    }

    /** Renews ahead of the next tick, once at most. */
    private void hurry(ControllerConnection controller) {
        if (!controller.hurried) {
            controller.hurried = true;
            ask(controller);
        }
    }

    private void granted(ControllerConnection controller, Grant grant) {
        int index = controller.index;
        if (controller.grant != null
                && controller.grant.voters() == grant.voters()
                && lease.isOutvoted(controller.grant)) {
            // This process may have been replaced, and its name may now lead to its successor.
            controller.giveUp();
            return;
        }
        controller.grant = grant;
        disowns[index] = false;
        reached(controller, grant.sentAt());
        if (grant.excepted().length > 0) {
            excepted[index] = ShardSets.read(grant.excepted());
        }
        Horizon horizon = new Horizon(grant.horizon(), excepted[index]);
        long now = clock.getAsLong();
        main.execute(() -> owner.granted(index, grant, horizon, now));
        lease.add(index, grant, now);
        long newest = lease.answeredAt();
        if (newest > answeredAt) {
            answeredAt = newest;
            roundsWithoutMajority = 0;
        }
        // After a pause there is a queue of answers, and only the last calls for another request.
        if (!grant.counted() && grant.sentAt() >= askedAt[index]) {
            hurry(controller);
        }
        extend();
        // With nothing to repeat, moving the timer now saves a wake-up.
        if (!isResting && controllers.stream().allMatch(each -> each.isOpen() && !each.awaitsAnswer())) {
            rest();
        }
    }

    private void extend() {
        long end = epoch == 0 ? Lease.NEVER : lease.start(epoch) + Timing.LEASE;
        if (ended || end <= leaseEnd || end <= clock.getAsLong()) {
            return;
        }
        long oldEnd = leaseEnd;
        leaseEnd = end;
        if (user == null) {
            main.execute(owner::leased);
            return;
        }
        user.accept(end);
        // Read the clock after the write: a thread may have found the old lease expired just before it.
        if (oldEnd <= clock.getAsLong()) {
            main.execute(owner::leaseRegained);
        }
    }

    /** A controller of an earlier era may still run, so only a majority can say that the member's era is over. */
    private void disowned(ControllerConnection controller) {
        controller.grant = null;
        disowns[controller.index] = true;
        if (isMajority(controllers.stream().filter(each -> disowns[each.index]).count())) {
            evicted("the controllers have restarted, and do not remember it");
        }
    }

    private void evicted(String reason) {
        end();
        main.execute(() -> owner.evicted(reason));
    }

    private final class Answers implements ControllerConnection.Owner {
        @Override
        public void received(ControllerConnection controller, FromController message) {
            switch (message) {
                case Grant grant -> granted(controller, grant);
                case FromController.Noticed(long fence) -> main.execute(() -> owner.noticed(fence));
                case FromController.Evicted(String reason) -> evicted(reason);
                case FromController.OtherEra _ -> disowned(controller);
                default -> {
                    controller.grant = null;
                    reached(controller, askedAt[controller.index]);
                }
            }
        }

        @Override
        public void opened(ControllerConnection controller) {
            if (self == null) {
                main.execute(owner::connected);
            }
        }

        @Override
        public void broke(ControllerConnection controller) {
            main.execute(() -> owner.broke(controller.index));
            hurry(controller);
        }

        @Override
        public void gaveUp(ControllerConnection controller) {
            main.execute(() -> owner.redialled(controller.index));
        }
    }
}
