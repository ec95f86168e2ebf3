package dev.weft.link;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This incarnation's link to one other.
 *
 * <p>Bytes carry their offsets, so it is safe to read from any connection and to change connection at any time; the
 * rules below only make the two ends settle on one.
 *
 * <ul>
 *   <li>Either end dials when it has something to send or awaits something, and has no connection.
 *   <li>A silent connection may only be slow. It stays in use until a spare has been opened, or it is heard again.
 *   <li>A connection that arrives replaces the present one, since its dialler has given up on that.
 *   <li>The exception is two dials that cross: the lower incarnation keeps its own, and only reads the other, which the
 *       higher closes on its own. If a probe arrives there instead, the lower's dial is not getting through.
 * </ul>
 */
final class Peer implements Inbox.Sink {
    private static final Links.Lane[] LANES = Links.Lane.values();
    private static final long FIRST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long LONGEST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** This much is acknowledged at once, so that the sender's window stays open. Less waits for a frame or a probe. */
    private static final int PROMPT_ACK_BYTES = Wire.WINDOW_BYTES / 4;

    final long id;

    /** An epoch whose view has the peer. If a view as new as this lacks it, it is gone. */
    final long memberAtEpoch;

    /** In the owner's list of links to flush. */
    boolean due;

    /** In the owner's list of links to tick. */
    boolean watched;

    private final ReliableLinks links;
    private final Loop loop;
    private final Membership membership;
    private final Outbox[] outboxes = new Outbox[LANES.length];
    private final Inbox[] inboxes = new Inbox[LANES.length];
    private final Silence silence = new Silence();

    private @Nullable End current;
    private @Nullable End crossed;
    private @Nullable End spare;
    private Loop.@Nullable Timer redial;
    private long redialNanos = FIRST_REDIAL_NANOS;
    private int expected;
    private boolean mustProbe;
    private boolean mustAnswer;

    /** The silence starts with the first tick after this was set. */
    private boolean heard = true;

    private boolean heardSinceSweep;
    private boolean dropped;

    Peer(ReliableLinks links, Loop loop, Membership membership, long id, long memberAtEpoch) {
        this.links = links;
        this.loop = loop;
        this.membership = membership;
        this.id = id;
        this.memberAtEpoch = memberAtEpoch;
        for (Links.Lane lane : LANES) {
            outboxes[lane.ordinal()] = new Outbox();
            inboxes[lane.ordinal()] = new Inbox(lane, this);
        }
    }

    Outbox outbox(Links.Lane lane) {
        return outboxes[lane.ordinal()];
    }

    void expect(int change) {
        expected = Math.max(0, expected + change);
    }

    long silenceNanos() {
        return heard || !isWaiting() ? 0 : silence.probedNanos();
    }

    long overdueNanos() {
        return heard || !isWaiting() ? 0 : silence.overdueNanos();
    }

    /** Takes a connection whose HELLO named this peer. */
    Network.Receiver accept(Network.Connection connection) {
        End end = new End(false);
        end.connection = connection;
        if (current != null && current.dialled && !current.proven && membership.self() < id) {
            close(crossed);
            crossed = end;
        } else {
            use(end);
        }
        return end;
    }

    /** Dials, unless there is a connection or one has just failed. */
    void connect() {
        End end = current == null && redial == null && !dropped ? dial() : null;
        if (end != null) {
            greet(end);
        }
    }

    boolean isConnecting() {
        return current != null && !current.proven;
    }

    /** Sends what can be sent, earlier lanes first. {@code frame} is scratch space. */
    void flush(Out frame) {
        if (dropped) {
            return;
        }
        if (current == null && (isWaiting() || any(Outbox::hasUnwatched))) {
            connect();
        }
        if (current == null) {
            return;
        }
        Network.Connection connection = current.connection();
        frame.truncate(0);
        // A member without a lease sends nothing that would only show it to be alive.
        boolean speak = (mustProbe || mustAnswer) && membership.leased();
        if (speak && mustAnswer) {
            connection.send(frame.array(), 0, 0);
        }
        if (speak && mustProbe) {
            frame.u8(Wire.PROBE);
        }
        mustProbe = false;
        mustAnswer = false;
        for (Outbox outbox : outboxes) {
            speak |= outbox.canSend();
        }
        if (!speak) {
            return;
        }
        for (Inbox inbox : inboxes) {
            if (inbox.unreported() > 0) {
                inbox.writeAck(frame);
            }
        }
        for (int lane = 0; lane < outboxes.length; lane++) {
            while (outboxes[lane].canSend()) {
                if (frame.size() >= Wire.FRAGMENT_BYTES) {
                    connection.send(frame.array(), 0, frame.size());
                    frame.truncate(0);
                }
                outboxes[lane].sendFragment(frame, lane);
            }
        }
        if (frame.size() > 0) {
            connection.send(frame.array(), 0, frame.size());
        }
    }

    /** Returns whether the link needs further ticks. */
    boolean tick(long stepNanos) {
        if (dropped) {
            return false;
        }
        boolean waiting = isWaiting();
        if (heard || !waiting) {
            silence.reset(waiting ? stepNanos : 0);
            heard = !waiting;
            closeSpare();
        } else {
            silence.advance(stepNanos);
            if (isOnlyReached(current) || isOnlyReached(spare)) {
                silence.reached();
            }
            if (!membership.leased()) {
                // This member is the likelier one to be cut off. Its callers' patience runs out all the same.
                silence.putOffComplaint();
            }
            pursue();
        }
        if (!waiting) {
            for (Outbox outbox : outboxes) {
                outbox.trim();
            }
        }
        return waiting;
    }

    /** Returns whether the link needs further sweeps. */
    boolean sweep() {
        boolean open = any(Outbox::hasUnwatched);
        if (open && !heardSinceSweep) {
            watchAll();
        }
        heardSinceSweep = false;
        return open;
    }

