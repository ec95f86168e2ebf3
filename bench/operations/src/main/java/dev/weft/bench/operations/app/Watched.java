package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.List;

/** Keeps a call without the monitor beside a holder, so that a thread of its node stays armed in the write barrier. */
@Shared
public class Watched {
    private final List<String> notes = new ArrayList<>(List.of("one"));

    /** Both threads stay until their client ends. */
    static String begin() throws InterruptedException {
        Watched watched = Weft.get(Watched.class, "one");
        var _ = Weft.start(watched::hold);
        Thread.sleep(500);
        var _ = Weft.start(watched::read);
        return "begun";
    }

    public synchronized int hold() throws InterruptedException {
        Thread.sleep(Long.MAX_VALUE);
        return 0;
    }

    public int read() throws InterruptedException {
        for (String _ : notes) {
            Thread.sleep(Long.MAX_VALUE);
        }
        return 0;
    }
}
