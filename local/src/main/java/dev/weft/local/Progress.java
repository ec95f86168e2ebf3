package dev.weft.local;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes on a line every two seconds at most, a repeated one less often, so that quick steps are silent and long ones are not. */
public final class Progress {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Consumer<String> out;
    private String lastLine = "";
    private long lastNanos = System.nanoTime();

    public Progress(Consumer<String> out) {
        this.out = out;
    }

    public synchronized void report(String line) {
        long now = System.nanoTime();
        if (now - lastNanos >= (line.equals(lastLine) ? 5 * INTERVAL_NANOS : INTERVAL_NANOS)) {
            lastLine = line;
            lastNanos = now;
            out.accept(line);
        }
    }
}
