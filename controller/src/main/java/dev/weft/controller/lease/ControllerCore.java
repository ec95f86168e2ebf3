package dev.weft.controller.lease;

import dev.weft.controller.quorum.Consensus;
import dev.weft.controller.quorum.InstanceLifecycle;
import dev.weft.controller.quorum.PeerMessage;
import dev.weft.controller.quorum.PeerMessage.Beat;
import dev.weft.controller.quorum.PeerMessage.SuspicionReport;
import dev.weft.controller.quorum.Peers;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Applied;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.loop.Loop;
import dev.weft.membership.Levels;
import dev.weft.membership.process.ProcessId;
import dev.weft.membership.process.Processes;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ViewDelta;
import dev.weft.model.Address;
import dev.weft.net.Network;
import dev.weft.placement.Location;
import dev.weft.wire.In;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One controller, over a loop, a network and a log that may each be real or simulated. Runs under the loop lock. */
public final class ControllerCore {
    private static final Logger log = LoggerFactory.getLogger(ControllerCore.class);

    private static final int BEAT_TICKS = Ticks.ofMillis(100);

    /**
     * What a controller is told at its start.
     *
     * @param firstNodes how many nodes must have joined before the shards are first placed
     */
    public record Settings(
            List<Address> controllers,
            int index,
            Location location,
            ProcessId process,
            int shards,
            int firstNodes,
            LongSupplier wallMillis) {}

    private final Loop loop;
    private final Network network;
    private final Consensus consensus;
    private final Settings settings;
    private final Peers peers;
    private final InstanceLifecycle lifecycle;
    private final Watch watch;
    private final Horizons horizons = new Horizons();
    private final Grants grants;
    private final CrashProofs proofs;
    private final ClosedPorts closedPorts;
    private final ZoneWatch zones;
    private final Admission admission;
    private final AdminDesk desk;

    private @Nullable Leadership leadership;
    private @Nullable Beat lastBeat;
    private long arrivals;
    private final CompletableFuture<String> refusal = new CompletableFuture<>();
    private boolean hasCheckedItsZone;

    public ControllerCore(
            Loop loop,
            Network network,
            Consensus consensus,
            Processes processes,
            RandomGenerator random,
            Settings settings) {
        this.loop = loop;
        this.network = network;
        this.consensus = consensus;
        this.settings = settings;
        peers = new Peers(settings.index(), settings.controllers(), network);
        lifecycle = new InstanceLifecycle(
                consensus,
                peers,
                () -> ClusterState.empty(settings.shards(), settings.firstNodes()),
                random,
                new StateListener());
        watch = new Watch(loop);
        grants = new Grants(
                loop,
                random.nextInt(1, Integer.MAX_VALUE),
                settings.wallMillis(),
                lifecycle,
                watch,
                new NoticedFences(watch, this::suspicions),
                horizons);
        proofs = new CrashProofs(loop, settings.process(), processes, lifecycle, watch, this::submit);
        closedPorts = new ClosedPorts(loop, network, watch, proofs);
        zones = new ZoneWatch(peers, horizons, settings.location().zone());
        admission = new Admission(watch, proofs, zones, this::submit);
        desk = new AdminDesk(peers, watch, grants, proofs, zones, random, this::submit);
    }

    public void start() {
        network.accept(connection -> new Incoming(new Session(connection), ++arrivals));
        lifecycle.start();
        tick();
    }

    public ClusterStatus status() {
        return desk.status(lifecycle.state(), beat(), leadership == null ? List.of() : leadership.whyClosed());
    }

    private void tick() {
        loop.schedule(Ticks.NANOS, this::tick);
        watch.tick();
        horizons.tick();
        peers.tick();
        lifecycle.tick();
        ClusterState state = lifecycle.state();
        if (state != null) {
            proofs.tick(state);
            grants.advanceNoticed(state);
            checkZone(state);
            if (!Levels.OWN.has(state.level())) {
                refusal.complete(Levels.OWN.refusal(state.level()));
            }
        }
        sendBeat(watch.now() % BEAT_TICKS == 0);
        wakeLeader();
    }

