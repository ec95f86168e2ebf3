package dev.weft.models.keep;

import dev.weft.models.keep.protocol.Flaw;
import dev.weft.models.keep.protocol.Violation;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs many seeds on all cores. It exits with 1 if the protocol breaks a promise or a flaw goes uncaught, and with 2 on bad arguments. */
public final class Sweep {
    private static final int BATCH = 200;

    private Sweep() {}

    public static void main(String[] args) {
        List<String> names = Stream.concat(Arrays.stream(Scenario.values()), flaws())
                .map(Enum::name)
                .toList();
        List<String> chosen = Arrays.stream(args).skip(1).toList();
        if (args.length == 0
                || !args[0].matches("[1-9][0-9]{0,8}")
                || !(chosen.equals(List.of("all")) || names.containsAll(chosen))) {
            System.err.println("Usage: models/keep/run SEEDS [all | NAME...]\nNames: " + String.join(" ", names));
            System.exit(2);
        }
        int seeds = Integer.parseInt(args[0]);
        boolean all = chosen.contains("all");
        boolean passed = true;
        for (Scenario scenario : Scenario.values()) {
            if (all || chosen.contains(scenario.name()) || (chosen.isEmpty() && scenario == Scenario.ASSUMED)) {
                passed &= sweep(scenario, Flaw.NONE, seeds) == 0;
            }
        }
        for (Flaw flaw :
                flaws().filter(flaw -> all || chosen.contains(flaw.name())).toList()) {
            passed &= sweep(scenarioFor(flaw), flaw, seeds) > 0;
        }
        System.exit(passed ? 0 : 1);
    }

    static Stream<Flaw> flaws() {
        return Arrays.stream(Flaw.values()).filter(flaw -> flaw != Flaw.NONE);
    }

    static Scenario scenarioFor(Flaw flaw) {
        return flaw == Flaw.NAMES_ONLY_THE_LOST_LOG || flaw == Flaw.REPLAYS_ACROSS_A_GAP
                ? Scenario.TWO_EMPTY_DISKS
                : Scenario.ASSUMED;
    }

    /** Returns how many seeds broke a promise. With a flaw, it stops after the first batch in which any did. */
    private static long sweep(Scenario scenario, Flaw flaw, int seeds) {
        Map<String, IntSummaryStatistics> broken = new TreeMap<>();
        Map<String, Long> counts = new TreeMap<>();
        Map<String, Integer> firstSeeds = new TreeMap<>();
        int done = 0;
        while (done < seeds && (flaw == Flaw.NONE || broken.isEmpty())) {
            int end = Math.min(seeds, done + BATCH);
            IntStream.range(done, end).parallel().forEach(seed -> {
                Run run = new Run(scenario, flaw, seed);
                try {
                    run.run();
                } catch (Violation violation) {
                    synchronized (broken) {
                        broken.computeIfAbsent(String.valueOf(violation.getMessage()), _ -> new IntSummaryStatistics())
                                .accept(seed);
                    }
                }
                synchronized (counts) {
                    run.world.counts.forEach((event, count) -> counts.merge(event, count, Long::sum));
                    run.world.counts.keySet().forEach(event -> firstSeeds.merge(event, seed, Math::min));
                }
            });
            done = end;
        }
        long total = broken.values().stream()
                .mapToLong(IntSummaryStatistics::getCount)
                .sum();
        System.out.printf("%s: %d of %d seeds broke a promise%n", flaw == Flaw.NONE ? scenario : flaw, total, done);
        broken.forEach((promise, at) ->
                System.out.printf("%,12d %s; first in seed %d%n", at.getCount(), promise, at.getMin()));
        if (flaw == Flaw.NONE) {
            counts.forEach((event, count) ->
                    System.out.printf("%,12d %s; first in seed %d%n", count, event, firstSeeds.get(event)));
        }
        return total;
    }
}
