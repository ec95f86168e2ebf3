package dev.weft.controller.lease;

import dev.weft.controller.quorum.Consensus;
import dev.weft.controller.quorum.Consensus.Group;
import dev.weft.controller.quorum.Consensus.Position;
import dev.weft.controller.quorum.Consensus.RaftInstance;
import dev.weft.controller.quorum.Consensus.Saved;
import dev.weft.controller.quorum.Consensus.Standing;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Consensus as an oracle: an entry commits when the leader is in touch with a majority of the voters, and reaches each
 * Raft instance while it is in touch with the leader. A deposed leader that is out of touch goes on believing that it leads.
 */
final class FakeLog {
    private static final long STEP = 20 * World.MILLI;
    private static final long ELECTION = 500 * World.MILLI;

    /** By controller index. Tests replace these to give a controller an old or an empty disk. */
    final Map<Integer, Saved> disks = new HashMap<>();

    /** Raft instances that hear their leader but never get its entries. */
    private final Set<RaftInstance> wedged = new HashSet<>();

    private final World world;
    private final Map<Group, Log> logs = new LinkedHashMap<>();
    private int ports;

    /** How often a leader has tried to give way. */
    int handOvers;

    FakeLog(World world) {
        this.world = world;
    }

    /** All that have been committed. */
    List<Command> commands() {
        return logs.values().stream()
                .flatMap(log -> log.entries.stream())
                .map(LogEntry::read)
                .flatMap(entry -> entry instanceof LogEntry.Batch batch ? batch.commands().stream() : Stream.empty())
                .toList();
    }

    void wedge(int index) {
        logs.values()
                .forEach(log -> log.voters.stream()
                        .filter(instance -> instance.index() == index)
                        .forEach(wedged::add));
    }

    Consensus on(World.Host host, int index) {
        return new Consensus() {
            private Replica replica;

            @Override
            public void open(Listener listener) {
                if (replica != null) {
                    replica.closed = true;
                }
                Replica fresh = new Replica(host, new RaftInstance(index, world.random.nextLong(), ++ports), listener);
                replica = fresh;
                host.schedule(
                        100 * World.MILLI,
                        () -> fresh.tell(to -> to.opened(fresh.instance, disks.getOrDefault(index, Saved.NONE))));
            }

            @Override
            public void start(Group group, List<RaftInstance> voters) {
                replica.log = logs.computeIfAbsent(group, _ -> new Log(group, voters));
                replica.log.replicas.add(replica);
            }

            @Override
            public void setVoters(List<RaftInstance> voters) {
                Log log = replica.log;
                if (log.leader == replica && log.hasMajority(replica, log.voters) && log.hasMajority(replica, voters)) {
                    log.voters = voters;
                }
            }

            @Override
            public List<RaftInstance> newestVoters() {
                return replica.standing.voters();
            }

            @Override
            public void giveWay() {
                handOvers++;
                Log log = replica.log;
                if (log.leader == replica) {
                    log.leader = log.replicas.stream()
                            .filter(one -> one != replica && replica.reaches(one))
                            .filter(one -> log.voters.contains(one.instance) && log.hasMajority(one, log.voters))
                            .findFirst()
                            .orElse(replica);
                }
            }

            @Override
            public void propose(byte[] entry) {
                Replica by = replica;
                world.after(World.MILLI, () -> by.log.append(by, entry));
            }
        };
    }

    private final class Log {
        final Group group;
        final List<byte[]> entries = new ArrayList<>();
        final List<Replica> replicas = new ArrayList<>();
        List<RaftInstance> voters;
        Replica leader;
        long ledAt = world.now;

        Log(Group group, List<RaftInstance> voters) {
            this.group = group;
            this.voters = voters;
            world.after(STEP, this::step);
        }

        boolean hasMajority(Replica of, List<RaftInstance> instances) {
            return replicas.stream()
                            .filter(other -> instances.contains(other.instance) && of.reaches(other))
                            .count()
                    > instances.size() / 2;
        }

        void append(Replica by, byte[] entry) {
            if (by == leader && hasMajority(by, voters)) {
                entries.add(entry);
                replicas.stream().filter(by::reaches).forEach(Replica::store);
                // Followers learn of the commit at the next step.
                by.catchUp();
            }
        }

        void step() {
            if (leader != null && hasMajority(leader, voters)) {
                ledAt = world.now;
                replicas.stream().filter(leader::reaches).forEach(Replica::catchUp);
            } else if (world.now - ledAt > ELECTION) {
                List<Replica> able = replicas.stream()
                        .filter(one -> voters.contains(one.instance) && hasMajority(one, voters))
                        .toList();
                leader = able.isEmpty() ? null : able.get(world.random.nextInt(able.size()));
            }
            replicas.stream()
                    .filter(one -> one != leader && one.standing.leads() && one.host.runs())
                    .forEach(one -> one.stand(false, one.standing.voters()));
            if (replicas.stream().anyMatch(one -> !one.closed && !one.host.dead)) {
                world.after(STEP, this::step);
            }
        }
    }

    private final class Replica {
        final World.Host host;
        final RaftInstance instance;
        final Consensus.Listener listener;
        Log log;
        Standing standing = Standing.NONE;
        int applied;
        boolean closed;

        Replica(World.Host host, RaftInstance instance, Consensus.Listener listener) {
            this.host = host;
            this.instance = instance;
            this.listener = listener;
        }

        boolean reaches(Replica other) {
            return !closed && !other.closed && world.inTouch(host, other.host);
        }

        void store() {
            disks.put(
                    instance.index(),
                    new Saved(
                            new Position(log.group.era(), 1, log.entries.size()),
                            new byte[0],
                            List.copyOf(log.entries)));
        }

        void catchUp() {
            if (wedged.contains(instance)) {
                return;
            }
            if (applied < log.entries.size()) {
                store();
            }
            while (applied < log.entries.size()) {
                byte[] entry = log.entries.get(applied++);
                tell(to -> to.applied(entry));
            }
            stand(log.leader == this, log.voters);
        }

        void stand(boolean leads, List<RaftInstance> voters) {
            Standing now = new Standing(leads, voters.contains(instance), voters, List.of());
            if (!now.equals(standing)) {
                standing = now;
                tell(to -> to.changed(now));
            }
        }

        void tell(Consumer<Consensus.Listener> event) {
            host.execute(() -> {
                if (!closed) {
                    event.accept(listener);
                }
            });
        }
    }
}
