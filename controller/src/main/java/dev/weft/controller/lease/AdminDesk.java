package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.Beat;
import dev.weft.controller.quorum.Peers;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Applied;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.membership.Levels;
import dev.weft.membership.Restoration;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.ControllerInfo;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.placement.Entry;
import dev.weft.placement.Health;
import dev.weft.placement.Layout;
import dev.weft.placement.Location;
import dev.weft.placement.Node;
import dev.weft.placement.Speed;
import dev.weft.placement.Zones;
import dev.weft.wire.In;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers tools. A command is answered once it has been applied here. */
final class AdminDesk {
    private final Peers peers;
    private final Watch watch;
    private final ViewFeed feed;
    private final CrashProofs proofs;
    private final ZoneWatch zones;
    private final RandomGenerator random;
    private final Consumer<Command> submit;
    private final Map<Long, Session> waiting = new HashMap<>();
    private Layout judged = Layout.EMPTY;
    private @Nullable Health lastHealth;

    AdminDesk(
            Peers peers,
            Watch watch,
            ViewFeed feed,
            CrashProofs proofs,
            ZoneWatch zones,
            RandomGenerator random,
            Consumer<Command> submit) {
        this.peers = peers;
        this.watch = watch;
        this.feed = feed;
        this.proofs = proofs;
        this.zones = zones;
        this.random = random;
        this.submit = submit;
    }

    void ask(ClusterState state, Session session, ToController.Ask ask) {
        Command command = switch (ask.verb()) {
            case STATUS, STATUS_OF_NODES, VIEW, GO_ON_WITH_MAJORITY -> null;
            case DRAIN -> new Command.Drain(ask.subject(), true);
            case UNDRAIN -> new Command.Drain(ask.subject(), false);
            case PREPARE_STOP -> new Command.PrepareStop(Long.parseLong(ask.subject()));
            case EVICT -> new Command.Evict(Long.parseLong(ask.subject()), ask.reason());
            case ACCEPT_DATA_LOSS -> new Command.AcceptDataLoss(Long.parseLong(ask.subject()));
            case RESTORE -> Command.Restore.read(new In(HexFormat.of().parseHex(ask.subject())));
            case RAISE_LEVEL -> new Command.RaiseLevel(Integer.parseInt(ask.subject()));
            case CONDEMN -> new Command.Condemn(ThreadId.parse(ask.subject()), ask.reason());
        };
        String objection = command instanceof Command.RaiseLevel raise ? whyControllersLack(raise.level()) : "";
        if (!objection.isEmpty()) {
            session.send(new FromController.Refuse(objection));
        } else if (command == null) {
            session.send(new FromController.Answer(Encodings.bytes(state.view())));
        } else {
            if (command instanceof Command.Restore restore
                    && restore.next().resumes(state.view().restoration())) {
                // It is a command of its own, so that a log which lacks it replays as it was first applied.
                submit.accept(new Command.GoOnFrom(restore.epoch(), restore.term()));
            }
            long id = random.nextLong();
            waiting.put(id, session);
            submit.accept(new Command.Receipt(id, command));
        }
    }

    /** Empty if each is known to speak that level. */
    private String whyControllersLack(int level) {
        for (int index = 0; index < peers.size(); index++) {
            Beat beat = peers.hears(index) ? peers.lastBeat(index) : null;
            Levels levels = index == peers.self() ? Levels.OWN : beat == null ? null : beat.levels();
            if (levels == null || !levels.has(level)) {
                return "controller-" + (index + 1)
                        + (levels == null ? " does not answer" : " cannot speak level " + level)
                        + ": run it on the new release";
            }
        }
        return "";
    }

    void applied(Applied change) {
        change.receipts().forEach((id, failure) -> {
            Session session = waiting.remove(id);
            if (session != null) {
                session.send(
                        failure.isEmpty()
                                ? new FromController.Answer(new byte[0])
                                : new FromController.Refuse(failure));
            }
        });
    }

    void closed(Session session) {
        waiting.values().remove(session);
    }

