package dev.weft.controller.quorum;

import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import dev.weft.controller.quorum.Consensus.Saved;
import dev.weft.controller.quorum.Consensus.Standing;
import dev.weft.controller.quorum.PeerMessage.Beat;
import dev.weft.controller.quorum.PeerMessage.Found;
import dev.weft.controller.quorum.PeerMessage.Post;
import dev.weft.controller.state.Applied;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.LogEntry;
import dev.weft.membership.protocol.Encodings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets this controller a vote and the replicated state. A process never resumes a Raft instance from its disk, which may be old.
 *
 * <pre>
 * OPENING -> FREE      a new, empty instance is open, and the disk has been read
 * FREE    -> JOINING   another controller leads; it will put this instance in the place of the old one
 * JOINING -> VOTING    it has, and everything before that is applied here
 * FREE    -> PLEDGED   all are FREE, and the one with the newest log names a new group and its first state
 * PLEDGED -> VOTING    all have pledged
 * any     -> OPENING   the instance failed or is stuck behind the leader, or its group can never have a leader again
 * </pre>
 *
 * An instance enters one group at most, and a group starts only once every controller's present instance is pledged to it. So
 * by then no earlier group has an instance left, and the logs that were compared can no longer grow.
 *
 * <p>An operator may let a majority stand for all. No earlier group can then commit, and the newest of that majority's logs has
 * every committed entry unless one of their disks is old.
 */
public final class InstanceLifecycle {
    private static final Logger log = LoggerFactory.getLogger(InstanceLifecycle.class);

    private static final int PLEDGE_TICKS = Ticks.ofMillis(3_000);
    private static final int DOOMED_TICKS = Ticks.ofMillis(500);
    private static final int STALLED_TICKS = Ticks.ofMillis(15_000);
    private static final int REOPEN_TICKS = Ticks.ofMillis(1_000);

    /** A leader needs only its own connections to keep the lead, but all its work comes on those of the others. */
    private static final int UNHEARING_TICKS = Ticks.ofMillis(1_000);

    /** Others that are still connected are most likely busy, and would lead no better. */
    private static final int BUSY_PEERS_TICKS = Ticks.ofMillis(3_000);

    /** The last resort, for a group that should work and does not. It is long, since a new era evicts every member. */
    private static final int HOPELESS_TICKS = Ticks.ofMillis(90_000);

    /** The operator's tool repeats its word until there is a leader. */
    private static final int WAIVER_TICKS = Ticks.ofMillis(3_000);

    /** An absent controller may have the uncommitted start of a later era, which must never pass for the newest log. */
    private static final int ERA_MARGIN = 100;

    /** A voter with this ID keeps an absent controller's place, so that commits need a majority of all. It never runs. */
    private static final long ABSENT = 0;

    private static final RaftInstance NO_INSTANCE = new RaftInstance(0, 0, 0);
    private static final Group NO_GROUP = new Group(0, 0);

    /** The order is part of the wire format. */
    public enum Stage {
        OPENING,
        FREE,
        PLEDGED,
        JOINING,
        VOTING
    }

    /** Hears of the state. */
    public interface Listener {
        void applied(ClusterState state, Applied change);

        /** The state is a different object, or there is none. */
        void replaced();

        /** This controller's instance has become a voter, perhaps in the place of one that still runs. */
        void seated();

        /** {@link #post} may have changed. */
        void moved();
    }

    private final Consensus consensus;
    private final Peers peers;
    private final Supplier<ClusterState> emptyState;
    private final RandomGenerator random;
    private final Listener listener;

    private Stage stage = Stage.OPENING;
    private RaftInstance instance = NO_INSTANCE;
    private Group group = NO_GROUP;
    private Saved saved = Saved.NONE;
    private Standing standing = Standing.NONE;

    /** From the pledge until the log has the first state. */
    private @Nullable Found founding;

    private @Nullable ClusterState state;
    private int ticksInStage;
    private int leaderlessTicks;
    private int unhearingTicks;

    /** Ticks spent behind a leader with no entry applied. */
    private int stalledTicks;

    /** While it is positive, a majority stands for all the controllers. */
    private int waiverTicks;

    private boolean failed;

    public InstanceLifecycle(
            Consensus consensus,
            Peers peers,
            Supplier<ClusterState> emptyState,
            RandomGenerator random,
            Listener listener) {
        this.consensus = consensus;
        this.peers = peers;
        this.emptyState = emptyState;
        this.random = random;
        this.listener = listener;
    }

    public void start() {
        consensus.open(new InstanceListener());
    }

    /** The state, once this controller has caught up. Until then it grants nothing and reports no suspicion. */
    public @Nullable ClusterState state() {
        return stage == Stage.VOTING ? state : null;
    }

