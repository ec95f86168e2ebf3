package dev.weft.bench;

import dev.weft.bench.load.Region;
import dev.weft.bench.load.Step;
import dev.weft.local.os.ProcessStat;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Samples the processes through one step, and reports their memory and disk use as it goes. */
final class Watch {
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final String NODE = "node ";

    private final Testbed testbed;
    private final Drivers drivers;
    private final Step step;
    private final Usage usage = new Usage();

    /** By kind and name. */
    private final Map<String, Long> pids = new TreeMap<>();

    private final Map<String, ProcessStat> latest = new HashMap<>();
    private boolean timing;
    private long reportedNanos = System.nanoTime();

    Watch(Testbed testbed, Drivers drivers, Region region, Step step) {
        this.testbed = testbed;
        this.drivers = drivers;
        this.step = step;
        testbed.nodes().forEach((name, pid) -> pids.put(NODE + name, pid));
        testbed.controllers().forEach((name, pid) -> pids.put("controller " + name, pid));
        drivers.pids().forEach((name, pid) -> pids.put("client " + name, pid));
        pids.put("client bench-" + region.number(), ProcessHandle.current().pid());
    }

    /** CPU counts from the first call's end, the start of the window, to the last call's. */
    void until(long nanos) throws InterruptedException {
        do {
            TimeUnit.NANOSECONDS.sleep(Math.min(SAMPLE_NANOS, nanos - System.nanoTime()));
            sample();
        } while (System.nanoTime() < nanos);
        timing = true;
    }

    Usage usage() {
        return usage;
    }

    /** The one that has used the most CPU, which will hurt most when it goes. */
    String busiestNode() {
        Set<String> nodes =
                pids.keySet().stream().filter(name -> name.startsWith(NODE)).collect(Collectors.toSet());
        return usage.busiest(nodes).substring(NODE.length());
    }

    private void sample() {
        drivers.requireAlive();
        long residentBytes = 0;
        for (Map.Entry<String, Long> process : pids.entrySet()) {
            ProcessStat now = ProcessStat.of(process.getValue()).orElse(null);
            if (now == null) {
                continue;
            }
            ProcessStat before = latest.put(process.getKey(), now);
            residentBytes += now.residentBytes();
            if (timing && before != null && before.startTicks() == now.startTicks()) {
                usage.addCpu(process.getKey(), now.cpuSeconds() - before.cpuSeconds());
            }
            if (process.getKey().startsWith(NODE)) {
                usage.sawNode(now);
            }
        }
        long now = System.nanoTime();
        if (now - reportedNanos >= REPORT_NANOS) {
            reportedNanos = now;
            System.err.printf(
                    Locale.ROOT,
                    "weft: %4d s  all processes: %d MB resident, %d MB on disk%n",
                    Math.round((now - step.fromNanos()) / 1e9),
                    residentBytes / 1_000_000,
                    testbed.diskBytes() / 1_000_000);
        }
    }
}
