package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.SuspicionReport;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Registration;
import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.Ticket;
import dev.weft.membership.protocol.ToController;
import dev.weft.placement.Lag;
import dev.weft.placement.Location;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One controller's record of when it heard each member and when it last granted it a lease. Silence is counted in
 * ticks, which can only be too slow to blame; leases are timed by the clock, which does not stop for a pause.
 *
 * <p>The ticks are the lease loop's, which also hears the renewals. So a busy main loop, which reads this too, blames nobody.
 */
final class Watch {
    private static final int QUIET_TICKS = Ticks.ofMillis(1_250);

    /** The time between two renewals, and a pause as long as a lease. */
    private static final int SILENT_TICKS = Ticks.ofMillis(3_000);

    /** A lost machine's or zone's members last renewed up to this far apart. They go in one epoch, when the first is due. */
    private static final int RENEWAL_TICKS = (int) (Timing.RENEW / Ticks.NANOS);

    private static final int VERDICT_TICKS = Ticks.ofMillis(500);
    private static final int RECENT_GRANT_TICKS = Ticks.ofMillis(1_000);

    /** A renewal that comes this long after the last shows a freeze of the whole process. A starved one is seldom so late. */
    private static final int FROZEN_TICKS = Ticks.ofMillis(800);

    private static final int FREEZES_IN_A_ROW = 3;

    private static final int MANY_MEMBERS = 64;
    private static final int SLOWNESS_WITH_MANY = 8;

    /** Why a member is called silent. */
    enum Cause {
        UNHEARD("the controllers heard nothing from it for a whole lease"),
        CLOSED_PORT("its connections closed, and nothing listens at its address"),
        STUCK_LOOP("its loop was stuck for over 3 s");

        private final String reason;

        Cause(String reason) {
            this.reason = reason;
        }
    }

    private final Loop loop;
    private final Map<Long, Heard> members = new LinkedHashMap<>();
    private final Map<Ticket, Granted> granted = new LinkedHashMap<>();

    /**
     * Grants that this controller has forgotten, in an earlier run or under an earlier Raft instance, were no later
     * than this.
     */
    private long forgottenGrantsAt;

    private long lastGrantAt;
    private long tick = 1;
    private boolean evictionIsOverdue;
    private boolean areManyQuiet;

    Watch(Loop loop) {
        this.loop = loop;
        lastGrantAt = loop.nanoTime();
        forgottenGrantsAt = lastGrantAt;
    }

    /** The voter that this controller replaces may have run at another address, and given a share of any lease, until now. */
    synchronized void seated() {
        lastGrantAt = loop.nanoTime();
    }

    /** Counts everybody as heard just now. */
    synchronized void reset(@Nullable ClusterState state) {
        forgottenGrantsAt = lastGrantAt;
        members.clear();
        if (state != null) {
            state.members().forEach(member -> members.put(member.incarnation(), new Heard()));
        }
    }

    synchronized void add(long incarnation) {
        Heard joiner = new Heard();
        joiner.isJoiner = true;
        members.put(incarnation, joiner);
    }

    synchronized void remove(long incarnation) {
        members.remove(incarnation);
    }

    synchronized long now() {
        return tick;
    }

    /**
     * Notes a grant. Returns whether the renewal counts in full as hearing the member: one that cannot hear the grants
     * has no lease, and must be evicted however often it asks. So a renewal counts from at most a second after the grant
     * that it acknowledges. A joiner's first has none to acknowledge.
     */
    synchronized boolean grant(Registration to, ToController.Renew renew) {
        long acknowledgedTick = renew.grantTick();
        lastGrantAt = loop.nanoTime();
        granted.put(to.ticket(), new Granted(to.incarnation(), lastGrantAt + Timing.LEASE_WAIT, false));
        Heard member = members.get(to.incarnation());
        if (member == null) {
            return false;
        }
        member.epoch = Math.max(member.epoch, renew.epoch());
        member.isLapsed = renew.isLapsed();
        member.lag = renew.lag();
        boolean isFirst = member.isJoiner;
        member.isJoiner = false;
        if (acknowledgedTick == 0 && !isFirst) {
            return false;
        }
        long unproven = isFirst ? 0 : Math.max(0, tick - acknowledgedTick - RECENT_GRANT_TICKS);
        if (member.silence >= QUIET_TICKS && unproven < QUIET_TICKS) {
            member.returnedAt = tick;
        }
        // A renewal that is repeated at once says nothing new.
        if (tick - member.renewedAt >= RENEWAL_TICKS - 1) {
            member.freezes = tick - member.renewedAt >= FROZEN_TICKS ? member.freezes + 1 : 0;
        }
        member.renewedAt = tick;
        member.silence = Math.min(member.silence, unproven);
        member.cause = Cause.UNHEARD;
        return acknowledgedTick != 0 && unproven == 0;
    }

