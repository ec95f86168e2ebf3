package dev.weft.tests.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Change;
import dev.weft.Exposed;
import dev.weft.Feed;
import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Command;
import dev.weft.tests.harness.Promises;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the fixtures hold from 0.7.0 on, beside {@link Heirloom}s. They name these classes and their fields, so none may change. */
public final class Archive {
    static final String DURABLE_CALL = "durable call";

    private static final int CRATES = 1_400;
    private static final int ENTRIES = 5_000;
    private static final int NOTES = 10;
    private static final int STEPS = 40;

    private Archive() {}

    /** Together they are more than the writer's nodes keep in memory. */
    @Shared
    static class Crate {
        private byte[] goods = {};
        private int stamps;

        private static byte[] goodsOf(int number) {
            byte[] goods = new byte[3_500];
            Arrays.fill(goods, (byte) number);
            goods[number] = 1;
            return goods;
        }

        synchronized void fill(int number) {
            goods = goodsOf(number);
        }

        synchronized void stamp() {
            stamps++;
        }

        synchronized boolean isRight(int number) {
            return Arrays.equals(goods, goodsOf(number)) && stamps == (number % 100 == 0 ? 1 : 0);
        }
    }

    /** It is large and plain, so its changes are stored as patches. */
    @Shared
    static class Register {
        private final Map<String, Long> entries = new HashMap<>();

        synchronized void fill() {
            for (int i = 0; i < ENTRIES; i++) {
                entries.put("entry " + i, (long) i);
            }
        }

        synchronized void set(String name, long value) {
            entries.put(name, value);
        }

        synchronized void remove(String name) {
            entries.remove(name);
        }

        synchronized Map<String, Long> entries() {
            return new HashMap<>(entries);
        }
    }

    @Shared
    static class Till {
        private int sum;

        synchronized int add(int amount) {
            sum += amount;
            return sum;
        }
    }

    @Shared
    public static class Door {
        private int arrivals;
        private int passes;
        private boolean isOpen;

        @Exposed
        public synchronized String pass(String who) throws InterruptedException {
            arrivals++;
            while (!isOpen) {
                wait();
            }
            passes++;
            return who + " has passed";
        }

        synchronized void open() {
            isOpen = true;
            notifyAll();
        }

        synchronized int arrivals() {
            return arrivals;
        }

        synchronized int passes() {
            return passes;
        }
    }

    /** It gets a life mark if it moves while it waits at a door. */
    @Shared
    static class Porter {
        private int trips;

        String node() {
            return Weft.nodeName();
        }

        int carryThrough(Door door) throws InterruptedException {
            door.pass("a porter");
            synchronized (this) {
                return ++trips;
            }
        }
    }

    @Shared
    static class Note {
        private int number;

        synchronized void set(int value) {
            number = value;
        }

        synchronized int number() {
            return number;
        }
    }

    /** What a feed's reader has kept. */
    @Shared
    static class Bookmark {
        private String cursor = "";
        private Map<String, Long> versions = new HashMap<>();

        synchronized void set(String newCursor, Map<String, Long> newVersions) {
            cursor = newCursor;
            versions = newVersions;
        }

        synchronized String cursor() {
            return cursor;
        }

        synchronized Map<String, Long> versions() {
            return versions;
        }
    }

    /** Its steps fill several pages. The payment is in no step, so only its ID keeps it from counting again. */
    record Errand(String name, int price) implements Callable<String> {
        @Override
        public String call() throws InterruptedException {
            Till steps = till("steps of " + name);
            for (int step = 1; step <= STEPS; step++) {
                assertThat(Weft.step("step " + step, () -> steps.add(1) + "-".repeat(2_000)))
                        .isEqualTo(step + "-".repeat(2_000));
            }
            assertThatThrownBy(() -> Weft.step("fail", () -> {
                        throw new IllegalStateException("after " + steps.add(1));
                    }))
                    .isInstanceOf(IllegalStateException.class)
                    .hasMessage("after " + (STEPS + 1));
            int paid = Weft.atomically("pay " + name, () -> till(name).add(price));
            if (price < 0) {
                throw new ArithmeticException("a price of " + paid);
            }
            return door(name).pass(name) + " for " + paid;
        }
    }

    private static Till till(String key) {
        return Weft.get(Till.class, key);
    }

    private static Door door(String key) {
        return Weft.get(Door.class, key);
    }

    private static Crate crate(int number) {
        return Weft.get(Crate.class, "" + number);
    }

    private static Note note(int number) {
        return Weft.get(Note.class, "" + number);
    }

    private static int transfer() {
        return Weft.atomically(
                "transfer", () -> till("from").add(-7) * till("to").add(7));
    }

    private static void until(BooleanSupplier condition) throws InterruptedException {
        for (long start = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(10)) {
            assertThat(Promises.since(start)).isLessThan(Command.PATIENCE);
        }
    }

    /** Polls until each of those notes has come, and gives the last change of each that has. */
    private static Map<String, Change<Integer>> poll(Feed<Integer> feed, Set<String> keys) throws InterruptedException {
        Map<String, Change<Integer>> last = new HashMap<>();
        while (!last.keySet().containsAll(keys)) {
            assertThat(feed.poll(Command.PATIENCE)).isNotEmpty().allSatisfy(change -> last.put(change.key(), change));
        }
        return last;
    }

    private static Set<String> numbers(int from, int to) {
        return IntStream.range(from, to).mapToObj(Integer::toString).collect(Collectors.toSet());
    }

    /** Keeps a frame in the porter until its node has been drained, and prints which trip that was. */
    static class Move {
        static final String WAITS = "the porter waits on ";

