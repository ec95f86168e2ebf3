package dev.weft.kestrel;

import dev.weft.LogicalThread;
import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import java.util.HashSet;
import java.util.Set;

/** Has slots for shipments. A thread reserves one while it plans, and then books it or gives it back. */
@Shared
public class Depot {
    public static final int SLOTS = 10_000;

    private final Timers timers = new Timers();
    private final Set<String> reservingThreads = new HashSet<>();
    private final Set<Long> bookedOrders = new HashSet<>();
    private int free = SLOTS;

    public static Depot numbered(int number) {
        return Weft.get(Depot.class, "D-" + number);
    }

    /** Keeps a slot for the calling thread. A thread that fails cannot give it back, so a timer does. */
    public synchronized void reserve() throws InterruptedException {
        while (free == 0) {
            wait();
        }
        LogicalThread<?> thread = Weft.currentThread();
        if (reservingThreads.add(thread.id())) {
            free--;
            timers.setOnEnd(thread.id(), thread);
        }
    }

    /** Gives the calling thread's slot to the order, unless an earlier attempt has booked one. */
    public synchronized void book(long order) {
        if (bookedOrders.add(order)) {
            free--;
        }
        giveBack(Weft.currentThread().id());
    }

    @OnTimer
    synchronized void giveBack(String thread) {
        if (reservingThreads.remove(thread)) {
            free++;
            timers.cancel(thread);
            notifyAll();
        }
    }

    public synchronized int reserved() {
        return reservingThreads.size();
    }

    public synchronized int free() {
        return free;
    }

    public synchronized void awaitNoReservations() throws InterruptedException {
        while (!reservingThreads.isEmpty()) {
            wait();
        }
    }
}
