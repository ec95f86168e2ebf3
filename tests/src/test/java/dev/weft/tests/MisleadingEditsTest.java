package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.KnownBug;
import org.junit.jupiter.api.Test;

/** After these edits the saved fields still fit, but mean something else. No {@code check-app} comes before the load. */
class MisleadingEditsTest extends EditedValues {
    @Test
    void aFieldThatIsRenamedWithItsClassDoesNotLoadEmpty() throws Exception {
        String before =
                "record Leg(String port) {} List<Leg> legs = new ArrayList<>(); { legs.add(new Leg(\"Oslo\")); }";
        String after = "record Hop(String port) {} List<Hop> hops = new ArrayList<>();";
        assertThat(read(before, after, "hops.size()")).isIn("1", REFUSED);
    }

    @Test
    void norDoesOneThatIsRenamedWithItsElementsInterface() throws Exception {
        String before = "interface Leg {} record Sea() implements Leg {} Map<String, Leg[]> legs = new HashMap<>();";
        String after = before.replace("Leg", "Stage").replace("legs", "stages");
        assertThat(read(before + "{ legs.put(null, new Leg[] {new Sea()}); }", after, "stages.size()"))
                .isEqualTo(REFUSED);
        assertThat(refusal).contains("legs", "stages", "@RenamedFrom");
    }

    @Test
    void aFieldMayGoWithItsClassWhileAnUnlikeOneIsAdded() throws Exception {
        String before = "record Leg() {} List<Leg> legs = new ArrayList<>(List.of(new Leg()));";
        assertThat(read(before, "record Hop() {} Set<Hop> hops = new HashSet<>();", "hops"))
                .isEqualTo("[]");
        assertThat(read(before, "record Hop() {} transient int legs; List<Hop> hops = List.of();", "hops"))
                .isEqualTo("[]");
    }

    @Test
    void aTableWithoutAMapsMethodsMissesNoKeyAfterAnEditOfItsHash() throws Exception {
        String before = """
                record Berth(int at) { public int hashCode() { return at + 1; } }
                static class Index {
                    final Object[] keys = new Object[8], values = new Object[8];
                    void file(Object key, Object value) { keys[key.hashCode() & 7] = key; values[key.hashCode() & 7] = value; }
                    Object find(Object key) { return key.equals(keys[key.hashCode() & 7]) ? values[key.hashCode() & 7] : null; }
                }
                Index ships = new Index();
                { ships.file(new Berth(1), "Alma"); }
                """;
        String found = "ships.find(new Berth(1))";
        assertThat(read(before, before, found)).isEqualTo("Alma");
        assertThat(read(before, before.replace("+ 1", "+ 2"), found))
                .as("after the edit")
                .isIn("Alma", REFUSED);
    }

    @Test
    void norDoesOneWithChainsOfEntries() throws Exception {
        String before = """
                record Berth(int at) { public int hashCode() { return at < 9 ? 1 : 9; } }
                record Entry<K>(K key, Entry<K> next) { public int hashCode() { return 0; } }
                Entry[] chains = new Entry[8];
                void file(Object key) { chains[key.hashCode() & 7] = new Entry(key, chains[key.hashCode() & 7]); }
                { file(new Berth(1)); file(new Berth(9)); }
                """;
        assertThat(read(before, before.replace("at < 9", "at <= 8"), "chains[1].next().key()"))
                .isEqualTo("Berth[at=1]");
        assertThat(read(before, before.replace("? 1", "? 2"), "0")).isEqualTo(REFUSED);
        assertThat(refusal).contains("Berth", "chains", "hashes otherwise");
    }

    @Test
    void aSortedListIsRefusedOnlyIfItsOrderHasChanged() throws Exception {
        String before = """
                record Berth(int at) implements Comparable<Berth> { public int compareTo(Berth b) { return at - b.at; } }
                List<Berth> berths = new ArrayList<>(List.of(new Berth(1), new Berth(2), new Berth(3)));
                int find(Berth berth) { return Collections.binarySearch(berths, berth); }
                """;
        String found = "find(new Berth(3))";
        assertThat(read(before, before.replace("at - b.at", "Integer.compare(at, b.at)"), found))
                .isEqualTo("2");
        assertThat(read(before, before.replace("at - b.at", "b.at - at"), found))
                .isEqualTo(REFUSED);
    }

