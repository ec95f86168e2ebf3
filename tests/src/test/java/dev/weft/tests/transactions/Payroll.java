package dev.weft.tests.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.tests.harness.Promises;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Pays everybody again and again, each time in one transaction with an ID. With the argument "check" it looks at what a backup has kept of that. */
public final class Payroll {
    private static final int OFFICES = 6;
    private static final int STAFF = 5;

    /** How many shared objects it has. */
    public static final int OBJECTS = OFFICES * STAFF;

    private Payroll() {}

    public static void main(String[] args) throws Exception {
        if (args.length > 0) {
            IntStream.range(0, OFFICES).forEach(Payroll::check);
            return;
        }
        AtomicBoolean stops = new AtomicBoolean();
        List<LogicalThread<Boolean>> offices = IntStream.range(0, OFFICES)
                .mapToObj(office -> {
                    pay(office, 1);
                    return Weft.start(() -> {
                        for (long round = 2; !stops.get(); round++) {
                            pay(office, round);
                        }
                        return true;
                    });
                })
                .toList();
        System.out.println("running");
        var _ = System.in.read();
        stops.set(true);
        Promises.joinAll(offices);
    }

    private static List<Purse> staff(int office) {
        return IntStream.range(0, STAFF)
                .mapToObj(i -> Weft.get(Purse.class, office + "/" + i))
                .toList();
    }

    private static List<Long> pay(int office, long round) {
        return Weft.atomically(
                office + "/" + round,
                () -> staff(office).stream().map(purse -> purse.add(1)).toList());
    }

    private static void check(int office) {
        long rounds = staff(office).getFirst().balance();
        assertThat(pay(office, rounds)).as("the last round's ID is kept").containsOnly(rounds);
        assertThat(pay(office, rounds + 1))
                .as("the next one's is not, nor any of its writes")
                .containsOnly(rounds + 1);
        assertThat(staff(office)).allMatch(purse -> purse.balance() == rounds + 1);
    }
}
