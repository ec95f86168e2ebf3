package dev.weft.sim.fault;

import dev.weft.sim.world.Timeline;
import java.util.List;
import java.util.function.Supplier;

/** Pauses a process again and again. */
final class Blips {
    private static final List<Long> LONGEST_PAUSE_MILLIS = List.of(600L, 1_500L, 2_400L, 3_000L);
    private static final List<Long> LONGEST_RUN_MILLIS = List.of(1L, 20L, 400L);

    private final Timeline timeline;
    private final Supplier<Runnable> pause;
    private Runnable resume = () -> {};
    private boolean over;

    /** {@code pause} gives what resumes the process. */
    Blips(Timeline timeline, Supplier<Runnable> pause) {
        this.timeline = timeline;
        this.pause = pause;
    }

    /** Returns what ends them. */
    Runnable start() {
        freeze();
        return () -> {
            over = true;
            thaw();
        };
    }

    private void freeze() {
        if (!over) {
            resume = pause.get();
            long longest = timeline.any(LONGEST_PAUSE_MILLIS) * Timeline.MILLI;
            timeline.after(timeline.between(longest / 2, longest), this::thaw);
        }
    }

    private void thaw() {
        timeline.trace(() -> "the blip ends");
        resume.run();
        resume = () -> {};
        if (!over) {
            timeline.after(timeline.between(0, timeline.any(LONGEST_RUN_MILLIS) * Timeline.MILLI), this::freeze);
        }
    }
}
