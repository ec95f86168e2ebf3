package dev.weft.link;

import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This incarnation's link to one other.
 *
 * <p>Bytes carry their offsets, so it is safe to read from any connection and to change connection at any time; the
 * rules below only make the two ends settle on one. A connection here is a channel of a {@link Trunk}.
 *
 * <ul>
 *   <li>Either end dials when it has something to send or awaits something, and has no connection.
 *   <li>A silent connection may only be slow. It stays in use until a spare has been opened, or it is heard again.
 *   <li>A connection that arrives replaces the present one, since its dialler has given up on that.
 *   <li>The exception is two dials that cross: the lower incarnation keeps its own, and only reads the other, which the
 *       higher closes on its own. If a probe arrives there instead, the lower's dial is not getting through.
 * </ul>
 *
 * <p>While it awaits an acknowledgement or an answer, it watches for silence. Bytes that the peer's host has not taken
 * are probed for at once. Otherwise the link worked when it was last needed, and the probe waits for its turn.
 */
final class PeerLink implements Inbox.Sink {
    private static final Links.Lane[] LANES = Links.Lane.values();
    private static final long FIRST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long LONGEST_REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A resting trunk may lead to another process than the peer. So a new one is dialled after this many failures. */
    private static final int FAILURES_PER_TRUNK = 8;

    /** This much is acknowledged at once, so that the sender's window stays open. Less waits for a frame or a probe. */
    private static final int PROMPT_ACK_BYTES = Wire.WINDOW_BYTES / 4;

    /** A host that has been sent bytes should have acknowledged them after this many ticks, which is 250 ms or more. */
    private static final int DELIVERY_TICKS = 3;

    /**
     * How the link is watched while it awaits something. Hearing from the peer starts again at HEARD.
     *
     * <pre>
     * HEARD   -> SILENT    a tick finds that something is awaited
     * SILENT  -> PROBING   the peer's host has not taken the bytes, or the link's turn has come
     * SILENT <-> QUEUED    it has taken them; more bytes are sent
     * QUEUED  -> PROBING   the link's turn has come
     * </pre>
     */
    private enum Watch {
        HEARD,
        SILENT,
        QUEUED,
        PROBING
    }

    final long id;

    /** An epoch whose view has the peer. If a view as new as this lacks it, it is gone. */
    final long memberAtEpoch;

    /** In the owner's list of links to flush. */
    boolean due;

    /** In the owner's list of links that hold back a message for a newer view. */
    boolean holdsBack;

    /** In the ticker's list of links to tick. */
    boolean ticked;

    /** In the ticker's line for a routine probe. */
    boolean queued;

    private final ReliableLinks links;
    private final Trunks trunks;
    private final Ticker ticker;
    private final Loop loop;
    private final Membership membership;
    private final Outbox[] outboxes = new Outbox[LANES.length];
    private final Inbox[] inboxes = new Inbox[LANES.length];

    private @Nullable End current;
    private @Nullable End crossed;
    private @Nullable End spare;
    private Loop.@Nullable Timer redial;

    /** The connections that have been lost since a frame last came. */
    private int failures;

    /** Whether one has been dialled since the peer was last heard. */
    private boolean hasDialled;

    private int expected;
    private boolean mustProbe;
    private boolean mustAnswer;

    private Watch watch = Watch.HEARD;

    /** Of the present state, if that is SILENT. */
    private int silentTicks;

    /** Of the present state, if that is PROBING. */
    private Silence silence = new Silence();

    /** A bit for each lane that has bytes to be acknowledged, and for each that has received bytes not yet reported. */
    private int unacknowledgedLanes;

    private int unreportedLanes;

    /** The peer has not been heard since the link asked for a turn. */
    private boolean wantsTurn;

    private boolean dropped;

    PeerLink(
            ReliableLinks links,
            Trunks trunks,
            Ticker ticker,
            Loop loop,
            Membership membership,
            long id,
            long memberAtEpoch) {
        this.links = links;
        this.trunks = trunks;
        this.ticker = ticker;
        this.loop = loop;
        this.membership = membership;
        this.id = id;
        this.memberAtEpoch = memberAtEpoch;
        for (Links.Lane lane : LANES) {
            outboxes[lane.ordinal()] = new Outbox();
            inboxes[lane.ordinal()] = new Inbox(lane, this);
        }
    }

    /** The message leaves at the end of the batch. */
    void send(Links.Lane lane, long epoch, Writable message) {
        outboxes[lane.ordinal()].add(epoch, message);
        added(lane);
    }

    void send(Links.Lane lane, long epoch, Writable start, Out rest) {
        outboxes[lane.ordinal()].add(epoch, start, rest);
        added(lane);
    }

    long backlog(Links.Lane lane) {
        return outboxes[lane.ordinal()].backlog();
    }

