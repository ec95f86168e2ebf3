package dev.weft.bench.load;

import dev.weft.local.Lifetime;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/** A driver's end of the pipes to its {@link Dispatcher}, a process that ends with the driver. */
final class DispatcherLink {
    private final Process process;
    private final DataOutputStream orders;
    private final DataInputStream cancels;

    /** Returns once the dispatcher has joined the cluster. */
    DispatcherLink(List<String> command) throws IOException {
        process = Lifetime.OWNED.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        orders = new DataOutputStream(process.getOutputStream());
        cancels = new DataInputStream(process.getInputStream());
        cancels.readByte();
    }

    void order(Flight flight) throws IOException {
        Trip trip = flight.trip;
        Order order = switch (flight.fate) {
            case ANSWER -> new Order(Order.Kind.ANSWER, trip.id(), trip.quote(), flight.idealEndNanos, "");
            case MEET ->
                new Order(Order.Kind.MEET, trip.id(), trip.quote(), flight.idealEndNanos - flight.dueNanos, "");
            case CANCEL -> new Order(Order.Kind.CANCEL, trip.id(), 0, flight.idealEndNanos, flight.threadId.get());
            case NONE -> throw new IllegalArgumentException("the plan has no quote");
        };
        order.write(orders);
    }

    void forget(Flight flight) throws IOException {
        new Order(Order.Kind.FORGET, flight.trip.id(), 0, 0, "").write(orders);
    }

    /** With 0, orders are again carried out at their time. */
    void hurry(double ordersPerSecond) throws IOException {
        long gapNanos = ordersPerSecond == 0 ? 0 : (long) (1e9 / Math.max(1000, ordersPerSecond));
        new Order(Order.Kind.HURRY, 0, 0, gapNanos, "").write(orders);
    }

    /** Sends the orders so far, and passes on how long each {@code interrupt()} since the last call took. */
    void exchange(Scorer scorer) throws IOException {
        if (!process.isAlive()) {
            throw new IOException("the dispatcher exited with code " + process.exitValue());
        }
        orders.flush();
        for (int count = cancels.available() / (2 * Long.BYTES); count > 0; count--) {
            scorer.interruptReturned(cancels.readLong(), cancels.readLong());
        }
    }
}
