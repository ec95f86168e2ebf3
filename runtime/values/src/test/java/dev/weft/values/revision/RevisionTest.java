package dev.weft.values.revision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.Codecs;
import dev.weft.values.ValueCodec;
import dev.weft.values.graph.GraphCodec;
import dev.weft.values.graph.GraphNumbering;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.Out;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A large state that is saved again and again has the bytes that writing it afresh gives. */
@Tag("slow")
class RevisionTest {
    private final ValueCodec codec = new Codecs().codec;
    private final ValueCodec other = new Codecs().codec;

    private final GraphCodec graphs = new Codecs().graphs;

    static final class Item {
        long amount;
        Object note;
        final List<Object> tags = new ArrayList<>();
    }

    record Pair(Object one, Object other) {}

    static final class Stock {
        Object anything;
        final Item[] array = new Item[8];
        final Map<Object, Item> byKey = new HashMap<>();
        long count;
        final Deque<Object> queue = new ArrayDeque<>();
        final Set<Object> set = new HashSet<>();
        final Map<Integer, Object> sorted = new TreeMap<>();
        Object tail;
    }

    private static Stock stock() {
        Stock stock = new Stock();
        for (int i = 0; i < 600; i++) {
            stock.byKey.put("key-" + i, new Item());
            stock.queue.add(new Pair(i, DayOfWeek.MONDAY));
            stock.set.add(i);
            stock.sorted.put(i, i % 2 == 0);
        }
        return stock;
    }

    /** Another body with the same fields has not been saved before. */
    private byte[] afresh(Stock stock) {
        Stock copy = (Stock) RawMemory.blank(Stock.class);
        Fields.of(Stock.class).forEach(field -> new FieldSlot(field).copy(stock, copy));
        return other.save(copy);
    }

    /** With a higher {@code variety} come repeated strings, then objects that are shared. */
    private static Object value(Random random, List<Item> items, int variety) {
        return switch (random.nextInt(variety)) {
            case 0 -> random.nextInt(300);
            case 1 -> "text" + random.nextInt(9);
            case 2 -> random.nextBoolean();
            case 3 -> new Item();
            case 4 -> new Pair(value(random, items, variety), null);
            case 5 -> DayOfWeek.of(1 + random.nextInt(7));
            case 6 -> Instant.ofEpochSecond(random.nextInt());
            case 7 -> new long[random.nextInt(40)];
            case 8 -> "long".repeat(20) + random.nextLong();
            case 9 -> "long".repeat(20) + random.nextInt(3);
            case 10 -> items.get(random.nextInt(3));
            default -> items.get(random.nextInt(items.size()));
        };
    }

    private static void change(Stock stock, Random random, int variety) {
        List<Item> items = List.copyOf(stock.byKey.values());
        Item item = items.get(random.nextInt(random.nextBoolean() ? 5 : items.size()));
        Object value = value(random, items, variety);
        int key = random.nextInt(700);
        switch (random.nextInt(16)) {
            case 0 -> item.amount++;
            case 1 -> item.note = value;
            case 2 -> item.tags.add(value);
            case 3 -> item.tags.clear();
            case 4 -> stock.byKey.put("key-" + key, new Item());
            case 5 -> stock.byKey.remove("key-" + key);
            case 6 -> stock.queue.add(value);
            case 7 -> stock.queue.poll();
            case 8 -> stock.set.add(key);
            case 9 -> stock.set.remove(key);
            case 10 -> stock.sorted.put(key, value);
            case 11 -> stock.sorted.remove(key);
            case 12 -> stock.anything = value;
            case 13 -> stock.tail = value;
            case 14 -> stock.array[key % 8] = value instanceof Item some ? some : null;
            default -> stock.count++;
        }
    }

    @Test
    void afterRandomChanges() {
        int revised = 0;
        for (int seed = 0; seed < 180; seed++) {
            Random random = new Random(seed);
            Stock stock = stock();
            Revision.LastSave last = logged(stock);
            for (int save = 0; save < 60; save++) {
                for (int i = 1 + random.nextInt(3); i > 0; i--) {
                    change(stock, random, 4 + seed % 9);
                }
                byte[] expected = afresh(stock);
                last = new Revision(graphs, last).run();
                revised += last == null ? 0 : 1;
                last = last == null ? logged(stock) : last;
                assertThat(List.of(
                                Arrays.mismatch(last.state(), expected), Arrays.mismatch(codec.save(stock), expected)))
                        .as("seed %d, save %d", seed, save)
                        .containsOnly(-1);
            }
        }
        assertThat(revised).as("of 10,800 saves").isGreaterThan(7_000);
    }

    private Stock savedTwice() {
        Stock stock = stock();
        codec.save(stock);
        codec.save(stock);
        return stock;
    }

