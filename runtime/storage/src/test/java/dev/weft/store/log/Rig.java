package dev.weft.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.loop.ThreadlessLoop;
import dev.weft.model.Ref;
import dev.weft.model.Stamp;
import dev.weft.store.Store;
import dev.weft.store.delta.Delta;
import dev.weft.store.disk.MemoryDisk;
import dev.weft.store.table.Change;
import dev.weft.store.table.ChangeMaker;
import dev.weft.store.table.Pages;
import dev.weft.store.table.Table;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A store on a {@link MemoryDisk}, with a loop and disk threads that move only when told. */
public final class Rig implements ThreadlessLoop {
    private static final Table SCRATCH = new Table(new Pages());

    final MemoryDisk disk;
    public final LogStore store;
    final ArrayDeque<Runnable> writer = new ArrayDeque<>();
    private final ArrayDeque<Runnable> janitor = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    private long now;
    boolean isOverloaded;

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

    /** Returns the record. */
    public static byte[] put(Store.Copy copy, Ref ref, byte[] value) {
        return made(copy, () -> copy.write(ref, value == null ? null : value.clone(), 0, 0));
    }

    /** The records that the action has the copy make. */
    public static byte[] made(Store.Copy copy, Runnable action) {
        Out made = new Out();
        copy.passOn();
        copy.sendTo((run, length, rest, _) -> made.raw(run, 0, length).raw(rest, 0, rest.length));
        action.run();
        copy.passOn();
        return made.toBytes();
    }

    /** Adds a guest of shard 0 that sets one of that many keys, and returns the record. */
    public static byte[] keep(Store.Copy copy, Random random, int keys) {
        long stamp = copy.stamp() + 1;
        byte[] guest = new ChangeMaker()
                .put(SCRATCH, 0, stamp, stamp - 1, stamp, ref(random.nextInt(keys)), bytes(random, random.nextInt(80)));
        return made(copy, () -> copy.keep(guest, guest.length, stamp));
    }

    /** Adds, trims or replays guests, and returns the records. */
    public static byte[] changeGuests(Store.Copy copy, Random random, int keys) {
        return switch (random.nextInt(8)) {
            case 0 -> made(copy, () -> copy.trim(copy.guests().mark() + random.nextInt(9)));
            case 1 -> open(copy, random);
            default -> keep(copy, random, keys);
        };
    }

    private static byte[] open(Store.Copy copy, Random random) {
        byte[] start = Change.start(0, Stamp.of(Stamp.term(copy.stamp()) + 1, 0));
        copy.apply(start, 0, start.length);
        byte[] open = made(
                copy,
                () -> copy.open((guests, applies) -> guests.stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(guest -> assertThat(applies.test(guest)).isTrue())));
        return Out.holding(start).raw(open, 0, open.length).toBytes();
    }

    public static byte[] bytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** The patch that turns one value into the other. */
    public static byte[] patch(byte[] from, byte[] to) {
        Out steps = new Out().varint(to.length);
        new Delta().write(from, 0, from.length, to, steps, Integer.MAX_VALUE);
        return steps.toBytes();
    }

    /** Everything about a copy, for comparing. */
    public static String describe(Store.Copy copy) {
        return copy.stamp() + Arrays.toString(copy.meta()) + describeContents(copy);
    }

    /** Its values and guests. */
    public static String describeContents(Store.Copy copy) {
        Map<String, String> values = new TreeMap<>();
        copy.refs(new byte[0])
                .forEach(ref -> values.put(ref.key(), Arrays.hashCode(copy.read(ref)) + "@" + copy.version(ref)));
        return values.toString() + copy.guests().mark() + "/"
                + Arrays.hashCode(copy.guests().toSet());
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
    public void settle() {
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

    /** Settles so many times, so that work which goes on by timers gets far. */
    void settle(int times) {
        for (int i = 0; i < times; i++) {
            now += 100_000_000;
            settle();
        }
    }

    /** One commit and what follows it, while no timer fires. */
    void commitOnce() {
        store.sync();
        for (var queue : List.of(tasks, writer, janitor, tasks)) {
            for (int due = queue.size(); due > 0; due--) {
                now += 10_000_000;
                queue.remove().run();
            }
        }
    }

    /** Fires the timers so many times, and runs all but the log's writer, as when only that hangs. */
    void runWithoutTheLog(int times) {
        for (int i = 0; i < times; i++) {
            now += 100_000_000;
            tasks.addAll(timers);
            timers.clear();
            while (!tasks.isEmpty() || !janitor.isEmpty()) {
                (tasks.isEmpty() ? janitor : tasks).remove().run();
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
    public boolean isOverloaded() {
        return isOverloaded;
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
