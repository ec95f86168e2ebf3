package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.ThreadId;
import dev.weft.thread.deadline.DeadlineMessages;
import dev.weft.thread.deadline.DeadlineMessages.Covered;
import dev.weft.thread.deadline.DeadlineMessages.Vouched;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.state.ThreadSegment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that a node has no cores for cost it nothing while they wait, and still never run when they must not. */
@Timeout(60)
class LobbyTest {
    private static final int CROWD = 2_000;

    /** More than the scheduler's queue and the lines of recent calls take. */
    private static final int BEGUN = 400;

    private final LoneNode node = new LoneNode();
    private final List<Long> ran = new CopyOnWriteArrayList<>();

    @BeforeEach
    void count() {
        node.hasMembers(2);
        node.method = frame -> {
            ran.add(frame.segment.id.number());
            return (byte) 0;
        };
    }

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void onlyAFewAreLetInAtATimeAndEachRunsOnce() {
        node.underLock(wiring -> {
            hearCrowd(thread -> node.hearCall(thread, 0));
            assertThat(wiring.segments.values())
                    .filteredOn(ThreadSegment::isDormant)
                    .hasSizeGreaterThan(CROWD - BEGUN);
        });
        awaitNone(_ -> true);
        assertThat(ran).hasSize(CROWD).doesNotHaveDuplicates();
    }

    @Test
    void thoseWithNoVoucherStayComeToRestAndGoOnUnderABlanket() {
        hearCrowdLongAgo();
        awaitNone(segment -> segment.isInLobby() && !segment.isReported());
        assertThat(count(ThreadSegment::isDormant)).isGreaterThan(CROWD - BEGUN);

        long[] atRest = LongStream.rangeClosed(1, CROWD)
                .map(number -> DeadlineMessages.change(number, true))
                .toArray();
        node.underLock(wiring -> {
            node.hear(new Covered(System.nanoTime(), 60_000, 0, atRest));
            assertThat(wiring.segments.active.copy()).hasSizeLessThan(BEGUN);
            assertThat(ran).isEmpty();
        });
        awaitNone(ThreadSegment::isInLobby);
        vouchForAll();
        awaitNone(_ -> true);
        assertThat(ran).hasSize(CROWD);
    }

    @Test
    void noneIsLetInToRunOnceItsOriginIsEvicted() {
        node.underLock(_ -> {
            hearCrowd(thread -> node.hearCall(thread, 0));
            node.evictPeer();
        });
        node.endBarrier();
        awaitNone(_ -> true);
        // Those that had been let in may run until the search has reached them, as if the view were late.
        assertThat(ran).allMatch(number -> number < BEGUN);
    }

    @Test
    void anInterruptTakesACallOutButItStillNeedsItsVoucher() {
        hearCrowdLongAgo();
        long number = CROWD / 2;
        ThreadId middle = new ThreadId(PEER, number);
        node.underLock(wiring -> {
            ThreadSegment segment = Objects.requireNonNull(wiring.segments.get(middle));
            assertThat(segment.isInLobby()).isTrue();
            segment.interruptJavaThread();
            assertThat(segment.thread()).isNotNull();
        });
        node.awaitTicks(2);
        assertThat(ran).isEmpty();
        node.hear(new Vouched(System.nanoTime(), new long[] {number, 60_000, 0}));
        awaitNone(segment -> segment.id.equals(middle));
        assertThat(ran).containsExactly(number);
    }

    @Test
    void aFullMemoryTurnsCallsAwayUnrun() {
        node.fillMemory();
        node.underLock(_ -> hearCrowd(thread -> node.hearCall(thread, 0)));
        awaitNone(_ -> true);
        List<Return> refused = node.sent(Return.class).stream()
                .filter(answer -> answer.reply().kind() == Reply.Kind.REFUSED)
                .toList();
        assertThat(refused).hasSizeGreaterThan(CROWD - BEGUN).hasSize(CROWD - ran.size());
    }

    private static void hearCrowd(Consumer<ThreadId> hear) {
        LongStream.rangeClosed(1, CROWD).forEach(number -> hear.accept(new ThreadId(PEER, number)));
    }

    /** None has a voucher, and all have waited for long when the loop next runs. */
    private void hearCrowdLongAgo() {
        node.underLock(_ -> {
            hearCrowd(node::hearCallWithoutVoucher);
            long until = System.nanoTime() + Duration.ofMillis(150).toNanos();
            while (System.nanoTime() - until < 0) {
                LockSupport.parkNanos(until - System.nanoTime());
            }
        });
    }

    private void vouchForAll() {
        long[] triples = LongStream.rangeClosed(1, CROWD)
                .flatMap(number -> LongStream.of(number, 60_000, 0))
                .toArray();
        node.hear(new Vouched(System.nanoTime(), triples));
    }

    private long count(Predicate<ThreadSegment> test) {
        long[] count = {0};
        node.underLock(wiring ->
                count[0] = wiring.segments.values().stream().filter(test).count());
        return count[0];
    }

    private void awaitNone(Predicate<ThreadSegment> test) {
        while (count(test) > 0) {
            node.awaitTicks(1);
        }
    }
}