        public static void main(String[] args) throws Exception {
            Porter porter = Weft.get(Porter.class, "porter");
            Door door = door("of trip " + args[0]);
            String node = porter.node();
            LogicalThread<Integer> trip = Weft.start(() -> porter.carryThrough(door));
            until(() -> door.arrivals() > 0);
            System.out.println(WAITS + node);
            until(() -> !porter.node().equals(node));
            door.open();
            assertThat(trip.join()).hasToString(args[0]);
        }
    }

    static class Write {
        public static void main(String[] args) throws Exception {
            for (int number = 0; number < CRATES; number++) {
                crate(number).fill(number);
            }
            for (int number = 0; number < CRATES; number += 100) {
                crate(number).stamp();
            }

            Register register = Weft.get(Register.class, "register");
            register.fill();
            register.set("entry 1", -1);
            register.set("added", 7);
            register.remove("entry 2");

            transfer();
            submit();
            follow();
            until(() -> door(DURABLE_CALL).arrivals() > 0);
        }

        private static void submit() throws Exception {
            door("done").open();
            Weft.submit("done", new Errand("done", 1)).join();
            assertThatThrownBy(Weft.submit("thrown", new Errand("thrown", -2))::join)
                    .hasCauseInstanceOf(ArithmeticException.class);
            LogicalThread<String> cancelled = Weft.submit("cancelled", new Errand("cancelled", 3));
            var _ = Weft.submit("waiting", new Errand("waiting", 4));
            until(() -> door("cancelled").arrivals() > 0 && door("waiting").arrivals() > 0);
            cancelled.cancel();
            assertThatThrownBy(cancelled::join).hasCauseInstanceOf(InterruptedException.class);
        }

        /** After the cursor, note 0 is deleted, note 1 is changed, and a further one is made. */
        private static void follow() throws InterruptedException {
            IntStream.range(0, NOTES).forEach(number -> note(number).set(number));
            try (Feed<Integer> feed = Weft.changes(Note.class, Note::number, null)) {
                Map<String, Long> versions = new HashMap<>();
                poll(feed, numbers(0, NOTES)).forEach((key, change) -> versions.put(key, change.version()));
                Weft.get(Bookmark.class, "notes").set(feed.cursor(), versions);
            }
            Weft.delete(Note.class, "0");
            note(1).set(-1);
            note(NOTES).set(NOTES);
        }
    }

    /** Its argument says whether the cluster is the writer's own, or has been restored. */
    static class Check {
        public static void main(String[] args) throws Exception {
            assertThat(Weft.keys(Crate.class)).hasSize(CRATES);
            assertThat(IntStream.range(0, CRATES))
                    .allMatch(number -> crate(number).isRight(number));

            Map<String, Long> entries = new HashMap<>();
            IntStream.range(0, ENTRIES).forEach(i -> entries.put("entry " + i, (long) i));
            entries.putAll(Map.of("entry 1", -1L, "added", 7L));
            entries.remove("entry 2");
            assertThat(Weft.get(Register.class, "register").entries()).isEqualTo(entries);

            assertThat(transfer()).isEqualTo(-49);
            assertThat(List.of(till("from").add(0), till("to").add(0))).containsExactly(-7, 7);

            checkSubmissions();
            checkFeed(args[0].equals("restored"));
        }

        private static void checkSubmissions() throws Exception {
            assertThat(Weft.submit("done", new Errand("other", 9)).join()).isEqualTo("done has passed for 1");
            assertThatThrownBy(Weft.submit("thrown", new Errand("other", 9))::join)
                    .cause()
                    .isInstanceOf(ArithmeticException.class)
                    .hasMessage("a price of -2");
            assertThatThrownBy(Weft.submit("cancelled", new Errand("other", 9))::join)
                    .hasCauseInstanceOf(InterruptedException.class);
            door("waiting").open();
            assertThat(Weft.submit("waiting", new Errand("other", 9)).join()).isEqualTo("waiting has passed for 4");
            assertThat(till("waiting").add(0)).isEqualTo(4);
            assertThat(till("steps of waiting").add(0)).isEqualTo(STEPS + 1);
            assertThat(till("other").add(0)).isZero();

            door(DURABLE_CALL).open();
            until(() -> door(DURABLE_CALL).passes() > 0);
        }

        private static void checkFeed(boolean isRestored) throws InterruptedException {
            Bookmark bookmark = Weft.get(Bookmark.class, "notes");
            if (isRestored) {
                assertThatThrownBy(() -> Weft.changes(Note.class, Note::number, bookmark.cursor()))
                        .isInstanceOf(RefusedError.class);
                assertThat(Weft.keys(Note.class)).containsExactlyInAnyOrderElementsOf(numbers(1, NOTES + 1));
                return;
            }
            Map<String, Long> before = bookmark.versions();
            try (Feed<Integer> feed = Weft.changes(Note.class, Note::number, bookmark.cursor())) {
                Map<String, Change<Integer>> since = poll(feed, Set.of("0", "1", "" + NOTES));
                assertThat(since.get("0").deleted()).isTrue();
                assertThat(since.get("1").value()).isEqualTo(-1);
                assertThat(since.get("" + NOTES).value()).isEqualTo(NOTES);
                for (String key : List.of("0", "1")) {
                    assertThat(since.get(key).version()).isGreaterThan(before.get(key));
                }
            }
            try (Feed<Integer> feed = Weft.changes(Note.class, Note::number, null)) {
                Map<String, Change<Integer>> all = poll(feed, numbers(1, NOTES + 1));
                for (String key : numbers(2, NOTES)) {
                    assertThat(all.get(key).value()).hasToString(key);
                    assertThat(all.get(key).version()).isGreaterThanOrEqualTo(before.get(key));
                }
            }
        }
    }
}
