package dev.weft.controller.state;

import dev.weft.membership.Levels;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.Peer;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ViewDelta;
import dev.weft.placement.Placer;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state that the log replicates. It reads no clock, and the same entries give the same state everywhere.
 *
 * <ul>
 *   <li>{@code stableEpoch <= fenceEpoch <= epoch}, and none of them falls.
 *   <li>An incarnation is an epoch number that its join used up, so a non-member at or below the epoch is gone for good.
 *   <li>No two members have the same {@link Registration#identity}.
 *   <li>{@link #leaseWaits} holds every member that was evicted after the stable epoch and may still run.
 * </ul>
 */
public final class ClusterState implements Writable {
    /** In {@link #leaseWaits}: every member of earlier eras, whether or not this state remembers it. */
    public static final long EARLIER_ERAS = 0;

    final Map<Long, Registration> members = new LinkedHashMap<>();
    final Map<String, Registration> byIdentity = new HashMap<>();
    final Map<Long, Long> leaseWaits = new LinkedHashMap<>();

    /** By identity, whom an evicted process must reach before it joins again. */
    final Map<String, List<Long>> accusers = new LinkedHashMap<>();

    final Placer placer;
    ClusterView view;

    /** See {@link Levels}. A new cluster begins at the newest that its founder has. */
    int level = Levels.OWN.newest();

    private ClusterState(ClusterView view, Placer placer) {
        this.view = view;
        this.placer = placer;
    }

    public static ClusterState empty(int shards, int firstNodes) {
        return new ClusterState(ClusterView.EMPTY, new Placer(shards, firstNodes));
    }

    public static ClusterState read(byte[] bytes) {
        In in = new In(bytes);
        int format = LogEntry.checkFormat(in);
        ClusterView view = ClusterView.EMPTY.apply(ViewDelta.read(in, format >= 3, format >= 5));
        ClusterState state = new ClusterState(view, Placer.read(in));
        Encodings.list(in, Registration::read).forEach(state::add);
        for (int left = in.count(); left > 0; left--) {
            state.leaseWaits.put(in.varint(), in.varint());
        }
        for (int left = in.count(); left > 0; left--) {
            state.accusers.put(in.string(), Encodings.numbers(in));
        }
        state.level = format < 5 ? Levels.FIRST : in.count();
        if (format >= 6) {
            state.placer.setRepairs(Placer.Repairs.values()[in.u8()]);
            state.placer.readHomes(in);
        }
        return state;
    }

    @Override
    public void write(Out out) {
        view.write(out.u8(LogEntry.FORMAT));
        placer.write(out);
        Encodings.list(out, members.values());
        Encodings.list(
                out,
                leaseWaits.entrySet(),
                (wait, to) -> to.varint(wait.getKey()).varint(wait.getValue()));
        Encodings.list(
                out, accusers.entrySet(), (ban, to) -> Encodings.numbers(to.string(ban.getKey()), ban.getValue()));
        out.varint(level).u8(placer.repairs().ordinal());
        placer.writeHomes(out);
    }

    public Applied apply(List<Command> commands) {
        Step step = new Step(this);
        commands.forEach(step::apply);
        return step.publish();
    }

    /**
     * Makes this the first state of a new era. It may be older than what members have seen, so none of them stays.
     * With no member left, a level that this build no longer speaks can rise. That is how a stopped cluster of any release opens.
     */
    public void beginEra() {
        level = Math.max(level, Levels.OWN.oldest());
        placer.beginEra();
        Step step = new Step(this);
        step.forgetEverybody(view.epoch(), "a majority of the controllers restarted");
        step.publish();
    }

    public ClusterView view() {
        return view;
    }

    public int level() {
        return level;
    }

    /** To be read, never changed. */
    public Placer placer() {
        return placer;
    }

    public Collection<Registration> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    public @Nullable Registration member(long incarnation) {
        return members.get(incarnation);
    }

    /** The member that the joiner is, was, or shares a node's name with. */
    public @Nullable Registration incumbent(ToController.Join join) {
        return byIdentity.get(Registration.identity(join.profile(), join.ticket()));
    }

    /** The members that the joiner has still to reach. */
    public List<Peer> unreachedAccusers(ToController.Join join) {
        List<Peer> unreached = new ArrayList<>();
        for (long accuser : accusers.getOrDefault(Registration.identity(join.profile(), join.ticket()), List.of())) {
            Peer peer = view.member(accuser);
            if (peer != null && !join.reached().contains(accuser)) {
                unreached.add(peer);
            }
        }
        return unreached;
    }

    /** The incarnations whose leases must be over before the fence is stable, each with the epoch that evicted it. */
    public Map<Long, Long> leaseWaits() {
        return Collections.unmodifiableMap(leaseWaits);
    }

    void add(Registration member) {
        members.put(member.incarnation(), member);
        byIdentity.put(member.identity(), member);
    }

    void remove(Registration member) {
        members.remove(member.incarnation());
        byIdentity.remove(member.identity());
        placer.evicted(member.incarnation());
    }
}
