package dev.weft.scenarios;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** The jobs of {@link dev.weft.weave.WeavingBenchmark}. */
@Shared
public class Computing {
    private static final int PLACES = 100_000;
    private static final int SIDE = 300;

    private int[][] roads = {};
    private int[] distances = {};
    private double[][] product = {};
    private Map<Integer, Tally> tallies = Map.of();
    private long sum;

    private static final class Tally {
        final List<Integer> values = new ArrayList<>();
        long sum;
    }

    private record Stop(int place, int distance) {}

    public static long time(String job) {
        return Weft.get(Computing.class, job).run(job);
    }

    private synchronized long run(String name) {
        String job = name.replace("watched ", "");
        if (!job.equals(name)) {
            sum += System.getProperties().size();
        }
        SplittableRandom random = new SplittableRandom(1);
        roads = new int[job.equals("dijkstra") ? PLACES : SIDE][];
        Arrays.setAll(
                roads,
                _ -> random.ints(job.equals("dijkstra") ? 8 : SIDE, 0, PLACES).toArray());
        long start = System.nanoTime();
        switch (job) {
            case "dijkstra" -> dijkstra();
            case "matrix" -> multiply();
            case "objects" -> group();
            case "recursion" -> sum += fibonacci(32);
            default -> addAll();
        }
        return System.nanoTime() - start;
    }

    private void dijkstra() {
        distances = new int[PLACES];
        Arrays.fill(distances, 1, PLACES, Integer.MAX_VALUE);
        PriorityQueue<Stop> open =
                new PriorityQueue<>((one, other) -> Integer.compare(one.distance(), other.distance()));
        open.add(new Stop(0, 0));
        while (!open.isEmpty()) {
            Stop stop = open.poll();
            if (stop.distance() == distances[stop.place()]) {
                for (int next : roads[stop.place()]) {
                    int distance = stop.distance() + 1 + (next ^ stop.place()) % 100;
                    if (distance < distances[next]) {
                        distances[next] = distance;
                        open.add(new Stop(next, distance));
                    }
                }
            }
        }
    }

    private void multiply() {
        product = new double[SIDE][SIDE];
        for (int i = 0; i < SIDE; i++) {
            for (int k = 0; k < SIDE; k++) {
                for (int j = 0; j < SIDE; j++) {
                    product[i][j] += (double) roads[i][k] * roads[k][j];
                }
            }
        }
    }

    /** Makes and changes many short-lived objects of the classes that the state has too. */
    private void group() {
        for (int round = 0; round < 2_000; round++) {
            Map<Integer, Tally> groups = new HashMap<>();
            for (int value : roads[round % SIDE]) {
                Tally tally = groups.computeIfAbsent(value % 64, _ -> new Tally());
                tally.sum += value;
                tally.values.add(value);
            }
            tallies = groups;
        }
        sum += tallies.values().stream().mapToLong(tally -> tally.sum).sum();
    }

    private static long fibonacci(int n) {
        return n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2);
    }

    private void addAll() {
        for (int i = 0; i < 10_000_000; i++) {
            add(i);
        }
    }

    private void add(int value) {
        sum = sum * 31 + value;
    }
}