    /**
     * A process that asks to join has given up the lease of its last attempt. What is left to wait for is the time that
     * its running threads have to notice.
     */
    synchronized void joining(Ticket ticket) {
        long noticedAt = loop.nanoTime() + Timing.LEASE_WAIT - Timing.LEASE;
        granted.computeIfPresent(
                new Ticket(ticket.session(), ticket.attempt() - 1),
                (_, last) ->
                        new Granted(last.incarnation, noticedAt - last.overAt < 0 ? noticedAt : last.overAt, true));
    }

    /** The process is provably gone. */
    synchronized void endLease(Ticket ticket) {
        granted.remove(ticket);
    }

    /** The recent incarnations whose processes are joining again, and so have declared their threads dead. */
    synchronized Set<Long> givenUp() {
        return granted.values().stream()
                .filter(Granted::givenUp)
                .map(Granted::incarnation)
                .collect(Collectors.toSet());
    }

    synchronized void tick() {
        tick++;
        long quiet = members.values().stream()
                .filter(member -> member.silence >= QUIET_TICKS)
                .count();
        boolean wereManyQuiet = areManyQuiet;
        areManyQuiet = slowness(quiet) == SLOWNESS_WITH_MANY;
        if (wereManyQuiet && !areManyQuiet) {
            members.values().forEach(this::countAnew);
        } else if (tick % slowness(quiet) == 0) {
            members.values().forEach(member -> member.silence++);
        }
        // Members must not wait for slow blame to bring their errors.
        evictionIsOverdue = areManyQuiet
                || members.values().stream().anyMatch(member -> member.silence >= SILENT_TICKS + VERDICT_TICKS);
        long now = loop.nanoTime();
        granted.values().removeIf(last -> now - last.overAt >= 0);
    }

    /** The others are heard again. What has silenced all may take longer to let go of some, so those get the whole limit from now. */
    private void countAnew(Heard member) {
        if (member.silence >= QUIET_TICKS && member.silence < SILENT_TICKS) {
            member.silence = 0;
            member.returnedAt = tick;
        }
    }

    /**
     * When nearly everybody falls silent at once, the fault is more likely here, so blame comes more slowly. In a large cluster it comes far more
     * slowly: the rest could serve little without them, and a pause costs much less than their joining again.
     */
    private int slowness(long quiet) {
        if (quiet >= MANY_MEMBERS && quiet * 3 >= members.size() * 2L) {
            return SLOWNESS_WITH_MANY;
        }
        return quiet >= 2 && quiet * 10 >= members.size() * 9L ? 2 : 1;
    }

    /** Counts the member as silent for long enough to be evicted, until it is heard again. */
    synchronized void callSilent(long incarnation, Cause cause) {
        Heard member = members.get(incarnation);
        if (member != null) {
            member.silence = Math.max(member.silence, SILENT_TICKS);
            member.cause = cause;
        }
    }

    /** For a member that a majority calls silent. */
    synchronized String whySilent(long incarnation) {
        Heard member = members.get(incarnation);
        return (member == null ? Cause.UNHEARD : member.cause).reason;
    }

    /** The epoch of the member's view, as of its last renewal. 0 if that is not known. */
    synchronized long epochOf(long incarnation) {
        Heard member = members.get(incarnation);
        return member == null ? 0 : member.epoch;
    }

