package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Applied;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.controller.state.Registration;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.Peer;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.ToController;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a joiner is passed on to the leader, must wait, or is refused. Any controller does this. */
final class Admission {
    /** A refusal is final, so its cause must outlast this controller's lag behind the leader. */
    private static final int WRONG_CODE_TICKS = Ticks.ofMillis(600);

    /** Longer than it takes to evict a holder of the name that has just died. */
    private static final int NAME_TAKEN_TICKS = Ticks.ofMillis(3_500);

    private final Watch watch;
    private final CrashProofs proofs;
    private final ZoneWatch zones;
    private final LongSupplier era;
    private final Consumer<Command> submit;
    private final Map<Session, Joiner> joiners = new LinkedHashMap<>();

    Admission(Watch watch, CrashProofs proofs, ZoneWatch zones, LongSupplier era, Consumer<Command> submit) {
        this.watch = watch;
        this.proofs = proofs;
        this.zones = zones;
        this.era = era;
        this.submit = submit;
    }

    /** @param isReady see {@link ToController.Unready} */
    void join(ClusterState state, Session session, ToController.Join join, boolean isReady) {
        watch.joining(join.ticket());
        Joiner joiner = joiners.computeIfAbsent(session, _ -> new Joiner(session, join));
        joiner.join = join;
        joiner.isReady = isReady;
        joiner.submitted = false;
        if (settle(state, joiner, true)) {
            joiners.remove(session);
        }
    }

    /** The connection has closed, or now speaks for a member. */
    void forget(Session session) {
        joiners.remove(session);
    }

    void applied(ClusterState state, Applied change) {
        joiners.values().removeIf(joiner -> {
            String refusal = change.refusals().get(joiner.join.ticket());
            if (refusal != null) {
                joiner.session.send(new FromController.Refuse(refusal));
            }
            return refusal != null || settle(state, joiner, false);
        });
    }

    /** Returns whether the joiner has had its last answer. It is told to wait only when it has just asked. */
    private boolean settle(ClusterState state, Joiner joiner, boolean asked) {
        Registration incumbent = state.incumbent(joiner.join);
        if (incumbent != null && incumbent.ticket().equals(joiner.join.ticket())) {
            joiner.session.send(new FromController.Welcome(incumbent.incarnation(), era.getAsLong()));
            return true;
        }
        if (joiner.submitted) {
            return false;
        }
        FromController answer = objection(state, joiner, incumbent);
        if (answer == null) {
            joiner.blockedSince = 0;
            joiner.submitted = true;
            submit.accept(new Command.Admit(joiner.join, zones.zoneOfMajority()));
            answer = new FromController.Wait("the controllers have not committed the join");
        }
        if (asked || answer instanceof FromController.Refuse) {
            joiner.session.send(answer);
        }
        return answer instanceof FromController.Refuse;
    }

    private @Nullable FromController objection(ClusterState state, Joiner joiner, @Nullable Registration incumbent) {
        Profile profile = joiner.join.profile();
        if (incumbent != null
                && incumbent.ticket().session() != joiner.join.ticket().session()) {
            proofs.suspect(incumbent);
            Profile holder = incumbent.profile();
            String reason = "node " + holder.name() + " is already running, as pid "
                    + holder.process().pid() + " at " + holder.address() + " on machine " + holder.machine()
                    + ": stop that process, or give this node another name";
            return watch.isQuiet(incumbent.incarnation())
                    ? new FromController.Wait(reason)
                    : refuseAfter(NAME_TAKEN_TICKS, joiner, reason);
        }
        if (!profile.isNode()) {
            List<String> digests = state.members().stream()
                    .map(Registration::profile)
                    .filter(Profile::isNode)
                    .map(Profile::digest)
                    .distinct()
                    .toList();
            if (digests.isEmpty()) {
                return new FromController.Wait("the cluster has no node: start its nodes");
            }
            // A client that has been a member stays through a roll, so it must be able to come back after one.
            boolean isNew = joiner.join.ticket().attempt() == 0;
            if (isNew && !profile.digest().isEmpty() && !digests.contains(profile.digest())) {
                return refuseAfter(
                        WRONG_CODE_TICKS,
                        joiner,
                        "this client has different application code from every node (its digest is " + profile.digest()
                                + ", theirs " + String.join(" and ", digests)
                                + "): run it with the nodes' jars, or restart the nodes with its jars");
            }
        }
        long forked = state.placer().forkedShards(joiner.join.joinBytes());
        if (forked > 0) {
            String reason = "the cluster has gone back to old disks: it has served " + forked
                    + " shards without the later writes that node "
                    + profile.name()
                    + " may have. To keep the cluster's data, empty this node's data folder. To keep this node's,"
                    + " stop everything, empty the data folders of the controllers and of the nodes that went back,"
                    + " and start this node before those";
            // A controller that is behind the joiner may only be slow.
            return joiner.join.floor() > state.view().epoch()
                    ? new FromController.Wait(reason)
                    : new FromController.Refuse(reason);
        }
        List<Peer> accusers = state.unreachedAccusers(joiner.join);
        if (!accusers.isEmpty()) {
            Peer first = accusers.getFirst();
            return new FromController.Wait(
                    "it was evicted for a broken link, and still cannot reach " + first.name() + " at "
                            + first.address(),
                    accusers);
        }
        return joiner.isReady ? null : new FromController.Wait("it is not connected to a majority of the controllers");
    }

    private FromController refuseAfter(int ticks, Joiner joiner, String reason) {
        if (joiner.blockedSince == 0) {
            joiner.blockedSince = watch.now();
        }
        return watch.now() - joiner.blockedSince >= ticks
                ? new FromController.Refuse(reason)
                : new FromController.Wait(reason);
    }

    private static final class Joiner {
        final Session session;
        ToController.Join join;
        boolean isReady;
        boolean submitted;
        long blockedSince;

        Joiner(Session session, ToController.Join join) {
            this.session = session;
            this.join = join;
        }
    }
}
