package dev.weft.sim.cluster;

import dev.weft.controller.quorum.Consensus;
import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import dev.weft.controller.quorum.Consensus.Standing;
import dev.weft.sim.world.SimProcess;
import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One Raft voter, with joint consensus. Two things are simpler than in Ratis: each append carries the whole log, and an
 * election is won or not tried in one instant. Appends and their answers take the wires, with delays and partitions, so
 * a deposed leader goes on for a while and uncommitted entries are lost.
 */
final class FakeRaftInstance {
    private static final long HEARTBEAT_NANOS = 150 * Timeline.MILLI;
    private static final long ELECTION_NANOS = 300 * Timeline.MILLI;
    private static final long STEP_DOWN_NANOS = 1_000 * Timeline.MILLI;

    final Consensus.Listener listener;
    private final Cluster cluster;
    private final Timeline timeline;
    private final ControllerHost host;
    private final SimProcess process;
    private final RaftInstance name;

    private @Nullable Group group;
    private @Nullable RaftEntry log;
    private @Nullable RaftEntry applied;
    private long term;
    private long committed;
    private long heardAt;
    private Standing standing = Standing.NONE;

    private boolean leader;

    /** On the leader: how far each follower's log is known to match, and when it last answered. */
    private final Map<RaftInstance, Answer> answers = new HashMap<>();

    private List<RaftInstance> wantedVoters = List.of();

    private record Answer(long index, long at) {}

    FakeRaftInstance(
            Cluster cluster, ControllerHost host, SimProcess process, RaftInstance name, Consensus.Listener listener) {
        this.cluster = cluster;
        this.timeline = cluster.timeline;
        this.host = host;
        this.process = process;
        this.name = name;
        this.listener = listener;
    }

    boolean started() {
        return group != null;
    }

    boolean leads() {
        return standing.leads();
    }

    /** Runs the task in the process, unless the Raft instance has been given up by then. */
    void later(long delayNanos, Runnable task) {
        timeline.after(
                delayNanos,
                () -> process.deliver(SimProcess.Source.NETWORK, () -> {
                    if (host.instance() == this) {
                        task.run();
                    }
                }));
    }

    void start(Group entered, List<RaftInstance> voters) {
        group = entered;
        heardAt = timeline.now();
        if (!voters.isEmpty()) {
            log = new RaftEntry(null, new Consensus.Position(entered.era(), 0, 0), null, voters, List.of());
        }
        later(0, this::tick);
    }

    void propose(byte[] payload) {
        if (leader && log != null) {
            append(log.then(term, payload, log.voters(), log.formerVoters()));
        }
    }

    /** It stands again only after the others have had their turn. */
    void giveWay() {
        leader = false;
        heardAt = timeline.now() + ELECTION_NANOS;
    }

    void setVoters(List<RaftInstance> voters) {
        wantedVoters = voters;
    }

    List<RaftInstance> newestVoters() {
        return log == null ? List.of() : log.voters();
    }

    private void tick() {
        later(timeline.between(HEARTBEAT_NANOS / 2, HEARTBEAT_NANOS * 3 / 2), this::tick);
        long now = timeline.now();
        if (log != null && leader) {
            leader = now - heardAt < STEP_DOWN_NANOS
                    || log.quorum(instance -> instance.equals(name) || now - answer(instance).at < STEP_DOWN_NANOS);
            replicate();
        } else if (log != null && now - heardAt > ELECTION_NANOS && log.voters().contains(name) && host.diskWorks()) {
            campaign(log);
        }
        report();
    }

    private void campaign(RaftEntry own) {
        List<FakeRaftInstance> backers = new ArrayList<>(List.of(this));
        for (ControllerHost other : cluster.controllers) {
            FakeRaftInstance instance = other.instance();
            if (instance != null && instance != this && instance.wouldVoteFor(this, own)) {
                backers.add(instance);
            }
        }
        if (own.quorum(voter -> backers.stream().anyMatch(instance -> instance.name.equals(voter)))) {
            long next =
                    backers.stream().mapToLong(instance -> instance.term).max().orElseThrow() + 1;
            for (FakeRaftInstance instance : backers) {
                instance.term = next;
                instance.heardAt = timeline.now();
            }
            leader = true;
            answers.clear();
            wantedVoters = List.of();
            append(own.then(term, null, own.voters(), own.formerVoters()));
        }
    }

