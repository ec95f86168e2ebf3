package dev.weft.values.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.model.StateDiff;
import dev.weft.values.Codecs;
import dev.weft.values.ValueCodec;
import dev.weft.values.identity.Constants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class FieldDiffTest {
    private final Codecs codecs = new Codecs();
    private final ValueCodec codec = codecs.codec;
    private final Yard yard = new Yard();
    private final byte[] saved = codec.save(yard);

    static final class Crate {
        int weight;
    }

    static final class Gate {
        final ReentrantLock lock = new ReentrantLock();
        final Map<String, Integer> passes = new HashMap<>();
        int opened;
    }

    static final class Yard {
        int count = 1;
        volatile boolean closed;
        final Object lock = new Object();
        final AtomicLong visits = new AtomicLong();
        final AtomicLong sameVisits = visits;
        final long[] totals = new long[2];
        final Gate gate = new Gate();
        final List<Crate> crates = new ArrayList<>(List.of(new Crate(), new Crate()));
        Crate first = crates.getFirst();
        Object anything = "text";
    }

    private long bits(String... fields) {
        return codecs.bits(Yard.class, fields);
    }

    @Test
    void changesBelowFinalFieldsAreUndoneInPlace() {
        List<Object> before = List.of(yard.lock, yard.totals, yard.gate, yard.gate.lock, yard.gate.passes, yard.first);
        yard.count++;
        yard.totals[1]++;
        yard.visits.incrementAndGet();
        yard.gate.opened++;
        yard.gate.passes.put("a", 1);
        assertThat(codec.restore(yard, saved, 0).fields()).isZero();
        assertThat(codec.save(yard)).isEqualTo(saved);
        assertThat(List.of(yard.lock, yard.totals, yard.gate, yard.gate.lock, yard.gate.passes, yard.first))
                .zipSatisfy(before, (now, then) -> assertThat(now).isSameAs(then));
    }

    @Test
    void aReplacedObjectIsReportedAndNeverOverwrittenWithAnother() {
        Crate second = yard.crates.getLast();
        yard.crates.removeFirst();
        second.weight = 9;
        assertThat(codec.restore(yard, saved, 0).fields()).isEqualTo(bits("crates"));
        assertThat(codec.save(yard)).isEqualTo(saved);
        assertThat(yard.crates.getFirst()).isSameAs(yard.first);
        assertThat(second.weight).isEqualTo(9);
    }

    static final class Tables {
        final Map<Crate, Integer> rates = new ConcurrentHashMap<>(Map.of(new Crate(), 1));
        final TreeMap<String, Integer> tree = new TreeMap<>(Map.of("a", 1, "b", 1, "c", 1));
    }

    /** A static may have the map. */
    @Test
    void aConcurrentMapStaysThoughAMutableKeyComesBack() {
        codecs.keepTables();
        Tables tables = new Tables();
        byte[] state = codec.save(tables);
        Map<Crate, Integer> published = tables.rates;
        tables.rates.clear();

        codec.restore(tables, state, 0);

        assertThat(published.values()).containsExactly(1);
    }

    @Test
    void aTreesEntryIsStaleEvenIfItsKeyWasPutBackAsItWas() {
        codecs.keepTables();
        Tables tables = new Tables();
        byte[] state = codec.save(tables);
        Object entry = tables.tree.tailMap("b").entrySet().iterator().next();
        tables.tree.remove("b");
        tables.tree.put("b", 1);

        assertThat(codec.restore(tables, state, 0).isReachedFrom().test(List.of(entry)))
                .isTrue();
    }

    static final class Twins {
        Crate left = new Crate();
        Crate right = new Crate();
    }

    /** A call that has read one field would otherwise go on to write to what is then the other's. */
    @Test
    void anObjectThatGoesBackToAnotherFieldIsReported() {
        codecs.keepTables();
        Twins twins = new Twins();
        twins.right.weight = 1;
        byte[] state = codec.save(twins);
        Crate left = twins.left;
        twins.left = twins.right;
        twins.right = left;
        assertThat(codec.restore(twins, state, 0).fields()).isEqualTo(codecs.bits(Twins.class, "left", "right"));
        assertThat(twins.left).isSameAs(left);
    }

    @Test
    void aFieldDiffersIfItHasAnotherObjectThatLooksTheSame() {
        codecs.keepTables();
        byte[] state = codec.save(yard);
        assertThat(codec.compare(yard, state, () -> {}).differing(-1)).isZero();
        yard.first = yard.crates.getLast();
        assertThat(codec.compare(yard, state, () -> {}).differing(-1)).isEqualTo(bits("first"));
    }

    /** Without the table, a reader's own scratch could be any part that the holder has dropped. */
    @Test
    void anUndoingThatKeepsAChangedFieldStillKnowsWhatWasSaved() {
        codecs.keepTables();
        byte[] state = codec.save(yard);
        Crate dropped = yard.crates.removeLast();
        codec.restore(yard, state, bits("crates", "first"));
        StateDiff diff = codec.compare(yard, state, () -> {});
        assertThat(diff.fieldsWith(List.of(new Crate()), 0, -1)).isZero();
        assertThat(diff.fieldsWith(List.of(dropped), 0, -1)).isEqualTo(bits("crates"));
    }

    static final class Ticket {
        final String name = "T-1";
    }

    static final class Desk {
        final Set<Ticket> open = new HashSet<>(List.of(new Ticket()));
        Ticket current;
        int rounds;
    }

    @Test
    void anImmutableObjectThatASavedFieldSharesWithAnotherStaysOne() {
        codecs.keepTables();
        for (boolean byValue : new boolean[] {false, true}) {
            Desk desk = new Desk();
            byte[] state = codec.save(desk);
            desk.rounds++;
            desk.current = desk.open.iterator().next();
            long current = codecs.bits(Desk.class, "current");
            StateDiff diff = codec.compare(desk, state, () -> {});
            Desk loaded = new Desk();
            codec.load(
                    loaded,
                    byValue
                            ? diff.save(0, Map.of(Long.numberOfTrailingZeros(current), desk.current))
                            : diff.save(current, Map.of()));
            assertThat(loaded.open.remove(loaded.current)).isTrue();
            assertThat(loaded.rounds).isZero();
        }
    }

    @Test
    void aValueThatCouldNotBeSavedIsUndone() {
        yard.anything = Thread.currentThread();
        codec.restore(yard, saved, 0);
        assertThat(yard.anything).isEqualTo("text");
    }

    record Label(List<String> words) {
        static final Label BLANK = new Label(List.of("-"));
    }

    static final class Shelf {
        final Label fixed = Label.BLANK;
        final List<Object> items = new ArrayList<>(List.of(Label.BLANK, Label.BLANK.words, Optional.empty()));
        Label label = Label.BLANK;
    }

    @Test
    void anUndoingBringsConstantsBackAndNeverWritesIntoThem() {
        Constants.announce(Label.BLANK, Label.class);
        Shelf shelf = new Shelf();
        byte[] state = codec.save(shelf);
        shelf.label = new Label(List.of("new"));
        shelf.items.replaceAll(_ -> Optional.of(shelf.label));
        assertThat(codec.restore(shelf, state, 0).fields()).isZero();
        assertThat(List.of(shelf.fixed, shelf.label, shelf.items.getFirst())).allMatch(item -> item == Label.BLANK);
        assertThat(shelf.items.get(1)).isEqualTo(Label.BLANK.words).isEqualTo(List.of("-"));
        assertThat(shelf.items.get(2)).isSameAs(Optional.empty());
    }

    @Test
    void keptFieldsAreLeftAloneWithWhatTheyShare() {
        yard.count++;
        yard.closed = true;
        yard.visits.set(5);
        codec.restore(yard, saved, bits("closed", "visits"));
        assertThat(List.of(yard.count, yard.closed, yard.visits.get())).containsExactly(1, true, 5L);
        assertThat(yard.sameVisits).isSameAs(yard.visits);
    }

    @Test
    void savingSomeFieldsLeavesOutTheOthersAndKeepsSharing() {
        yard.count++;
        yard.totals[0]++;
        yard.closed = true;
        yard.visits.set(5);
        yard.first = yard.crates.getLast();
        StateDiff diff = compare();
        long fields = diff.sharing(bits("closed", "visits", "first"));
        assertThat(fields).isEqualTo(bits("closed", "visits", "sameVisits", "first", "crates"));
        Yard loaded = codecs.load(Yard.class, diff.save(fields, Map.of()));
        assertThat(List.of(loaded.count, loaded.totals[0], loaded.closed, loaded.visits.get()))
                .containsExactly(1, 0L, true, 5L);
        assertThat(loaded.sameVisits).isSameAs(loaded.visits);
        assertThat(loaded.first).isSameAs(loaded.crates.getLast());
        assertThat(compare().save(0, Map.of())).isEqualTo(saved);
    }

    @Test
    void aGivenValueIsSavedInPlaceOfTheLiveOne() {
        yard.count = 2;
        byte[] state = compare().save(0, Map.of(Long.numberOfTrailingZeros(bits("count")), 3));
        assertThat(codecs.load(Yard.class, state).count).isEqualTo(3);
    }

    private StateDiff compare() {
        return codec.compare(yard, saved, () -> {});
    }
}
