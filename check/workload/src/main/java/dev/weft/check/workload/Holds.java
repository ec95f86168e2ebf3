package dev.weft.check.workload;

import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A {@code synchronized} block or a {@code tryLock} on a remote cell, from an ordinary thread, with a fencing token and a timed callback. */
final class Holds {
    private final Session session;
    private final RandomGenerator random;
    private final int number;
    private final long op;
    private long token;
    private long enteredBy;
    /** The hold lasted until after this time: a call that began then has succeeded inside it. */
    private long heldAt;

    private record Answer(boolean sawOwnWrite, List<String> trail) {}

    private record CallBack(Cell cell, long op) implements Errand<Answer> {
        @Override
        public Answer run(List<String> trail) {
            return new Answer(cell.isHeldBy(op), trail);
        }
    }

    private Holds(Session session, RandomGenerator random) {
        this.session = session;
        this.random = random;
        number = Keys.CELLS - 1 - random.nextInt(Keys.BLOCK_CELLS);
        op = session.begin(Event.Kind.HOLD, "");
    }

    static void run(Session session, RandomGenerator random) {
        Holds hold = new Holds(session, random);
        Event.Ended ended = session.attempt(hold.op, hold::hold);
        if (hold.enteredBy != 0) {
            session.record(new Event.Held(hold.op, hold.number, hold.token, hold.enteredBy, hold.heldAt));
        }
        session.record(ended);
    }

    private void hold() throws InterruptedException {
        Cell cell = session.keys.cell(number);
        List<Relay> relays = session.keys.someRelays(random.nextInt(1, 4), random);
        session.calls(op, List.of(cell), relays);
        heldAt = session.now();
        List<Cell.View> views = new ArrayList<>();
        if (random.nextInt(4) > 0) {
            synchronized (cell) {
                views.add(work(cell, relays));
            }
        } else {
            int limitMicros = random.nextInt(10_000);
            long limitAt = session.now() + limitMicros;
            boolean entered =
                    Weft.tryLock(cell, Duration.ofNanos(limitMicros * 1_000L), () -> views.add(work(cell, relays)));
            session.record(new Event.Tried(op, limitAt, session.now(), entered, views.size(), Thread.holdsLock(cell)));
        }
        views.forEach(view -> session.record(op, view));
    }

    /** Runs under the cell's monitor. */
    private Cell.View work(Cell cell, List<Relay> relays) {
        try {
            token = Weft.fencingToken(cell);
            enteredBy = session.now();
            String node = cell.openAndLocate(op);
            Thread.sleep(random.nextInt(20));
            long calledAt = session.now();
            Answer answer = new CallBack(cell, op).via(relays, List.of(node));
            long closingAt = session.now();
            session.record(new Event.Reentered(op, answer.sawOwnWrite, closingAt - calledAt));
            session.visited(op, answer.trail);
            Cell.View view = cell.close(session.stopAt(number, Ids.write(op, 1), true), 0, 0);
            heldAt = closingAt;
            return view;
        } catch (InterruptedException e) {
            throw new AssertionError("nobody interrupts a holder", e);
        }
    }
}
