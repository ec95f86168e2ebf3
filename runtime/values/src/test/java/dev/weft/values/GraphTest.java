package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.RefusedError;
import java.io.IOException;
import java.io.Serializable;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The application's own classes, and the shapes that graphs of them take. */
@SuppressWarnings({"serial", "UnusedVariable"})
class GraphTest {
    private final Codecs codecs = new Codecs();

    static class Link {
        Object next;
    }

    record Pair(Object left, Object right) {}

    static class Parent {
        private final int id = Integer.parseInt("1");

        int parentId() {
            return id;
        }
    }

    static final class Child extends Parent {
        final int id;
        transient String cache;
        transient Supplier<Integer> doubled = () -> 2 * parentId();
        final transient List<String> scratch = new ArrayList<>();
        boolean z = true;
        byte b = -1;
        char c = '\uffff';
        short s = -2;
        float f = -1.5f;
        long j = Long.MIN_VALUE;
        double d = Double.MIN_VALUE;

        Child(int id) {
            this.id = id;
        }

        final class Inner {
            int outerId() {
                return id;
            }
        }
    }

    record Cents(long amount) {
        Cents {
            amount *= 100;
        }
    }

    @Test
    void fieldsAreCopiedAndNoConstructorRuns() {
        Child child = new Child(2);
        child.cache = "warm";
        child.scratch.add("note");
        Child copy = codecs.copy(child);
        assertThat(copy)
                .usingRecursiveComparison()
                .ignoringFields("cache", "doubled", "scratch")
                .isEqualTo(child);
        assertThat(List.of(copy.parentId(), copy.id)).containsExactly(1, 2);
        assertThat(copy.cache).isNull();
        assertThat(copy.scratch).isEmpty();
        assertThat(copy.doubled.get()).isEqualTo(2);
        assertThat(codecs.copy(child.new Inner()).outerId()).isEqualTo(2);
        assertThat(codecs.copy(new Cents(3)).amount()).isEqualTo(300);
    }

    @Test
    void lambdasAndAnonymousClassesKeepWhatTheyCaptured() {
        long amount = Long.parseLong("5");
        List<String> seen = new ArrayList<>(List.of("a"));
        List<Supplier<Object>> suppliers = List.of(
                (Supplier<Object> & Serializable) () -> seen.size() + amount,
                (Supplier<Object> & Serializable) seen::size,
                (Supplier<Object> & Serializable) ArrayList::new,
                (Supplier<Object> & Serializable & Cloneable) () -> "marked",
                (Supplier<Object> & Serializable) new StringBuilder("abc")::length,
                new Supplier<>() {
                    @Override
                    public Object get() {
                        return seen.getFirst() + amount;
                    }
                });
        var copy = codecs.copy(suppliers);
        assertThat(copy.stream().map(Supplier::get)).containsExactly(6L, 1, List.of(), "marked", 3, "a5");
        assertThat(copy.get(3)).isInstanceOf(Cloneable.class);
        assertThat(codecs.contents(copy)).isEqualTo(codecs.contents(suppliers));
    }

    static final class Summed {
        int amount;
        transient Integer cached;
    }

    static final class Till {
        final Summed summed = new Summed();
    }

    @Test
    void anUndoingLeavesNothingInAPartsTransientField() {
        Till till = new Till();
        byte[] saved = codecs.codec.save(till);
        till.summed.cached = ++till.summed.amount;
        assertThat(codecs.codec.restore(till, saved, 0).fields()).isNotZero();
        assertThat(till.summed.amount).isZero();
        assertThat(till.summed.cached).isNull();
    }

    @Test
    void sharedObjectsAndThreadsTravelByReference() {
        Codecs.Depot depot = codecs.depot("d");
        var copy = codecs.copy(new HashMap<>(Map.of(depot, new Codecs.Handle("3-4"))));
        assertThat(copy.keySet().iterator().next()).isSameAs(depot);
        assertThat(copy.get(depot).id()).isEqualTo("3-4");
    }

    @Test
    void aMillionLinksOfAnySortFitOnAVirtualThread() throws Exception {
        var task = new FutureTask<>(() -> {
            Object chain = null;
            for (int i = 0; i < 250_000; i++) {
                Link link = new Link();
                link.next = new Pair(List.of(new Object[][] {{chain}}), null);
                chain = link;
            }
            Object at = codecs.load(Codecs.Holder.class, codecs.saveHolding(chain)).held;
            int links = 0;
            for (; at != null; links += 4) {
                at = ((Object[]) ((List<?>) ((Pair) ((Link) at).next).left).getFirst())[0];
            }
            return links;
        });
        Thread.startVirtualThread(task);
        assertThat(task.get()).isEqualTo(1_000_000);
    }

    static final class Person {
        final Set<Person> friends = new HashSet<>();
        final Set<String> names = new HashSet<>();

        @Override
        public int hashCode() {
            return names.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Person person && names.equals(person.names);
        }
    }

    @Test
    void aCycleThroughKeysThatHashACollectionIsRead() {
        List<Person> people = Stream.generate(Person::new).limit(4).toList();
        people.forEach(person -> person.names.add(
                "p" + people.stream().filter(p -> !p.names.isEmpty()).count()));
        people.forEach(person -> person.friends.addAll(people));
        List<Person> copy = codecs.copy(people);
        for (Person person : copy) {
            assertThat(person.friends).hasSize(4).matches(friends -> friends.containsAll(copy));
        }
    }

