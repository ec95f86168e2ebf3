package dev.weft.bench.load;

import dev.weft.bench.measure.Counters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.SplittableRandom;

/** A client process that starts plans. It takes a {@link Setup} and then {@link Request}s on standard input. */
public final class Driver {
    private Driver() {}

    /** Returns when standard input ends. */
    public static void serve(Planner plain) throws IOException, InterruptedException {
        Channel channel = new Channel(System.in, System.out);
        Setup setup = channel.receive(Setup.class).orElseThrow();
        Planner unlimited = setup.atomic() ? plain.atomic() : plain;
        Planner planner = setup.deadlines() ? unlimited.withDeadlines() : unlimited;
        Trips trips = new Trips(setup, new SplittableRandom());
        Tally tally = new Tally(setup.region());
        DispatcherLink dispatcher =
                setup.profile() == Profile.PEAK ? new DispatcherLink(setup.dispatcherCommand()) : null;
        channel.send(true);
        for (Request request; (request = channel.receive(Request.class).orElse(null)) != null; ) {
            Object answer = switch (request.kind()) {
                case LOAD -> new Load(Objects.requireNonNull(request.step()), planner, trips, tally, dispatcher).run();
                case CENSUS -> {
                    Counters.write(file(request), new Census(planner, setup).run());
                    yield true;
                }
                case TALLY -> {
                    tally.write(file(request));
                    yield true;
                }
                case POST -> {
                    planner.post(Objects.requireNonNull(request.key()), Counters.read(file(request)));
                    yield true;
                }
                case AWAIT -> {
                    Counters.write(file(request), planner.await(Objects.requireNonNull(request.key())));
                    yield true;
                }
            };
            channel.send(answer);
        }
    }

    private static Path file(Request request) {
        return Path.of(Objects.requireNonNull(request.file()));
    }
}
