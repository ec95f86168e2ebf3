package dev.weft.check.workload;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one transaction after another: transfers among the accounts that all clients share, and audits of their sum. Each transfer also
 * counts itself in two accounts of the teller's own, and the teller knows what they must show.
 */
final class Teller {
    private static final int LONGEST_PAUSE_MILLIS = 300;

    private final Session session;
    private final List<Account> counters;

    /** How many of its transfers have committed. A failed one without an ID leaves that open until the next has ended. */
    private long least;

    private long most;

    /** The ID of a transfer that has failed, and so is tried again. */
    private @Nullable String openId;

    private static final class Declined extends Exception {
        private static final long serialVersionUID = 1;
    }

    Teller(Session session, int number) {
        this.session = session;
        String name = "teller-" + session.load.client() + "-" + number;
        counters = List.of(session.keys.account(name + "-first"), session.keys.account(name + "-last"));
    }

    Event.Outcome work(RandomGenerator random) {
        LockSupport.parkNanos(random.nextLong(LONGEST_PAUSE_MILLIS * 1_000_000L));
        long op = session.begin(Event.Kind.TRANSFER, "");
        Event.Ended ended =
                session.attempt(op, random.nextInt(20) == 0 ? () -> audit(session, op) : () -> transfer(op, random));
        session.record(ended);
        return ended.outcome();
    }

    static void audit(Session session, long op) {
        long sum = Weft.atomically(() -> IntStream.range(0, Keys.ACCOUNTS)
                .mapToLong(number -> session.keys.account(number).balance())
                .sum());
        session.record(new Event.Counted(op, "the sum of all balances", 0, 0, sum));
    }

    private void transfer(long op, RandomGenerator random) throws InterruptedException, ExecutionException {
        boolean isRepeat = openId != null;
        if (!isRepeat) {
            openId = random.nextBoolean() ? session.keys.key(op) : null;
            most++;
        }
        String id = openId;
        Action<List<Long>, Exception> body = body(random);
        LogicalThread<List<Long>> thread =
                Weft.start(() -> id == null ? Weft.atomically(body) : Weft.atomically(id, body));
        if (random.nextInt(8) == 0) {
            session.help(
                    random.nextBoolean()
                            ? thread::interrupt
                            : thread::cancel); // whether that arrives or fails, the join gives the outcome
        }
        List<Long> counts;
        try {
            counts = thread.join();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof Declined
                    || e.getCause() instanceof InterruptedException
                    || e.getCause() instanceof CancellationException)) {
                throw e;
            }
            // A signal can end a repeat before it has learnt that an earlier try committed. Only a body that ran shows
            // that none did.
            if (!isRepeat || e.getCause() instanceof Declined) {
                openId = null;
                most--;
            }
            return;
        }
        session.record(new Event.Counted(op, "the teller's transfers", least + 1, most, counts.getFirst()));
        least = counts.getFirst();
        most = least;
        openId = null;
        session.record(new Event.Counted(op, "the teller's second count", least, most, counts.getLast()));
        if (id != null && random.nextInt(4) == 0) {
            session.record(new Event.Counted(
                    op,
                    "the result of a repeat",
                    least,
                    most,
                    Weft.start(() -> Weft.atomically(id, body)).join().getFirst()));
        }
    }

    private Action<List<Long>, Exception> body(RandomGenerator random) {
        Account payer = busyAccount(random);
        Account payee = busyAccount(random);
        Account bank = busyAccount(random);
        long amount = random.nextLong(1, 1_000_000);
        int pauseMillis = random.nextInt(5);
        boolean declines = random.nextInt(8) == 0;
        return () -> {
            long first = counters.getFirst().add(1);
            payer.pay(payee, amount);
            payer.add(-1);
            Thread.sleep(pauseMillis);
            if (declines) {
                throw new Declined();
            }
            bank.add(1);
            return List.of(first, counters.getLast().add(1));
        };
    }

    /** The chance of the nth is about 1/n. */
    private Account busyAccount(RandomGenerator random) {
        return session.keys.account((int) Math.pow(Keys.ACCOUNTS + 1, random.nextDouble()) - 1);
    }
}
