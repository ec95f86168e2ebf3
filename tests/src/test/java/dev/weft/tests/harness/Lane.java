package dev.weft.tests.harness;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * An equal share of the cores for one of the JVMs that run {@link Timed} tests side by side. The processes that this JVM
 * starts inherit its cores.
 */
final class Lane {
    private Lane() {}

    /** Moves this JVM onto its lane's cores, if Maven has started it as one. */
    static void enter() throws InterruptedException {
        String number = System.getProperty("lane.number");
        if (number == null) {
            return;
        }
        String pid = Long.toString(ProcessHandle.current().pid());
        String report = Command.start(new ProcessBuilder("taskset", "-p", pid)).awaitSuccess();
        BigInteger mask = new BigInteger(report.substring(report.lastIndexOf(' ') + 1), 16);

        // Surefire works out its number of JVMs in the same way.
        double perCore = Double.parseDouble(System.getProperty("lanes.per.core"));
        int lanes = Math.max(1, (int) (perCore * Runtime.getRuntime().availableProcessors()));
        long size = mask.bitCount() / lanes;
        String cores = IntStream.range(0, mask.bitLength())
                .filter(mask::testBit)
                .skip((Integer.parseInt(number) - 1) % lanes * size)
                .limit(size)
                .mapToObj(Integer::toString)
                .collect(joining(","));
        Command.start(new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "-p", cores, pid))
                .awaitSuccess();
    }
}
