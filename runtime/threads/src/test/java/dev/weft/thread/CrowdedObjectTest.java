package dev.weft.thread;

import static dev.weft.thread.LoneNode.COUNTER;
import static dev.weft.thread.LoneNode.ended;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.LoneNode.Counter;
import dev.weft.thread.state.Outcome;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.Snapshots;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each save and each hand-over of the monitor looks at an object's unsettled frames, so a crowd must not be among them. */
@Timeout(60)
class CrowdedObjectTest {
    private static final int CROWD = 500;

    @Test
    void callsThatWaitInTheirOwnCodeAreLookedAtOnlyIfTheyHaveChangedSomething() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> go = new CompletableFuture<>();
            CountDownLatch inside = new CountDownLatch(CROWD);
            AtomicInteger arrivals = new AtomicInteger();
            node.method = frame -> {
                if (arrivals.getAndIncrement() == 0) {
                    frame.written |= 1;
                    ((Counter) frame.body()).value = 7;
                }
                inside.countDown();
                go.join();
                return ((Counter) frame.body()).value;
            };
            List<Outcome> calls = Stream.generate(node::call).limit(CROWD).toList();
            inside.await();

            awaitCount(node, resident -> resident.frames.unsettled().size(), 1);
            node.underLock(
                    wiring -> assertThat(resident(wiring).frames.unsettled().getFirst().written)
                            .isEqualTo(1));

            go.complete(true);
            for (Outcome call : calls) {
                assertThat(ended(call).value()).isEqualTo((byte) 7);
            }
            assertThat(node.written()).isEqualTo((byte) 7);
        }
    }

    @Test
    void aCrowdThatHasChangedSomethingIsNotLookedAtOnceThatIsSaved() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> go = new CompletableFuture<>();
            CountDownLatch inside = new CountDownLatch(CROWD);
            node.method = frame -> {
                frame.written |= 1;
                ((Counter) frame.body()).value = inside.getCount() == 0 ? (byte) 8 : (byte) 7;
                if (inside.getCount() > 0) {
                    inside.countDown();
                    go.join();
                }
                return 0;
            };
            List<Outcome> calls = Stream.generate(node::call).limit(CROWD).toList();
            inside.await();
            awaitCount(node, resident -> resident.frames.unsettled().size(), CROWD);

            assertThat(ended(node.call()).thrown()).isNull();
            node.underLock(
                    wiring -> assertThat(resident(wiring).frames.unsettled()).hasSizeLessThan(CROWD / 2));

            go.complete(true);
            for (Outcome call : calls) {
                assertThat(ended(call).thrown()).isNull();
            }
            assertThat(node.written()).isEqualTo((byte) 8);
        }
    }

    @Test
    void callsThatArriveWhileTheObjectIsFrozenAreNotLookedAtAndDoNotRun() throws Exception {
        try (LoneNode node = new LoneNode()) {
            CompletableFuture<Boolean> go = new CompletableFuture<>();
            AtomicInteger ran = new AtomicInteger();
            node.method = _ -> {
                ran.incrementAndGet();
                go.join();
                return 0;
            };
            Outcome first = node.call();
            while (ran.get() == 0) {
                node.awaitTicks(1);
            }
            // A saver is never suspended, so the first thread must have left its carrier before it is made one.
            awaitCount(node, resident -> resident.frames.unsettled().size(), 0);
            node.underLock(wiring -> Snapshots.claim(wiring.segments.get(first.thread()), resident(wiring)));

            List<Outcome> calls = Stream.generate(node::call).limit(CROWD).toList();
            awaitCount(node, resident -> resident.frames.all().size(), 1 + CROWD);
            awaitCount(node, resident -> resident.frames.unsettled().size(), 0);
            assertThat(ran).hasValue(1);

            node.underLock(wiring -> Snapshots.finish(resident(wiring)));
            go.complete(true);
            for (Outcome call : calls) {
                assertThat(ended(call).thrown()).isNull();
            }
        }
    }

    private static ResidentObject resident(Wiring wiring) {
        return Objects.requireNonNull(wiring.residents.get(COUNTER));
    }

    /** The last threads may still be on their way off their carriers. */
    private static void awaitCount(LoneNode node, ToIntFunction<ResidentObject> count, int expected) {
        AtomicInteger found = new AtomicInteger(-1);
        for (int ticks = 0; ticks < 200 && found.get() != expected; ticks++) {
            node.awaitTicks(1);
            node.underLock(wiring -> found.set(count.applyAsInt(resident(wiring))));
        }
        assertThat(found).hasValue(expected);
    }
}
