package dev.weft.bench.load;

/** The system under test, as a dispatcher sees it. */
public interface Desk {
    /** Returns once the plan waits at the quote. */
    void awaitRequest(int quote, long planId) throws InterruptedException;

    void answer(int quote, long planId, int price);
}
