package dev.weft.membership.client;

import dev.weft.loop.Loop;
import dev.weft.loop.log.LoopLog;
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
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.model.Horizon;
import dev.weft.model.Round;
import dev.weft.net.Network;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
 * ADMITTED -> JOINING    evicted, or still no lease after a long time
 * MEMBER   -> JOINING    evicted, or no lease for too long; listeners hear "expelled"
 * MEMBER   -> SILENT     it is about to leave, and its threads have yet to stop
 * any      -> LEAVING -> STOPPED    a clean exit
 * </pre>
 *
 * Every attempt has new connections, so nothing that a controller sent to one incarnation reaches the next.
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
    private final Profile profile;
    private final NodeMemory memory;
    private final Processes processes;
    private final long origin;
    private final List<ControllerConnection> controllers = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Accusers accusers;
    private final WallClocks wallClocks;

    private Phase phase = Phase.JOINING;
    private Ticket ticket;

    /** Set while the phase is ADMITTED or MEMBER. */
    private @Nullable ControllerSession held;

    private int ticks;
    private long tickAt;

    /** The next tick, unless that has been put off. */
    private Loop.@Nullable Timer retry;

    private String waitingFor = "";
    private Runnable whenLeft = () -> {};

    /** The view that listeners know. It outlasts an incarnation. */
    private ClusterView view = ClusterView.EMPTY;

    /** The newest epoch that every node had noticed while this process was no member. */
    private long noticedWhileOut;

    private long grantedRound;
    private Horizon horizon = Horizon.NONE;
    private Supplier<long[]> claims = () -> new long[0];

    /** Read without the lock. */
    private volatile long leaseEnd = Lease.NEVER;

    public MembershipClient(
            Loop loop,
            Network network,
            List<Address> addresses,
            Profile profile,
            NodeMemory memory,
            Processes processes,
            RandomGenerator random) {
        this.loop = loop;
        this.profile = profile;
        this.memory = memory;
        this.processes = processes;
        origin = loop.nanoTime();
        accusers = new Accusers(network);
        wallClocks = new WallClocks(addresses.size());
        ticket = new Ticket(random.nextLong(), 0);
        ticks = random.nextInt(addresses.size());
        ControllerConnection.Owner owner = new Dispatch();
        for (Address address : addresses) {
            controllers.add(new ControllerConnection(controllers.size(), address, network, owner));
        }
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
        int overdue = 0;
        for (ControllerConnection controller : controllers) {
            overdue += controller.grant != null && controller.grant.overdue() ? 1 : 0;
        }
        return leased() && overdue <= controllers.size() / 2;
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
        if (phase == Phase.MEMBER && held != null && profile.isNode()) {
            held.notice(epoch);
        }
    }

    @Override
    public long noticedEpoch() {
        return Math.max(view.stableEpoch(), held == null ? 0 : held.noticedByAll());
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
        tickAt = now();
        retry = loop.schedule(Timing.RETRY, this::tick);
        controllers.forEach(ControllerConnection::tick);
        if (held != null) {
            held.tick();
        }
        if (phase == Phase.JOINING) {
            accusers.tick();
            join();
        }
    }

    /** With nothing to repeat, the next tick only renews. Moving its timer now saves a wake-up. */
    private void restIfAnswered() {
        if (retry != null && held != null && held.isAnswered(tickAt)) {
            retry.cancel();
            retry = null;
            loop.schedule(Math.max(0, tickAt + Timing.RENEW - now()), this::tick);
        }
    }

    /**
     * Asks the controllers in turn: any of them passes a join on to the leader. It connects to all at once, since its
     * silence counts from its admission, and a cold process is slow to shake hands.
     */
    private void join() {
        long floor = Math.max(view.epoch(), memory.highestEpoch());
        controllers.forEach(ControllerConnection::connect);
        controllers
                .get(ticks++ % controllers.size())
                .request(new ToController.Join(ticket, profile, floor, memory.joinBytes(), accusers.reached()));
    }

    private void admitted(long number) {
        phase = Phase.ADMITTED;
        held = new ControllerSession(number, ticket.session(), loop, this::now, controllers, new Changes());
        waitingFor = "admitted, but a majority of the controllers have not granted a lease: " + controllers;
        accusers.reset();
        controllers.forEach(held::renew);
    }

    private void endIncarnation(Phase next) {
        leaseEnd = Lease.NEVER;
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
        controllers.forEach(ControllerConnection::close);
        log.warn("Joining again: {}", reason);
        if (wasMember) {
            listeners.forEach(listener -> listener.expelled(reason));
        }
    }

    private void stop() {
        phase = Phase.STOPPED;
        accusers.reset();
        controllers.forEach(ControllerConnection::close);
        Runnable done = whenLeft;
        whenLeft = () -> {};
        done.run();
    }

    private void whileJoining(FromController message) {
        switch (message) {
            case Welcome welcome -> admitted(welcome.incarnation());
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

    private final class Changes implements ControllerSession.Owner {
        @Override
        public void viewChanged(ClusterView next) {
            if (phase == Phase.MEMBER) {
                ClusterView before = view;
                view = next;
                listeners.forEach(listener -> listener.viewChanged(before, next));
            }
        }

        @Override
        public void leased(long end, ClusterView newest) {
            // Read the clock after the write: a thread may have found the old lease expired just before it.
            long oldEnd = leaseEnd;
            leaseEnd = end;
            if (phase == Phase.ADMITTED) {
                phase = Phase.MEMBER;
                view = newest;
                waitingFor = "";
                log.info("Joined as {}, incarnation {}", profile.title(), self());
                // A new incarnation has no threads, so it has stopped all that are dead.
                report(view.fenceEpoch(), List.of());
                listeners.forEach(Listener::joined);
            } else if (oldEnd <= now()) {
                listeners.forEach(Listener::leaseRegained);
            }
        }

        @Override
        public void noticedByAll() {
            if (phase == Phase.MEMBER) {
                listeners.forEach(Listener::noticed);
            }
        }

        @Override
        public List<ToController.Claim> claims() {
            long[] pairs = phase == Phase.MEMBER ? claims.get() : new long[0];
            return IntStream.range(0, pairs.length / 2)
                    .mapToObj(i -> new ToController.Claim((int) pairs[2 * i], pairs[2 * i + 1]))
                    .toList();
        }

        @Override
        public void readWallClock(int controller, long millis) {
            wallClocks.read(controller, millis, loop.nanoTime());
        }

        /** Each controller has its own horizon. One that cannot hear some node must not hide another's that can. */
        @Override
        public void heard(long round, Horizon offered) {
            if (phase != Phase.MEMBER) {
                return;
            }
            grantedRound = Math.max(grantedRound, round);
            if (offered.passesMoreThan(horizon)) {
                horizon = offered;
                listeners.forEach(Listener::horizonMoved);
            }
        }

        @Override
        public void evicted(String reason) {
            expel(reason);
        }

        @Override
        public void expired() {
            expel(profile.title() + " lost its lease: no majority of the controllers answered it in time");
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
                whileJoining(message);
            } else if (phase == Phase.LEAVING && message instanceof Evicted) {
                stop();
            } else if (held != null) {
                held.received(controller, message);
                restIfAnswered();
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
