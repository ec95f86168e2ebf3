package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.lending.BorrowedValues;
import dev.weft.values.lending.LentValues;
import dev.weft.values.object.Reachable;
import dev.weft.values.registry.CapturedCopies;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A body with old classes lends its first booking to a callback whose version of that has more fields. */
class LoansBetweenVersionsTest {
    private static final String MUTABLE = "int pallets = 1; List<Object> notes = new ArrayList<>();";
    private static final String LIST = "List<Object> added = new ArrayList<>();";

    private static final LentValues.Lender LENDER = new LentValues.Lender() {
        @Override
        public String callName() {
            return "sign";
        }

        @Override
        public void change(List<Object> originals, Runnable action) {
            action.run();
        }
    };

    @TempDir
    Path folder;

    private BodyVersion old;
    private BodyVersion next;
    private Object body;

    private BodyVersion version(int bookings, String members) throws Exception {
        return new BodyVersion(folder, """
                static class Booking implements Runnable { %s }
                public final Booking first = new Booking();
                final List<Booking> others = new ArrayList<>();
                { while (others.size() < %d) others.add(new Booking()); }
                public String toString() { return "" + first; }""".formatted(members, bookings - 1));
    }

    private void start(int bookings, String oldFields, String addedField, String callback) throws Exception {
        old = version(bookings, oldFields + " public void run() {}");
        next = version(
                bookings,
                oldFields + addedField + " public void run() {" + callback
                        + "} public String toString() { return \"\" + added; }");
        body = old.load(old.fresh());
    }

    /** Runs the callback, and returns the rest of the loan. */
    private Runnable lend() throws Exception {
        Object booking = old.type.getField("first").get(body);
        Out request = new Out();
        LentValues lent =
                old.codecs.codec.lend(request, new Object[] {booking}, List.of(booking), false, "the arguments");
        assertThat(lent).isNotNull();
        BorrowedValues borrowed = next.codecs.codec.borrow(new In(request.toBytes()));
        ((Runnable) borrowed.values()[0]).run();
        assertThat(borrowed.findChanges("sign")).isTrue();
        Out reply = new Out();
        borrowed.giveBack(reply, null, "the result");
        return () -> lent.takeBack(new In(reply.toBytes()), LENDER);
    }

    private String afterTheRoll() {
        return next.load(old.codecs.codec.save(body)).toString();
    }

    private String afterTwoLoans() throws Exception {
        lend().run();
        lend().run();
        return afterTheRoll();
    }

    @Test
    void aLargeStateSavesAnAddedField() throws Exception {
        for (String fields : List.of("long pallets = 1;", MUTABLE)) {
            start(3000, fields, "String added;", "added = \"signed\";");
            for (int save = 0; save < 4; save++) {
                assertThat(afterTheRoll()).isEqualTo("null");
            }
            lend().run();
            assertThat(afterTheRoll()).isEqualTo("signed");
        }
    }

    @Test
    void aChangeInsideADefaultGoesBack() throws Exception {
        start(1, MUTABLE, "List<List<Object>> added = List.of(new ArrayList<>());", "added.get(0).add(7);");
        lend().run();
        assertThat(afterTheRoll()).isEqualTo("[[7]]");
    }

    @Test
    void alsoInsideThatOfAFetchedObject() throws Exception {
        old = version(1, "static class Slip { int number; } Slip slip; public void run() { slip = new Slip(); }");
        next = version(1, """
                static class Slip { int number; final List<Integer> added = new ArrayList<>(); }
                Slip slip;
                public void run() { slip.added.add(7); }
                public String toString() { return "" + slip.added; }""");
        body = old.load(old.fresh());
        Runnable booking = (Runnable) old.type.getField("first").get(body);
        Out request = new Out();
        LentValues lent =
                old.codecs.codec.lend(request, new Object[] {booking}, List.of(booking), false, "the arguments");
        BorrowedValues borrowed = next.codecs.codec.borrow(new In(request.toBytes()));
        booking.run();
        Out changes = new Out();
        assertThat(lent.writeChanges(changes, "sign")).isEqualTo(LentValues.Exchange.WRITTEN);
        borrowed.takeChanges(new In(changes.toBytes()), LENDER);
        ((Runnable) borrowed.values()[0]).run();
        assertThat(borrowed.findChanges("sign")).as("a change is found").isTrue();
        Out reply = new Out();
        borrowed.giveBack(reply, null, "the result");
        lent.takeBack(new In(reply.toBytes()), LENDER);
        assertThat(afterTheRoll()).isEqualTo("[7]");
    }

