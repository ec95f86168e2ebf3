package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tests.harness.KnownBug;
import org.junit.jupiter.api.Test;

/** After these edits the saved fields still fit, but mean something else. No {@code check-app} comes before the load. */
class MisleadingEditsTest extends EditedValues {
    @Test
    @KnownBug(value = "field-renamed-with-its-class", failsWith = "actual:\\s+\"0\"")
    void aFieldThatIsRenamedWithItsClassDoesNotLoadEmpty() throws Exception {
        String before =
                "record Leg(String port) {} List<Leg> legs = new ArrayList<>(); { legs.add(new Leg(\"Oslo\")); }";
        String after = "record Hop(String port) {} List<Hop> hops = new ArrayList<>();";
        assertThat(read(before, after, "hops.size()")).isIn("1", REFUSED);
    }

    @Test
    @KnownBug(value = "unchecked-edit-of-keys", failsWith = "\\[after the edit].*actual:\\s+\"null\"")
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
    @KnownBug(value = "another-constructors-value", failsWith = "actual:\\s+\"33\"")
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
        assertThat(read(before, after, "van.capacity")).isIn("4", REFUSED);
    }

    @Test
    @KnownBug(value = "heap-keeps-its-old-order", failsWith = "actual:\\s+\"\\[STANDARD, MEDICAL, EXPRESS]\"")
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
    @KnownBug(value = "table-lacks-an-added-constant", failsWith = "ClassCastException: .* but got FROZEN")
    void aLibrarysTableOfAnEnumTakesAnAddedConstant() throws Exception {
        String before = """
                enum Cargo { DRY, CHILLED }
                Collection<Cargo> pallets = com.google.common.collect.EnumMultiset.create(Cargo.class);
                { pallets.add(Cargo.DRY); }
                """;
        assertThat(read(before, before.replace("CHILLED", "CHILLED, FROZEN"), "pallets.add(Cargo.FROZEN) + pallets"))
                .isEqualTo("true[DRY, FROZEN]");
    }
}
