package dev.weft.link;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This incarnation's link to one other.
 *
 * <p>Bytes carry their offsets, so it is safe to read from any connection and to change connection at any time; the
 * rules below only make the two ends settle on one.
 *
 * <ul>
 *   <li>Either end dials when it has something to send or awaits something, and has no connection.
 *   <li>A connection that arrives replaces the present one, since its dialler has given up on that.
 *   <li>The exception is two dials that cross: the lower incarnation keeps its own, and only reads the other, which the
 *       higher closes on its own. If a probe arrives there instead, the lower's dial is not getting through.
 * </ul>
 */
final class Peer implements Inbox.Sink {
    private static final Links.Lane[] LANES = Links.Lane.values();
    private static final long FIRST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long LONGEST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** This much is acknowledged at once, so that the sender's window stays open. */
    private static final int PROMPT_ACK_BYTES = Wire.WINDOW_BYTES / 4;

    /** Less waits this many ticks for a frame to ride on. */
    private static final int LATE_ACK_TICKS = 2;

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
    private Loop.@Nullable Timer redial;
    private long redialNanos = FIRST_REDIAL_NANOS;
    private int expected;
    private int ticksOwingAck;
    private boolean mustProbe;
    private boolean mustAnswer;

    /** The silence starts with the first tick after this was set. */
    private boolean heard = true;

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

    /** Sends what can be sent, earlier lanes first. {@code frame} is scratch space. */
    void flush(Out frame) {
        if (dropped) {
            return;
        }
        if (current == null && redial == null && isWaiting()) {
            dial();
        }
        if (current == null) {
            return;
        }
        Network.Connection connection = current.connection();
        frame.truncate(0);
        // A member without a lease sends nothing that would only show it to be alive.
        boolean speak = (mustProbe || mustAnswer) && membership.leased();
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
        ticksOwingAck = 0;
        for (int lane = 0; lane < outboxes.length; lane++) {
            while (outboxes[lane].canSend()) {
                if (frame.size() >= Wire.FRAGMENT_BYTES) {
                    connection.send(frame.array(), 0, frame.size());
                    frame.truncate(0);
                }
                outboxes[lane].sendFragment(frame, lane);
            }
        }
        connection.send(frame.array(), 0, frame.size());
    }

    /** Returns whether the link needs further ticks. */
    boolean tick(long stepNanos) {
        if (dropped) {
            return false;
        }
        boolean owesAck = current != null && mostUnreported() > 0;
        if (owesAck && ++ticksOwingAck >= LATE_ACK_TICKS) {
            answer();
        }
        boolean waiting = isWaiting();
        if (heard || !waiting) {
            silence.reset();
            heard = !waiting;
        } else {
            silence.advance(stepNanos);
            if (current != null && current.reached && !current.proven) {
                silence.reached();
            }
            if (!membership.leased()) {
                // This member is the likelier one to be cut off. Its callers' patience runs out all the same.
                silence.putOffComplaint();
            }
            pursue();
        }
        if (!waiting && !owesAck) {
            for (Outbox outbox : outboxes) {
                outbox.trim();
            }
        }
        return waiting || owesAck;
    }

    void resumeDelivery() {
        for (Inbox inbox : inboxes) {
            inbox.resume();
        }
        acknowledgeSoon();
    }

    void drop() {
        dropped = true;
        close(current);
        close(crossed);
        current = null;
        crossed = null;
        cancelRedial();
    }

    @Override
    public boolean offer(Links.Lane lane, long epoch, In content) {
        return dropped || links.deliver(id, lane, epoch, content);
    }

    private void pursue() {
        if (current != null && silence.wantsNewConnection(current.proven)) {
            close(current);
            current = null;
            links.flushLater(this);
        }
        if (silence.takeProbe(hasBacklog())) {
            mustProbe = true;
            links.flushLater(this);
        }
        if (silence.takeComplaint()) {
            membership.complain(id);
        }
    }

    private void dial() {
        View view = membership.view();
        View.Member member = view.member(id);
        if (member != null) {
            End end = new End(true);
            end.connection = links.connect(member.address(), end);
            end.connection.send(out ->
                    out.i32(Wire.HELLO).varint(membership.self()).varint(id).varint(view.epoch()));
            use(end);
        }
    }

    private void use(End end) {
        close(current);
        if (crossed != end) {
            close(crossed);
        }
        current = end;
        crossed = null;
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
        heard = true;
        redialNanos = FIRST_REDIAL_NANOS;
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
                    outboxes[lane].acknowledge(frame.varint());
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
        acknowledgeSoon();
    }

    private void lost(End end) {
        if (end == crossed) {
            crossed = null;
        } else if (crossed != null) {
            use(crossed);
        } else {
            current = null;
            redial = loop.schedule(redialNanos, () -> {
                redial = null;
                links.flushLater(this);
            });
            redialNanos = Math.min(2 * redialNanos, LONGEST_REDIAL_NANOS);
            membership.suspect(id);
        }
    }

    private void acknowledgeSoon() {
        long unreported = mostUnreported();
        if (unreported >= PROMPT_ACK_BYTES) {
            answer();
        } else if (unreported > 0) {
            links.watch(this);
        }
    }

    private void answer() {
        mustAnswer = true;
        links.flushLater(this);
    }

    private long mostUnreported() {
        long most = 0;
        for (Inbox inbox : inboxes) {
            most = Math.max(most, inbox.unreported());
        }
        return most;
    }

    private boolean isWaiting() {
        return expected > 0 || hasBacklog();
    }

    private boolean hasBacklog() {
        for (Outbox outbox : outboxes) {
            if (outbox.backlog() > 0) {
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

    private static void close(@Nullable End end) {
        if (end != null) {
            end.connection().close();
        }
    }

    /** This end of one connection. One that is neither {@code current} nor {@code crossed} is closed, and so silent. */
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
        public void received(In frame) {
            read(this, frame);
        }

        @Override
        public void closed(String reason) {
            lost(this);
        }
    }
}
