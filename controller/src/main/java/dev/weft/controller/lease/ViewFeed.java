package dev.weft.controller.lease;

import dev.weft.controller.quorum.InstanceLifecycle;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Registration;
import dev.weft.loop.Loop;
import dev.weft.membership.Timing;
import dev.weft.membership.protocol.ClusterView;
import dev.weft.membership.protocol.FromController;
import dev.weft.membership.protocol.ToController;
import dev.weft.membership.protocol.ViewDelta;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Ties members' connections to their incarnations, and keeps their views up to date.
 *
 * <p>It sends no faster than the network and the members take it: each large send needs a receipt, and only so many bytes may await one.
 * The other members wait in a queue, and each gets the newest view when its turn comes.
 */
final class ViewFeed {
    /** Once a member has been sent this much, it gets nothing more until it has read it. */
    private static final int LARGE_BYTES = 8 << 10;

    private static final int LEAST_WINDOW_BYTES = 8 << 20;

    /** A receipt comes once the view has been applied, which takes longer in a larger cluster. */
    private static final long WINDOW_BYTES_PER_MEMBER = 8 << 10;

    private static final int BYTES_PER_TURN = 1 << 20;

    /** A member that is silent for this long holds back no other. */
    private static final int RECEIPT_TICKS = Ticks.ofMillis(500);

    private record Unconfirmed(int bytes, long sentAt) {}

    private final Loop loop;
    private final InstanceLifecycle lifecycle;
    private final Watch watch;
    private final BiConsumer<Session, Registration> whenTied;
    private final ViewHistory history = new ViewHistory();
    private final Map<Long, Session> tied = new LinkedHashMap<>();

    /** They follow an incarnation whose join has not been applied here yet. */
    private final Set<Session> early = new LinkedHashSet<>();

    private final SequencedSet<Session> owed = new LinkedHashSet<>();

    /** What takes room in the window, oldest first. */
    private final Map<Session, Unconfirmed> unconfirmed = new LinkedHashMap<>();

    private long unconfirmedBytes;
    private long sentInTurn;
    private boolean isPushDue;

    ViewFeed(Loop loop, InstanceLifecycle lifecycle, Watch watch, BiConsumer<Session, Registration> whenTied) {
        this.loop = loop;
        this.lifecycle = lifecycle;
        this.watch = watch;
        this.whenTied = whenTied;
    }

    /** The state was replaced, so each connection is tied again. */
    void reset(@Nullable ClusterState state) {
        tied.values().forEach(session -> session.member = null);
        early.addAll(tied.values());
        tied.clear();
        owed.clear();
        history.restart(state == null ? ClusterView.EMPTY : state.view());
        if (state != null) {
            tieEarly(state);
        }
    }

    @Nullable
    Session session(long incarnation) {
        return tied.get(incarnation);
    }

    /** Whether some members wait their turn for a view. */
    boolean isBehind() {
        return !owed.isEmpty();
    }

    void follow(@Nullable ClusterState state, Session session, ToController.Follow follow) {
        session.follows = follow.by();
        if (follow.have() >= session.sentEpoch) {
            // Its receipt may have been dropped while this loop was behind.
            session.unconfirmedBytes = 0;
            release(session);
        }
        session.sentEpoch = Math.max(session.sentEpoch, follow.have());
        session.wantedEpoch = Math.max(session.wantedEpoch, follow.want());
        if (follow.insists()) {
            session.insistedEpoch = Math.max(session.insistedEpoch, follow.want());
        }
        if (state == null) {
            early.add(session);
        } else {
            tie(state, session);
        }
        if (follow.insists() && state != null) {
            session.send(new FromController.Followed());
        }
    }

    void confirmed(Session session) {
        session.unconfirmedBytes = 0;
        release(session);
        ClusterState state = lifecycle.state();
        if (state != null) {
            push(state, session);
        }
    }

    void closed(Session session) {
        early.remove(session);
        owed.remove(session);
        release(session);
        if (session.member != null) {
            tied.remove(session.member.incarnation(), session);
        }
    }

    void applied(ClusterState state, ViewDelta delta) {
        history.add(delta, state.view());
        delta.left().forEach(incarnation -> dismiss(incarnation, "it left"));
        delta.evicted().forEach(departure -> dismiss(departure.incarnation(), departure.toString()));
        pushToAll(state);
        tieEarly(state);
    }

