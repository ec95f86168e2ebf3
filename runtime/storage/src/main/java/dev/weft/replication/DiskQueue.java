package dev.weft.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Changes that await the disk, in log order. It makes no object for a record. */
final class DiskQueue {
    private static final int KEPT_CAPACITY = 1 << 16;

    private long[] positions = new long[64];
    private long[] stamps = new long[64];
    private Replica[] replicas = new Replica[64];
    private int size;

    private final List<Replica> risen = new ArrayList<>();
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();

    private record Task(long position, Runnable action) {}

    /** The replica is on disk up to the stamp once the log is up to the position. */
    void add(long position, Replica replica, long stamp) {
        if (size == positions.length) {
            resize(size * 2);
        }
        positions[size] = position;
        stamps[size] = stamp;
        replicas[size++] = replica;
    }

    void add(long position, Runnable action) {
        tasks.add(new Task(position, action));
    }

    /** Tells each replica once, however many of its records the group commit had. */
    void durable(long position) {
        int done = 0;
        for (; done < size && positions[done] <= position; done++) {
            if (replicas[done].raiseDurable(stamps[done])) {
                risen.add(replicas[done]);
            }
        }
        size -= done;
        System.arraycopy(positions, done, positions, 0, size);
        System.arraycopy(stamps, done, stamps, 0, size);
        System.arraycopy(replicas, done, replicas, 0, size);
        Arrays.fill(replicas, size, size + done, null);
        if (positions.length > KEPT_CAPACITY && size < KEPT_CAPACITY / 4) {
            resize(KEPT_CAPACITY); // a stall is over
        }
        for (int i = 0; i < risen.size(); i++) {
            risen.get(i).announceDurable();
        }
        risen.clear();
        while (!tasks.isEmpty() && tasks.getFirst().position <= position) {
            tasks.removeFirst().action.run();
        }
    }

    private void resize(int capacity) {
        positions = Arrays.copyOf(positions, capacity);
        stamps = Arrays.copyOf(stamps, capacity);
        replicas = Arrays.copyOf(replicas, capacity);
    }
}
