package dev.weft.objects.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.thread.jvm.WriteBarrier;
import dev.weft.values.identity.ObjectHeaders;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** Races a store and its unfenced look at the header against a claim. Either the look finds the hash, or the claimer finds the store. */
class ClaimRaceTest {
    private static final int ROUNDS = 50_000;

    /** On busy cores the writer may miss every round, so one in this many waits for it. */
    private static final int AWAITED = 1_000;

    /** Stores into this miss the cache, and keep the one behind them in the processor's buffer. */
    private final long[] cold = new long[1 << 22];

    private volatile Box current = new Box();
    private volatile Box written = current;
    private volatile boolean done;

    private static final class Box {
        long value;

        /** The last value after which the writer saw no hash. */
        long unnoticed;

        long saved;
    }

    @Test
    void aStoreThatSawNoHashIsSeenByTheClaimer() {
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            while (!done) {
                Box box = current;
                write(box);
                written = box;
            }
        });
        Claims claims = new Claims();
        Box[] boxes = new Box[ROUNDS];
        for (int i = 0; i < ROUNDS; i++) {
            Box box = new Box();
            boxes[i] = box;
            current = box;
            while (i % AWAITED == 0 && written != box && !writer.isDone()) {
                Thread.yield();
            }
            for (int spins = ThreadLocalRandom.current().nextInt(200); spins > 0; spins--) {
                Thread.onSpinWait();
            }
            claims.add(box, null, 0, 0);
            claims.publish();
            box.saved = box.value;
        }
        done = true;
        writer.join();
        assertThat(Arrays.stream(boxes).filter(box -> box.unnoticed > box.saved).count())
                .isZero();
        assertThat(boxes).anyMatch(box -> box.unnoticed > 0);
    }

    private void write(Box box) {
        long next = box.value + 1;
        for (int i = 0; i < 40; i++) {
            cold[ThreadLocalRandom.current().nextInt(cold.length)] = next;
        }
        box.value = next;
        var _ = WriteBarrier.thresholdNow;
        if (ObjectHeaders.HASH_AND_LOCK.applyAsLong(box) == 0) {
            box.unnoticed = next;
        }
    }
}
