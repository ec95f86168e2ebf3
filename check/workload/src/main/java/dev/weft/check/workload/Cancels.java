package dev.weft.check.workload;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * One interrupt for a chain whose head sleeps, waits, spins or queues. It is sent by handle, by {@code Thread.interrupt}, or by
 * ID from a node, either while the call is on its way or up to two seconds later. The target counts what is raised.
 */
final class Cancels {
    static final int HEAD_LIMIT_MILLIS = 40_000;
    /** How long the target looks out for a second raise, at its head and again at its origin. */
    static final int LINGER_MILLIS = 100;

    /** Longer than a cancel may take. */
    private static final int HOLD_MILLIS = 500;

    private static final int WARM_UPS = 150;

    /** A head has a relay to itself: a waiter that had to queue for the monitor would be late to see its interrupt. */
    private static final Queue<String> IDLE_HEADS = new ConcurrentLinkedQueue<>();

    private final Session session;
    private final long op;
    private final Event.Way way;
    private final Posture posture;
    private final int delayMillis;
    private final int hops;

    /** Its frames are all of plain classes, and those before its head leave with their calls. */
    private final boolean isPlain;

    private Session.Helper interrupter = () -> {};

    enum Posture {
        SLEEP,
        WAIT,
        SPIN,
        /** It queues for a monitor, and gets a cancel. */
        QUEUE
    }

    record Report(int raises, List<String> trail, Moment arrived, Moment raised) {
        /** Looks out for a second raise, where the thread is now. */
        Report andFurtherRaises() {
            return new Report(raises + furtherRaises(), trail, arrived, raised);
        }
    }

    private record Sent(String sender, Moment sent, Moment returned) {
        static Sent of(Runnable interrupt) {
            Moment sent = Moment.now();
            interrupt.run();
            return new Sent(Weft.nodeName(), sent, Moment.now());
        }
    }

    private interface Sending {
        Sent run() throws InterruptedException;
    }

    record Linger(Posture posture, Relay here) implements Errand<Report> {
        @Override
        public Report run(List<String> trail) {
            if (posture == Posture.WAIT) {
                synchronized (here) {
                    return linger(trail);
                }
            }
            return posture == Posture.QUEUE ? lingerBehindHolder(trail) : linger(trail);
        }

        /** The holder lets go every so often, so that a cancel may race with the grant. */
        private Report lingerBehindHolder(List<String> trail) {
            CountDownLatch over = new CountDownLatch(1);
            var _ = Weft.start(() -> {
                while (true) {
                    synchronized (here) {
                        if (over.await(HOLD_MILLIS, TimeUnit.MILLISECONDS)) {
                            return true;
                        }
                    }
                }
            });
            try {
                return linger(trail);
            } finally {
                over.countDown();
            }
        }

        private boolean raisedWhileQueueing() {
            long deadline = System.nanoTime() + HEAD_LIMIT_MILLIS * 1_000_000L;
            try {
                while (System.nanoTime() < deadline) {
                    synchronized (here) {
                        LockSupport.parkNanos(1_000_000);
                    }
                }
                return false;
            } catch (CancellationException e) {
                return true;
            }
        }

        private Report linger(List<String> trail) {
            Moment arrived = Moment.now();
            boolean onTheWay = Thread.currentThread().isInterrupted();
            boolean raised = switch (posture) {
                case SLEEP -> raisedWithin(HEAD_LIMIT_MILLIS);
                case WAIT -> raisedWhileWaiting();
                case SPIN -> raisedWhileSpinning();
                case QUEUE -> raisedWhileQueueing();
            };
            Moment raisedAt = onTheWay ? arrived : Moment.now();
            return new Report((raised ? 1 : 0) + furtherRaises(), trail, arrived, raisedAt);
        }

        private boolean raisedWhileWaiting() {
            long deadline = System.nanoTime() + HEAD_LIMIT_MILLIS * 1_000_000L;
            try {
                while (System.nanoTime() < deadline) {
                    here.wait(HEAD_LIMIT_MILLIS);
                }
                return false;
            } catch (InterruptedException e) {
                return true;
            }
        }

        private static boolean raisedWhileSpinning() {
            // Only briefly, so that a fault that delays the interrupt does not fill the cores with spinners.
            long deadline = System.nanoTime() + 20_000_000;
            while (System.nanoTime() < deadline) {
                if (Thread.interrupted()) {
                    return true;
                }
            }
            return raisedWithin(HEAD_LIMIT_MILLIS);
        }
    }

    private record InterruptLater(String id, int delayMillis) implements Errand<Sent> {
        @Override
        public Sent run(List<String> trail) throws InterruptedException {
            Thread.sleep(delayMillis);
            return Sent.of(() -> Weft.thread(id).interrupt());
        }
    }

    private Cancels(Session session, RandomGenerator random) {
        this.session = session;
        way = Event.Way.values()[random.nextInt(Event.Way.values().length)];
        // A cancel arrives only while its sender lives, so it comes from the origin.
        posture = way == Event.Way.HANDLE && random.nextInt(4) == 0
                ? Posture.QUEUE
                : random.nextInt(10) == 0 ? Posture.SPIN : random.nextBoolean() ? Posture.SLEEP : Posture.WAIT;
        delayMillis = random.nextInt(posture == Posture.SPIN ? 20 : random.nextInt(4) == 0 ? 3 : 2_000);
        hops = random.nextInt(1, 6);
        isPlain = session.load.hasPlain() && posture == Posture.WAIT && random.nextBoolean();
        op = session.begin(Event.Kind.CANCEL, "");
    }

