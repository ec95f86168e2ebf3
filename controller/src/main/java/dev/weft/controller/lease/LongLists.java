package dev.weft.controller.lease;

import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.Command;
import dev.weft.membership.protocol.Encodings;
import java.util.List;

/**
 * Paces long lists of stuck threads, since every member reads all the lists again at each change. Only a barrier's end needs a list to be
 * in the view. Otherwise one that is late only keeps some locks for longer.
 */
final class LongLists {
    private static final int LEAST_MEMBERS = 32;
    private static final int LEAST_THREADS = 64;
    private static final long BYTES_PER_TICK = 2_000 * Ticks.toMillis(1);
    private static final int LONGEST_WAIT_TICKS = Ticks.ofMillis(5_000);

    private final Watch watch;
    private long waitUntil;

    LongLists(Watch watch) {
        this.watch = watch;
    }

    /** The barrier's verdicts, without those that must wait. */
    List<Command> due(List<Command> verdicts, int members) {
        if (watch.now() >= waitUntil
                || members < LEAST_MEMBERS
                || verdicts.stream().anyMatch(Command.StabilizeUpTo.class::isInstance)) {
            return verdicts;
        }
        return verdicts.stream().filter(verdict -> !isLong(verdict)).toList();
    }

    void proposed(List<Command> batch, int members) {
        long bytes = batch.stream()
                .filter(LongLists::isLong)
                .mapToLong(list -> Encodings.bytes(list).length)
                .sum();
        waitUntil = Math.max(waitUntil, watch.now() + Math.min(bytes * members / BYTES_PER_TICK, LONGEST_WAIT_TICKS));
    }

    private static boolean isLong(Command command) {
        return command instanceof Command.SetStuck list && list.report().stuck().size() >= LEAST_THREADS;
    }
}
