package dev.weft.bench;

import dev.weft.bench.load.Channel;
import dev.weft.bench.load.Profile;
import dev.weft.bench.load.Region;
import dev.weft.bench.load.Request;
import dev.weft.bench.load.Setup;
import dev.weft.bench.load.Step;
import dev.weft.bench.load.StepResult;
import dev.weft.bench.load.Tally;
import dev.weft.bench.measure.Counters;
import dev.weft.local.Lifetime;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The driver processes of one run. */
final class Drivers implements AutoCloseable {
    private record Running(String name, Process process, Channel channel) {}

    private final List<Running> drivers = new CopyOnWriteArrayList<>();

    /** Returns once all have joined the cluster. */
    void start(Testbed testbed, LoadOptions options, Region region, Part part) {
        Profile profile = options.profile;
        int count = options.drivers;
        for (int i = 0; i < count; i++) {
            int number = part.index() * count + i;
            String suffix = region.number() + "." + number;
            ProcessBuilder command = testbed.driver("driver-" + suffix).redirectError(ProcessBuilder.Redirect.INHERIT);
            Process process = Lifetime.OWNED.start(command);
            Channel channel = new Channel(process.getInputStream(), process.getOutputStream());
            drivers.add(new Running("driver-" + suffix, process, channel));
            List<String> dispatcher = profile == Profile.PEAK ? testbed.dispatcher("dispatcher-" + suffix) : List.of();
            channel.send(new Setup(
                    profile, region, number, part.count() * count, dispatcher, options.atomic, options.deadlines));
        }
        drivers.forEach(driver -> receive(driver, Boolean.class));
    }

    long[] census(Path scratchFile) throws IOException {
        ask(drivers.getFirst(), Request.Kind.CENSUS, scratchFile);
        return Counters.read(scratchFile);
    }

    Tally tally(Region region, Path scratchFile) throws IOException {
        Tally tally = new Tally(region);
        for (Running driver : drivers) {
            ask(driver, Request.Kind.TALLY, scratchFile);
            tally.addFrom(scratchFile);
        }
        return tally;
    }

    /** Posts the file's numbers, or waits for numbers and writes them to it. */
    void exchange(Request.Kind kind, String key, Path file) {
        drivers.getFirst().channel().send(new Request(kind, null, file.toString(), key));
        receive(drivers.getFirst(), Boolean.class);
    }

    void begin(Step step) {
        drivers.forEach(driver -> driver.channel().send(new Request(Request.Kind.LOAD, step, null, null)));
    }

    StepResult awaitResult() {
        StepResult sum = receive(drivers.getFirst(), StepResult.class);
        drivers.stream().skip(1).forEach(driver -> sum.add(receive(driver, StepResult.class)));
        return sum;
    }

    void requireAlive() {
        for (Running driver : drivers) {
            if (!driver.process().isAlive()) {
                throw stopped(driver);
            }
        }
    }

    /** By name, with the dispatchers. */
    Map<String, Long> pids() {
        Map<String, Long> pids = new TreeMap<>();
        for (Running driver : drivers) {
            pids.put(driver.name(), driver.process().pid());
            driver.process().children().forEach(child -> pids.put(driver.name() + "'s dispatcher", child.pid()));
        }
        return pids;
    }

    private static void ask(Running driver, Request.Kind kind, Path file) {
        driver.channel().send(new Request(kind, null, file.toString(), null));
        receive(driver, Boolean.class);
    }

    private static <T> T receive(Running driver, Class<T> type) {
        return driver.channel().receive(type).orElseThrow(() -> stopped(driver));
    }

    private static UserError stopped(Running driver) {
        return new UserError(driver.name() + " stopped; its last words are above");
    }

    /** Lets them leave the cluster, but does not wait long for that. Their dispatchers end with them. */
    @Override
    public void close() {
        drivers.forEach(driver -> driver.process().toHandle().destroy());
        for (Running driver : drivers) {
            Process process = driver.process();
            process.onExit().completeOnTimeout(process, 3, TimeUnit.SECONDS).join();
            process.destroyForcibly();
        }
    }
}
