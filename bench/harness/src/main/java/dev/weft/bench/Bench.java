package dev.weft.bench;

import dev.weft.bench.load.Region;
import dev.weft.bench.load.Request;
import dev.weft.bench.load.Step;
import dev.weft.bench.load.StepResult;
import dev.weft.bench.load.Tally;
import dev.weft.bench.measure.Counters;
import dev.weft.bench.measure.Violations;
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
public record Bench(Testbed testbed, LoadOptions options, int regionNumber, Part part, Schedule schedule) {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Prints each rate's figures as it ends. {@code scratch} is a folder of the run's own. */
    public Report run(Path scratch) throws IOException, InterruptedException {
        Region region = new Region(regionNumber, options.objects);
        Path file = scratch.resolve("counters");
        Drivers drivers = new Drivers();
        try (Undo _ = new Undo(drivers::close)) {
            drivers.start(testbed, options, region, part);
            long[] before = makeObjects(drivers, region, file);
            List<Report.Rate> steps = new ArrayList<>();
            for (int i = 0; i < options.rates.size(); i++) {
                steps.add(step(drivers, region, i));
                Report.print(steps.getLast(), schedule.faultSeconds(), System.out);
            }
            say("checking every counter");
            Violations counters =
                    part.index() == 0 ? check(drivers, region, before, file) : sendTally(drivers, region, file);
            int run = regionNumber + part.index() * (Region.MAX_NUMBER + 1);
            return new Report(Report.FORMAT, options.profile, List.of(run), schedule.faultSeconds(), steps, counters);
        }
    }

    /** Returns their counters, to part 0. */
    private long[] makeObjects(Drivers drivers, Region region, Path file) throws IOException {
        if (part.index() > 0) {
            say("waiting for part 0 to make the objects");
            return await(drivers, region, "made", file);
        }
        say("making " + region.objects() + " objects");
        long[] counters = drivers.census(file);
        post(drivers, region, "made", file);
        return counters;
    }

    private Violations check(Drivers drivers, Region region, long[] before, Path file) throws IOException {
        Violations counters = new Violations();
        Tally tally = drivers.tally(region, file);
        try {
            for (int other = 1; other < part.count(); other++) {
                drivers.exchange(Request.Kind.AWAIT, key(region, "tally-" + other), file);
                tally.addFrom(file);
            }
            tally.check(before, drivers.census(file), counters);
        } catch (UserError e) {
            counters.add(Violations.Kind.UNREAD_COUNTERS, "the counters could not be read: " + e.getMessage());
            return counters;
        }
        post(drivers, region, "wrong", file, counters.count());
        return counters;
    }

    private Violations sendTally(Drivers drivers, Region region, Path file) throws IOException {
        drivers.tally(region, file).write(file);
        drivers.exchange(Request.Kind.POST, key(region, "tally-" + part.index()), file);
        Violations counters = new Violations();
        if (await(drivers, region, "wrong", file)[0] > 0) {
            counters.add(Violations.Kind.WRONG_COUNTER, "part 0 found wrong counters");
        }
        return counters;
    }

    private void post(Drivers drivers, Region region, String subject, Path file, long... numbers) throws IOException {
        if (part.count() > 1) {
            Counters.write(file, numbers);
            drivers.exchange(Request.Kind.POST, key(region, subject), file);
        }
    }

    private long[] await(Drivers drivers, Region region, String subject, Path file) throws IOException {
        drivers.exchange(Request.Kind.AWAIT, key(region, subject), file);
        return Counters.read(file);
    }

    private String key(Region region, String subject) {
        return region.number() + "-" + schedule.start().orElseThrow().getEpochSecond() + "-" + subject;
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
