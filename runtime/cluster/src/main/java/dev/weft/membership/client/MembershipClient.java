package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
import dev.weft.membership.Delays;
import dev.weft.membership.LeasePath;
import dev.weft.membership.Levels;
import dev.weft.membership.Membership;
import dev.weft.membership.Timing;
import dev.weft.membership.View;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.process.Processes;
import dev.weft.membership.protocol.ClusterTime;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.FromController.Evicted;
import dev.weft.membership.protocol.FromController.Probe;
import dev.weft.membership.protocol.FromController.Refuse;
import dev.weft.membership.protocol.FromController.Wait;
import dev.weft.membership.protocol.FromController.Welcome;
import dev.weft.membership.protocol.Incarnation;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.net.Network;
import dev.weft.placement.Lag;
import dev.weft.placement.Trips;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A member's side of the protocol.
 *
 * <pre>
 * JOINING  -> ADMITTED   a controller names the incarnation
 * JOINING  -> STOPPED    refused
 * ADMITTED -> MEMBER     it has a view and a lease; listeners hear "joined"
 * ADMITTED -> JOINING    a controller says that it was evicted
 * MEMBER   -> JOINING    the same; listeners hear "expelled"
 * MEMBER   -> SILENT     it is about to leave, and its threads have yet to stop
 * any      -> LEAVING -> STOPPED    a clean exit
 * </pre>
 *
 * A member whose lease has lapsed stays a member, and waits. Its {@link LeaseKeeper} runs on a loop of its own.
 *
 * <p>Every attempt has new connections, so nothing that a controller sent to one incarnation reaches the next.
 */
public final class MembershipClient implements Membership {
    private static final Logger log = LoopLog.of(MembershipClient.class);

    private static final long LEAVE_LIMIT = 1_000 * Timing.MILLI;

    private enum Phase {
        JOINING,
        ADMITTED,
        MEMBER,
        SILENT,
        LEAVING,
        STOPPED
    }

    private final Loop loop;
    private final LeasePath leasePath;
    private final List<Address> addresses;
    private final Profile profile;
    private final NodeMemory memory;
    private final Processes processes;
    private final long origin;
    private final List<ControllerConnection> controllers = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Accusers accusers;
    private final WallClocks wallClocks;
    private final LagGauge gauge;

    private Phase phase = Phase.JOINING;
    private Ticket ticket;

    /** Set while the phase is ADMITTED or MEMBER. */
    private @Nullable ControllerSession held;

    /** That of the present attempt. */
    private volatile Attempt attempt;

    private int ticks;
    private long renewedAt;

    private String waitingFor = "";
    private Runnable whenLeft = () -> {};

    /** The view that listeners know. It outlasts an incarnation. */
    private ClusterView view = ClusterView.EMPTY;

    /** The newest epoch that every node had noticed while this process was no member. */
    private long noticedWhileOut;

    /** The same, while it has had its present incarnation. */
    private long noticedByAll;

    private long grantedRound;
    private Horizon horizon = Horizon.NONE;
    private Supplier<long[]> claims = () -> new long[0];

    /** Written under the lease loop's lock, and read under none. */
    private volatile long leaseEnd = Lease.NEVER;

    public MembershipClient(
            Loop loop,
            Network network,
            LeasePath leasePath,
            List<Address> addresses,
            Profile profile,
            NodeMemory memory,
            Processes processes,
            RandomGenerator random) {
        this.loop = loop;
        this.leasePath = leasePath;
        this.addresses = addresses;
        this.profile = profile;
        this.memory = memory;
        this.processes = processes;
        origin = loop.nanoTime();
        accusers = new Accusers(network);
        wallClocks = new WallClocks(addresses.size());
        gauge = new LagGauge(loop, profile.name() + " on " + profile.machine(), () -> agreedMillis(0));
        ticket = new Ticket(random.nextLong(), 0);
        ticks = random.nextInt(addresses.size());
        ControllerConnection.Owner owner = new Dispatch();
        for (Address address : addresses) {
            controllers.add(new ControllerConnection(controllers.size(), address, network, owner));
        }
        attempt = new Attempt();
    }

    /** Starts joining. The caller holds the loop lock. */
    public void start() {
        tick();
    }

