package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** The smallest useful shared object. */
@Shared
public class Counter {
    private long count;

    public long echo(long value) {
        return value;
    }

    public String node() {
        return Weft.nodeName();
    }

    public synchronized long get() {
        return count;
    }

    public synchronized long add(long amount) {
        count += amount;
        return count;
    }

    /** Calls the other so many times, and returns the sum of its answers. */
    public long echoMany(Counter other, int times) {
        long sum = 0;
        for (int i = 0; i < times; i++) {
            sum += other.echo(i);
        }
        return sum;
    }

    /** Holds this monitor while the other calls back. */
    public synchronized long getThrough(Counter other) {
        return other.getOf(this);
    }

    public long getOf(Counter other) {
        return other.get();
    }

    /** Counts here and at each of the rest, holding every monitor, and returns how many there were. */
    public synchronized int chain(List<Counter> rest) {
        count++;
        return rest.isEmpty() ? 1 : 1 + rest.getFirst().chain(List.copyOf(rest.subList(1, rest.size())));
    }
}