    /** Only a controller that has just started is refused, so that a wrong newcomer stops no other. */
    private void checkZone(ClusterState state) {
        if (!hasCheckedItsZone) {
            hasCheckedItsZone = true;
            String why = zones.refusal(state.view().shards());
            if (why != null) {
                refusal.complete(why);
            }
        }
    }

    /** Completes with the cause and the fix if this controller does not fit the cluster. Its process is then to end. */
    public CompletableFuture<String> refusal() {
        return refusal;
    }

    private SuspicionReport suspicionReport() {
        ClusterState state = lifecycle.state();
        return state == null ? SuspicionReport.NONE : watch.suspicionReport(state);
    }

    private Beat beat() {
        List<Long> hears =
                peers.fresh().stream().map(beat -> (long) beat.index()).toList();
        return new Beat(
                settings.index(),
                settings.location(),
                Levels.OWN,
                settings.process().pid(),
                hears,
                lifecycle.post(),
                suspicionReport());
    }

    private void sendBeat(boolean evenIfSame) {
        Beat beat = beat();
        if (evenIfSame || !beat.equals(lastBeat)) {
            lastBeat = beat;
            peers.sendToAll(beat);
        }
    }

    private SuspicionQuorum suspicions() {
        Stream<SuspicionReport> others = lifecycle.colleagues().stream().map(Beat::suspicionReport);
        return new SuspicionQuorum(
                Stream.concat(Stream.of(suspicionReport()), others).toList(), peers.majority());
    }

    private void wakeLeader() {
        if (leadership != null) {
            leadership.wake();
        }
    }