    void pushToAll(ClusterState state) {
        tied.values().forEach(session -> push(state, session));
    }

    void tick() {
        List<Session> silent = unconfirmed.entrySet().stream()
                .takeWhile(sent -> watch.now() - sent.getValue().sentAt >= RECEIPT_TICKS)
                .map(Map.Entry::getKey)
                .toList();
        silent.forEach(this::release);
    }

    private void tieEarly(ClusterState state) {
        List<Session> waiting = List.copyOf(early);
        early.clear();
        waiting.forEach(session -> tie(state, session));
    }

    private void tie(ClusterState state, Session session) {
        if (session.follows == null) {
            return;
        }
        long number = session.follows.number();
        Registration member = state.member(number);
        if (number > state.view().epoch()) {
            early.add(session);
        } else if (member == null || member.ticket().session() != session.follows.session()) {
            session.send(new FromController.Evicted(state.view().describeGone(number)));
        } else {
            session.member = member;
            tied.put(number, session);
            whenTied.accept(session, member);
            push(state, session);
        }
    }

    private void dismiss(long incarnation, String reason) {
        Session session = tied.remove(incarnation);
        if (session != null) {
            session.member = null;
            owed.remove(session);
            session.send(new FromController.Evicted(reason));
        }
    }

    private void release(Session session) {
        Unconfirmed sent = unconfirmed.remove(session);
        if (sent != null) {
            unconfirmedBytes -= sent.bytes;
            pushLater();
        }
    }

    private void push(ClusterState state, Session session) {
        byte[] update = updateFor(state, session);
        if (update == null) {
            return;
        }
        // A small change, such as most fences, does not queue behind joiners' whole views.
        boolean isSmall = update.length < LARGE_BYTES;
        if (sentInTurn < BYTES_PER_TURN && (isSmall || (owed.isEmpty() && hasRoom()))) {
            send(state, session, update);
        } else {
            owed.add(session);
            pushLater();
        }
    }

    /** Null if the member is to get nothing now. */
    private byte @Nullable [] updateFor(ClusterState state, Session session) {
        long epoch = state.view().epoch();
        boolean leads = lifecycle.leads();
        if (session.member == null
                || session.unconfirmedBytes >= LARGE_BYTES
                || (!leads && session.sentEpoch >= session.wantedEpoch)) {
            return null;
        }
        // A new leader has sent the member nothing for long, and only the renewals show what another has.
        long has = Math.max(session.sentEpoch, watch.epochOf(session.member.incarnation()));
        boolean isPushed = leads && has > 0;
        if (has >= epoch || (!isPushed && has >= session.wantedEpoch)) {
            return null;
        }
        byte[] update = history.since(has, state.view());
        // A member that is a moment late asks all the controllers. Three copies of a large change would only make it
        // later.
        return isPushed || has < session.insistedEpoch || update.length < LARGE_BYTES ? update : null;
    }

    private boolean hasRoom() {
        return isWindowOpen() && sentInTurn < BYTES_PER_TURN;
    }

    private boolean isWindowOpen() {
        return unconfirmedBytes < Math.max(LEAST_WINDOW_BYTES, WINDOW_BYTES_PER_MEMBER * tied.size());
    }

    private void pushLater() {
        if (!isPushDue && !owed.isEmpty()) {
            isPushDue = true;
            loop.schedule(Timing.MILLI, this::pushOwed);
        }
    }

    private void pushOwed() {
        isPushDue = false;
        ClusterState state = lifecycle.state();
        while (state != null && !owed.isEmpty() && hasRoom()) {
            Session session = owed.removeFirst();
            byte[] update = updateFor(state, session);
            if (update != null) {
                send(state, session, update);
            }
        }
        if (isWindowOpen()) {
            pushLater();
        }
    }

    private void send(ClusterState state, Session session, byte[] update) {
        int bytes = update.length;
        session.connection.send(update, 0, bytes);
        session.sentEpoch = state.view().epoch();
        if (sentInTurn == 0) {
            loop.atBatchEnd(() -> sentInTurn = 0);
        }
        sentInTurn += bytes;
        session.unconfirmedBytes += bytes;
        if (session.unconfirmedBytes >= LARGE_BYTES) {
            session.send(new FromController.AskReceipt());
            unconfirmed.put(session, new Unconfirmed(bytes, watch.now()));
            unconfirmedBytes += bytes;
        }
    }
}
