package dev.weft.tests.seeded;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs cases by the thousand, so that two crashes serve them all: one ends the last holds, and one shows what was saved. A batch
 * may begin while shards still move back to a restarted node, so its crash may miss some holders. A settled one waits for them.
 */
final class Batches {
    private static final int SIZE = 4_000;
    private static final int AT_ONCE = 48;
    private static final int REPORTED = 8;
    private static final int CRASH_MILLIS = 100;

    private final Map<Integer, String> faults = new ConcurrentSkipListMap<>();
    private long acknowledged;
    private long ownEscapes;
    private long refusedOwnEscapes;

    /** The holders that a crash has ended, by how. */
    private final Map<Case.Ending, Integer> crashed = new EnumMap<>(Case.Ending.class);

    private interface Stage {
        void run(Case each) throws Exception;
    }

    private Batches() {}

    static void run(int firstSeed, int count, boolean settled) throws Exception {
        Batches batches = new Batches();
        int done = 0;
        while (done < count && batches.faults.isEmpty()) {
            int size = Math.min(SIZE, count - done);
            batches.runOne(firstSeed + done, size, settled);
            done += size;
            System.out.printf(
                    "%d cases: %d writes acknowledged, %d of %d own escapes refused, holders in a crash %s, %d faults%n",
                    done,
                    batches.acknowledged,
                    batches.refusedOwnEscapes,
                    batches.ownEscapes,
                    batches.crashed,
                    batches.faults.size());
        }
        assertThat(batches.faults.size())
                .as("cases that broke the rule:%n%s", batches.report())
                .isZero();
        assertThat(batches.acknowledged).as("acknowledged writes").isGreaterThan(4L * count);
        // Only a container that an undoing has replaced may be refused to its own object.
        assertThat(batches.refusedOwnEscapes).as("own escapes refused").isLessThanOrEqualTo(batches.ownEscapes / 10);
    }

    private void runOne(int firstSeed, int size, boolean settled) throws Exception {
        if (settled) {
            Faults.awaitBalance();
        }
        String doomed = "{" + firstSeed + "}";
        String other = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "{" + firstSeed + "/" + i + "}")
                .filter(tag -> !node(tag).equals(node(doomed)))
                .findFirst()
                .orElseThrow();
        List<Case> cases = IntStream.range(firstSeed, firstSeed + size)
                .mapToObj(seed -> new Case(seed, doomed, other))
                .toList();
        String planned = node(doomed);
        each(cases, Case::play);
        String victim = node(doomed);
        if (settled) {
            assertThat(victim).as("the doomed shard stays where it was").isEqualTo(planned);
        }
        each(cases, each -> each.prepareFor(victim));
        cases.stream()
                .filter(each -> !faults.containsKey(each.seed))
                .forEach(each -> each.startLastCalls(CRASH_MILLIS));
        Faults.kill(victim);
        var _ = List.of(node(doomed), node(other)); // both are served again
        each(cases, Case::afterTheCrash);
        restart(victim);
        String second = node(other);
        Faults.kill(second);
        each(cases, Case::check);
        restart(second);
        for (Case each : cases) {
            acknowledged += each.acknowledged;
            ownEscapes += each.ownEscapes;
            refusedOwnEscapes += each.refusedOwnEscapes;
            if (each.metTheCrash) {
                crashed.merge(each.ending, 1, Integer::sum);
            }
        }
        if (settled && faults.isEmpty()) {
            requireCrashMet(cases, Case.Ending.DIES);
            requireCrashMet(cases, Case.Ending.LOSES_ITS_NODE);
        }
    }

    /** A few cases end before their last hold, since one of their calls has failed. */
    private static void requireCrashMet(List<Case> cases, Case.Ending ending) {
        List<Case> planned =
                cases.stream().filter(each -> each.ending == ending).toList();
        assertThat(planned.stream().filter(each -> each.metTheCrash).count())
                .as("of %d cases in which the holder %s, those in which it met the crash", planned.size(), ending)
                .isGreaterThanOrEqualTo(planned.size() * 3L / 4);
    }

    private static String node(String tag) {
        try {
            return retrying(Weft.get(Box.class, tag)::node);
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private static void restart(String node) {
        Faults.start(node);
        Faults.awaitReady();
    }

    private void each(List<Case> cases, Stage stage) throws Exception {
        AtomicInteger next = new AtomicInteger();
        joinAll(startMany(AT_ONCE, () -> {
            for (int i; (i = next.getAndIncrement()) < cases.size(); ) {
                // An ordinary thread outlives a failure.
                Case each = cases.get(i);
                Thread.startVirtualThread(() -> attempt(each, stage)).join();
            }
            return null;
        }));
    }

    private void attempt(Case each, Stage stage) {
        try {
            if (!faults.containsKey(each.seed)) {
                stage.run(each);
            }
        } catch (Exception | Error e) {
            faults.put(each.seed, e + "\nseed " + each.seed + ": " + String.join("\n    ", each.story));
        }
    }

    /** How many there are of each sort of fault, and the shortest stories of each. */
    private String report() {
        Map<String, List<String>> sorts = faults.values().stream()
                .sorted((one, other) -> Integer.compare(one.length(), other.length()))
                .collect(Collectors.groupingBy(
                        fault -> fault.replaceFirst("(?s)[\\[\\n\\d].*", ""), TreeMap::new, Collectors.toList()));
        return sorts.values().stream()
                .map(sort -> sort.size() + " such as:\n"
                        + String.join("\n", sort.subList(0, Math.min(REPORTED, sort.size()))))
                .collect(Collectors.joining("\n\n"));
    }
}