    private void endLeadership() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
        }
    }

    private void submit(Command command) {
        toLeader(new PeerMessage.Submit(command));
    }

    private void toLeader(PeerMessage.Request request) {
        if (leadership != null) {
            leadership.take(request);
            return;
        }
        Beat leader = peers.leader();
        if (leader != null) {
            peers.send(leader.index(), request);
        }
    }

    private void fromPeer(PeerMessage message, long arrival) {
        switch (message) {
            case Beat beat -> {
                peers.heard(beat, arrival);
                lifecycle.advance();
                if (!beat.suspicionReport().silent().isEmpty() || isFencing()) {
                    wakeLeader();
                }
            }
            case PeerMessage.Found found -> lifecycle.pledge(found);
            case PeerMessage.GoOnWithMajority _ -> lifecycle.goOnWithMajority();
            case PeerMessage.Request request -> {
                // Incarnation numbers mean something only within one era.
                if (leadership != null
                        && lifecycle.colleagues().stream().anyMatch(beat -> peers.arrivedBy(beat.index(), arrival))) {
                    leadership.take(request);
                }
            }
        }
    }

    private boolean isFencing() {
        ClusterState state = lifecycle.state();
        return state != null && !state.leaseWaits().isEmpty();
    }

    private void fromMember(Session session, ToController message) {
        ClusterState state = lifecycle.state();
        if (message instanceof ToController.Ask ask && ask.verb() == ToController.Ask.Verb.STATUS) {
            session.send(new FromController.Answer(Encodings.bytes(status())));
            return;
        }
        if (message instanceof ToController.Ask ask && ask.verb() == ToController.Ask.Verb.GO_ON_WITH_MAJORITY) {
            lifecycle.goOnWithMajority();
            peers.sendToAll(new PeerMessage.GoOnWithMajority());
            session.send(new FromController.Answer(new byte[0]));
            return;
        }
        if (state == null) {
            session.send(new FromController.Wait(String.join("; ", status().whyNotReady())));
            return;
        }
        switch (message) {
            case ToController.Join join -> {
                proofs.addWitness(session, join.profile().process());
                admission.join(state, session, join);
                grants.joining(state, session, join);
            }
            case ToController.Renew renew -> {
                admission.forget(session);
                grants.renew(state, session, renew);
                if (session.member != null) {
                    proofs.addWitness(session, session.member.profile().process());
                }
            }
            case ToController.Gone gone -> proofs.gone(state, gone.process());
            case ToController.Ask ask -> desk.ask(state, session, ask);
            default -> {
                if (session.member != null) {
                    fromIncarnation(state, session, session.member, message);
                }
            }
        }
    }

    private void fromIncarnation(ClusterState state, Session session, Registration member, ToController message) {
        long from = member.incarnation();
        switch (message) {
            case ToController.Fetch fetch -> grants.fetch(state, session, fetch);
            case ToController.Report report -> toLeader(new PeerMessage.Reported(from, report));
            case ToController.Rescued rescued -> toLeader(new PeerMessage.Rescued(from, rescued));
            case ToController.Complain complain -> toLeader(new PeerMessage.Complained(from, complain.peer()));
            case ToController.Place place -> submit(new Command.Place(from, place.before(), place.reports()));
            case ToController.Leave leave ->
                submit(
                        leave.threadsAbroad() || member.profile().isNode()
                                ? Command.Evict.stopped(from, "it was stopped")
                                : new Command.Depart(from));
            case ToController.Suspect suspect -> {
                Registration peer = state.member(suspect.peer());
                if (peer != null) {
                    proofs.suspect(peer);
                }
            }
            default -> throw new IllegalArgumentException("unexpected message " + message);
        }
    }

    private final class StateListener implements InstanceLifecycle.Listener {
        private long stableEpoch;

        @Override
        public void applied(ClusterState state, Applied change) {
            ViewDelta delta = change.delta();
            if (delta != null) {
                delta.joined().forEach(peer -> watch.add(peer.incarnation()));
                delta.left().forEach(watch::remove);
                for (Departure departure : delta.evicted()) {
                    watch.remove(departure.incarnation());
                    log.info("Epoch {}: {} (incarnation {})", delta.to(), departure, departure.incarnation());
                }
                if (delta.stableEpoch() > stableEpoch) {
                    stableEpoch = delta.stableEpoch();
                    log.info("Epoch {}: every member has fenced the dead up to epoch {}", delta.to(), stableEpoch);
                }
                horizons.applied(state.view());
                zones.applied(state.view());
                grants.applied(state, delta);
            }
            admission.applied(state, change);
            desk.applied(change);
            if (isFencing()) {
                sendBeat(false);
            }
            if (leadership != null) {
                leadership.applied();
            }
        }

        @Override
        public void replaced() {
            endLeadership();
            ClusterState state = lifecycle.state();
            watch.reset(state);
            horizons.reset(state == null ? ClusterView.EMPTY : state.view());
            zones.reset(state == null ? ClusterView.EMPTY : state.view());
            grants.reset();
        }

        @Override
        public void seated() {
            watch.seated();
        }

        @Override
        public void moved() {
            ClusterState state = lifecycle.state();
            if (state == null || !lifecycle.leads()) {
                endLeadership();
            } else if (leadership == null) {
                leadership = new Leadership(loop, consensus, state, watch, horizons, ControllerCore.this::suspicions);
            }
            sendBeat(false);
        }
    }

    /** A connection that arrived, from whoever it may be. */
    private final class Incoming implements Network.Receiver {
        private final Session session;
        private final long arrival;

        Incoming(Session session, long arrival) {
            this.session = session;
            this.arrival = arrival;
        }

        @Override
        public void received(In frame) {
            try {
                int tag = Encodings.tag(frame);
                if (tag >= PeerMessage.FIRST_TAG) {
                    fromPeer(PeerMessage.read(tag, frame), arrival);
                } else {
                    fromMember(session, ToController.read(tag, frame));
                }
            } catch (IllegalArgumentException e) {
                log.warn("Dropping a connection: {}", e.getMessage());
                session.connection.close();
                closed("bad message");
            }
        }

        @Override
        public void closed(String reason) {
            peers.closed(arrival);
            grants.closed(session);
            admission.forget(session);
            desk.closed(session);
            proofs.removeWitness(session);
            if (session.member != null) {
                proofs.suspect(session.member);
                closedPorts.connectionClosed(session.member);
            }
        }
    }
}
