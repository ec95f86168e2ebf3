package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.local.os.Folders;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code weft check}. The record and logs of a failure stay in {@code target/checks}. */
final class UnderLoad {
    /** A light load, so that the time goes to the faults. */
    private static final String LIGHT = "--nodes 4 --clients 2 --rate 150 --live 100 --seconds 0";

    private UnderLoad() {}

    /** {@code faults} is the size of the deck, so that each kind hits each sort of victim once. */
    static void survives(String kinds, int faults, String options) throws InterruptedException {
        String victims = options.contains("--victims") ? "" : " --victims node,client,leader,follower";
        String output =
                check(kinds, LIGHT + victims + " --faults " + kinds + " --min-faults " + faults + " " + options);
        for (String kind : kinds.split(",", -1)) {
            assertThat(output).contains(": " + kind + " ");
        }
    }

    static String check(String name, String options) throws InterruptedException {
        Path out = TestCluster.APP.resolveSibling("checks").resolve(name);
        Folders.delete(out);
        Stream<Object> args = Stream.of("check", "--seed", 1, "--out", out);
        try (Command check = Command.weft(
                Stream.concat(args, Stream.of(options.strip().split(" +"))).toArray())) {
            String output = check.awaitSuccess(Duration.ofHours(1));
            for (String rule : List.of("P1", "P2", "P3", "P4", "P5", "P8", "CAUSE")) {
                assertThat(output).containsPattern("(?m)^" + rule + " +ok ");
            }
            Folders.delete(out);
            return output;
        }
    }
}