    void resumeDelivery() {
        for (Inbox inbox : inboxes) {
            inbox.resume();
        }
        acknowledgeIfMuch();
    }

    void drop() {
        dropped = true;
        close(current);
        close(crossed);
        current = null;
        crossed = null;
        closeSpare();
        cancelRedial();
    }

    @Override
    public boolean offer(Links.Lane lane, long epoch, In content) {
        return dropped || links.deliver(id, lane, epoch, content);
    }

    private void pursue() {
        Patience patience = links.patience();
        if (current != null && silence.wantsNewConnection(current.proven && spare == null, patience)) {
            closeSpare();
            spare = dial();
            silence.connectionChanged();
        }
        if (silence.takeProbe(any(Outbox::hasWatched), patience)) {
            mustProbe = true;
            links.flushLater(this);
        }
        if (silence.takeComplaint(patience)) {
            membership.complain(id);
        }
    }

    /** Null if the view lacks the peer. */
    private @Nullable End dial() {
        View.Member member = membership.view().member(id);
        if (member == null) {
            return null;
        }
        End end = new End(true);
        end.connection = links.connect(member.address(), end);
        return end;
    }

    private void greet(End dialled) {
        long epoch = membership.view().epoch();
        dialled.connection()
                .send(out ->
                        out.i32(Wire.HELLO).varint(membership.self()).varint(id).varint(epoch));
        use(dialled);
    }

    private void useSpare() {
        End end = Objects.requireNonNull(spare);
        spare = null;
        greet(end);
    }

    private void closeSpare() {
        close(spare);
        spare = null;
    }

    private void use(End end) {
        close(current);
        if (crossed != end) {
            close(crossed);
        }
        current = end;
        crossed = null;
        closeSpare();
        cancelRedial();
        silence.connectionChanged();
        for (int lane = 0; lane < LANES.length; lane++) {
            outboxes[lane].rewind();
            inboxes[lane].forgetReports();
        }
        mustProbe |= silence.probedNanos() > 0;
        mustAnswer |= !end.dialled;
        links.flushLater(this);
    }

    private void read(End end, In frame) {
        end.proven = true;
        heardSinceSweep = true;
        redialNanos = FIRST_REDIAL_NANOS;
        boolean isAnswer = frame.remaining() == 0;
        boolean hearsUs = !any(Outbox::hasWatched);
        while (frame.remaining() > 0 && !dropped) {
            int entry = frame.u8();
            int lane = entry & Wire.LANE_MASK;
            switch (entry - lane) {
                case Wire.DATA -> {
                    long offset = frame.varint();
                    int length = frame.count();
                    inboxes[lane].receive(offset, frame.array(), frame.skip(length), length);
                }
                case Wire.ACK -> {
                    hearsUs |= outboxes[lane].acknowledge(frame.varint());
                    if (outboxes[lane].canSend()) {
                        links.flushLater(this);
                    }
                }
                case Wire.PROBE -> {
                    if (end == crossed) {
                        use(end);
                    }
                    answer();
                }
                default -> throw new IllegalStateException("incarnation " + id + " sent entry " + entry);
            }
        }
        // A link may be broken only towards the peer, which then still speaks but acknowledges nothing.
        heard |= isAnswer || (hearsUs && !any(Outbox::hasUnwatched));
        acknowledgeIfMuch();
    }

    private void lost(End end) {
        if (end == spare) {
            spare = null;
            membership.suspect(id);
        } else if (end == crossed) {
            crossed = null;
        } else if (crossed != null) {
            use(crossed);
        } else if (spare != null) {
            useSpare();
        } else {
            current = null;
            watchAll();
            redial = loop.schedule(redialNanos, () -> {
                redial = null;
                links.flushLater(this);
            });
            redialNanos = Math.min(2 * redialNanos, LONGEST_REDIAL_NANOS);
            membership.suspect(id);
        }
    }

    private void watchAll() {
        for (Outbox outbox : outboxes) {
            outbox.watchAll();
        }
        links.watch(this);
    }

    private void acknowledgeIfMuch() {
        for (Inbox inbox : inboxes) {
            if (inbox.unreported() >= PROMPT_ACK_BYTES) {
                answer();
            }
        }
    }

    private void answer() {
        mustAnswer = true;
        links.flushLater(this);
    }

    private boolean isWaiting() {
        return expected > 0 || any(Outbox::hasWatched);
    }

    private boolean any(Predicate<Outbox> test) {
        for (Outbox outbox : outboxes) {
            if (test.test(outbox)) {
                return true;
            }
        }
        return false;
    }

    private void cancelRedial() {
        if (redial != null) {
            redial.cancel();
            redial = null;
        }
    }

    private static boolean isOnlyReached(@Nullable End end) {
        return end != null && end.reached && !end.proven;
    }

    private static void close(@Nullable End end) {
        if (end != null) {
            end.connection().close();
        }
    }

    /** This end of one connection. One that is not {@code current}, {@code crossed} or {@code spare} is closed, and so silent. */
    private final class End implements Network.Receiver {
        final boolean dialled;
        Network.@Nullable Connection connection;

        /** The peer's host has accepted it. */
        boolean reached;

        /** A frame has arrived on it. */
        boolean proven;

        End(boolean dialled) {
            this.dialled = dialled;
        }

        Network.Connection connection() {
            return Objects.requireNonNull(connection);
        }

        @Override
        public void reached() {
            reached = true;
        }

        @Override
        public void opened() {
            if (this == spare) {
                useSpare();
            }
        }

        @Override
        public void received(In frame) {
            read(this, frame);
        }

        @Override
        public void closed(String reason) {
            lost(this);
        }
    }
}
