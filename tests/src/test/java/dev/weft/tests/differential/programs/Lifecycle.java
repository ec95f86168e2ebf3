package dev.weft.tests.differential.programs;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.Box;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Making, listing, placing and deleting objects. */
public final class Lifecycle {
    private Lifecycle() {}

    @Shared
    static class Note {
        final List<String> lines = new ArrayList<>(List.of("new"));

        synchronized String append(String line) {
            lines.add(line);
            return lines.toString();
        }

        synchronized boolean deleteSelf() {
            return Weft.delete(Note.class, Weft.keyOf(this));
        }
    }

    @Shared
    static class Listed extends Note {}

    public static Object existsAndDelete(Run run) {
        String key = run.key(0);
        List<Object> seen = new ArrayList<>(List.of(Weft.exists(Note.class, key)));
        Note note = run.get(Note.class);
        seen.addAll(List.of(note.append("a"), Weft.exists(Note.class, key)));
        seen.addAll(List.of(Weft.delete(Note.class, key), Weft.exists(Note.class, key), Weft.delete(Note.class, key)));
        if (run.round() != 1) {
            seen.add(run.get(Note.class).append("b"));
        }
        return seen;
    }

    public static Object anOldReferenceMakesTheObjectAnew(Run run) {
        Note note = run.get(Note.class);
        String before = note.append("a");
        Weft.delete(Note.class, run.key(0));
        return before + note.append("b") + (note == run.get(Note.class)) + Weft.exists(Note.class, run.key(0));
    }

    @Shared
    static class Customer {
        private final List<String> roles = new ArrayList<>(List.of("buyer"));

        @Override
        public int hashCode() {
            return Objects.hash(Weft.keyOf(this), roles.getFirst());
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }
    }

    /** Its constructor has an effect, and its hash does not depend on it. */
    @Shared
    static class Supplier {
        Supplier() {
            Thread.yield();
        }

        @Override
        public int hashCode() {
            return Weft.keyOf(this).hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }
    }

    @Shared
    static class Book {
        private final Set<Object> partners = new HashSet<>();

        synchronized void add(Object partner) {
            partners.add(partner);
        }

        synchronized int size() {
            return partners.size();
        }

        synchronized boolean remove(Object partner) {
            return partners.remove(partner);
        }
    }

    /** The book is idle between its calls, so each loads it. */
    public static Object aLoadDoesNotMakeADeletedKeyAnew(Run run) {
        List<Object> seen = new ArrayList<>();
        for (Class<?> type : List.of(Customer.class, Supplier.class)) {
            Book book = run.fresh(Book.class, seen.size());
            Object partner = run.get(type);
            book.add(partner);
            Weft.delete(type, run.key(0));
            seen.addAll(List.of(book.size(), Weft.exists(type, run.key(0)), book.remove(partner)));
        }
        return seen;
    }

    @Shared
    static class Agent {
        private final long since = System.nanoTime();

        @Override
        public int hashCode() {
            return Long.hashCode(since);
        }

        @Override
        public boolean equals(Object other) {
            return this == other;
        }
    }

    public static Object aLoadDoesNotRunADeletedKeysConstructor(Run run) {
        Book book = run.fresh(Book.class, 0);
        book.add(run.get(Agent.class));
        Weft.delete(Agent.class, run.key(0));
        return List.of(book.size(), Weft.exists(Agent.class, run.key(0)));
    }

    @Shared
    static class Login {
        private String user = "";

        synchronized void restart(String name, boolean assignsAgain) {
            user = name;
            Weft.delete(Login.class, Weft.keyOf(this));
            if (assignsAgain) {
                user = name;
            }
        }
    }

    @Differs({"refused: ", "which then changed Login.user"})
    public static Object anAssignmentAfterDeletingIsRefusedEvenIfItGivesTheOldValue(Run run) {
        Login login = run.get(Login.class);
        login.restart("ann", false);
        try {
            login.restart("ann", true);
            return "returned";
        } catch (RefusedError e) {
            return "refused: " + e.getMessage();
        }
    }

    public static Object anObjectDeletesItself(Run run) {
        Note note = run.get(Note.class);
        return note.append("a") + note.deleteSelf() + Weft.exists(Note.class, run.key(0));
    }

    public static Object deleteUnderTheMonitor(Run run) {
        Note note = run.get(Note.class);
        synchronized (note) {
            String before = note.append("a");
            Weft.delete(Note.class, run.key(0));
            return before + note.append("b");
        }
    }

    public static Object deleteWaitsForTheHolder(Run run) throws Exception {
        Note note = run.get(Note.class);
        LogicalThread<Boolean> deleter;
        synchronized (note) {
            deleter = Weft.start(() -> Weft.delete(Note.class, run.key(0)));
            Thread.sleep(20);
            note.append("a");
        }
        return deleter.join() + note.append("b");
    }

    public static Object keysOfOneClass(Run run) {
        for (String key : List.of("", "a b", "é😀", "{", "}{x}", "a\0b", "k".repeat(1000), "gone")) {
            Weft.get(Listed.class, key + run.round()).append(key);
        }
        Weft.delete(Listed.class, "gone" + run.round());
        return Weft.keys(Listed.class).stream().map(String::hashCode).toList();
    }

    public static Object aTagPlacesKeysTogether(Run run) {
        return IntStream.range(0, 20)
                .mapToObj(i -> Weft.get(Box.class, i + "{order-7}" + i).node())
                .distinct()
                .count();
    }

    public static Object badArguments(Run run) {
        return List.of(
                Run.thrownBy(() -> Weft.get(Note.class, null)),
                Run.thrownBy(() -> Weft.keyOf("plain")),
                Run.thrownBy(() -> Weft.thread("nonsense")),
                Run.thrownBy(() -> Weft.start(null)),
                Weft.keyOf(Weft.get(Note.class, "{a}b")));
    }

    @Differs("false")
    public static Object getAloneMakesNothing(Run run) {
        run.get(Note.class);
        return Weft.exists(Note.class, run.key(0));
    }
}
