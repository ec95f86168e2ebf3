package dev.weft.check.workload;

import dev.weft.Action;
import dev.weft.LogicalThread;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.workload.Cancels.Linger;
import dev.weft.check.workload.Cancels.Posture;
import dev.weft.check.workload.Cancels.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/** A chain whose head sleeps or queues until the runtime cancels it: at the limit of {@code within}, or as its parent is done. */
final class Limits {
    private final Session session;
    private final long op;
    private final Event.Cause cause;
    private final Duration limit;
    private final List<Relay> relays;
    private final Linger head;

    /** The signal's cause came no sooner than this. */
    private volatile long notBefore;

    /** And no later than this. */
    private volatile long dueBy;

    private Limits(Session session, RandomGenerator random) {
        this.session = session;
        cause = Event.Cause.values()[random.nextInt(Event.Cause.values().length)];
        // A short limit ends while the head is on its way.
        limit = Duration.ofMillis(random.nextInt(1, random.nextInt(4) == 0 ? 4 : 1_000));
        op = session.begin(Event.Kind.LIMIT, cause.name());
        relays = new ArrayList<>(session.keys.someRelays(random.nextInt(4), random));
        boolean queues = random.nextInt(4) == 0;
        relays.add(session.keys.relay(queues ? "head-" + op : random.nextInt(Keys.RELAYS)));
        head = new Linger(queues ? Posture.QUEUE : Posture.SLEEP, relays.getLast());
        session.calls(op, relays);
    }

    static void run(Session session, RandomGenerator random) {
        Limits limits = new Limits(session, random);
        session.record(session.attempt(limits.op, limits::run));
    }

    private void run() throws InterruptedException, ExecutionException {
        Report report = switch (cause) {
            case DEADLINE -> Weft.start(this::outlastTheLimit).join();
            case PARENT_ENDED -> Weft.start(this::forkAndEnd).join().join();
            case PARENT_CANCELLED -> forkAndCancel().join();
            case PARENTS_DEADLINE -> forkWithin().join();
        };
        session.visited(op, report.trail());
        session.record(new Event.Limited(
                op,
                cause,
                report.raises(),
                notBefore,
                dueBy,
                report.arrived().on(session.load.clock()),
                report.raised().on(session.load.clock())));
    }

    private Report chain() throws InterruptedException {
        try {
            return head.via(relays, List.of()).andFurtherRaises();
        } catch (CancellationException _) {
            // A call on the way was waiting for its object.
            Moment now = Moment.now();
            return new Report(1, List.of(), now, now).andFurtherRaises();
        }
    }

    /** The head has used the deadline's signal up, so the body's exception must become a timeout. No signal may be left. */
    private Report outlastTheLimit() throws InterruptedException {
        List<Report> reports = new ArrayList<>();
        try {
            within(() -> {
                reports.add(chain());
                if (reports.getFirst().raises() > 0) {
                    throw new InterruptedException("the deadline has passed");
                }
                return reports.getFirst();
            });
        } catch (TimeoutException _) {
            // That is the right end.
        }
        return reports.getFirst().andFurtherRaises();
    }

    private LogicalThread<Report> forkAndEnd() throws InterruptedException {
        LogicalThread<Report> child = Weft.fork(this::chain);
        Thread.sleep(limit);
        notBefore = session.now();
        dueBy = notBefore;
        return child;
    }

    /** The parent outlives its child, so that its own end cannot stand in for the cancel. */
    private LogicalThread<Report> forkAndCancel() throws InterruptedException {
        CompletableFuture<Boolean> forked = new CompletableFuture<>();
        LogicalThread<Report> parent = Weft.start(() -> {
            LogicalThread<Report> child = Weft.fork(this::chain);
            forked.complete(true);
            try {
                return joinThroughOneSignal(child);
            } catch (ExecutionException e) {
                // The caller tells a failure from any other exception.
                throw e.getCause() instanceof Error error ? error : new AssertionError(e);
            }
        });
        CompletableFuture.anyOf(forked, parent.toFuture()).join();
        Thread.sleep(limit);
        notBefore = session.now();
        parent.cancel();
        dueBy = session.now();
        return parent;
    }

    /** An ordinary thread's body waits out its limit, which must cancel the child though the body goes on. */
    private LogicalThread<Report> forkWithin() throws InterruptedException {
        try {
            return within(() -> {
                LogicalThread<Report> child = Weft.fork(this::chain);
                try {
                    var _ = joinThroughOneSignal(child);
                } catch (ExecutionException _) {
                    // The caller joins it too.
                }
                return child;
            });
        } catch (TimeoutException e) {
            throw new AssertionError("the parent had more than one signal", e);
        }
    }

    private static Report joinThroughOneSignal(LogicalThread<Report> child)
            throws InterruptedException, ExecutionException {
        try {
            return child.join();
        } catch (InterruptedException _) {
            return child.join();
        }
    }

    private <T> T within(Action<T, InterruptedException> body) throws InterruptedException, TimeoutException {
        long micros = limit.toNanos() / 1_000;
        notBefore = session.now() + micros;
        return Weft.within(limit, () -> {
            dueBy = session.now() + micros;
            return body.run();
        });
    }
}