    void expect(int change) {
        expected = Math.max(0, expected + change);
        ticker.watch(this);
    }

    /** Takes a connection whose HELLO named this peer. */
    Network.Receiver accept(Trunk.Channel connection) {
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
        End end = current == null && redial == null && !dropped ? dial(false) : null;
        if (end != null) {
            greet(end);
        }
    }

    /** It has been refused a dial, and may make one now if it still has the need. */
    void dialTurn() {
        if (current == null) {
            connect();
        } else if (watch == Watch.PROBING && !dropped) {
            replaceIfDue();
        }
    }

    boolean isConnecting() {
        return current == null ? trunks.awaitsTurn(this) : !current.proven;
    }

    /** Sends what can be sent, earlier lanes first. {@code frame} is scratch space. */
    void flush(Out frame) {
        if (dropped) {
            return;
        }
        if (isWaiting()) {
            ticker.watch(this);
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
        int sendable = sendableLanes();
        if (!speak && sendable == 0) {
            return;
        }
        for (; unreportedLanes != 0; unreportedLanes &= unreportedLanes - 1) {
            inboxes[Integer.numberOfTrailingZeros(unreportedLanes)].writeAck(frame);
        }
        for (; sendable != 0; sendable &= sendable - 1) {
            int lane = Integer.numberOfTrailingZeros(sendable);
            while (outboxes[lane].canSend()) {
                if (frame.size() >= Wire.FRAGMENT_BYTES) {
                    connection.send(frame.array(), 0, frame.size());
                    frame.truncate(0);
                }
                outboxes[lane].sendFragment(frame, lane);
            }
            if (watch == Watch.QUEUED) {
                watch = Watch.SILENT;
                silentTicks = 0;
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
        if (!isWaiting()) {
            heard();
            boolean keepsMemory = false;
            for (Outbox outbox : outboxes) {
                keepsMemory |= outbox.trim();
            }
            return keepsMemory;
        }
        switch (watch) {
            case HEARD -> {
                watch = Watch.SILENT;
                silentTicks = 1;
            }
            case SILENT -> {
                if (++silentTicks >= DELIVERY_TICKS) {
                    checkDelivery();
                }
            }
            case QUEUED -> {}
            case PROBING -> pursue(stepNanos);
        }
        return watch != Watch.QUEUED;
    }

    /** Its turn for a routine probe has come. Returns whether it still needed one. */
    boolean takeTurn() {
        boolean wanted = !dropped && wantsTurn && isWaiting() && watch != Watch.PROBING;
        if (wanted) {
            beginProbing();
        }
        return wanted;
    }

    void resumeDelivery() {
        for (int lane = 0; lane < inboxes.length; lane++) {
            inboxes[lane].resume();
            noteAccepted(lane);
        }
    }

    void drop() {
        dropped = true;
        // A trunk that is in trouble would only delay the next link.
        if (current != null && (watch != Watch.PROBING || current.connection().isDelivered())) {
            current.connection().release();
        }
        close(current);
        close(crossed);
        current = null;
        crossed = null;
        closeSpare();
        cancelRedial();
    }

    @Override
    public boolean offer(Links.Lane lane, long epoch, In content) {
        return dropped || links.deliver(id, lane, epoch, content) || links.holdBack(this);
    }

    private void added(Links.Lane lane) {
        unacknowledgedLanes |= 1 << lane.ordinal();
        links.flushLater(this);
    }

    private int sendableLanes() {
        int sendable = 0;
        for (int lanes = unacknowledgedLanes; lanes != 0; lanes &= lanes - 1) {
            if (outboxes[Integer.numberOfTrailingZeros(lanes)].canSend()) {
                sendable |= Integer.lowestOneBit(lanes);
            }
        }
        return sendable;
    }

    private void checkDelivery() {
        if (current != null && current.proven && current.connection().isDelivered()) {
            watch = Watch.QUEUED;
            wantsTurn = true;
            ticker.awaitTurn(this);
        } else {
            beginProbing();
        }
    }

    private void heard() {
        if (watch == Watch.QUEUED) {
            ticker.watch(this);
        }
        watch = Watch.HEARD;
        wantsTurn = false;
        hasDialled = false;
        closeSpare();
    }

    private void beginProbing() {
        watch = Watch.PROBING;
        silence = new Silence();
        if (current != null) {
            current.deliveries = current.connection().deliveries();
        }
        probe();
    }

    private void probe() {
        mustProbe = true;
        links.flushLater(this);
    }

    private void pursue(long stepNanos) {
        silence.advance(stepNanos);
        if (isOnlyReached(current) || isOnlyReached(spare) || (current != null && current.takesBytes())) {
            silence.taken();
        }
        if (!membership.leased()) {
            silence.lacksLease();
        }
        replaceIfDue();
        if (!hasDialled && trunks.awaitsTurn(this)) {
            silence.awaitsDial();
        }
        if (silence.takeProbe()) {
            probe();
        }
        if (silence.takeComplaint()) {
            membership.complain(id);
        }
    }

    private void replaceIfDue() {
        if (current != null && silence.wantsNewConnection(current.connection().isOpen() && spare == null)) {
            End next = dial(true);
            if (next != null) {
                closeSpare();
                spare = next;
                silence.connectionChanged();
            }
        }
    }

    /** Null if the view lacks the peer, or the dial must wait for its turn. */
    private @Nullable End dial(boolean isSpare) {
        View.Member member = membership.view().member(id);
        if (member == null) {
            return null;
        }
        End end = new End(true);
        if (!isSpare && (failures + 1) % FAILURES_PER_TRUNK != 0) {
            end.connection = trunks.reuse(member.address(), end);
        }
        if (end.connection == null) {
            end.connection = trunks.dial(this, isSpare || failures > 0, member.address(), end);
            hasDialled |= end.connection != null;
        }
        return end.connection == null ? null : end;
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
        end.deliveries = end.connection().deliveries();
        for (int lane = 0; lane < LANES.length; lane++) {
            outboxes[lane].rewind();
            inboxes[lane].forgetReports();
            if (inboxes[lane].unreported() > 0) {
                unreportedLanes |= 1 << lane;
            }
        }
        mustProbe |= watch == Watch.PROBING;
        mustAnswer |= !end.dialled;
        links.flushLater(this);
    }

    private void read(End end, In frame) {
        end.proven = true;
        failures = 0;
        boolean isAnswer = frame.remaining() == 0;
        boolean hearsUs = unacknowledgedLanes == 0;
        while (frame.remaining() > 0 && !dropped) {
            int entry = frame.u8();
            int lane = entry & Wire.LANE_MASK;
            switch (entry - lane) {
                case Wire.DATA -> {
                    long offset = frame.varint();
                    int length = frame.count();
                    inboxes[lane].receive(offset, frame.array(), frame.skip(length), length);
                    noteAccepted(lane);
                }
                case Wire.ACK -> {
                    hearsUs |= outboxes[lane].acknowledge(frame.varint());
                    if (outboxes[lane].backlog() == 0) {
                        unacknowledgedLanes &= ~(1 << lane);
                    } else if (outboxes[lane].canSend()) {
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
        if (isAnswer || hearsUs) {
            heard();
        }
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
            if (watch == Watch.QUEUED) {
                beginProbing();
            }
            redial = loop.schedule(redialNanos(), () -> {
                redial = null;
                // The peer may not know that bytes which this host took were lost with the connection.
                if (end.proven) {
                    connect();
                }
                links.flushLater(this);
            });
            failures++;
            membership.suspect(id);
        }
    }

    /** Each link takes its own part of the wait, so that those that broke together are not dialled together. */
    private long redialNanos() {
        long longest = Math.min(FIRST_REDIAL_NANOS << Math.min(failures, Byte.SIZE), LONGEST_REDIAL_NANOS);
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(membership.self()) + (id << Short.SIZE) + failures);
        return longest - Math.floorMod(hash, longest / 2);
    }

    private void noteAccepted(int lane) {
        long unreported = inboxes[lane].unreported();
        if (unreported > 0) {
            unreportedLanes |= 1 << lane;
        }
        if (unreported >= PROMPT_ACK_BYTES) {
            answer();
        }
    }

    private void answer() {
        mustAnswer = true;
        links.flushLater(this);
    }

    private boolean isWaiting() {
        return expected > 0 || unacknowledgedLanes != 0;
    }

    private void cancelRedial() {
        if (redial != null) {
            redial.cancel();
            redial = null;
        }
    }

    private static boolean isOnlyReached(@Nullable End end) {
        return end != null && end.reached && !end.connection().isOpen();
    }

    private static void close(@Nullable End end) {
        if (end != null) {
            end.connection().close();
        }
    }

    /** This end of one connection. One that is not {@code current}, {@code crossed} or {@code spare} is closed, and so silent. */
    private final class End implements Network.Receiver {
        final boolean dialled;
        Trunk.@Nullable Channel connection;

        /** The connection's count, as of the last tick of a probing. */
        long deliveries;

        /** The peer's host has accepted it. */
        boolean reached;

        /** A frame has arrived on it. */
        boolean proven;

        End(boolean dialled) {
            this.dialled = dialled;
        }

        Trunk.Channel connection() {
            return Objects.requireNonNull(connection);
        }

        /** Whether the peer's host has all bytes, or more than at the last call. */
        boolean takesBytes() {
            long before = deliveries;
            deliveries = connection().deliveries();
            return deliveries > before || connection().isDelivered();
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
