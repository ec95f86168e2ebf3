package dev.weft.bench.load;

import dev.weft.LogicalThread;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The second client of {@code peak}: answers quotes and cancels plans, as its driver orders on standard input. */
public final class Dispatcher {
    private static final long BUNCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Cancelled(long planId, long nanos) {}

    private final Desk desk;
    private final DataInputStream in = new DataInputStream(System.in);
    private final DataOutputStream out = new DataOutputStream(new BufferedOutputStream(System.out));
    private final PriorityQueue<Order> agenda = new PriorityQueue<>(Comparator.comparingLong(Order::nanos));

    /** Plans whose order is neither carried out nor void. */
    private final Set<Long> open = new HashSet<>();

    /** The threads that wait for a plan to reach its quote. */
    private final Map<Long, @Nullable LogicalThread<?>> meeting = new HashMap<>();

    // What the threads that carry out orders hand back to the main thread: the next order for the same plan.
    private final Queue<Order> followUps = new ConcurrentLinkedQueue<>();
    private final Queue<Cancelled> cancelled = new ConcurrentLinkedQueue<>();

    private long hurryGapNanos;
    private long nextHurriedNanos;

    private Dispatcher(Desk desk) {
        this.desk = desk;
    }

    /** Runs until the process is ended. */
    public static void serve(Desk desk) throws IOException {
        new Dispatcher(desk).run();
    }

    private void run() throws IOException {
        Thread.ofPlatform().name("cancels").daemon().start(this::reportCancels);
        while (true) {
            while (in.available() > 0) {
                take(Order.read(in));
            }
            for (Order order; (order = followUps.poll()) != null; ) {
                meeting.remove(order.planId());
                if (open.contains(order.planId())) {
                    take(order);
                }
            }
            carryOutDue(System.nanoTime());
            LockSupport.parkNanos(BUNCH_NANOS);
        }
    }

    /** Apart from the reading of orders, or this process and its driver could each wait for room in a full pipe. */
    private void reportCancels() {
        try {
            out.writeByte(0);
            while (true) {
                for (Cancelled cancel; (cancel = cancelled.poll()) != null; ) {
                    out.writeLong(cancel.planId());
                    out.writeLong(cancel.nanos());
                }
                out.flush();
                LockSupport.parkNanos(REPORT_NANOS);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void take(Order order) {
        switch (order.kind()) {
            case ANSWER, CANCEL -> {
                open.add(order.planId());
                agenda.add(order);
            }
            case MEET -> {
                open.add(order.planId());
                meet(order);
            }
            case FORGET -> {
                open.remove(order.planId());
                LogicalThread<?> waiter = meeting.remove(order.planId());
                if (waiter != null) {
                    start(order, () -> {
                        waiter.interrupt();
                        return true;
                    });
                }
            }
            case HURRY -> {
                hurryGapNanos = order.nanos();
                nextHurriedNanos = System.nanoTime();
            }
        }
    }

    private void carryOutDue(long now) {
        for (Order order; (order = agenda.peek()) != null; ) {
            boolean early = order.nanos() > now;
            if (early && (hurryGapNanos == 0 || nextHurriedNanos > now)) {
                return;
            }
            agenda.remove();
            if (open.contains(order.planId())) {
                nextHurriedNanos += early ? hurryGapNanos : 0;
                carryOut(order);
            }
        }
    }

    private void carryOut(Order order) {
        start(order, () -> {
            if (order.kind() == Order.Kind.CANCEL) {
                long start = System.nanoTime();
                Weft.thread(order.threadId()).interrupt();
                cancelled.add(new Cancelled(order.planId(), System.nanoTime() - start));
            } else {
                desk.answer(order.quote(), order.planId(), Trip.quotedPrice(order.planId()));
            }
            return followUps.add(new Order(Order.Kind.FORGET, order.planId(), 0, 0, ""));
        });
    }

    private void meet(Order order) {
        meeting.put(order.planId(), start(order, () -> {
            desk.awaitRequest(order.quote(), order.planId());
            long answerNanos = System.nanoTime() + order.nanos();
            return followUps.add(new Order(Order.Kind.ANSWER, order.planId(), order.quote(), answerNanos, ""));
        }));
    }

    /** An order whose thread fails, or cannot start because this client is cut off, is taken up again. */
    private @Nullable LogicalThread<?> start(Order order, Callable<?> work) {
        try {
            return Weft.start(() -> carryOut(order, work));
        } catch (ThreadFailedError e) {
            followUps.add(order);
            return null;
        }
    }

    private Object carryOut(Order order, Callable<?> work) throws Exception {
        try {
            return work.call();
        } catch (ThreadFailedError e) {
            return followUps.add(order);
        } catch (RuntimeException | Error e) {
            System.err.println("weft: the dispatcher could not carry out " + order + ": " + e);
            throw e;
        }
    }
}
