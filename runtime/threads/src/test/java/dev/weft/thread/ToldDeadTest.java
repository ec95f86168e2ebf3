package dev.weft.thread;

import static dev.weft.thread.LoneNode.PEER;
import static dev.weft.thread.LoneNode.SELF;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.ThreadFailedError;
import dev.weft.model.ThreadId;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Message.Call;
import dev.weft.thread.message.Message.GivenUp;
import dev.weft.thread.message.Message.Relay;
import dev.weft.thread.message.Message.Relayed;
import dev.weft.thread.message.Message.Return;
import dev.weft.thread.message.Reply;
import dev.weft.thread.state.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Once anybody may have been told that a thread has failed, it neither writes nor succeeds (history/05, history/12). */
@Timeout(60)
class ToldDeadTest {
    @Test
    void theNewsOfAGivenUpCallGoesAheadOfTheNextCallUntilItIsFenced() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.handOver();
            Outcome failed = node.call();
            node.next(Call.class);
            node.kill(failed.thread());
            ended(failed);

            node.call();
            GivenUp news = (GivenUp) node.next(GivenUp.class, Call.class);
            assertThat(news.origin()).isEqualTo(SELF);
            assertThat(news.entries()).containsExactly(0, failed.thread().number());

            node.hear(new Message.Stopped(failed.thread(), false));
            node.awaitTicks(3);
            node.underLock(wiring ->
                    assertThat(wiring.local.givenUp.has(failed.thread())).isFalse());
        }
    }

    @Test
    void aThirdOriginsNewsTurnsItsThreadAwayAndIsPassedOn() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ThreadId givenUp = new ThreadId(3, 7);
            node.hear(new GivenUp(3, 0, new long[] {0, 7}));
            node.hearCall(givenUp, 0);
            node.underLock(wiring -> assertThat(wiring.segments.get(givenUp)).isNull());

            ThreadId living = new ThreadId(PEER, 1);
            node.hearCall(living, 0);
            assertThat(((GivenUp) node.next(GivenUp.class, Return.class)).entries())
                    .containsExactly(0, 7);
            assertThat(((Return) node.next(Return.class)).thread()).isEqualTo(living);

            node.hear(new GivenUp(3, 1, new long[0]));
            node.hear(new GivenUp(3, 0, new long[] {0, 7}));
            node.underLock(wiring -> assertThat(wiring.local.givenUp.has(givenUp))
                    .as("late news of a fenced thread")
                    .isFalse());
        }
    }

    @Test
    void aRelaySendsTheNewsToANodeThatItHasNothingElseToSayTo() throws Exception {
        try (LoneNode node = new LoneNode(1)) {
            node.hear(new GivenUp(3, 0, new long[] {0, 7}));
            node.hear(new Relay(1));
            assertThat(((GivenUp) node.next(GivenUp.class, Relayed.class)).entries())
                    .containsExactly(0, 7);
            assertThat(node.next(Relayed.class)).isEqualTo(new Relayed(1));
        }
    }

    /** lone-origin */
    @Test
    void anOrdinaryThreadGetsItsErrorOnlyOnceARelayHasPassedTheNewsOn() throws Exception {
        try (LoneNode node = new LoneNode(1)) {
            node.handOver();
            FutureTask<byte[]> call = new FutureTask<>(() -> node.threads.call(LoneNode.COUNTER, Reply.EMPTY));
            Thread.ofPlatform().start(call);
            node.kill(((Call) node.next(Call.class)).thread());
            node.awaitTicks(6);
            assertThat(call.isDone()).isFalse();

            node.hear(new Relayed(((Relay) node.next(Relay.class)).end()));
            assertThatThrownBy(call::get).hasCauseInstanceOf(ThreadFailedError.class);
        }
    }

    /** lone-origin */
    @Test
    void withNoRelayAJoinerGetsTheErrorOnlyOnceTheViewHasIt() throws Exception {
        try (LoneNode node = new LoneNode(1)) {
            node.handOver();
            Outcome failed = node.call();
            node.next(Call.class);
            node.kill(failed.thread());
            assertThat(node.condemnRequests.take())
                    .isEqualTo(List.of(failed.thread().number()));
            node.awaitTicks(4);
            assertThat(failed.isDone()).isFalse();

            node.condemn(failed.thread());
            assertThat(ended(failed).thrown()).isInstanceOf(ThreadFailedError.class);
        }
    }

    @Test
    void aCondemnedThreadsCallIsTurnedAway() throws Exception {
        try (LoneNode node = new LoneNode()) {
            ThreadId condemned = new ThreadId(PEER, 1);
            node.condemn(condemned);
            node.hearCall(condemned, 0);
            ThreadId living = new ThreadId(PEER, 2);
            node.hearCall(living, 0);
            assertThat(((Return) node.next(Return.class)).thread()).isEqualTo(living);
        }
    }

    @Test
    void theNewsKillsAHeadThatIsHereAlready() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> inside = new CompletableFuture<>();
            CompletableFuture<Byte> result = new CompletableFuture<>();
            CompletableFuture<Boolean> dead = new CompletableFuture<>();
            node.method = frame -> {
                inside.complete(true);
                Byte value = result.join();
                dead.complete(frame.isDead());
                return value;
            };
            node.hearCall(new ThreadId(PEER, 1), 0);
            inside.join();
            node.hear(new GivenUp(PEER, 0, new long[] {0, 1}));
            result.complete((byte) 0);
            assertThat(dead.join()).isTrue();
        }
    }

    /** core4/08 */
    @Test
    void anOrdinaryThreadWhoseHandleIsOutHearsOfItsDeathBetweenCalls() {
        try (LoneNode node = new LoneNode()) {
            node.kill(node.threads.current());
            node.threads.call(LoneNode.COUNTER, Reply.EMPTY); // nobody could know of that one

            ThreadId named = node.threads.current();
            node.threads.segment().markNamed();
            node.kill(named);
            assertThatThrownBy(() -> node.threads.call(LoneNode.COUNTER, Reply.EMPTY))
                    .isInstanceOf(ThreadFailedError.class);
            node.threads.call(LoneNode.COUNTER, Reply.EMPTY);
            assertThat(node.threads.current()).isNotEqualTo(named);
        }
    }

    @Test
    void aThreadDoesNotSucceedWithoutALease() throws Exception {
        try (LoneNode node = new LoneNode()) {
            node.leased = false;
            Outcome regained = node.threads.start(null, () -> 1, _ -> Reply.EMPTY);
            node.awaitTicks(3);
            assertThat(regained.isDone()).isFalse();
            node.leased = true;
            assertThat(ended(regained).value()).isEqualTo(1);

            node.leased = false;
            Outcome evicted = node.threads.start(null, () -> 1, _ -> Reply.EMPTY);
            node.awaitTicks(3);
            node.underLock(wiring -> wiring.expel("evicted by the test"));
            assertThat(ended(evicted).thrown()).isInstanceOf(ThreadFailedError.class);
        }
    }
}