    @Test
    void aPlainListsElementsMayGainAFieldThoughItsHolderHashes() throws Exception {
        String members = "List<Order> orders = new ArrayList<>(); int tag() { return Objects.hash(orders); }";
        assertThat(read(
                        members + "record Order(int id) {} { orders.add(new Order(1)); }",
                        members + "record Order(int id, int size) {}",
                        "orders"))
                .isEqualTo("[Order[id=1, size=0]]");
    }

    @Test
    @KnownBug(value = "unchecked-edit-of-keys", failsWith = "actual:\\s+\"false\"")
    void aTreeWithoutASetsMethodsMissesNoKeyAfterAnEditOfItsOrder() throws Exception {
        String members = """
                enum Size { %s }
                record Tree(Size key, Tree less, Tree more) {
                    boolean has(Size size) {
                        Tree next = size.compareTo(key) < 0 ? less : more;
                        return size == key || (next != null && next.has(size));
                    }
                }
                Tree sizes = new Tree(Size.S, null, new Tree(Size.L, null, null));
                """;
        assertThat(read(members.formatted("S, L"), members.formatted("L, S"), "sizes.has(Size.L)"))
                .isIn("true", REFUSED);
    }

    @Test
    void anAddedFieldGetsItsValueFromTheConstructorThatItsSubclassCalls() throws Exception {
        String before =
                "static class Vehicle {} static class Van extends Vehicle { int pallets; } Van van = new Van();";
        String after = """
                static class Vehicle {
                    final int capacity;
                    Vehicle() { capacity = 33; }
                    Vehicle(int capacity) { this.capacity = capacity; }
                }
                static class Van extends Vehicle { int pallets; Van() { super(4); } }
                Van van = new Van();
                """;
        assertThat(read(before, after, "van.capacity")).isEqualTo("4");
        assertThat(read(before, after.replace("super(4)", "super()"), "van.capacity"))
                .isEqualTo("33");
        assertThat(read(before, after.replace("super(4)", "this(5); } Van(int n) { super(n)"), "van.capacity"))
                .isEqualTo("5");
        assertThat(read(before, after.replace("super(4)", "super(Math.abs(4))"), "van.capacity"))
                .isEqualTo(REFUSED);
        assertThat(read(before, after.replace("final", "").replace("this.capacity = capacity;", ""), "van.capacity"))
                .isEqualTo("0");
        String chosen =
                after.replace("Van() { super(4)", "Van(int n) { super(n)").replace("new Van()", "null");
        assertThat(read(before, chosen, "van.capacity")).isEqualTo("33");
    }

    @Test
    void aLibrarysHeapFollowsAnEditOfItsOrder() throws Exception {
        String members = """
                enum Service { %s }
                Queue<Service> jobs = com.google.common.collect.MinMaxPriorityQueue.create();
                { jobs.addAll(List.of(Service.values())); }
                """;
        assertThat(read(
                        members.formatted("STANDARD, EXPRESS, MEDICAL"),
                        members.formatted("MEDICAL, EXPRESS, STANDARD"),
                        "List.of(jobs.poll(), jobs.poll(), jobs.poll())"))
                .isIn("[MEDICAL, EXPRESS, STANDARD]", REFUSED);
    }

    /** The manual says that a state opens after this edit, so no refusal is right. */
    @Test
    void aLibrarysTableOfAnEnumTakesAnAddedConstant() throws Exception {
        String before = """
                enum Cargo { DRY, CHILLED }
                Collection<Cargo> pallets = com.google.common.collect.EnumMultiset.create(Cargo.class);
                { pallets.add(Cargo.DRY); }
                """;
        assertThat(read(before, before.replace("CHILLED", "CHILLED, FROZEN"), "pallets.add(Cargo.FROZEN) + pallets"))
                .isEqualTo("true[DRY, FROZEN]");
        assertThat(read(before, before.replace("DRY, ", "FROZEN, DRY, "), "pallets.add(Cargo.FROZEN) + pallets"))
                .isEqualTo("true[FROZEN, DRY]");

        Class<?> edited = version(before.replace("CHILLED", "CHILLED, FROZEN"));
        Holder holder = new Holder();
        holder.held = version(before).getConstructor().newInstance();
        values(edited).load(holder, values(holder.held.getClass()).save(holder));
        assertThat(saveAndLoad(holder.held, before, "pallets"))
                .as("back under the older code")
                .isEqualTo("[DRY]");
    }
}
