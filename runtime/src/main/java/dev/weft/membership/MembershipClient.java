package dev.weft.membership;

import dev.weft.loop.Loop;
import dev.weft.membership.FromController.Answer;
import dev.weft.membership.FromController.Changes;
import dev.weft.membership.FromController.Evicted;
import dev.weft.membership.FromController.Grant;
import dev.weft.membership.FromController.Probe;
import dev.weft.membership.FromController.Refuse;
import dev.weft.membership.FromController.Wait;
import dev.weft.membership.FromController.Welcome;
import dev.weft.membership.FromController.Whole;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.net.Network;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's side of the protocol.
 *
 * <pre>
 * JOINING  -> ADMITTED   a controller names the incarnation
 * JOINING  -> STOPPED    refused
 * ADMITTED -> MEMBER     it has a view and a lease; listeners hear "joined"
 * ADMITTED -> JOINING    evicted, or still no lease after a long time
 * MEMBER   -> JOINING    evicted, or no lease for too long; listeners hear "expelled"
 * any      -> LEAVING -> STOPPED    a clean exit
 * </pre>
 *
 * Every attempt has new connections, so nothing that a controller sent to one incarnation reaches the next.
 */
public final class MembershipClient implements Membership {
    private static final Logger log = LoggerFactory.getLogger(MembershipClient.class);

    /** Generous, because thousands of members may be fetching whole views at once. */
    private static final long ADMITTED_LIMIT = 15_000 * Timing.MILLI;

    private static final long FETCH_FROM_ALL_AFTER = 30 * Timing.MILLI;

    private static final long LEAVE_LIMIT = 1_000 * Timing.MILLI;

    private enum Phase {
        JOINING,
        ADMITTED,
        MEMBER,
        LEAVING,
        STOPPED
    }

    private final Loop loop;
    private final Profile profile;
    private final NodeMemory memory;
    private final Processes processes;
    private final long origin;
    private final List<ControllerLine> lines = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Accusers accusers;

    private Phase phase = Phase.JOINING;
    private Ticket ticket;
    private long incarnation;
    private int ticks;
    private String waitingFor = "";
    private Runnable whenLeft = () -> {};

    /** The view that listeners know. It is {@link #newest} while the phase is MEMBER. */
    private ClusterView view = ClusterView.EMPTY;

    /** This attempt's view. */
    private ClusterView newest = ClusterView.EMPTY;

    private long wantedEpoch;
    private Lease lease;
    private Outbox outbox;

    /** When this incarnation is given up unless its lease is renewed. */
    private long deadline;

    /** Read without the lock. */
    private volatile long leaseEnd = Lease.NEVER;

    public MembershipClient(
            Loop loop,
            Network network,
            List<Address> controllers,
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
        ticket = new Ticket(random.nextLong(), 0);
        ticks = random.nextInt(controllers.size());
        lease = new Lease(controllers.size());
        outbox = newOutbox();
        ControllerLine.Owner owner = new Dispatch();
        for (Address address : controllers) {
            lines.add(new ControllerLine(lines.size(), address, network, owner));
        }
    }

    /** Starts joining. The caller holds the loop lock. */
    public void start() {
        tick();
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
        boolean known = phase != Phase.JOINING && lines.stream().anyMatch(ControllerLine::isOpen);
        phase = Phase.LEAVING;
        leaseEnd = Lease.NEVER;
        whenLeft = done;
        if (known) {
            lines.forEach(line -> line.send(new ToController.Leave(threadsAbroad)));
        }
        loop.schedule(known ? LEAVE_LIMIT : 0, this::stop);
    }

    /** Why this process is not a member yet, for the error of a caller that gives up. */
    public String waitingFor() {
        return waitingFor.isEmpty() ? "no controller answers at " + lines : waitingFor;
    }

    @Override
    public long self() {
        return phase == Phase.MEMBER ? incarnation : 0;
    }

    @Override
    public View view() {
        return view;
    }