    private boolean wouldVoteFor(FakeRaftInstance candidate, RaftEntry theirs) {
        return Objects.equals(group, candidate.group)
                && !leader
                && process.isRunning()
                && host.diskWorks()
                && timeline.now() - heardAt > ELECTION_NANOS
                && cluster.wires.reaches(host, candidate.host)
                && cluster.wires.reaches(candidate.host, host)
                && (log == null || theirs.position().compareTo(log.position()) >= 0);
    }

    private void append(RaftEntry longer) {
        log = longer;
        replicate();
    }

    private void replicate() {
        RaftEntry sent = log;
        if (!leader || sent == null) {
            return;
        }
        if (host.diskWorks()) {
            host.write(sent);
            answers.put(name, new Answer(sent.index(), timeline.now()));
        }
        long inTerm = term;
        long commit = committed;
        for (ControllerHost other : cluster.controllers) {
            FakeRaftInstance to = other.instance();
            if (to != null && to != this && Objects.equals(group, to.group) && replicatesTo(to.name, sent)) {
                RaftEntry base = to.applied == null && timeline.chance(0.5) ? applied : null;
                send(to, () -> to.appended(this, inTerm, sent, commit));
                if (base != null) {
                    later(0, () -> sendSnapshot(to));
                }
            }
        }
    }

    private boolean replicatesTo(RaftInstance instance, RaftEntry sent) {
        return sent.voters().contains(instance)
                || sent.formerVoters().contains(instance)
                || wantedVoters.contains(instance);
    }

    private void sendSnapshot(FakeRaftInstance to) {
        RaftEntry base = applied;
        byte[] snapshot = listener.snapshot();
        send(to, () -> {
            if (to.applied == null && to.log == null && base != null && snapshot.length > 0) {
                to.log = base;
                to.applied = base;
                to.listener.restored(snapshot);
            }
        });
    }

    private void send(FakeRaftInstance to, Runnable message) {
        if (cluster.wires.reaches(host, to.host)) {
            to.later(cluster.wires.delay() + timeline.between(0, 2 * Timeline.MILLI), message);
        }
    }

    private void appended(FakeRaftInstance from, long inTerm, RaftEntry sent, long commit) {
        if (inTerm >= term) {
            term = inTerm;
            leader = false;
            heardAt = timeline.now();
            if (!host.diskWorks()) {
                return;
            }
            if (log == null || sent.position().compareTo(log.position()) > 0) {
                log = sent;
            }
            host.write(log);
            committed = Math.max(committed, commit);
            report();
        }
        long ownTerm = term;
        send(from, () -> from.answered(name, inTerm, ownTerm, sent.index()));
    }

    private void answered(RaftInstance from, long inTerm, long theirTerm, long index) {
        if (theirTerm > term) {
            term = theirTerm;
            leader = false;
            heardAt = timeline.now();
        } else if (leader && inTerm == term && log != null) {
            answers.put(from, new Answer(Math.max(index, answer(from).index), timeline.now()));
            advance(log);
        }
        report();
    }

    private void advance(RaftEntry own) {
        long before = committed;
        for (RaftEntry entry : own.after(committed)) {
            if (entry.position().term() == term && own.quorum(instance -> answer(instance).index >= entry.index())) {
                committed = entry.index();
            }
        }
        boolean settled = committed == own.index();
        if (settled && !own.formerVoters().isEmpty()) {
            append(own.then(term, null, own.voters(), List.of()));
        } else if (settled
                && !wantedVoters.isEmpty()
                && !wantedVoters.equals(own.voters())
                && wantedVoters.stream()
                        .allMatch(instance -> own.voters().contains(instance) || answer(instance).index == committed)) {
            append(own.then(term, null, wantedVoters, own.voters()));
        } else if (committed > before) {
            replicate();
        }
    }

    private Answer answer(RaftInstance instance) {
        return answers.getOrDefault(instance, new Answer(0, Long.MIN_VALUE / 2));
    }

    /** Applies what is committed, and tells the listener where the Raft instance stands. */
    private void report() {
        if (log == null) {
            return;
        }
        for (RaftEntry entry : log.after(applied == null ? 0 : applied.index())) {
            if (entry.index() <= committed && host.instance() == this) {
                applied = entry;
                if (entry.payload() != null) {
                    listener.applied(entry.payload());
                }
            }
        }
        boolean leads = leader && applied != null && applied.position().term() == term;
        boolean admitted = applied != null && applied.voters().contains(name);
        Standing now = new Standing(leads, admitted, log.voters(), log.formerVoters());
        if (!now.equals(standing) && host.instance() == this) {
            standing = now;
            listener.changed(now);
        }
    }
}
