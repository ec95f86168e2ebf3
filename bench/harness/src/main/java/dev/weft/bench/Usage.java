package dev.weft.bench;

import dev.weft.local.os.ProcessStat;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What this machine's processes used in one timed window. Those of several machines add up. */
final class Usage {
    /** By process, so that one which two runs on the same machine both saw counts once. */
    private final Map<String, Double> cpuSeconds = new TreeMap<>();

    private int mostNodeThreads;
    private long mostNodeResidentBytes;

    void addCpu(String process, double seconds) {
        cpuSeconds.merge(process, seconds, Double::sum);
    }

    void sawNode(ProcessStat node) {
        mostNodeThreads = Math.max(mostNodeThreads, node.threads());
        mostNodeResidentBytes = Math.max(mostNodeResidentBytes, node.residentBytes());
    }

    void add(Usage other) {
        other.cpuSeconds.forEach((process, seconds) -> cpuSeconds.merge(process, seconds, Math::max));
        mostNodeThreads = Math.max(mostNodeThreads, other.mostNodeThreads);
        mostNodeResidentBytes = Math.max(mostNodeResidentBytes, other.mostNodeResidentBytes);
    }

    double cpuSeconds() {
        return cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    String busiest(Set<String> among) {
        return Collections.max(among, Comparator.comparingDouble(name -> cpuSeconds.getOrDefault(name, 0.0)));
    }

    String describe(double seconds) {
        Map<String, Double> coresByKind = new TreeMap<>();
        cpuSeconds.forEach(
                (name, cpu) -> coresByKind.merge(name.substring(0, name.indexOf(' ')), cpu / seconds, Double::sum));
        return String.format(
                Locale.ROOT,
                "%.2f cores in %d processes (%s); a node had at most %d OS threads and %d MB resident",
                cpuSeconds() / seconds,
                cpuSeconds.size(),
                coresByKind.entrySet().stream()
                        .map(kind -> String.format(Locale.ROOT, "%ss %.2f", kind.getKey(), kind.getValue()))
                        .collect(Collectors.joining(", ")),
                mostNodeThreads,
                mostNodeResidentBytes / 1_000_000);
    }
}
