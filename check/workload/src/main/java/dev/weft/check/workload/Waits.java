package dev.weft.check.workload;

import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A long-lived waiter: a chain that holds one booth's lock and waits in another. A helper finds out which nodes the
 * chain is on, so that the judge knows which faults must end it and which must not, and notifies it later.
 */
final class Waits {
    private static final int LONGEST_WAIT_MILLIS = 20_000;
    private static final int RETRY_MILLIS = 200;

    private final Session session;
    private final RandomGenerator random;
    private final String name;
    private final long op;
    private final boolean isPlain;

    /** Whether a drain must be able to move all its frames. */
    private final boolean canMove;

    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    private record Await(List<Courier> couriers, Lounge booth, long op) implements Errand<Boolean> {
        @Override
        public Boolean run(List<String> trail) throws InterruptedException {
            return couriers.isEmpty()
                    ? booth.await(op, trail)
                    : couriers.getFirst().await(List.copyOf(couriers.subList(1, couriers.size())), booth, op, trail);
        }
    }

    private Waits(Session session, RandomGenerator random, String name) {
        this.session = session;
        this.random = random;
        this.name = name;
        isPlain = session.load.hasPlain() && random.nextInt(3) == 0;
        canMove = isPlain || random.nextInt(3) == 0;
        op = session.begin(Event.Kind.WAIT, canMove ? "movable " + name : name);
    }

    /** No two run at once with the same name, so that no other notification can hide a lost one. */
    static Event.Outcome run(Session session, RandomGenerator random, String name) {
        return new Waits(session, random, name).run();
    }

    private Event.Outcome run() {
        RandomGenerator routes = new SplittableRandom(random.nextLong());
        Session.Helper answerer = session.help(this::answerLater);
        Event.Ended end = session.attempt(op, () -> {
            List<Relay> relays = session.keys.someRelays(canMove ? 0 : routes.nextInt(3), routes);
            List<Courier> couriers = routes.ints(Math.max(0, routes.nextInt(-3, 3)), 0, Keys.RELAYS)
                    .mapToObj(session.keys::courier)
                    .toList();
            Await await = new Await(couriers, booth(), op);
            Lounge outer = place("outer-" + name);
            session.calls(op, List.of(outer), relays, List.of(booth()), couriers); // those leave no frame
            var waiter = Weft.start(() -> (!canMove && outer instanceof Booth general)
                    ? general.holdDuring(await, relays)
                    : outer.holdWhileAwaiting(couriers, await.booth(), op));
            if (!waiter.join()) {
                session.record(new Event.WokeSpuriously(op));
            }
        });
        ended.complete(true);
        session.record(session.after(answerer, end));
        return end.outcome();
    }

    private void answerLater() {
        retry(
                () -> {
                    List<String> trail = booth().trailOf(op);
                    if (!trail.isEmpty()) {
                        session.record(new Event.Parked(op, session.now(), trail));
                    }
                    return !trail.isEmpty();
                },
                RETRY_MILLIS);
        for (int left = random.nextInt(LONGEST_WAIT_MILLIS); left > 0 && !session.isStopping(); left -= 1_000) {
            Session.pause(Math.min(left, 1_000), ended);
        }
        if (!ended.isDone()) {
            long from = session.now();
            boolean acknowledged = retry(
                    () -> {
                        booth().answer(op, random.nextBoolean());
                        return true;
                    },
                    0);
            session.record(new Event.Notified(op, from, acknowledged ? session.now() : 0));
        }
    }

    /** Returns false if the waiter ended first. */
    private boolean retry(BooleanSupplier step, int firstDelayMillis) {
        for (Session.pause(firstDelayMillis, ended); !ended.isDone(); Session.pause(RETRY_MILLIS, ended)) {
            try {
                if (step.getAsBoolean()) {
                    return true;
                }
            } catch (ThreadFailedError e) {
                // An ordinary thread goes on under a new ID, and both steps can safely be repeated.
            }
        }
        return false;
    }

    private Lounge booth() {
        return place("inner-" + name);
    }

    private Lounge place(String key) {
        return isPlain ? session.keys.lounge(key) : session.keys.booth(key);
    }
}
