package dev.weft.tests.undoing;

import dev.weft.Shared;
import dev.weft.Weft;

/** Keeps its callers in a call until it is opened, and counts them. */
@Shared
class Turnstile {
    private int arrived;
    private boolean isOpen;

    /** It is on the node of that object, so that object's calls keep their stacks. */
    static Turnstile beside(Object shared) {
        return Weft.get(Turnstile.class, Weft.keyOf(shared));
    }

    void pass() throws InterruptedException {
        arrive();
        while (!isOpen()) {
            Thread.sleep(5);
        }
    }

    private synchronized void arrive() {
        arrived++;
        notifyAll();
    }

    private synchronized boolean isOpen() {
        return isOpen;
    }

    synchronized void awaitArrival() throws InterruptedException {
        while (arrived == 0) {
            wait();
        }
    }

    synchronized void open() {
        isOpen = true;
    }
}
