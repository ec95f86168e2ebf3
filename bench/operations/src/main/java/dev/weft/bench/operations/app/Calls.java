package dev.weft.bench.operations.app;

import dev.weft.Weft;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls and monitors, one thread at a time. */
final class Calls {
    private static final int BATCH = 1000;
    private static final int HOPS = 6;

    private Calls() {}

    static String local() throws Exception {
        Counter caller = Weft.get(Counter.class, "{near}/caller");
        Counter callee = Weft.get(Counter.class, "{near}/callee");
        Times times = Times.warm(
                () -> Orders.check(caller.echoMany(callee, BATCH) == BATCH * (BATCH - 1L) / 2, "a sum of echoes"));
        return String.format(Locale.ROOT, "%.2f us", times.quantile(0.5) / 1e3 / BATCH);
    }

    static Times remote() throws Exception {
        Counter counter = Weft.get(Counter.class, "remote");
        return Times.warm(() -> Orders.check(counter.echo(17) == 17, "an echo"));
    }

    static Times write() throws Exception {
        Counter counter = Weft.get(Counter.class, "written");
        long[] expected = {counter.get()};
        return Times.warm(() -> Orders.check(counter.add(1) == ++expected[0], "a count"));
    }

    static Times reentry() throws Exception {
        Counter home = Weft.get(Counter.class, "home");
        Counter away = elsewhere(home);
        long count = home.add(7);
        return Times.warm(() -> Orders.check(home.getThrough(away) == count, "a count read on re-entry"));
    }

    private static Counter elsewhere(Counter home) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> Weft.get(Counter.class, "away-" + i))
                .filter(other -> !other.node().equals(home.node()))
                .findFirst()
                .orElseThrow();
    }

    static Times block() throws Exception {
        Counter counter = Weft.get(Counter.class, "locked");
        return Times.warm(() -> {
            synchronized (counter) {
                Orders.check(Thread.holdsLock(counter), "holdsLock");
            }
        });
    }

    static String first() throws Exception {
        long call =
                Times.once(() -> Orders.check(Weft.get(Counter.class, "first").add(1) == 1, "a first count"));
        List<Counter> hops = IntStream.range(0, HOPS)
                .mapToObj(hop -> Weft.get(Counter.class, "hop-" + hop))
                .toList();
        List<Counter> rest = List.copyOf(hops.subList(1, HOPS));
        long chain = Times.once(() -> Orders.check(hops.getFirst().chain(rest) == HOPS, "a chain's length"));
        return "call " + Times.format((double) call) + ", then " + HOPS + " hops " + Times.format((double) chain);
    }
}
