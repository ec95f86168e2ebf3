package dev.weft.bench;

import dev.weft.bench.load.Region;
import dev.weft.bench.load.Step;
import dev.weft.bench.load.StepResult;
import dev.weft.bench.load.Tally;
import dev.weft.bench.load.Violations;
import dev.weft.local.Undo;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One run: makes the objects, runs each rate, and checks every counter. */
public record Bench(Testbed testbed, LoadOptions options, int regionNumber, Schedule schedule) {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Prints each rate's figures as it ends. {@code scratch} is a folder of the run's own. */
    public Report run(Path scratch) throws IOException, InterruptedException {
        Region region = new Region(regionNumber, options.objects);
        Path file = scratch.resolve("counters");
        Drivers drivers = new Drivers();
        try (Undo _ = new Undo(drivers::close)) {
            drivers.start(testbed, options.profile, region, options.drivers);
            say("making " + region.objects() + " objects");
            long[] before = drivers.census(file);
            List<Report.Rate> steps = new ArrayList<>();
            for (int i = 0; i < options.rates.size(); i++) {
                steps.add(step(drivers, region, i));
                Report.print(steps.getLast(), schedule.faultSeconds(), System.out);
            }
            Violations counters = new Violations();
            say("checking every counter");
            Tally tally = drivers.tally(region, file);
            try {
                tally.check(before, drivers.census(file), counters);
            } catch (UserError e) {
                counters.add(Violations.Kind.WRONG_COUNTER, "the counters could not be read: " + e.getMessage());
            }
            return new Report(
                    Report.FORMAT, options.profile, List.of(regionNumber), schedule.faultSeconds(), steps, counters);
        }
    }

    private Report.Rate step(Drivers drivers, Region region, int index) throws InterruptedException {
        int rate = options.rates.get(index);
        long warmupNanos = warmupNanos(index);
        say(options.profile + " at " + rate + " plans/s: " + warmupNanos / SECOND + " s of warm-up, then "
                + options.seconds + " s timed");
        long from = System.nanoTime() + warmupNanos;
        long[] faults = schedule.faultSeconds().stream()
                .mapToLong(seconds -> from + (long) (seconds * SECOND))
                .toArray();
        Step step = new Step((double) rate / options.drivers, from, from + options.seconds * SECOND, faults);
        drivers.begin(step);
        Watch watch = new Watch(testbed, drivers, region, step);
        watch.until(from);
        String killed = null;
        if (schedule.killsNode()) {
            watch.until(faults[0]);
            killed = watch.busiestNode();
            testbed.kill(killed);
            say("killed " + killed + ", the busiest node");
        }
        watch.until(step.toNanos());
        StepResult result = drivers.awaitResult();
        if (killed != null && index + 1 < options.rates.size()) {
            testbed.restore(killed);
        }
        return new Report.Rate(rate, result, watch.usage());
    }

    private long warmupNanos(int index) {
        if (schedule.start().isEmpty()) {
            return options.warmupSeconds(index) * SECOND;
        }
        Duration left = Duration.between(Instant.now(), schedule.start().get());
        if (left.isNegative()) {
            throw new UserError("--start-at passed " + -left.toSeconds() + " s before the objects were made; give a"
                    + " later time");
        }
        return left.toNanos();
    }

    private static void say(String line) {
        System.err.println("weft: " + line);
    }
}
