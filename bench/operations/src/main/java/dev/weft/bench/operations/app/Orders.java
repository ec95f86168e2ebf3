package dev.weft.bench.operations.app;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A client that reads orders from standard input, and answers each with a line. */
public final class Orders {
    private Orders() {}

    public static void main(String[] args) throws Exception {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Changes changes = new Changes();
        Probes probes = new Probes();
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            String[] words = line.split(" ", -1);
            int number = words.length > 1 ? Integer.parseInt(words[1]) : 0;
            Object answer = switch (words[0]) {
                case "hello" -> "hello";
                case "local-call" -> Calls.local();
                case "remote-call" -> Weft.start(Calls::remote).join();
                case "ordinary-call" -> Calls.remote();
                case "write" -> Weft.start(Calls::write).join();
                case "re-entry" -> Weft.start(Calls::reentry).join();
                case "block" -> Weft.start(Calls::block).join();
                case "first-calls" -> Calls.first();
                case "hand-off" -> Weft.start(Waits::handOff).join();
                case "notify-all" -> Waits.notifyAll(number);
                case "start-join" -> Weft.start(Waits::startAndJoin).join();
                case "first-interrupt" -> Waits.firstInterrupt();
                case "cancel-queued" -> Cancels.ofQueued();
                case "deadline-queued" -> Cancels.byDeadline();
                case "carrier-node" -> Cancels.nodeOfACarrier();
                case "fan-out" -> Cancels.fanOut(number);
                case "leave-children" -> Cancels.leaveChildren(number);
                case "await-orphans" -> Cancels.awaitOrphans(number);
                case "parcels" -> Scans.fill(number);
                case "late-parcels" -> Scans.late(number);
                case "beside-scans" -> Scans.beside(number);
                case "follow-parcels" -> Scans.follow(number);
                case "grow" -> changes.grow(words[2].equals("map"), number);
                case "change" -> changes.change();
                case "swap" -> changes.swap();
                case "read" -> changes.read();
                case "large" ->
                    LargeObjects.run(number, LargeObjects.Shape.valueOf(words[2]), Integer.parseInt(words[3]));
                case "hot-key" -> HotKey.run(HotKey.Way.valueOf(words[2]), number);
                case "beside-solvers" -> BesideSolvers.run(BesideSolvers.Loops.valueOf(words[2]), number);
                case "plans" -> Plans.steadily(200, number);
                case "busy-plans" -> Callers.flatOut(64, number, Plans::one);
                case "file" -> Archive.file(number);
                case "cold-calls" -> Archive.calls(number);
                case "audit" -> Archive.audit(number);
                case "keys" -> Archive.keys();
                case "network" -> Network.reads();
                case "dijkstra" -> Computing.dijkstra(number);
                case "library" -> Weft.get(Depot.class, "one").run(Depot.Job.valueOf(words[2]));
                case "watched" -> Watched.begin();
                case "trips" -> Trip.rate(number, Trip.Mode.valueOf(words[2]));
                case "solve" -> Computing.throughput();
                case "spinners" -> Computing.interrupts(number);
                case "probe" -> probes.start(number);
                case "longest-gap" -> probes.stop();
                case "submit" ->
                    Submissions.rate(
                            number,
                            Submissions.Work.valueOf(words[2]),
                            Integer.parseInt(words[3]),
                            Duration.ofSeconds(Long.parseLong(words[4])));
                case "fill" -> Crowd.fill(number);
                case "verify" -> Crowd.verify(number);
                default -> throw new IllegalArgumentException("no such order: " + line);
            };
            System.out.println(answer);
        }
    }

    static void check(boolean right, String what) {
        if (!right) {
            throw new AssertionError("wrong answer: " + what);
        }
    }

    static <T> List<LogicalThread<T>> startAll(int count, IntFunction<Callable<T>> task) {
        return IntStream.range(0, count).mapToObj(task).map(Weft::start).toList();
    }

    static long sum(List<? extends LogicalThread<? extends Number>> threads) throws Exception {
        long sum = 0;
        for (LogicalThread<? extends Number> thread : threads) {
            sum += thread.join().longValue();
        }
        return sum;
    }

    static void awaitArrivals(Gate gate, int count) throws InterruptedException {
        while (gate.arrived() < count) {
            Thread.sleep(5);
        }
    }
}
