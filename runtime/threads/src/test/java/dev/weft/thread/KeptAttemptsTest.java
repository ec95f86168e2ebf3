package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.MethodName;
import dev.weft.model.ThreadId;
import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.api.BriefCall;
import dev.weft.thread.call.BriefVisit;
import dev.weft.thread.message.Reply;
import dev.weft.thread.message.Return;
import dev.weft.thread.records.RecordSet;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Attempt.Ending;
import dev.weft.thread.state.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What may happen to an object between the beginning of an attempt and its end. The test takes those steps itself, so time plays no part. */
@Timeout(60)
class KeptAttemptsTest {
    private static final byte BY_THE_ATTEMPT = 7;
    private static final byte BY_A_THREAD = 8;

    private final LoneNode node = new LoneNode();

    @BeforeEach
    void makeTheCounter() throws Exception {
        ended(node.call());
        node.isSynchronized = true;
    }

    @AfterEach
    void close() {
        node.close();
    }

    private <T> T underLock(Function<Wiring, T> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        node.underLock(wiring -> result.complete(step.apply(wiring)));
        return result.join();
    }

    private BriefVisit runSetting(byte value, Function<Wiring, RecordSet> records) {
        BriefCall call = new BriefCall(new MethodName("Counter", "set")) {
            @Override
            public void run(Attempt attempt) {
                Counter counter = new Counter();
                counter.value = value;
                attempt.frame.bind(counter);
                attempt.enter();
                attempt.released(() -> new byte[] {value});
                attempt.returned(Reply.EMPTY);
                attempt.exit();
            }
        };
        BriefVisit visit = underLock(wiring -> requireNonNull(
                wiring.briefVisits.maybeOpen(call, COUNTER, 0, Reply.EMPTY, records.apply(wiring), null)));
        visit.run();
        return visit;
    }

    private BriefVisit runWriting() {
        return runSetting(BY_THE_ATTEMPT, _ -> RecordSet.NONE);
    }

    private Ending endingOf(BriefVisit visit) {
        return underLock(_ -> visit.close());
    }

    @Test
    void aReaderWithoutTheMonitorDoesNoHarm() throws Exception {
        node.isSynchronized = false;
        BriefVisit visit = runWriting();
        ended(node.call());

        assertThat(endingOf(visit)).isEqualTo(Ending.RETURNED);
        assertThat(node.written()).isEqualTo(BY_THE_ATTEMPT);
    }

    /** A bid that has found the auction open must not count after another holder has found it closed, and named the winner. */
    @Test
    void aHoldThatHasChangedNothingLosesIt() throws Exception {
        BriefVisit visit = runWriting();
        ended(node.call());

        assertThat(endingOf(visit)).isEqualTo(Ending.NEEDS_THREAD);
        assertThat(node.written()).isZero();
    }

    @Test
    void anotherAttemptsHoldLosesItOnlyIfItWrites() {
        BriefVisit writer = runWriting();
        BriefVisit reader = runSetting((byte) 0, _ -> RecordSet.NONE);
        BriefVisit overtaker = runSetting((byte) 0, _ -> RecordSet.NONE);

        assertThat(endingOf(overtaker)).isEqualTo(Ending.RETURNED);
        assertThat(endingOf(reader)).isEqualTo(Ending.RETURNED);
        assertThat(endingOf(writer)).isEqualTo(Ending.NEEDS_THREAD);
        assertThat(node.written()).isZero();
    }

    @Test
    void aWriteLosesIt() throws Exception {
        BriefVisit visit = runWriting();
        node.method = frame -> {
            frame.written |= 1;
            ((Counter) frame.body()).value = BY_A_THREAD;
            return BY_A_THREAD;
        };
        ended(node.call());

        assertThat(endingOf(visit)).isEqualTo(Ending.NEEDS_THREAD);
        assertThat(node.written()).isEqualTo(BY_A_THREAD);
    }

    @Test
    void aHolderThatHasWrittenNothingYetLosesIt() throws Exception {
        CompletableFuture<Boolean> holds = new CompletableFuture<>();
        CompletableFuture<Boolean> mayLeave = new CompletableFuture<>();
        node.isSynchronized = false;
        node.method = _ -> {
            node.threads.enter(COUNTER);
            holds.complete(true);
            mayLeave.join();
            node.threads.exit(COUNTER);
            return 0;
        };
        BriefVisit visit = runWriting();
        while (!visit.keepsBody()) { // any user at all loses one on a cold object, so this heats it
            var _ = endingOf(runSetting(BY_A_THREAD, _ -> RecordSet.NONE));
            var _ = endingOf(runSetting((byte) 0, _ -> RecordSet.NONE));
            visit = runWriting();
        }
        Outcome holder = node.call();
        holds.join();
        try {
            assertThat(endingOf(visit)).isEqualTo(Ending.NEEDS_THREAD);
        } finally {
            mayLeave.complete(true);
        }
        ended(holder);
        assertThat(node.written()).isZero();
    }

    @Test
    void aHoldThatChangesNothingLeavesItsRecordsToTheNextCaller() throws Exception {
        BriefVisit visit = runSetting((byte) 0, wiring -> wiring.sets.arrive(LoneNode.foreignRecord(1)));
        assertThat(endingOf(visit)).isEqualTo(Ending.RETURNED);
        assertThat(visit.hasWritten()).isFalse();

        node.hearCall(new ThreadId(LoneNode.PEER, 1), 0);
        assertThat(LoneNode.stamps(((Return) node.next(Return.class)).baggage().records()))
                .containsExactly(LoneNode.FOREIGN);
    }
}
