package dev.weft.bench.kestrel;

import dev.weft.bench.load.Desk;
import dev.weft.bench.load.Dispatcher;
import dev.weft.kestrel.Quote;
import java.io.IOException;

/** The client that answers quotes and cancels plans. */
public final class KestrelDesk implements Desk {
    private KestrelDesk() {}

    public static void main(String[] args) throws IOException {
        Dispatcher.serve(new KestrelDesk());
    }

    @Override
    public void awaitRequest(int quote, long planId) throws InterruptedException {
        Quote.numbered(quote).awaitRequest(planId);
    }

    @Override
    public void answer(int quote, long planId, int price) {
        Quote.numbered(quote).answer(planId, price);
    }
}
