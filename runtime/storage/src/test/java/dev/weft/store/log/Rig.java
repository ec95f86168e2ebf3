package dev.weft.store.log;

import dev.weft.loop.ThreadlessLoop;
import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.table.Change;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A store on a {@link MemoryDisk}, with a loop and disk threads that move only when told. */
public final class Rig implements ThreadlessLoop {
    final MemoryDisk disk;
    public final LogStore store;
    final ArrayDeque<Runnable> writer = new ArrayDeque<>();
    private final ArrayDeque<Runnable> janitor = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long now;

    public Rig(MemoryDisk disk) throws IOException {
        this(disk, LogStore.Sizes.SMALL);
    }

    Rig(MemoryDisk disk, LogStore.Sizes sizes) throws IOException {
        this.disk = disk;
        this.store = LogStore.open(this, disk, "c1", "n1", writer::add, janitor::add, sizes);
    }

    public static Ref ref(int key) {
        return Ref.of("T", "k" + key);
    }

    /** Returns the change. */
    public static byte[] put(Store.Copy copy, Ref ref, byte[] value) {
        Change change = new Change();
        copy.write(copy.stamp() + 1, ref, value == null ? null : value.clone(), change);
        return bytes(change);
    }

    static byte[] bytes(Change change) {
        return change.head().raw(change.rest(), 0, change.rest().length).toBytes();
    }

    public static byte[] bytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Everything about a copy, for comparing. */
    public static String describe(Store.Copy copy) {
        Map<String, Integer> values = new TreeMap<>();
        copy.refs(new byte[0]).forEach(ref -> values.put(ref.key(), Arrays.hashCode(copy.read(ref))));
        return copy.stamp() + Arrays.toString(copy.meta()) + values;
    }

    /** Runs one waiting task, of any kind. */
    void step(Random random) {
        Runnable task =
                List.of(tasks, writer, janitor, timers).get(random.nextInt(4)).poll();
        if (task != null) {
            now += 10_000_000;
            task.run();
        }
    }

    /** Asks for a sync and fires the timers that are set, then runs until nothing but timers is left. */
    void settle() {
        store.sync();
        tasks.addAll(timers);
        timers.clear();
        while (!tasks.isEmpty() || !writer.isEmpty() || !janitor.isEmpty()) {
            for (var queue : List.of(tasks, writer, janitor)) {
                if (!queue.isEmpty()) {
                    now += 10_000_000;
                    queue.remove().run();
                }
            }
        }
    }

    /** Runs the loop alone, as when the disk hangs. */
    void stall(long nanos) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        now += nanos;
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public void atBatchEnd(Runnable task) {
        tasks.add(task);
    }
}