    /** Stops using and renewing the lease, which the controllers wait out unless {@link #leave} follows. Listeners hear nothing. */
    public void fallSilent() {
        if (phase == Phase.MEMBER) {
            endIncarnation(Phase.SILENT);
        }
    }

    /**
     * Ends the lease now and tells the controllers, so that nobody waits for it to run out. Listeners hear nothing.
     *
     * @param threadsAbroad whether a thread that touched this member may have a frame or a monitor on another
     * @param done runs under the loop lock, within a second
     */
    public void leave(boolean threadsAbroad, Runnable done) {
        if (phase == Phase.LEAVING || phase == Phase.STOPPED) {
            loop.execute(done);
            return;
        }
        boolean known = phase != Phase.JOINING && controllers.stream().anyMatch(ControllerConnection::isOpen);
        endIncarnation(Phase.LEAVING);
        whenLeft = done;
        if (known) {
            controllers.forEach(controller -> controller.send(new ToController.Leave(threadsAbroad)));
        }
        loop.schedule(known ? LEAVE_LIMIT : 0, this::stop);
    }

    /** Why this process is not a member yet, for the error of a caller that gives up. */
    public String waitingFor() {
        return waitingFor.isEmpty() ? "no controller answers at " + controllers : waitingFor;
    }

    @Override
    public long self() {
        return phase == Phase.MEMBER && held != null ? held.number : 0;
    }

    @Override
    public View view() {
        return view;
    }

    @Override
    public boolean leased() {
        return leasedAt(loop.nanoTime());
    }

    @Override
    public boolean leasedAt(long nanos) {
        return nanos - origin < leaseEnd;
    }

    @Override
    public long renewalOverdueNanos(long nanos) {
        return nanos - origin - (leaseEnd - Timing.LEASE + Timing.RENEW);
    }

    @Override
    public boolean evictsInTime() {
        return leased() && !attempt.keeper.isEvictionOverdue();
    }

