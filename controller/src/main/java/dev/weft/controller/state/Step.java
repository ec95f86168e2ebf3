package dev.weft.controller.state;

import dev.weft.membership.Restoration;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.Departure;
import dev.weft.membership.protocol.Encodings;
import dev.weft.membership.protocol.Peer;
import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ViewDelta;
import dev.weft.membership.protocol.ViewDelta.Condemned;
import dev.weft.membership.protocol.ViewDelta.StuckOn;
import dev.weft.model.ThreadId;
import dev.weft.placement.Placer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Applies one log entry's commands to the state, and publishes them as one epoch. */
final class Step {
    /** How far above the highest epoch known a new history starts: more than a node's record of it can lag. */
    private static final long EPOCH_MARGIN = 16_384;

    /** Clients that were accused and never came back must not pile up. */
    private static final int ACCUSED_KEPT = 8_192;

    private final ClusterState state;
    private final ClusterView before;

    private final List<Peer> joined = new ArrayList<>();
    private final List<Long> left = new ArrayList<>();
    private final Map<Registration, String> evicted = new LinkedHashMap<>();
    private final List<Long> mayStillRun = new ArrayList<>();
    private final Map<ThreadId, String> condemned = new LinkedHashMap<>();
    private final List<StuckOn> stuck = new ArrayList<>();
    private final Map<Ticket, String> refusals = new LinkedHashMap<>();
    private final Map<Long, String> receipts = new LinkedHashMap<>();

    /** The highest epoch number that has been used. */
    private long used;

    private long stableEpoch;
    private boolean fenced;
    private boolean nodeEvicted;
    private boolean epochEnded;
    private Restoration restoration;

    Step(ClusterState state) {
        this.state = state;
        before = state.view;
        used = before.epoch();
        stableEpoch = before.stableEpoch();
        restoration = before.restoration();
    }

    /** Returns why an operator's command failed, or an empty string. */
    String apply(Command command) {
        switch (command) {
            case Command.Admit admit -> admit(admit.join(), admit.controllersZone());
            case Command.Evict evict -> {
                if (!evict(evict) && evict.incarnation() > used) {
                    return "no member has incarnation " + evict.incarnation() + ": the cluster's status lists them";
                }
            }
            case Command.Depart depart -> depart(depart.incarnation());
            case Command.Condemn condemn -> {
                if (!before.condemned().containsKey(condemn.thread())) {
                    condemned.putIfAbsent(condemn.thread(), condemn.reason());
                    fenced = true;
                }
            }
            case Command.SetStuck set -> setStuck(set.incarnation(), set.report());
            case Command.StabilizeUpTo stabilize -> {
                if (stabilize.fenceEpoch() == before.fenceEpoch() && !fenced) {
                    stableEpoch = Math.max(stableEpoch, stabilize.epoch());
                    state.leaseWaits.values().removeIf(evictedAt -> evictedAt <= stabilize.epoch());
                }
            }
            case Command.Clear clear -> clear(clear);
            case Command.ForgetLosses forget -> state.placer.forgetLosses(forget.epoch());
            case Command.ResumeRepairs _ -> state.placer.resumeRepairs();
            case Command.SetSpeed set -> state.placer.judged(set.incarnation(), set.speed(), set.keptShard());
            case Command.EndEpoch end -> epochEnded |= end.epoch() == before.epoch();
            case Command.Place place -> place(place);
            case Command.Drain drain -> {
                if (!state.placer.drain(drain.node(), drain.on())) {
                    return "no node is named \"" + drain.node() + "\": the cluster's status lists them";
                }
            }
            case Command.PrepareStop stop -> state.placer.prepareStop(stop.incarnation());
            case Command.AcceptDataLoss accept -> {
                if (accept.fenceEpoch() != before.fenceEpoch() || fenced) {
                    return "the cluster changed while the command was on its way: check its status, then try again";
                }
                state.placer.acceptDataLoss();
            }
            case Command.Restore restore -> {
                if (restore.next().step() == restoration.step() + 1) {
                    advance(restore);
                } else if (!restore.next().equals(restoration)) {
                    return Restoration.OVERTAKEN;
                }
            }
            case Command.RaiseLevel raise -> {
                return raiseLevel(raise.level());
            }
            case Command.ReplayFormat2 _ -> state.placer.replayFormat2();
            case Command.ReplayFormat4 _ -> state.placer.replayFormat4();
            case Command.ReplayFormat5 _ -> state.placer.replayFormat5();
            case Command.GoOnFrom earlier -> goOnFrom(earlier);
            case Command.Receipt receipt -> receipts.put(receipt.id(), apply(receipt.command()));
        }
        return "";
    }

    /** Evicts every member, and goes on well above that epoch. */
    void forgetEverybody(long highestEpoch, String reason) {
        for (Registration member : List.copyOf(state.members.values())) {
            evict(new Command.Evict(member.incarnation(), reason));
        }
        used = highestEpoch == 0 ? 0 : highestEpoch + EPOCH_MARGIN;
        mayStillRun.add(ClusterState.EARLIER_ERAS);
        fenced = true;
        nodeEvicted = true;
    }

    /** Nobody stays a member who has not seen that the restore began, so nobody serves an object beside it. */
    private void advance(Command.Restore restore) {
        restoration = restore.next();
        if (restoration.stage() == Restoration.Stage.CHECKING) {
            forgetEverybody(Math.max(used, restore.epoch()), "a backup is being restored");
            state.placer.goOnAbove(restore.term() + Restoration.TERM_MARGIN);
        }
    }