    @Test
    void aCarriedValueChangesThoughTheLenderLacksItsClass() throws Exception {
        start(
                1,
                MUTABLE,
                """
                static class Tally { int count; int[] sums = {0}; Map<Integer, Tally> all = new TreeMap<>();
                    public String toString() { return count + " " + sums[0] + " " + all.keySet(); } }
                Tally added;""",
                "if (added == null) added = new Tally(); added.sums[0] += 5; added.all.put(++added.count, new Tally());");
        assertThat(afterTwoLoans()).isEqualTo("2 10 [1, 2]");
    }

    @Test
    void aCarriedValueMayHoldLentObjects() throws Exception {
        start(
                1,
                MUTABLE,
                "List<Object> added;",
                "if (added == null) added = new ArrayList<>(List.of(notes)); else notes.add(new ArrayList<>(List.of(added.get(0) == notes)));");
        assertThat(afterTwoLoans()).isEqualTo("[[[true]]]");
    }

    @Test
    void aNewObjectInAnOldFieldAndAnAddedOneIsReadWhole() throws Exception {
        start(1, MUTABLE, "Object added;", "added = new StringBuilder(\"new\"); notes.add(added);");
        lend().run();
        assertThat(old.type.getField("first").get(body)).extracting("notes").hasToString("[new]");
    }

    @Test
    void aClassThatCouldNotChangeMayGainAFieldThatCan() throws Exception {
        start(1, "final int pallets = 1;", "long added;", "added++;");
        assertThat(afterTwoLoans()).isEqualTo("2");
    }

    @Test
    void theLaterOfTwoChangesToAnAddedFieldFails() throws Exception {
        start(1, MUTABLE, "long added;", "added++;");
        Runnable later = lend();
        lend().run();
        assertThatThrownBy(later::run).hasMessageContaining("changed the original meanwhile");
        assertThat(afterTheRoll()).isEqualTo("1");
    }

    @Test
    void aCarriedValueMayNotMoveToWhereOldCodeWouldUseIt() throws Exception {
        start(1, MUTABLE, LIST, "if (pallets++ > 1) notes.add(added);");
        lend().run();
        assertThatThrownBy(lend()::run)
                .isInstanceOf(RefusedError.class)
                .hasMessageContaining("a field that this version");
    }

    @Test
    void aCarriedListenerKeepsItsListOfCopies() throws Exception {
        old = new BodyVersion(folder, "");
        next = new BodyVersion(folder, "Op listener = new ArrayList<>(List.of(7))::size;");
        List<Object> guarded = new ArrayList<>();
        next.codecs.copies = new CapturedCopies() {
            @Override
            public List<Object> copiesToList(Object callback, boolean isState) {
                return List.of(Reachable.linksOf(callback));
            }

            @Override
            public void copied(
                    Object callback, List<Object> roots, Predicate<Object> isCopy, Predicate<Object> isListed) {
                guarded.addAll(roots);
            }
        };
        next.load(old.resave(next.fresh()));
        assertThat(guarded).containsExactly(List.of(7));
    }

    @Test
    void anUndoingTakesAnAddedFieldBack() throws Exception {
        start(1, MUTABLE, "long added;", "added++;");
        byte[] saved = old.codecs.codec.save(body);
        lend().run();
        var _ = old.codecs.codec.restore(body, saved, 0);
        assertThat(afterTheRoll()).isEqualTo("0");
    }
}