    public boolean leads() {
        return standing.leads() && state() != null;
    }

    /** Stands for those voters. Their IDs are random, so other voters have another name. */
    public static long nameOf(List<RaftInstance> voters) {
        return voters.stream().mapToLong(RaftInstance::id).sum();
    }

    /** The random name of this controller's log. */
    public long era() {
        return group.nonce();
    }

    public Post post() {
        List<RaftInstance> known = Stream.concat(standing.voters().stream(), standing.formerVoters().stream())
                .toList();
        return new Post(stage, instance, group, saved.position(), state() != null, leads(), known);
    }

    /** The beats of the others that have caught up with this controller's log. */
    public List<Beat> colleagues() {
        return peers.fresh().stream()
                .filter(beat -> beat.post().caughtUp() && beat.post().group().equals(group))
                .toList();
    }

    /** For a few seconds, a new era may start without the controllers that do not answer. */
    public void goOnWithMajority() {
        waiverTicks = WAIVER_TICKS;
    }

    private boolean enoughInTouch() {
        return peers.allInTouch() || (waiverTicks > 0 && peers.majorityInTouch());
    }

    public void tick() {
        ticksInStage++;
        waiverTicks = Math.max(0, waiverTicks - 1);
        boolean leaderless = !leads() && peers.leader() == null && enoughInTouch();
        leaderlessTicks = leaderless ? leaderlessTicks + 1 : 0;
        stalledTicks = isBehind(peers.leader()) ? stalledTicks + 1 : 0;
        unhearingTicks = leads() && peers.fresh().size() + 1 < peers.majority() ? unhearingTicks + 1 : 0;
        if (unhearingTicks > (peers.connected() + 1 < peers.majority() ? UNHEARING_TICKS : BUSY_PEERS_TICKS)) {
            unhearingTicks = 0;
            consensus.giveWay();
        }
        if (failed && ticksInStage >= REOPEN_TICKS) {
            failed = false;
            start();
        } else if (stage == Stage.PLEDGED && ticksInStage > PLEDGE_TICKS) {
            reopen("not all the controllers pledged");
        } else if (stalledTicks > STALLED_TICKS) {
            reopen(
                    "the leader's log does not reach it; check its disk, and that the other controllers can reach its log port");
        } else if (stage.compareTo(Stage.JOINING) >= 0
                && leaderlessTicks > DOOMED_TICKS
                && (leaderlessTicks > HOPELESS_TICKS || !canElect())) {
            reopen("its group can no longer elect a leader");
        } else if (leads()) {
            replaceInstances();
        } else if (ticksInStage % REOPEN_TICKS == 0) {
            proposeStart();
        }
        advance();
    }

    /** Takes the next step that the peers' beats allow. */
    public void advance() {
        Beat leader = peers.leader();
        if (stage == Stage.FREE && leader != null) {
            join(leader.post());
        } else if (stage == Stage.FREE && enoughInTouch()) {
            foundIfNewest();
        } else if (stage == Stage.PLEDGED && founding != null && allPledged(founding)) {
            consensus.start(group, founding.instances());
            enter(Stage.VOTING);
        } else if (group != NO_GROUP && leader != null && leader.post().group().era() > group.era()) {
            reopen("a newer group has a leader");
        }
    }

    public void pledge(Found found) {
        if (stage == Stage.FREE && found.instances().contains(instance)) {
            founding = found;
            group = found.group();
            enter(Stage.PLEDGED);
        }
    }

    private void join(Post leader) {
        group = leader.group();
        consensus.start(group, List.of());
        enter(Stage.JOINING);
    }

    private void foundIfNewest() {
        List<RaftInstance> instances = new ArrayList<>(List.of(instance));
        for (Beat beat : peers.fresh()) {
            int order = beat.post().saved().compareTo(saved.position());
            if (beat.post().stage() != Stage.FREE || order > 0 || (order == 0 && beat.index() < peers.self())) {
                return;
            }
            instances.add(beat.post().instance());
        }
        long era = saved.position().era() + (instances.size() == peers.size() ? 1 : ERA_MARGIN);
        for (int index = 0; index < peers.size(); index++) {
            if (index != peers.self() && !peers.hears(index)) {
                instances.add(new RaftInstance(index, ABSENT, 0));
            }
        }
        ClusterState first = replay(saved);
        first.beginEra();
        Found found = new Found(new Group(era, random.nextLong()), instances, Encodings.bytes(first));
        log.info(
                "Starting era {} of the controllers at epoch {}",
                found.group().era(),
                first.view().epoch());
        peers.sendToAll(found);
        pledge(found);
    }

