package dev.weft.bench.operations.app;

import dev.weft.Shared;

/** Where threads wait for each other. */
@Shared
public class Gate {
    private int arrived;
    private boolean open;
    private long turn;

    public synchronized void arrive() {
        arrived++;
    }

    public synchronized int arrived() {
        return arrived;
    }

    /** Returns its place in the queue, from 1. */
    public synchronized int pass() throws InterruptedException {
        int place = ++arrived;
        while (!open) {
            wait();
        }
        return place;
    }

    public synchronized void open() {
        open = true;
        notifyAll();
    }

    /** Returns when it was interrupted, on the machine's monotonic clock. */
    public long passUntilInterrupted() {
        try {
            pass();
            throw new AssertionError("a shut gate let a thread pass");
        } catch (InterruptedException e) {
            return System.nanoTime();
        }
    }

    /** Two players, 0 and 1, take turns. Returns the turn that this one took. */
    public synchronized long play(int player) throws InterruptedException {
        while (turn % 2 != player) {
            wait();
        }
        notify();
        return turn++;
    }
}
