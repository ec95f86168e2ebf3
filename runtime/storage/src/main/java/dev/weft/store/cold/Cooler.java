package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.table.ColdPart;
import dev.weft.store.table.Hand;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the values that leave memory. Each use gives an entry heat, each {@link Round} takes a degree, and one with none left goes.
 * So what is used often outlasts any amount that is written once.
 *
 * <p>It does nothing while half of the budget is free. Above that it makes a round now and then, and above {@link #URGENT_PERCENT} one after another.
 */
final class Cooler {
    private static final int GENTLE_PERCENT = 50;
    private static final int URGENT_PERCENT = 65;

    /** From here on, writers wait for it. */
    private static final int BEHIND_PERCENT = 80;

    /** It is below the point from which writes are refused, so that no read brings that about. */
    private static final int NO_WARMING_PERCENT = 85;

    private static final long GENTLE_ROUND_NANOS = 30_000_000_000L;

    /** So a value that is used a few times a second stays, however few others there are. */
    private static final long LEAST_ROUND_NANOS = 50_000_000;

    /** It rests this long if it can do nothing. Writers wait no longer for one batch. */
    private static final long REST_NANOS = 1_000_000_000;

    /** More than the hottest entry outlasts. */
    private static final int FUTILE_ROUNDS = 9;

    /** This part of the budget is left to warm values, however full the rest is. */
    private static final int WARM_ONE_IN = 16;

    /** A stub would take as much as a shorter value does. */
    private static final int LEAST_VALUE_BYTES = 24;

    private static final int VISITS_IN_A_HOLD = 8192;

    private static final byte[] RUNTIME = "weft.".getBytes(StandardCharsets.UTF_8);

    private final Loop loop;
    private final Shelves shelves;
    private final ColdFiles files;
    private final MemoryBudget budget;
    private final ColdSizes sizes;
    private final Runnable progressed;

    private long mostWarmBytes = Long.MAX_VALUE;
    private @Nullable Round round;
    private long roundBeganNanos;
    private Batch batch = new Batch();

    /** A step, or the outcome of a batch, is to come. */
    private boolean isAtWork;

    private boolean isLookDue;
    private long gentleFromNanos;
    private long progressNanos;
    private int futileRounds;

    /** It has found nothing to write, or could not write it, and has had no success since. */
    private boolean isSpent;

    /** @param progressed runs when it has made room, or has found that it cannot */
    Cooler(Loop loop, Shelves shelves, ColdFiles files, MemoryBudget budget, ColdSizes sizes, Runnable progressed) {
        this.loop = loop;
        this.shelves = shelves;
        this.files = files;
        this.budget = budget;
        this.sizes = sizes;
        this.progressed = progressed;
        this.gentleFromNanos = loop.nanoTime();
    }

    void keepWarmAtMost(long bytes) {
        mostWarmBytes = bytes;
    }

    /** Whether a cold value may come back to memory. */
    boolean hasRoomToWarm() {
        return !isAbove(NO_WARMING_PERCENT);
    }

    /** Whether memory fills faster than it makes room, though it can. */
    boolean isBehind() {
        return isAtWork && !isSpent && loop.nanoTime() - progressNanos < REST_NANOS && isAbove(BEHIND_PERCENT);
    }

    /** Memory may have filled. */
    void look() {
        if (isAtWork || (mostWarmBytes == Long.MAX_VALUE && !isAbove(GENTLE_PERCENT))) {
            return;
        }
        if (!dueKinds().isEmpty()) {
            isAtWork = true;
            progressNanos = loop.nanoTime();
            loop.schedule(0, this::step);
        } else if (!isLookDue && isAbove(GENTLE_PERCENT)) {
            isLookDue = true;
            loop.schedule(GENTLE_ROUND_NANOS, () -> {
                isLookDue = false;
                look();
            });
        }
    }

    /** Those that lie in a memory that is too full. A stub lies outside the heap, and so needs room there. */
    private List<Hand.Kind> dueKinds() {
        long warm = files.isAtLimit() ? 0 : shelves.warmBytes();
        if (warm > mostWarmBytes) {
            return List.of(Hand.Kind.CELL, Hand.Kind.LARGE);
        }
        List<Hand.Kind> kinds = new ArrayList<>();
        if (warm > budget.leastSize() / WARM_ONE_IN) {
            MemoryBudget.Amount room =
                    roomBelow(loop.nanoTime() - gentleFromNanos >= 0 ? GENTLE_PERCENT : URGENT_PERCENT);
            if (room.offHeap() < 0) {
                kinds.add(Hand.Kind.CELL);
            }
            if (room.heap() < 0 && roomBelow(MemoryBudget.CELLS_PERCENT).offHeap() > 0) {
                kinds.add(Hand.Kind.LARGE);
            }
        }
        return kinds;
    }

    private MemoryBudget.Amount roomBelow(int percent) {
        return budget.roomBelow(percent).minus(shelves.stagedMemory());
    }

    private boolean isAbove(int percent) {
        MemoryBudget.Amount room = roomBelow(percent);
        return room.heap() < 0 || room.offHeap() < 0;
    }

    private void step() {
        List<Hand.Kind> kinds = dueKinds();
        if (kinds.isEmpty()) {
            isSpent = false;
            futileRounds = 0;
            write(this::stop);
            return;
        }
        if (round == null) {
            round = new Round(shelves);
            roundBeganNanos = loop.nanoTime();
            futileRounds++;
        }
        if (!visitSome(round, kinds)) {
            round = null;
            gentleFromNanos = loop.nanoTime() + GENTLE_ROUND_NANOS;
            write(this::roundEnded);
        } else if (batch.isFull(batchBytes())) {
            write(this::goOn);
        } else {
            goOn();
        }
    }

    private long batchBytes() {
        return Math.min(sizes.batch(), budget.leastSize() / 32);
    }

    /** False at the end of the round. */
    private boolean visitSome(Round going, List<Hand.Kind> kinds) {
        int leastBytes = mostWarmBytes == Long.MAX_VALUE ? LEAST_VALUE_BYTES : 1;
        long limit = Math.min(batchBytes(), batch.bytes() + sizes.step());
        for (int visits = 0; visits == 0 || (visits < VISITS_IN_A_HOLD && !batch.isFull(limit)); visits++) {
            if (!going.next(kinds)) {
                return false;
            }
            Hand hand = going.hand();
            if (!hand.age() && hand.fitsAStub(leastBytes)) {
                Ref key = hand.key();
                if (!isRuntimes(key)) {
                    ColdPart.Taken taken = hand.take(key);
                    batch.add(going.shelf(), taken.entry(), taken.value());
                }
            }
        }
        return true;
    }

    /** The runtime reads its own keys in steps that cannot wait. No Java class can have such a name. */
    private static boolean isRuntimes(Ref key) {
        return key.startsWith(RUNTIME) && key.type().indexOf('-') >= 0;
    }

    private void write(Runnable then) {
        Batch full = batch;
        if (full.bytes() == 0) {
            then.run();
            return;
        }
        batch = new Batch();
        files.append(full, worked -> {
            if (worked) {
                isSpent = false;
                futileRounds = 0;
                progressNanos = loop.nanoTime();
                then.run();
                progressed.run();
            } else {
                rest();
            }
        });
    }

    private void goOn() {
        loop.schedule(0, this::step);
    }

    private void roundEnded() {
        if (futileRounds >= FUTILE_ROUNDS) {
            rest();
        } else {
            loop.schedule(Math.max(0, roundBeganNanos + LEAST_ROUND_NANOS - loop.nanoTime()), this::step);
        }
    }

    private void rest() {
        isSpent = true;
        futileRounds = 0;
        loop.schedule(REST_NANOS, this::stop);
        progressed.run();
    }

    private void stop() {
        isAtWork = false;
        look();
    }
}
