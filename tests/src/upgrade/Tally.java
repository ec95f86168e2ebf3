import dev.weft.Shared;
import dev.weft.Weft;
import java.nio.file.Files;
import java.nio.file.Path;

/** The load of bin/test-upgrade. It retries nothing, so any failure ends it. */
@Shared
public class Tally {
    private static final int TALLIES = 20;

    private long count;

    /** Repeats every earlier transaction, which must change nothing, and then makes new ones until that file exists. */
    public static void main(String[] args) throws InterruptedException {
        long earlier = Long.parseLong(args[1]);
        long number = 0;
        for (; number < earlier || !Files.exists(Path.of(args[0])); number++) {
            step(number);
            if (number >= earlier) {
                step(number);
                Thread.sleep(10);
            }
        }
        System.out.println(number);
    }

    private static void step(long number) {
        long sum = Weft.atomically("step-" + number, () -> add("left", number) + add("right", number));
        if (sum != 2 * (number / TALLIES + 1)) {
            throw new AssertionError("step " + number + " gave " + sum);
        }
    }

    private static long add(String side, long number) {
        return Weft.get(Tally.class, side + number % TALLIES).add();
    }

    long add() {
        return ++count;
    }
}
