package dev.weft.values.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.StateEdit;
import dev.weft.store.delta.Patch;
import dev.weft.values.Codecs;
import dev.weft.values.graph.ObjectTable;
import dev.weft.wire.Out;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A state that is edited from reports of its changes has the bytes that writing it afresh gives. */
class StateIndexTest {
    private static final byte[] TRAILER = {9, 8};

    private final Codecs codecs = new Codecs();

    static final class Item {
        long amount;
        Object note;
        final List<Object> tags = new ArrayList<>();
    }

    record Lane(int from, DayOfWeek day) {}

    static final class Stock {
        Object anything;
        final Item[] array = new Item[80];
        final Map<Object, Item> byKey = new HashMap<>();
        final Map<Object, Object> concurrent = new ConcurrentHashMap<>();
        long count;
        final long[] numbers = new long[500];
        final Deque<Object> queue = new ArrayDeque<>();
        final Set<Object> set = new HashSet<>();
        final Map<Integer, Object> small = new HashMap<>();
        final Map<Integer, Object> sorted = new TreeMap<>();
        final StringBuilder unwatched = new StringBuilder();
        Object zed;
    }

    private final class Run {
        final Stock stock = new Stock();
        final ChangeTracker tracker = new ChangeTracker();
        final List<Item> items = new ArrayList<>();
        final Random random;
        final int variety;
        byte[] state;

        Run(int seed) {
            random = new Random(seed);
            variety = 5 + seed % 7;
            for (int i = 0; i < 600; i++) {
                stock.byKey.put(key(i), item());
                stock.concurrent.put(i, "text");
                stock.queue.add(new Lane(i, DayOfWeek.MONDAY));
                stock.set.add(key(i));
                stock.sorted.put(i, i % 2 == 0);
            }
            stock.array[0] = item();
            state = codecs.codec.save(stock);
        }

        Item item() {
            items.add(new Item());
            return items.getLast();
        }

        /** The longs collide, so that buckets span blocks and become trees. */
        Object key(int number) {
            return switch (number % 8) {
                case 0 -> (long) number << 32 | number;
                case 1 -> number;
                default -> "key-" + number;
            };
        }

        /** With a higher variety come large values, repeated strings, and then objects that are shared. */
        Object value() {
            return switch (random.nextInt(variety)) {
                case 0 -> random.nextInt(300);
                case 1 -> "text" + random.nextInt(9);
                case 2 -> random.nextBoolean();
                case 3 -> item();
                case 4 -> "long".repeat(20) + random.nextLong();
                case 5 -> new Lane(1, DayOfWeek.FRIDAY);
                case 6 -> new ArrayList<>(Arrays.asList(new Object[100]));
                case 7 -> new long[random.nextInt(40)];
                case 8 -> "long".repeat(20) + random.nextInt(3);
                case 9 -> items.getFirst();
                default -> items.get(random.nextInt(items.size()));
            };
        }

        <T> T told(T target) {
            tracker.changed(target);
            return target;
        }

        <T> T told(T table, Object key) {
            return random.nextInt(10) > 0 && tracker.changed(table, key) ? table : told(table);
        }

        void change() {
            Item item = items.get(random.nextInt(items.size()));
            int number = random.nextInt(900);
            Object key = key(number);
            switch (random.nextInt(21)) {
                case 0 -> told(item).amount++;
                case 1 -> told(item).note = value();
                case 2 -> told(item.tags).add(value());
                case 3 -> told(item.tags).clear();
                case 4, 5 -> told(stock.byKey, key).put(key, item());
                case 6 -> told(stock.byKey, key).remove(key);
                case 7 -> told(stock.queue).add(value());
                case 8 -> told(stock.queue).poll();
                case 9 -> told(stock.set, key).add(key);
                case 10 -> told(stock.set, key).remove(key);
                case 11 -> told(stock.sorted).put(number, value());
                case 12 -> told(stock.concurrent, number).put(number, value());
                case 13 -> told(stock.concurrent, number).remove(number);
                case 14 -> told(stock.small, number).put(number, value());
                case 15 -> stock.anything = value();
                case 16 -> stock.zed = value();
                case 17 ->
                    told(stock.array)[number % 80] = told(stock.byKey, key).remove(key);
                case 18 -> told(stock.numbers)[number % 500]++;
                case 19 -> stock.unwatched.append('x');
                default -> stock.count++;
            }
        }

        /** Returns the length of the patch, or -1 if there was none. */
        int save() {
            Out afresh = new Out();
            List<Object> written = codecs.graphs.writeState(afresh, stock).objects();
            byte[] expected = afresh.toBytes();
            StateEdit edit = codecs.codec.edit(stock, state, tracker, null);
            byte[] patch = edit == null ? null : edit.patch(TRAILER);
            if (patch != null) {
                byte[] stored = afresh.raw(TRAILER, 0, TRAILER.length).toBytes();
                assertThat(Arrays.mismatch(Patch.apply(state, patch), stored)).isEqualTo(-1);
            }
            state = edit == null ? expected : edit.apply(true);
            assertThat(Arrays.mismatch(state, expected)).isEqualTo(-1);
            if (edit instanceof ObjectTable table) {
                List<Object> objects = table.objects();
                assertThat(objects).hasSameSizeAs(written);
                int some = 1 + random.nextInt(objects.size() - 1);
                assertThat(objects.get(some)).isSameAs(written.get(some));
            }
            return patch == null ? -1 : patch.length;
        }
    }

    @Test
    void afterRandomChanges() {
        int patched = 0;
        for (int seed = 0; seed < 70; seed++) {
            Run run = new Run(seed);
            for (int save = 0; save < 150; save++) {
                for (int i = run.random.nextInt(4); i > 0; i--) {
                    run.change();
                }
                patched += run.save() < 0 ? 0 : 1;
            }
        }
        assertThat(patched).as("of 10,500 saves").isGreaterThan(5_000);
    }

    /** The change that is not reported shows that the rest of the map is not looked at. */
    @Test
    void aPutWritesOnlyItsOwnBlock() {
        Run run = new Run(0);
        run.save();
        run.items.forEach(item -> item.amount++);
        run.tracker.changed(run.stock.byKey, "new");
        run.stock.byKey.put("new", new Item());
        StateEdit edit = codecs.codec.edit(run.stock, run.state, run.tracker, null);
        Stock saved = codecs.load(Stock.class, edit.apply(true));
        assertThat(saved.byKey).containsKey("new");
        assertThat(saved.byKey.values()).filteredOn(item -> item.amount > 0).hasSizeLessThan(100);
    }

    @Test
    void anEditThatWasNeverAppliedIsNotBuiltOn() {
        Run run = new Run(0);
        run.save();
        run.told(run.items.getFirst()).amount++;
        assertThat(codecs.codec.edit(run.stock, run.state, run.tracker, null)).isNotNull();
        run.save();
    }

    @Test
    void whatCannotBeSavedIsLeftToAnOrdinarySave() {
        Run run = new Run(0);
        run.save();
        run.told(run.items.getFirst()).note = new ThreadLocal<>();
        assertThat(codecs.codec.edit(run.stock, run.state, run.tracker, null)).isNull();
    }
}
