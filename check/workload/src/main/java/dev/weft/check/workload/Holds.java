package dev.weft.check.workload;

import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import java.util.List;
import java.util.random.RandomGenerator;

/** A {@code synchronized} block on a remote cell, from an ordinary thread, with a fencing token and a timed callback. */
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
        Cell.View view;
        heldAt = session.now();
        synchronized (cell) {
            token = Weft.fencingToken(cell);
            enteredBy = session.now();
            String node = cell.openAndLocate(op);
            Thread.sleep(random.nextInt(20));
            long calledAt = session.now();
            Answer answer = new CallBack(cell, op).via(relays, List.of(node));
            long closingAt = session.now();
            session.record(new Event.Reentered(op, answer.sawOwnWrite, closingAt - calledAt));
            session.visited(op, answer.trail);
            view = cell.close(session.stopAt(number, Ids.write(op, 1), true), 0, 0);
            heldAt = closingAt;
        }
        session.record(op, view);
    }
}
