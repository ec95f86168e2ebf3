package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.ended;
import static dev.weft.thread.deadline.DeadlineMessages.change;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.deadline.DeadlineMessages.AskVouchers;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.deadline.DeadlineMessages.Heartbeat;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Call;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ThreadSegment;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A parked thread is named in no message from one second to the next, and keeps its time limit and its voucher all the same. */
@Timeout(60)
@Tag("slow")
class AtRestTest {
    private static final ThreadId VISITOR = new ThreadId(PEER, 1);
    private static final Heartbeat EMPTY = new Heartbeat(0, false, Baggage.NONE, Baggage.NONE);

    private final LoneNode node = new LoneNode();
    private final CompletableFuture<Byte> result = new CompletableFuture<>();

    @AfterEach
    void close() {
        result.complete((byte) 0);
        node.close();
    }

    // On the head's member

    @Test
    void aCoveredHeadIsNeitherReportedNorAskedForUntilItLeaves() throws Exception {
        ThreadSegment visitor = coveredVisitor(60_000);
        for (int i = 0; i < 5; i++) {
            Heartbeat heartbeat = (Heartbeat) node.next(Heartbeat.class);
            assertThat(heartbeat.heads()).isEmpty();
            assertThat(heartbeat.rests()).isEmpty();
            assertThat(((AskVouchers) node.next(AskVouchers.class)).threads()).isEmpty();
        }
        assertThat(visitor.hasVoucherLapsed()).isFalse();

        result.complete((byte) 0);
        node.next(Return.class);
        assertThat(((Heartbeat) node.next(Heartbeat.class)).rests()).containsExactly(change(VISITOR.number(), false));
    }

    @Test
    void aHeadIsHeldWhenItsBlanketRunsOut() throws Exception {
        ThreadSegment visitor = coveredVisitor(1_000);
        node.awaitTicks(20);
        assertThat(visitor.hasVoucherLapsed()).isTrue();
    }

    @Test
    void aWokenHeadGetsNothingOfTheBlanketThatComesWithThatNews() throws Exception {
        ThreadSegment visitor = coveredVisitor(1_000);
        cover(60_000, false);
        node.awaitTicks(20);
        assertThat(visitor.hasVoucherLapsed()).isTrue();
    }

    /** Its own voucher runs for 2 s. */
    private ThreadSegment coveredVisitor(long blanketMillis) throws Exception {
        CompletableFuture<ThreadSegment> inside = new CompletableFuture<>();
        node.method = frame -> {
            inside.complete(frame.segment);
            return result.join();
        };
        node.hearCallWithoutVoucher(VISITOR);
        long askedNanos = ((AskVouchers) node.next(AskVouchers.class)).askedNanos();
        node.hear(new Vouched(askedNanos, new long[] {VISITOR.number(), 2_000, 0}));
        assertThat(((Heartbeat) node.next(Heartbeat.class)).rests()).containsExactly(change(VISITOR.number(), true));
        cover(blanketMillis, true);
        node.skipSent();
        return inside.get();
    }

    private void cover(long millis, boolean atRest) {
        long[] changes = {change(VISITOR.number(), atRest)};
        node.underLock(wiring -> node.hear(new Covered(wiring.local.loop.nanoTime(), millis, 0, changes)));
    }

    // On the origin

    @Test
    void aReportStandsUntilItIsRetractedAndAnErrorWaitsForTheLastBlanket() throws Exception {
        node.handOver();
        Outcome parked = callAtRest();
        Outcome retracted = callAtRest();
        node.hear(new Heartbeat(
                0, false, Baggage.NONE, new long[] {change(retracted.thread().number(), false)}));
        for (int i = 0; i < 10; i++) {
            node.awaitTicks(5);
            node.hear(EMPTY);
        }
        assertThat(retracted.thrown()).hasMessageContaining("held up");
        assertThat(parked.isDone()).isFalse();

        node.skipSent();
        long blanketEnds = System.nanoTime() + askForBlanket().millis() * Limits.MILLI;
        node.kill(parked.thread());
        assertThat(askForBlanket().changes())
                .containsExactly(change(parked.thread().number(), false));
        ended(parked);
        assertThat(System.nanoTime() - blanketEnds).isPositive();
    }

    @Test
    void aCallAtRestFailsInTimeWhenItsMemberFallsSilent() throws Exception {
        node.handOver();
        Outcome parked = callAtRest();
        node.awaitTicks(50);
        assertThat(parked.thrown()).hasMessageContaining("held up");
    }

    /** The blanket that it would come under runs for seconds longer than it may be kept waiting. */
    @Test
    void aReportThatALinkHasHeldBackPutsNoCallToRest() throws Exception {
        node.handOver();
        long thread = node.call().thread().number();
        node.awaitTicks(32);
        node.hear(new Heartbeat(
                LoneNode.THREE_SECONDS_AGO, false, new long[] {thread, 0}, new long[] {change(thread, true)}));
        node.hear(new AskVouchers(0, Baggage.NONE));
        node.awaitTicks(2);
        assertThat(node.hasSent(Covered.class)).isFalse();
    }

    private Outcome callAtRest() throws InterruptedException {
        Outcome call = node.call();
        node.next(Call.class);
        long thread = call.thread().number();
        node.hear(new Heartbeat(0, false, new long[] {thread, 0}, new long[] {change(thread, true)}));
        return call;
    }

    private Covered askForBlanket() throws InterruptedException {
        node.hear(new AskVouchers(0, Baggage.NONE));
        return (Covered) node.next(Covered.class);
    }
}