    @Test
    void aCycleThroughARecordALambdaAndAnImmutableSetIsRead() {
        Link link = new Link();
        Pair pair = new Pair(Set.of(link, 1, 2), (Supplier<Object> & Serializable) () -> link.next);
        link.next = pair;
        Pair copy = codecs.copy(pair);
        assertThat(((Supplier<?>) copy.right).get()).isSameAs(copy);
        assertThat(((Set<?>) copy.left).stream().anyMatch(e -> e instanceof Link l && l.next == copy))
                .isTrue();
    }

    static final class Recent extends LinkedHashMap<String, Integer> {
        private final int most;
        int puts;

        Recent(int most) {
            super(4, 0.75f, true);
            this.most = most;
        }

        @Override
        public Integer put(String key, Integer value) {
            puts++;
            return super.put(key, value);
        }

        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) {
            return size() > most;
        }
    }

    static final class Names extends TreeSet<String> {
        Names() {
            super(String.CASE_INSENSITIVE_ORDER);
        }
    }

    @Test
    void aSubclassOfAJdkCollectionIsCopiedWithoutItsOverridesRunning() {
        Recent recent = new Recent(2);
        recent.put("a", 1);
        recent.put("b", 2);
        assertThat(recent.keySet()).hasSize(2);
        Recent copy = codecs.copy(recent);
        assertThat(copy.puts).isEqualTo(2);
        assertThat(copy.get("a")).isOne();
        copy.put("c", 3);
        assertThat(copy.keySet()).containsExactly("a", "c");

        Names names = new Names();
        names.add("Ann");
        assertThat(codecs.copy(names).contains("ANN")).isTrue();
    }

    /** Written as libraries write their collections: the data is transient, and writeObject writes it. */
    static class Bag implements Serializable {
        transient List<String> items = new ArrayList<>();
        final transient List<String> view = new View(items);

        final class View extends AbstractList<String> {
            final transient List<String> shown;

            View(List<String> shown) {
                this.shown = shown;
            }

            @Override
            public String get(int index) {
                return shown.get(index);
            }

            @Override
            public int size() {
                return items.size();
            }
        }

        private void writeObject(java.io.ObjectOutputStream out) throws IOException {
            out.writeObject(items);
        }
    }

    @Test
    void aClassThatSerialisesItsOwnTransientFieldsIsNotEmptied() {
        Bag bag = new Bag();
        bag.items.add("a");
        assertThat(codecs.copy(bag).view).containsExactly("a");
    }

    static final class Cell {
        static final Object EMPTY = new Object();
        static final Link SCRATCH = new Link();
        final List<Object> contents = new ArrayList<>(List.of(EMPTY, Phase.IDLE, SCRATCH, new Object()));
    }

    static final class Phase {
        static final Phase IDLE = new Phase("idle");
        final String name;

        Phase(String name) {
            this.name = name;
        }
    }

    @Test
    void aSentinelIsStillItselfButAMutableConstantIsCopied() {
        List<Object> copy = codecs.copy(new Cell()).contents;
        assertThat(copy.get(0)).isSameAs(Cell.EMPTY);
        assertThat(copy.get(1)).isSameAs(Phase.IDLE);
        assertThat(copy.get(2)).isInstanceOf(Link.class).isNotSameAs(Cell.SCRATCH);
        assertThat(copy.get(3)).isNotSameAs(Cell.EMPTY);
    }

    static final class Overdrawn extends Exception {
        final long by;

        Overdrawn(long by, Throwable cause) {
            super("overdrawn", cause);
            this.by = by;
        }
    }

    @Test
    void aThrowableKeepsItsMessageCauseFieldsAndTrace() {
        Overdrawn thrown = new Overdrawn(9, catchThrowable(() -> new Link().next.hashCode()));
        thrown.addSuppressed(new java.sql.SQLException("no", "42000", 7));
        thrown.addSuppressed(new RefusedError("refused"));
        thrown.getCause().addSuppressed(thrown);
        Overdrawn copy = codecs.copy(thrown);
        assertThat(copy.by).isEqualTo(9);
        assertThat(printed(copy)).isEqualTo(printed(thrown)).contains("because");
        assertThat(((java.sql.SQLException) copy.getSuppressed()[0]).getSQLState())
                .isEqualTo("42000");
        Throwable open = codecs.copy(new IllegalStateException()).initCause(copy);
        open.addSuppressed(thrown);
        assertThat(open).hasCauseReference(copy).hasSuppressedException(thrown);
    }

    private static String printed(Throwable thrown) {
        var text = new java.io.StringWriter();
        thrown.printStackTrace(new java.io.PrintWriter(text));
        return text.toString();
    }

    @Test
    void aSmallChangeMovesNoOtherByte() {
        long[] counts = new long[1000];
        Child child = new Child(1);
        List<Object> state = new ArrayList<>(List.of(counts, child, 127, "tail"));
        byte[] before = codecs.saveHolding(state);
        counts[500] = 1;
        child.j++;
        state.set(2, 128);
        byte[] after = codecs.saveHolding(state);
        assertThat(after).hasSameSizeAs(before);
        assertThat(IntStream.range(0, after.length).filter(i -> before[i] != after[i]))
                .hasSize(3);
    }

    @Test
    void aLongStringIsWrittenOnceWhateverItsIdentity() {
        String text = "y".repeat(10_000);
        byte[] bytes = codecs.bytes(text, "y".repeat(10_000), text);
        assertThat(bytes.length).isLessThan(10_020);
        assertThat(codecs.read(bytes)).containsExactly(text, text, text);
    }
}