    private ClusterState replay(Saved from) {
        ClusterState replayed = from.snapshot().length == 0 ? null : ClusterState.read(from.snapshot());
        for (byte[] bytes : from.entries()) {
            LogEntry entry = LogEntry.read(bytes);
            if (replayed == null && entry instanceof LogEntry.Start start) {
                replayed = ClusterState.read(start.state());
            } else if (replayed != null && entry instanceof LogEntry.Batch batch) {
                replayed.apply(batch.commands());
            }
        }
        return replayed == null ? emptyState.get() : replayed;
    }

    /** A founder that votes has seen all the pledges. */
    private boolean allPledged(Found found) {
        List<Post> pledged = inGroup();
        long founders = found.instances().stream()
                .filter(founder -> founder.id() != ABSENT)
                .count();
        return pledged.size() == founders - 1 || pledged.stream().anyMatch(post -> post.stage() == Stage.VOTING);
    }

    private List<Post> inGroup() {
        return peers.fresh().stream()
                .map(Beat::post)
                .filter(post -> post.group().equals(group))
                .toList();
    }

    private boolean isBehind(@Nullable Beat leader) {
        ClusterState own = state();
        return leader != null
                && stage.compareTo(Stage.JOINING) >= 0
                && (own == null || own.view().epoch() < leader.suspicionReport().epoch());
    }

    private boolean canElect() {
        List<RaftInstance> present = Stream.concat(
                        Stream.of(instance), inGroup().stream().map(Post::instance))
                .toList();
        Predicate<List<RaftInstance>> quorate =
                voters -> voters.stream().filter(present::contains).count() >= peers.majority();
        if (standing.voters().isEmpty()) {
            return founding != null;
        }
        return quorate.test(standing.voters())
                && (standing.formerVoters().isEmpty() || quorate.test(standing.formerVoters()));
    }

    private void replaceInstances() {
        for (Post post : inGroup()) {
            if (post.stage().compareTo(Stage.JOINING) >= 0
                    && !standing.voters().contains(post.instance())
                    && standing.formerVoters().isEmpty()) {
                consensus.setVoters(standing.voters().stream()
                        .map(voter -> voter.index() == post.instance().index() ? post.instance() : voter)
                        .toList());
                return;
            }
        }
    }

    private void proposeStart() {
        if (standing.leads() && founding != null) {
            consensus.propose(Encodings.bytes(new LogEntry.Start(founding.state())));
        }
    }

    private void reopen(String why) {
        log.info("Giving up this controller's Raft instance: {}", why);
        leaveInstance();
        start();
    }

    private void leaveInstance() {
        instance = NO_INSTANCE;
        group = NO_GROUP;
        standing = Standing.NONE;
        founding = null;
        state = null;
        enter(Stage.OPENING);
    }

    private void enter(Stage next) {
        stage = next;
        ticksInStage = 0;
        leaderlessTicks = 0;
        stalledTicks = 0;
        if (next == Stage.VOTING) {
            listener.seated();
        }
        listener.replaced();
        listener.moved();
    }

    private void adopt(byte[] bytes) {
        state = ClusterState.read(bytes);
        founding = null;
        listener.replaced();
        listener.moved();
    }

    private final class InstanceListener implements Consensus.Listener {
        @Override
        public void opened(RaftInstance opened, Saved found) {
            instance = opened;
            saved = found;
            enter(Stage.FREE);
            advance();
        }

        @Override
        public void changed(Standing now) {
            if (failed) {
                return;
            }
            if (now.leads() != standing.leads()) {
                log.info(now.leads() ? "This controller leads" : "This controller no longer leads");
            }
            standing = now;
            if (stage == Stage.JOINING && now.admitted()) {
                log.info("This controller has caught up");
                enter(Stage.VOTING);
            }
            proposeStart();
            listener.moved();
        }

        @Override
        public void applied(byte[] bytes) {
            stalledTicks = 0;
            LogEntry entry = LogEntry.read(bytes);
            if (state == null && entry instanceof LogEntry.Start start && !failed) {
                adopt(start.state());
            } else if (state != null && entry instanceof LogEntry.Batch batch) {
                Applied change = state.apply(batch.commands());
                if (stage == Stage.VOTING) {
                    listener.applied(state, change);
                }
            }
        }

        @Override
        public byte[] snapshot() {
            return state == null ? new byte[0] : Encodings.bytes(state);
        }

        @Override
        public void restored(byte[] snapshot) {
            if (snapshot.length > 0 && !failed) {
                adopt(snapshot);
            }
        }

        @Override
        public void failed(String reason) {
            log.warn("This controller's log has failed, so it will start a new one: {}", reason);
            failed = true;
            leaveInstance();
        }
    }
}