    @Override
    public long cutOffNanos(long nanos) {
        return nanos - origin - attempt.keeper.reachedAt();
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void catchUp(long epoch) {
        if (held != null) {
            held.catchUp(epoch);
        }
    }

    @Override
    public void complain(long peer) {
        ask(requests -> requests.saySparingly(new ToController.Complain(peer)));
    }

    @Override
    public void suspect(long peer) {
        ask(requests -> requests.saySparingly(new ToController.Suspect(peer)));
    }

    @Override
    public void report(long epoch, List<View.Stuck> stuck) {
        ask(requests -> requests.report(epoch, stuck));
    }

    @Override
    public void notice(long epoch) {
        if (phase == Phase.MEMBER && held != null && profile.isNode() && epoch > held.number) {
            attempt.keeper.notice(epoch);
        }
    }

    @Override
    public long noticedEpoch() {
        return Math.max(view.stableEpoch(), noticedByAll);
    }

    @Override
    public boolean isExpulsionNoticed(long incarnation) {
        return incarnation < noticedWhileOut
                || (view.member(incarnation) == null && noticedEpoch() >= view.fenceEpoch());
    }

    @Override
    public long toClusterTime(long nanos) {
        return held == null ? ClusterTime.UNKNOWN : held.clocks.toClusterTime(nanos - origin);
    }

    @Override
    public long toLatestClusterTime(long nanos) {
        return held == null ? ClusterTime.UNKNOWN : held.clocks.toLatestClusterTime(nanos - origin);
    }

    @Override
    public long nanosUntil(long clusterTime, long nowNanos) {
        return held == null ? 0 : held.clocks.nanosUntil(clusterTime, nowNanos - origin);
    }

    @Override
    public long nanosSince(long clusterTime, long nowNanos) {
        return held == null ? 0 : held.clocks.nanosSince(clusterTime, nowNanos - origin);
    }

    @Override
    public int level() {
        return held == null ? Levels.OWN.oldest() : held.level();
    }

    @Override
    public long agreedMillis(long ownMillis) {
        return wallClocks.medianMillis(ownMillis, loop.nanoTime());
    }

    @Override
    public void place(byte[] report) {
        ask(requests -> requests.place(report));
    }

    @Override
    public long round() {
        return Math.max(grantedRound, Round.of(view.epoch(), 0));
    }

    @Override
    public Horizon horizon() {
        return horizon;
    }

    @Override
    public void claimFrom(Supplier<long[]> shardsAndRounds) {
        claims = shardsAndRounds;
    }

    /** The member measures its delays while that count changes. */
    public void workFrom(LongSupplier count) {
        gauge.workFrom(count);
    }

    @Override
    public void hotShardFrom(IntSupplier shard) {
        gauge.hotShardFrom(shard);
    }

    @Override
    public void commitsFrom(Supplier<Trips> sums) {
        gauge.commitsFrom(sums);
    }

    @Override
    public Delays delays() {
        return gauge.delays();
    }

    @Override
    public void rescued(long nodeFence, IntList owed, IntList read) {
        ask(requests -> requests.rescued(nodeFence, owed, read));
    }

    private void ask(Consumer<PendingRequests> request) {
        if (phase == Phase.MEMBER && held != null) {
            request.accept(held.requests);
        }
    }

    private long now() {
        return loop.nanoTime() - origin;
    }

    private void tick() {
        if (phase == Phase.SILENT || phase == Phase.LEAVING || phase == Phase.STOPPED) {
            return;
        }
        controllers.forEach(ControllerConnection::tick);
        if (held == null) {
            accusers.tick();
            join();
        } else {
            held.tick();
            if (now() - renewedAt > Timing.RENEW - Timing.RETRY / 2) {
                renewedAt = now();
                Lag lag = gauge.read();
                attempt.keeper.renew(claims(), profile.isNode() ? lag : Lag.NONE);
            }
        }
        // With nothing to repeat, the next tick is the next renewal's. That saves a wake-up.
        long untilRenewal = renewedAt + Timing.RENEW - now();
        loop.schedule(held != null && held.isSettled() ? untilRenewal : Timing.RETRY, this::tick);
    }

    private List<ToController.Claim> claims() {
        long[] pairs = phase == Phase.MEMBER ? claims.get() : new long[0];
        return IntStream.range(0, pairs.length / 2)
                .mapToObj(i -> new ToController.Claim((int) pairs[2 * i], pairs[2 * i + 1]))
                .toList();
    }

    /** Asks the controllers in turn: any of them passes a join on to the leader. */
    private void join() {
        long floor = Math.max(view.epoch(), memory.highestEpoch());
        controllers.forEach(ControllerConnection::connect);
        var join = new ToController.Join(ticket, profile, floor, memory.joinBytes(), accusers.reached());
        attempt.hasAsked = attempt.keeper.reachesMajority();
        controllers.get(ticks++ % controllers.size()).request(attempt.hasAsked ? join : new ToController.Unready(join));
    }

    private void admitted(ControllerConnection welcomer, Welcome welcome) {
        phase = Phase.ADMITTED;
        Incarnation self = new Incarnation(welcome.incarnation(), ticket.session(), welcome.era());
        held = new ControllerSession(self, loop, controllers, attempt.keeper, attempt);
        waitingFor = "admitted, but a majority of the controllers have not granted a lease: " + controllers;
        accusers.reset();
        renewedAt = now();
        attempt.keeper.begin(self);
        held.begin(welcomer);
    }

    private void endIncarnation(Phase next) {
        attempt.keeper.end();
        noticedByAll = 0;
        phase = next;
        if (held != null) {
            held.end();
            held = null;
        }
    }

    private void expel(String reason) {
        boolean wasMember = phase == Phase.MEMBER;
        endIncarnation(Phase.JOINING);
        ticket = new Ticket(ticket.session(), ticket.attempt() + 1);
        attempt = new Attempt();
        controllers.forEach(ControllerConnection::close);
        log.warn("Joining again: {}", reason);
        if (wasMember) {
            listeners.forEach(listener -> listener.expelled(reason));
        }
    }

    private void stop() {
        endIncarnation(Phase.STOPPED);
        accusers.reset();
        controllers.forEach(ControllerConnection::close);
        Runnable done = whenLeft;
        whenLeft = () -> {};
        done.run();
    }

    private void whileJoining(ControllerConnection controller, FromController message) {
        switch (message) {
            case Welcome welcome -> admitted(controller, welcome);
            case Wait wait -> {
                waitingFor = wait.reason();
                accusers.reach(wait.accusers());
            }
            case FromController.Noticed(long epoch) -> noticedWhileOut = Math.max(noticedWhileOut, epoch);
            case Refuse refusal -> {
                waitingFor = refusal.reason();
                stop();
                listeners.forEach(listener -> listener.refused(refusal.reason()));
            }
            default -> {}
        }
    }

    /** One attempt to be a member, from its first request to its end. What its keeper has posted may arrive after that. */
    private final class Attempt implements ControllerSession.Owner, LeaseKeeper.Owner {
        final LeaseKeeper keeper = new LeaseKeeper(leasePath, loop, addresses, MembershipClient.this::now, this);
        boolean hasAsked;

        private @Nullable ControllerSession session() {
            return equals(attempt) ? held : null;
        }

        @Override
        public void connected() {
            if (equals(attempt) && phase == Phase.JOINING && !hasAsked && keeper.reachesMajority()) {
                join();
            }
        }

        @Override
        public void redialled(int controller) {
            ControllerSession session = session();
            if (session != null) {
                controllers.get(controller).close();
                session.hurry(controllers.get(controller));
            }
        }

        @Override
        public void broke(int controller) {
            ControllerSession session = session();
            if (session != null) {
                session.check(controllers.get(controller));
            }
        }

        @Override
        public void viewChanged(ClusterView next) {
            if (phase == Phase.MEMBER) {
                ClusterView before = view;
                view = next;
                listeners.forEach(listener -> listener.viewChanged(before, next));
            }
        }

        @Override
        public void granted(int controller, FromController.Grant grant, Horizon offered, long arrivedAt) {
            ControllerSession session = session();
            if (session != null) {
                gauge.answeredIn(arrivedAt - grant.sentAt());
                wallClocks.read(controller, grant.wallMillis(), origin + arrivedAt);
                session.granted(controllers.get(controller), grant, arrivedAt);
                // A horizon passes lost records too. If this member holds one, the view that is missing evicts it.
                if (phase == Phase.MEMBER && grant.epoch() <= view.epoch()) {
                    heard(Round.of(grant.epoch(), grant.count()), offered);
                }
            }
        }

        /** Each controller has its own horizon. One that cannot hear some node must not hide another's that can. */
        private void heard(long round, Horizon offered) {
            grantedRound = Math.max(grantedRound, round);
            if (offered.passesMoreThan(horizon)) {
                horizon = offered;
                listeners.forEach(Listener::horizonMoved);
            }
        }

        @Override
        public void leaseRegained() {
            if (session() != null) {
                listeners.forEach(Listener::leaseRegained);
            }
        }

        @Override
        public void leased() {
            ControllerSession session = session();
            if (session != null && phase == Phase.ADMITTED && keeper.use(end -> leaseEnd = end)) {
                phase = Phase.MEMBER;
                view = session.view();
                waitingFor = "";
                log.info("Joined as {}, incarnation {}", profile.title(), self());
                // A new incarnation has no threads, so it has stopped all that are dead.
                report(view.fenceEpoch(), List.of());
                listeners.forEach(Listener::joined);
            }
        }

        @Override
        public void noticed(long epoch) {
            if (session() != null && epoch > noticedByAll) {
                noticedByAll = epoch;
                if (phase == Phase.MEMBER) {
                    listeners.forEach(Listener::noticed);
                }
            }
        }

        @Override
        public void evicted(String reason) {
            if (session() != null) {
                expel(reason);
            }
        }
    }

    private final class Dispatch implements ControllerConnection.Owner {
        @Override
        public void received(ControllerConnection controller, FromController message) {
            if (message instanceof Probe(ProcessId process)) {
                if (processes.isGone(process)) {
                    controller.send(new ToController.Gone(process));
                }
            } else if (phase == Phase.JOINING) {
                whileJoining(controller, message);
            } else if (phase == Phase.LEAVING && message instanceof Evicted) {
                stop();
            } else if (held != null) {
                held.received(controller, message);
            }
        }

        @Override
        public void broke(ControllerConnection controller) {
            if (held != null) {
                held.hurry(controller);
            }
        }
    }
}