    /** Has every node load a head's classes. A head that is loading them has its status set, but is late to look. */
    static void warmUp(Session session) {
        List<Session.Helper> heads = new ArrayList<>();
        for (int i = 0; i < WARM_UPS; i++) {
            int number = i;
            heads.add(session.help(() -> {
                Relay relay = session.keys.relay(number);
                Posture posture = Posture.values()[number % Posture.values().length];
                if (posture == Posture.QUEUE) {
                    Weft.currentThread().cancel();
                } else {
                    Thread.currentThread().interrupt();
                }
                new Linger(posture, relay).via(List.of(relay), List.of());
                if (!session.load.hasPlain()) {
                    return;
                }
                Thread.currentThread().interrupt();
                session.keys
                        .courier(number)
                        .doze(
                                List.of(),
                                session.keys.lounge("warm-up-" + session.load.client() + "-" + number),
                                List.of(),
                                System.nanoTime());
            }));
        }
        // A client that is restarted during a fault does without.
        heads.forEach(head -> session.attempt(0, head::await));
    }

    static void run(Session session, RandomGenerator random) {
        Cancels cancel = new Cancels(session, random);
        String head = Objects.requireNonNullElseGet(IDLE_HEADS.poll(), () -> "head-" + cancel.op);
        Event.Ended ended = session.attempt(cancel.op, () -> cancel.run(head, random));
        if (ended.outcome() == Event.Outcome.RETURNED) {
            IDLE_HEADS.add(head);
        }
        session.record(session.after(cancel.interrupter, ended));
    }

    /** Records the chain's objects, with those of its interrupter, and returns its calls. */
    private Callable<Report> chain(String head, List<Relay> sender, RandomGenerator random) {
        if (isPlain) {
            List<Courier> couriers = random.ints(hops, 0, Keys.RELAYS)
                    .mapToObj(session.keys::courier)
                    .toList();
            Lounge lounge = session.keys.lounge(head);
            session.calls(op, couriers, List.of(lounge), sender);
            long earliestNanos = System.nanoTime() + delayMillis * 1_000_000L;
            return () ->
                    couriers.getFirst().doze(List.copyOf(couriers.subList(1, hops)), lounge, List.of(), earliestNanos);
        }
        Relay last = session.keys.relay(head);
        List<Relay> relays = new ArrayList<>(session.keys.someRelays(hops - 1, random));
        relays.add(last);
        session.calls(op, relays, sender);
        return () -> new Linger(posture, last).via(relays, List.of());
    }

    private void run(String head, RandomGenerator random) throws InterruptedException, ExecutionException {
        List<Relay> sender = session.keys.someRelays(1, random);
        Callable<Report> calls = chain(head, way == Event.Way.ID ? sender : List.of(), random);
        Callable<Report> chain = () -> calls.call().andFurtherRaises();
        Report report;
        if (way == Event.Way.THREAD) {
            FutureTask<Report> task = new FutureTask<>(chain);
            Thread target = Thread.startVirtualThread(task);
            interrupter = session.help(() -> sendFromHere(() -> target.interrupt()));
            report = task.get();
        } else {
            LogicalThread<Report> target = Weft.start(chain);
            interrupter = session.help(
                    way == Event.Way.ID
                            ? () -> sendFromNode(sender, target)
                            : () -> sendFromHere(() -> signal(target, posture)));
            report = target.join();
        }
        session.visited(op, report.trail);
        session.record(
                new Event.Raised(op, report.raises, report.trail.getLast(), time(report.arrived), time(report.raised)));
    }

    private static void signal(LogicalThread<?> target, Posture posture) {
        if (posture == Posture.QUEUE) {
            target.cancel();
        } else {
            target.interrupt();
        }
    }

    private void sendFromHere(Runnable interrupt) throws InterruptedException {
        Thread.sleep(delayMillis);
        send(() -> Sent.of(interrupt), false);
    }

    private void sendFromNode(List<Relay> node, LogicalThread<?> target) throws InterruptedException {
        if (!send(() -> new InterruptLater(target.id(), delayMillis).via(node, List.of()), false)) {
            send(() -> Sent.of(target::interrupt), true);
        }
    }

    /** Records one call of the interrupter, and returns whether it succeeded. */
    private boolean send(Sending call, boolean repeat) throws InterruptedException {
        long from = session.now();
        try {
            Sent sent = call.run();
            session.record(new Event.Interrupted(op, way, sent.sender, time(sent.sent), time(sent.returned), repeat));
            return true;
        } catch (ThreadFailedError e) {
            session.record(new Event.InterrupterFailed(op, from, session.now(), String.valueOf(e.getMessage())));
            return false;
        }
    }

    private long time(Moment moment) {
        return moment.on(session.load.clock());
    }

    private static int furtherRaises() {
        int raises = 0;
        while (raisedWithin(LINGER_MILLIS)) {
            raises++;
        }
        return raises;
    }

    private static boolean raisedWithin(long millis) {
        try {
            Thread.sleep(millis);
            return false;
        } catch (InterruptedException e) {
            return true;
        }
    }
}
