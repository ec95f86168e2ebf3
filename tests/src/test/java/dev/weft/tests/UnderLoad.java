package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs {@code weft check}. The record and logs of a failure stay in {@code target/checks}. */
final class UnderLoad {
    /** A light load, so that the time goes to the faults. */
    private static final String LIGHT = "--nodes 4 --clients 2 --rate 150 --live 100 --seconds 0";

    /** Any run tries these. */
    private static final List<String> ALWAYS = List.of(
            "P1", "P2", "P3", "P4", "P5", "P8", "TOLD", "CAUSE", "WITHIN", "FORK", "TRYLOCK", "FEED", "PROGRESS");

    /** The open bug {@code late-interrupts} can break these, on a node that is cold or has just lost a peer. */
    private static final List<String> LATE_INTERRUPTS = List.of("RESUMED", "LIMITS");

    /** It has never been later than this. A signal that waits for a failover or a lease is. */
    private static final double LATEST_INTERRUPT_MILLIS = 1_500;

    private static final Pattern BROKEN = Pattern.compile("(?m)^(\\w+) +BROKEN ");

    private UnderLoad() {}

    /**
     * {@code faults} is the size of the deck, so that each kind hits each sort of victim once. {@code tried} has the
     * further promises that these faults must put to the test.
     */
    static void survives(String kinds, int faults, String options, String... tried) throws InterruptedException {
        String victims = options.contains("--victims") ? "" : " --victims node,client,leader,follower";
        String output = check(
                kinds,
                LIGHT + " --no-plain" + victims + " --faults " + kinds + " --min-faults " + faults + " " + options,
                tried);
        for (String kind : kinds.split(",", -1)) {
            assertThat(output).contains(": " + kind + " ");
        }
        reportKnownBugs(output);
    }

    /**
     * The same with plain, large and cold states too. Cold nodes take more than a lane of cores for all that, so this judges only
     * that nothing is lost or wrong, and that everything ends.
     */
    static void losesNothing(String name, String options) throws InterruptedException {
        Path out = TestCluster.APP.resolveSibling("checks").resolve(name);
        Folders.delete(out);
        String all = "--seed 1 --nodes 4 --cold 2 --clients 2 --rate 60 --live 50 --seconds 0 " + options;
        try (Command check = Command.weft(Stream.concat(Stream.of("check", "--out", out), Stream.of(all.split(" ")))
                .toArray())) {
            check.awaitExit(Duration.ofHours(1));
            assertThat(check.output())
                    .containsPattern("(?m)^lost or wrong: +nothing$")
                    .containsPattern("(?m)^HOTKEY +ok ")
                    .containsPattern("(?m)^PATCH +ok ")
                    .doesNotContain("was cut short", "never ended");
        }
        Folders.delete(out);
    }

    static String check(String name, String options, String... tried) throws InterruptedException {
        Path out = TestCluster.APP.resolveSibling("checks").resolve(name);
        Folders.delete(out);
        Stream<Object> args = Stream.of("check", "--seed", 1, "--out", out);
        try (Command check = Command.weft(
                Stream.concat(args, Stream.of(options.strip().split(" +"))).toArray())) {
            String output = awaitVerdict(check, tried);
            if (broken(output).isEmpty()) {
                Folders.delete(out);
            }
            return output;
        }
    }

    /** Requires that the check ran to its end, tried these promises, and broke no rule but as the open bug does. */
    static String awaitVerdict(Command check, String... tried) throws InterruptedException {
        int exit = check.awaitExit(Duration.ofHours(1));
        String output = check.output();
        assertThat(output)
                .containsPattern("(?m)^(PASSED|PARTIAL|FAILED) with seed")
                .doesNotContain("was cut short");
        assertThat(broken(output)).as(output).isSubsetOf(LATE_INTERRUPTS);
        broken(output)
                .forEach(rule ->
                        assertThat(slowestMillis(rule, output)).as(output).isLessThan(LATEST_INTERRUPT_MILLIS));
        assertThat(exit).as(output).isIn(broken(output).isEmpty() ? List.of(0, 3) : List.of(1));
        Stream.concat(ALWAYS.stream(), Stream.of(tried))
                .forEach(rule -> assertThat(output).containsPattern("(?m)^" + rule + " +ok "));
        return output;
    }

    /** Has the test reported as skipped if the open bug showed, as {@code @KnownBug} does. */
    static void reportKnownBugs(String output) {
        assumeTrue(broken(output).isEmpty(), () -> "the known bug late-interrupts shows: " + output);
    }

    private static double slowestMillis(String rule, String output) {
        return Pattern.compile("(?m)^" + rule + " .* ([0-9.]+) ms$")
                .matcher(output)
                .results()
                .mapToDouble(line -> Double.parseDouble(line.group(1)))
                .max()
                .orElseThrow();
    }

    private static List<String> broken(String output) {
        return BROKEN.matcher(output).results().map(line -> line.group(1)).toList();
    }
}