    private void goOnFrom(Command.GoOnFrom earlier) {
        long lowest = state.members.keySet().stream().min(Long::compare).orElse(used);
        if (lowest < earlier.epoch() + EPOCH_MARGIN) {
            forgetEverybody(Math.max(used, earlier.epoch()), "a backup is being restored");
        }
        state.placer.goOnAbove(earlier.term() + Restoration.TERM_MARGIN);
    }

    private String raiseLevel(int level) {
        if (level <= state.level) {
            return "";
        }
        for (Registration member : state.members.values()) {
            if (!member.profile().levels().has(level)) {
                return member.profile().title() + " cannot speak level " + level + ": restart it on the new release";
            }
        }
        state.level = level;
        return "";
    }

    private void admit(ToController.Join join, String controllersZone) {
        if (!join.profile().levels().has(state.level)) {
            refusals.put(join.ticket(), join.profile().levels().refusal(state.level));
            return;
        }
        Registration incumbent = state.incumbent(join);
        if (incumbent != null) {
            Ticket held = incumbent.ticket();
            if (held.session() != join.ticket().session()
                    || held.attempt() >= join.ticket().attempt()) {
                return;
            }
            evict(new Command.Evict(incumbent.incarnation(), "it lost its lease"));
        }
        if (join.floor() > used) {
            // This history is behind the joiner's, so the numbers given out since it began may have been used before.
            forgetEverybody(
                    join.floor(),
                    "the controllers' disks were older than " + join.profile().title() + "'s");
        }
        Profile profile = join.profile();
        long incarnation = used + 1;
        if (profile.isNode()) {
            try {
                state.placer.joined(incarnation, profile.name(), profile.location(), controllersZone, join.joinBytes());
            } catch (IllegalArgumentException e) {
                refusals.put(join.ticket(), String.valueOf(e.getMessage()));
                return;
            }
        }
        used = incarnation;
        Registration member = new Registration(incarnation, join.ticket(), profile);
        state.add(member);
        state.accusers.remove(member.identity());
        joined.add(Peer.of(incarnation, profile));
    }

    private boolean evict(Command.Evict evict) {
        Registration member = state.members.get(evict.incarnation());
        if (member == null) {
            return false;
        }
        state.remove(member);
        evicted.put(member, evict.reason());
        fenced = true;
        nodeEvicted |= member.profile().isNode();
        if (!evict.stopped()) {
            mayStillRun.add(member.incarnation());
        }
        if (!evict.accusers().isEmpty()) {
            state.accusers.put(member.identity(), evict.accusers());
            if (state.accusers.size() > ACCUSED_KEPT) {
                state.accusers.remove(state.accusers.keySet().iterator().next());
            }
        }
        return true;
    }

    private void depart(long incarnation) {
        Registration member = state.members.get(incarnation);
        if (member != null) {
            state.remove(member);
            left.add(incarnation);
        }
    }

    private void setStuck(long incarnation, ToController.Report report) {
        Registration member = state.members.get(incarnation);
        if (member != null && report.serial() > member.stuckSerial) {
            member.stuckSerial = report.serial();
            stuck.add(new StuckOn(incarnation, report.stuck()));
        }
    }

    private void clear(Command.Clear clear) {
        if (clear.nodeFence() == before.nodeFence() && !nodeEvicted && !state.placer.hasBrokenOff()) {
            clear.shards().forEach((int shard) -> state.placer.clear(shard, clear.afterLoss()));
        }
    }

    private void place(Command.Place place) {
        Registration member = state.members.get(place.incarnation());
        long number = place.before();
        for (byte[] report : place.reports()) {
            if (member != null && number++ == member.placed) {
                member.placed = number;
                state.placer.reported(member.incarnation(), report);
            }
        }
    }

    Applied publish() {
        long epoch = !joined.isEmpty() && joined.getLast().incarnation() == used ? used : used + 1;
        Placer.Outcome outcome = state.placer.commit(epoch);
        fenced |= outcome == Placer.Outcome.FENCED;
        boolean changed = fenced
                || epochEnded
                || outcome != Placer.Outcome.UNCHANGED
                || stableEpoch != before.stableEpoch()
                || !restoration.equals(before.restoration())
                || !joined.isEmpty()
                || !left.isEmpty()
                || !stuck.isEmpty();
        if (!changed) {
            return new Applied(null, refusals, receipts);
        }
        mayStillRun.forEach(incarnation -> state.leaseWaits.put(incarnation, epoch));
        List<Departure> departures = new ArrayList<>();
        evicted.forEach((member, reason) -> departures.add(
                new Departure(member.incarnation(), member.profile().title(), epoch, reason)));
        List<Condemned> dead = new ArrayList<>();
        condemned.forEach((thread, reason) -> dead.add(new Condemned(thread, reason, epoch)));
        byte[] shards = Encodings.bytes(out -> state.placer.layout().writeSince(before.epoch(), out));
        ViewDelta delta = new ViewDelta(
                before.epoch(),
                epoch,
                fenced ? epoch : before.fenceEpoch(),
                nodeEvicted || outcome == Placer.Outcome.FENCED ? epoch : before.nodeFence(),
                stableEpoch,
                joined,
                left,
                departures,
                dead,
                stuck,
                shards,
                restoration);
        state.view = before.apply(delta);
        return new Applied(delta, refusals, receipts);
    }
}