    /** Only a revision gives the same array twice. */
    @Test
    void theLogOutlastsOrdinaryChanges() {
        Stock stock = savedTwice();
        byte[] state = codec.save(stock);
        assertThat(codec.save(stock)).isSameAs(state);

        Revision.LastSave last = logged(stock);
        stock.byKey.put("new", new Item());
        stock.byKey.remove("key-300");
        stock.byKey.get("key-301").amount++;
        stock.queue.add(new Pair("last", DayOfWeek.FRIDAY));
        stock.set.remove(7);
        stock.sorted.put(5, "five");
        assertThat(new Revision(graphs, last).run())
                .isNotNull()
                .extracting(Revision.LastSave::state)
                .isEqualTo(afresh(stock));
    }

    private Revision.LastSave logged(Stock stock) {
        Out out = new Out();
        WriteLog log = new WriteLog(1);
        GraphNumbering numbering = graphs.writeState(out, stock, log);
        return new Revision.LastSave(out.toBytes(), log, numbering);
    }

    @Test
    void whatCannotBeSavedIsStillRefused() {
        Stock stock = savedTwice();
        stock.tail = new ThreadLocal<>();
        assertThatThrownBy(() -> codec.save(stock))
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("Stock.tail");
    }

    @Test
    void keysThatBecomeEqualAreStillRefused() {
        Stock stock = savedTwice();
        List<Integer> key = new ArrayList<>(List.of(1));
        stock.set.add(new ArrayList<>());
        stock.set.add(key);
        codec.save(stock);
        codec.save(stock);
        key.clear();
        assertThatThrownBy(() -> codec.save(stock)).isInstanceOf(RefusedError.class);
    }

    static final class Leaf {
        boolean flag;
        char letter = '\uffee';
        int number = -1;
        long amount;
        double ratio;
        Object note = "note";
    }

    @Test
    void aChangeToAnyFieldOfALeafIsFound() {
        Stock stock = stock();
        Leaf leaf = new Leaf();
        stock.tail = leaf;
        List<Runnable> changes = List.of(
                () -> leaf.flag = true,
                () -> leaf.letter = '\u7fee',
                () -> leaf.number = Integer.MAX_VALUE,
                () -> leaf.amount = Long.MIN_VALUE,
                () -> leaf.ratio = -0.0,
                () -> leaf.note = null,
                () -> leaf.note = new Pair(1, 2));
        for (Runnable change : changes) {
            Revision.LastSave last = logged(stock);
            change.run();
            assertThat(new Revision(graphs, last).run().state()).isEqualTo(afresh(stock));
        }
    }

    /** The map is large enough to be fetched ahead. It has a null key, a bucket that is a tree, and values of several classes. */
    @Test
    void aChangeAnywhereAmongManyLeavesIsFound() {
        Random random = new Random(1);
        Map<Object, Object> map = new HashMap<>();
        List<Leaf> leaves = new ArrayList<>();
        for (long i = 0; i < 5000; i++) {
            leaves.add(new Leaf());
            map.put(i == 0 ? null : i < 20 ? (Object) (i << 32 | i) : "key-" + i, leaves.getLast());
            map.put("other-" + i / 500, i % 1000 < 500 ? new Pair(i, null) : new Item());
        }
        Stock stock = stock();
        stock.tail = map;
        Revision.LastSave last = logged(stock);
        for (int save = 0; save < 300; save++) {
            for (int changes = 1 << save % 9; changes > 0; changes--) {
                Leaf leaf = leaves.get(random.nextInt(leaves.size()));
                switch (random.nextInt(6)) {
                    case 0 -> leaf.flag = !leaf.flag;
                    case 1 -> leaf.letter ^= (char) (1 << random.nextInt(16));
                    case 2 -> leaf.number ^= 1 << random.nextInt(32);
                    case 3 -> leaf.amount ^= 1L << random.nextInt(64);
                    case 4 -> leaf.ratio = -leaf.ratio;
                    default -> leaf.note = "note " + save;
                }
            }
            last = new Revision(graphs, last).run();
            assertThat(Arrays.mismatch(last.state(), afresh(stock))).isEqualTo(-1);
        }
        assertThat(last.log().objects()).filteredOn(Leaf.class::isInstance).hasSameSizeAs(leaves);
    }

    static final class Days extends AbstractSet<Integer> {
        byte bits = 1;

        @Override
        public Iterator<Integer> iterator() {
            return BitSet.valueOf(new byte[] {bits}).stream().iterator();
        }

        @Override
        public int size() {
            return Integer.bitCount(bits & 0xFF);
        }
    }

    @Test
    void aChangeToALeafWithAChecksumAfterItsNumbersIsFound() {
        Stock stock = stock();
        Days days = new Days();
        stock.tail = days;
        for (int bits = 0; bits < 256; bits++) {
            days.bits = 21;
            Revision.LastSave last = logged(stock);
            days.bits = (byte) bits;
            assertThat(Arrays.mismatch(new Revision(graphs, last).run().state(), afresh(stock)))
                    .isEqualTo(-1);
        }
    }
}