    /** As of the member's last renewal. */
    synchronized Lag lagOf(long incarnation) {
        Heard member = members.get(incarnation);
        return member == null ? Lag.NONE : member.lag;
    }

    synchronized long silenceTicks(long incarnation) {
        Heard member = members.get(incarnation);
        return member == null ? 0 : member.silence;
    }

    /**
     * Whether this controller has just begun to call the member silent. Its eviction may be on its way, and a grant now
     * would make the barrier wait out a whole new lease.
     */
    synchronized boolean awaitsVerdict(long incarnation) {
        long over = silenceTicks(incarnation) - SILENT_TICKS;
        return over >= 0 && over < VERDICT_TICKS;
    }

    /** Whether some member is still in the view, though this controller has long called it silent. */
    synchronized boolean isEvictionOverdue() {
        return evictionIsOverdue;
    }

    /** Whether its last renewals show that its whole process, and not only its main loop, keeps standing still. */
    synchronized boolean keepsFreezing(long incarnation) {
        Heard member = members.get(incarnation);
        return member != null && member.freezes >= FREEZES_IN_A_ROW;
    }

    synchronized boolean isQuiet(long incarnation) {
        return silenceTicks(incarnation) >= QUIET_TICKS;
    }

    /** Whether the member was quiet until a moment ago, so that complaints by it or of it may be out of date. */
    synchronized boolean justReturned(long incarnation) {
        Heard member = members.get(incarnation);
        return member != null && member.returnedAt != 0 && tick - member.returnedAt < QUIET_TICKS;
    }

    synchronized SuspicionReport suspicionReport(ClusterState state) {
        boolean forgottenMayRun = loop.nanoTime() - forgottenGrantsAt < Timing.LEASE_WAIT;
        Set<Long> leased = forgottenMayRun
                ? new LinkedHashSet<>(state.leaseWaits().keySet())
                : granted.values().stream()
                        .map(Granted::incarnation)
                        .filter(state.leaseWaits()::containsKey)
                        .collect(Collectors.toCollection(LinkedHashSet::new));
        return new SuspicionReport(state.view().epoch(), silentFor(QUIET_TICKS), silent(state), lapsed(), leased);
    }

    /** If most members have lapsed, the fault is the controllers'. */
    private List<Long> lapsed() {
        List<Long> lapsed = members.entrySet().stream()
                .filter(member -> member.getValue().isLapsed)
                .map(Map.Entry::getKey)
                .toList();
        return lapsed.size() * 2 > members.size() ? List.of() : lapsed;
    }

    private List<Long> silent(ClusterState state) {
        List<Long> nearly = silentFor(SILENT_TICKS - RENEWAL_TICKS);
        Set<String> places = new HashSet<>();
        for (long member : nearly) {
            if (silenceTicks(member) >= SILENT_TICKS) {
                places.addAll(placesOf(state, member));
            }
        }
        return nearly.stream()
                .filter(member -> !Collections.disjoint(places, placesOf(state, member)))
                .toList();
    }

    /** Its machine, and its zone if it has one. */
    private static List<String> placesOf(ClusterState state, long incarnation) {
        Registration member = state.member(incarnation);
        Location location =
                member == null ? new Location("", "") : member.profile().location();
        return location.zone().isEmpty()
                ? List.of(location.machine())
                : List.of(location.machine(), "zone " + location.zone());
    }

    private List<Long> silentFor(int ticks) {
        return members.entrySet().stream()
                .filter(member -> member.getValue().silence >= ticks)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The last grant to an incarnation. */
    private record Granted(long incarnation, long overAt, boolean givenUp) {}

    private static final class Heard {
        long silence;
        long returnedAt;
        long renewedAt;

        /** How many renewals in a row have shown a freeze. */
        int freezes;

        long epoch;
        Lag lag = Lag.NONE;
        Cause cause = Cause.UNHEARD;

        /** By its last renewal, it gets no majority's grants. */
        boolean isLapsed;

        /** It has had no grant from this controller yet. */
        boolean isJoiner;
    }
}
