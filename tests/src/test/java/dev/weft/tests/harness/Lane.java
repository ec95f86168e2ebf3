package dev.weft.tests.harness;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An equal share of the cores for one of the JVMs that run {@link Timed} tests side by side. The processes that this JVM
 * starts inherit its cores.
 */
final class Lane {
    private static final String PID = Long.toString(ProcessHandle.current().pid());

    private Lane() {}

    /**
     * Moves this JVM onto its lane's cores, if Maven has started it as one. The lanes share {@code lanes.cores}, or else all.
     * It first waits until the linters have let go of the file {@code lanes.after}.
     */
    static void enter() throws InterruptedException {
        String number = System.getProperty("lane.number");
        if (number == null) {
            return;
        }
        String lock = System.getProperty("lanes.after", "");
        if (!lock.isEmpty()) {
            Command.start(new ProcessBuilder("flock", lock, "true")).awaitSuccess(Duration.ofHours(1));
        }
        String shared = System.getProperty("lanes.cores", "");
        List<String> cores = shared.isEmpty() ? allCores() : List.of(shared.split(",", -1));
        int lanes = Integer.getInteger("lanes");
        int size = cores.size() / lanes;
        int first = (Integer.parseInt(number) - 1) % lanes * size;
        String own = String.join(",", cores.subList(first, first + size));
        Command.start(new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "-p", own, PID))
                .awaitSuccess();
    }

    private static List<String> allCores() throws InterruptedException {
        String report = Command.start(new ProcessBuilder("taskset", "-p", PID)).awaitSuccess();
        BigInteger mask = new BigInteger(report.substring(report.lastIndexOf(' ') + 1), 16);
        return IntStream.range(0, mask.bitLength())
                .filter(mask::testBit)
                .mapToObj(Integer::toString)
                .toList();
    }
}