    @Override
    public boolean leased() {
        return now() < leaseEnd;
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void catchUp(long epoch) {
        if (holdsIncarnation() && epoch > newest.epoch() && epoch > wantedEpoch) {
            wantedEpoch = epoch;
            fetch();
            if (newest != ClusterView.EMPTY) {
                loop.schedule(FETCH_FROM_ALL_AFTER, () -> fetchFromAll(epoch));
            }
        }
    }

    @Override
    public void complain(long peer) {
        if (phase == Phase.MEMBER) {
            outbox.sayOncePerTick(new ToController.Complain(peer));
        }
    }

    @Override
    public void suspect(long peer) {
        if (phase == Phase.MEMBER) {
            outbox.sayOncePerTick(new ToController.Suspect(peer));
        }
    }

    @Override
    public void condemn(ThreadId thread, String reason) {
        if (phase == Phase.MEMBER && !view.condemned().containsKey(thread)) {
            outbox.condemn(thread, reason);
        }
    }

    @Override
    public void report(long epoch, List<View.Stuck> stuck) {
        if (phase == Phase.MEMBER) {
            outbox.report(epoch, stuck);
        }
    }

    @Override
    public void place(byte[] report) {
        if (phase == Phase.MEMBER) {
            outbox.place(report);
        }
    }

    private long now() {
        return loop.nanoTime() - origin;
    }

    private boolean holdsIncarnation() {
        return phase == Phase.ADMITTED || phase == Phase.MEMBER;
    }

    private Outbox newOutbox() {
        Ticket owner = ticket;
        return new Outbox(loop, message -> {
            if (owner == ticket) {
                best().send(message);
            }
        });
    }

    private ControllerLine best() {
        return Collections.max(lines, Comparator.comparingLong(ControllerLine::rank));
    }

    private void tick() {
        if (phase == Phase.LEAVING || phase == Phase.STOPPED) {
            return;
        }
        loop.schedule(Timing.RENEW, this::tick);
        lines.forEach(ControllerLine::tick);
        if (holdsIncarnation() && !expelIfLate()) {
            lines.forEach(this::renew);
            fetch();
            outbox.tick(newest, incarnation);
            if (deadline - now() < Timing.RENEW) {
                loop.schedule(Math.max(0, deadline - now()), this::expelIfLate);
            }
        } else if (phase == Phase.JOINING) {
            accusers.tick();
            join();
        }
    }

    /** Asks the controllers in turn: any of them passes a join on to the leader. */
    private void join() {
        long floor = Math.max(view.epoch(), memory.highestEpoch());
        lines.get(ticks++ % lines.size())
                .request(new ToController.Join(ticket, profile, floor, memory.joinBytes(), accusers.reached()));
    }

    private void renew(ControllerLine line) {
        long grantTick = line.grant == null ? 0 : line.grant.tick();
        line.request(new ToController.Renew(incarnation, ticket.session(), now(), grantTick, newest.epoch()));
    }

    private void fetch() {
        if (wantedEpoch > newest.epoch()) {
            best().send(new ToController.Fetch(newest.epoch(), wantedEpoch));
        }
    }

    /** Messages, interrupts among them, wait for the view, so one slow controller must not hold it up. */
    private void fetchFromAll(long epoch) {
        if (phase == Phase.MEMBER && newest.epoch() < epoch) {
            lines.forEach(line -> line.send(new ToController.Fetch(newest.epoch(), epoch)));
        }
    }

    private void admitted(long number) {
        phase = Phase.ADMITTED;
        incarnation = number;
        deadline = now() + ADMITTED_LIMIT;
        waitingFor = "admitted, but a majority of the controllers have not granted a lease: " + lines;
        accusers.reset();
        lines.forEach(this::renew);
    }

    private void granted(ControllerLine line, Grant grant) {
        boolean newLeader = grant.leads() && (line.grant == null || !line.grant.leads());
        line.grant = grant;
        lease.add(line.index, grant.sentAt(), grant.epoch());
        outbox.placed(grant.placed());
        if (!grant.counted() && !line.hurried) {
            line.hurried = true;
            renew(line);
        }
        if (newLeader) {
            outbox.repeat(newest, incarnation);
        }
        // A whole view is large, so it is asked for once: from the leader, or else at the next tick.
        if (newest == ClusterView.EMPTY) {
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
        ClusterView next = newest;
        for (byte[] bytes : deltas) {
            ViewDelta delta = ViewDelta.read(new In(bytes));
            if (delta.from() == next.epoch()) {
                next = next.apply(delta);
            }
        }
        adopt(next);
    }

    private void adopt(ClusterView next) {
        if (next.epoch() <= newest.epoch() || next.epoch() < incarnation) {
            return;
        }
        if (next.member(incarnation) == null) {
            expel(next.describeGone(incarnation));
            return;
        }
        newest = next;
        outbox.viewChanged(next);
        if (phase == Phase.MEMBER) {
            ClusterView before = view;
            view = next;
            listeners.forEach(listener -> listener.viewChanged(before, next));
        }
        extendLease();
    }

    private void extendLease() {
        long start = lease.start(newest.epoch());
        long now = now();
        if (!holdsIncarnation() || start + Timing.LEASE <= leaseEnd || start == Lease.NEVER) {
            return;
        }
        deadline = start + Timing.EXPEL;
        if (start + Timing.LEASE <= now) {
            return;
        }
        // Read the clock after the write: a thread may have found the old lease expired just before it.
        long oldEnd = leaseEnd;
        leaseEnd = start + Timing.LEASE;
        if (phase == Phase.ADMITTED) {
            phase = Phase.MEMBER;
            view = newest;
            waitingFor = "";
            log.info("Joined as {}, incarnation {}", profile.title(), incarnation);
            // A new incarnation has no threads, so it has stopped all that are dead.
            outbox.report(view.fenceEpoch(), List.of());
            listeners.forEach(Listener::joined);
        } else if (oldEnd <= now()) {
            listeners.forEach(Listener::leaseRegained);
        }
    }

    private boolean expelIfLate() {
        boolean late = holdsIncarnation() && now() >= deadline;
        if (late) {
            expel(profile.title() + " lost its lease: no majority of the controllers answered it in time");
        }
        return late;
    }

    private void expel(String reason) {
        boolean wasMember = phase == Phase.MEMBER;
        leaseEnd = Lease.NEVER;
        phase = Phase.JOINING;
        ticket = new Ticket(ticket.session(), ticket.attempt() + 1);
        incarnation = 0;
        newest = ClusterView.EMPTY;
        wantedEpoch = 0;
        lease = new Lease(lines.size());
        outbox = newOutbox();
        lines.forEach(ControllerLine::close);
        log.warn("Joining again: {}", reason);
        if (wasMember) {
            listeners.forEach(listener -> listener.expelled(reason));
        }
    }

    private void stop() {
        phase = Phase.STOPPED;
        accusers.reset();
        lines.forEach(ControllerLine::close);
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
            case Refuse refusal -> {
                waitingFor = refusal.reason();
                stop();
                listeners.forEach(listener -> listener.refused(refusal.reason()));
            }
            default -> {}
        }
    }

    private void withIncarnation(ControllerLine line, FromController message) {
        switch (message) {
            case Grant grant -> granted(line, grant);
            case Changes changes -> changed(changes.deltas());
            case Whole whole -> adopt(ClusterView.read(new In(whole.view())));
            case Evicted evicted -> expel(evicted.reason());
            case Wait _ -> line.grant = null;
            case Welcome _, Refuse _, Probe _, Answer _ -> {}
        }
    }

    private final class Dispatch implements ControllerLine.Owner {
        @Override
        public void received(ControllerLine line, FromController message) {
            if (message instanceof Probe(ProcessId process)) {
                if (processes.isGone(process)) {
                    line.send(new ToController.Gone(process));
                }
            } else if (phase == Phase.JOINING) {
                whileJoining(message);
            } else if (phase == Phase.LEAVING && message instanceof Evicted) {
                stop();
            } else if (holdsIncarnation() && !expelIfLate()) {
                withIncarnation(line, message);
            }
        }

        @Override
        public void broke(ControllerLine line) {
            if (holdsIncarnation() && !line.hurried) {
                line.hurried = true;
                renew(line);
            }
        }
    }
}
