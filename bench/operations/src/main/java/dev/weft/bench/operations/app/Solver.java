package dev.weft.bench.operations.app;

import dev.weft.Shared;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Work for a core. */
@Shared
public class Solver {
    private static final int ROADS_PER_PLACE = 6;

    private record Reached(int place, long distance) implements Comparable<Reached> {
        @Override
        public int compareTo(Reached other) {
            return Long.compare(distance, other.distance);
        }
    }

    /** The sum of the shortest distances from one place to all others, on a map that depends only on its size. */
    public long dijkstra(int places) {
        SplittableRandom random = new SplittableRandom(places);
        int[] to = new int[places * ROADS_PER_PLACE];
        int[] length = new int[to.length];
        for (int road = 0; road < to.length; road++) {
            to[road] = road % ROADS_PER_PLACE == 0 ? (road / ROADS_PER_PLACE + 1) % places : random.nextInt(places);
            length[road] = 1 + random.nextInt(1000);
        }
        long[] distance = new long[places];
        Arrays.fill(distance, 1, places, Long.MAX_VALUE);
        PriorityQueue<Reached> queue = new PriorityQueue<>(List.of(new Reached(0, 0)));
        while (!queue.isEmpty()) {
            Reached next = queue.remove();
            if (next.distance > distance[next.place]) {
                continue;
            }
            for (int road = next.place * ROADS_PER_PLACE; road < (next.place + 1) * ROADS_PER_PLACE; road++) {
                if (next.distance + length[road] < distance[to[road]]) {
                    distance[to[road]] = next.distance + length[road];
                    queue.add(new Reached(to[road], distance[to[road]]));
                }
            }
        }
        return Arrays.stream(distance).sum();
    }

    /** Computes until it is interrupted, and returns when that was, on the machine's monotonic clock. */
    public long spin(Gate gate) {
        gate.arrive();
        while (!Thread.interrupted()) {
            Orders.check(dijkstra(200) > 0, "a distance");
        }
        return System.nanoTime();
    }
}