    /** Works before this controller has caught up too, to say what it is waiting for. */
    ClusterStatus status(@Nullable ClusterState state, Beat own, List<String> whyClosed) {
        List<String> reasons = new ArrayList<>();
        List<ControllerInfo> controllers = IntStream.range(0, peers.size())
                .mapToObj(index -> controller(index, own, reasons))
                .toList();
        Beat leader = own.post().leads() ? own : peers.leader();
        if (leader == null) {
            reasons.add(
                    "the controllers have no leader; if most of them have restarted, all must run before they go on");
            ClusterStatus.adviceOnAbsent(controllers).ifPresent(reasons::add);
        }
        ClusterView view = state == null ? ClusterView.EMPTY : state.view();
        if (view.restoration().isUnderWay()) {
            reasons.add(Restoration.UNDER_WAY);
        }
        if (view.stableEpoch() < view.fenceEpoch()) {
            reasons.add("dead threads and leases are still being fenced");
        }
        String placement = state == null ? null : state.placer().whyNotReady(healthOf(view.shards()));
        if (placement != null) {
            reasons.add(placement);
            reasons.addAll(whyClosed);
        } else {
            zones.earlierWrites().ifPresent(reasons::add);
        }
        List<MemberInfo> members = state == null ? List.of() : members(state, reasons);
        Health health = healthOf(view.shards());
        return new ClusterStatus(
                Health.abridged(reasons),
                health.unfit(),
                state == null ? 0 : state.level(),
                view.epoch(),
                view.fenceEpoch(),
                view.stableEpoch(),
                leader == null ? -1 : leader.index(),
                controllers,
                members,
                absentNodes(view.shards()),
                view.shards().count(),
                health.served(),
                health.fullyCopied(),
                view.shards().shards(Entry::mayLackWrites),
                Zones.counted(view.shards().nodes()),
                zones.weaknesses(view.shards()),
                view.stuck(),
                view.departures());
    }

    /** This is most of a status's cost, and a map seldom changes. */
    private Health healthOf(Layout layout) {
        if (lastHealth == null || layout != judged) {
            judged = layout;
            lastHealth = Health.of(layout);
        }
        return lastHealth;
    }

    private static List<ClusterStatus.AbsentNode> absentNodes(Layout layout) {
        List<Layout.Load> loads = layout.loads();
        return layout.nodes().stream()
                .filter(node -> !node.live()
                        && (!node.draining() || loads.get(node.id()).copies() > 0))
                .map(node -> new ClusterStatus.AbsentNode(node.name(), node.machine()))
                .toList();
    }

    private ControllerInfo controller(int index, Beat own, List<String> reasons) {
        Beat beat = index == own.index() ? own : peers.lastBeat(index);
        Address address = peers.address(index);
        boolean reachable = beat == own || peers.hears(index);
        boolean caughtUp = reachable && beat != null && beat.post().caughtUp();
        if (!caughtUp) {
            reasons.add("controller-" + (index + 1) + " at " + address
                    + (reachable ? " has not caught up" : " does not answer"));
        }
        Location location = beat == null ? new Location("", "") : beat.location();
        return new ControllerInfo(
                index,
                address,
                location.machine(),
                location.zone(),
                beat == null ? 0 : beat.levels().newest(),
                beat == null ? 0 : beat.pid(),
                reachable,
                caughtUp);
    }

    private List<MemberInfo> members(ClusterState state, List<String> reasons) {
        Layout layout = state.view().shards();
        List<Layout.Load> loads = layout.loads();
        Map<Long, Node> nodes = new HashMap<>();
        layout.nodes().forEach(node -> nodes.put(node.incarnation(), node));
        List<MemberInfo> members = new ArrayList<>();
        for (Registration member : state.members()) {
            long incarnation = member.incarnation();
            Node node = nodes.get(incarnation);
            Layout.Load load = node == null ? new Layout.Load(0, 0) : loads.get(node.id());
            if (node != null
                    && (feed.session(incarnation) == null
                            || watch.isQuiet(incarnation)
                            || proofs.seesGone(member.profile().process()))) {
                reasons.add(member.profile().title() + " does not answer");
            }
            members.add(new MemberInfo(
                    incarnation,
                    member.profile(),
                    Ticks.toMillis(watch.silenceTicks(incarnation)),
                    node != null && node.leaving(),
                    node == null ? Speed.USUAL : node.speed(),
                    load.primaries(),
                    load.copies()));
        }
        return members;
    }
}
