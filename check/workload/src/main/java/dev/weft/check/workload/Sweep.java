package dev.weft.check.workload;

import dev.weft.Weft;
import dev.weft.check.record.Event;
import dev.weft.check.record.Load;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** The last client of a check: takes every lock once, reads every cell, joins the submissions of killed clients, and lets the feeds catch up. Its arguments are a {@link Load}. */
public final class Sweep {
    private Sweep() {}

    public static void main(String[] args) throws IOException {
        try (Session session = new Session(Load.parse(args))) {
            for (int i = 0; i < Keys.CELLS; i++) {
                int number = i;
                visit(session, "cell " + number, op -> {
                    Cell.View view = session.keys.cell(number).readAll(number);
                    session.record(op, view);
                    session.record(new Event.Swept(op, number, view.version(), view.digest()));
                });
            }
            visit(session, "the accounts", op -> Teller.audit(session, op));
            for (String key : Weft.keys(Logbook.class)) {
                if (key.startsWith(session.keys.key(""))) {
                    session.spawn(() -> {
                        long op = session.begin(Event.Kind.SWEEP, key);
                        session.record(session.attempt(op, () -> Submissions.sweep(session, op, key)));
                    });
                }
            }
            for (Class<? extends Lounge> type : List.of(Lounge.class, Booth.class)) {
                for (String key : Weft.keys(type)) {
                    if (key.startsWith(session.keys.key(""))) {
                        visit(session, "booth " + key, _ -> Weft.get(type, key).enterAndLeave());
                    }
                }
            }
            if (session.awaitOperations()) {
                Readers.sweep(session);
            }
        }
        System.exit(0);
    }

    private static void visit(Session session, String lock, LongConsumer visit) {
        session.spawn(() -> {
            long op = session.begin(Event.Kind.SWEEP, lock);
            session.record(session.attempt(op, () -> visit.accept(op)));
        });
    }
}
