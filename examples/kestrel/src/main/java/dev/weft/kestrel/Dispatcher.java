package dev.weft.kestrel;

import dev.weft.Weft;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** Finds a shipment a vehicle, and gives up in time however busy the vehicles are. */
public final class Dispatcher {
    private Dispatcher() {}

    /** Asks all the vehicles at once, and takes the first that is free. Empty if none says so within 300 ms. */
    public static Optional<String> assign(int shipment, List<String> vehicles)
            throws InterruptedException, TimeoutException {
        List<Callable<String>> questions = vehicles.stream()
                .<Callable<String>>map(name -> () -> requireFree(name))
                .toList();
        return Weft.within(Duration.ofSeconds(2), () -> {
            Optional<String> first =
                    Weft.firstOf(1, Duration.ofMillis(300), questions).stream().findFirst();
            first.ifPresent(name -> Resource.named(name).take(shipment));
            return first;
        });
    }

    private static String requireFree(String name) {
        if (!Resource.named(name).isFree()) {
            throw new IllegalStateException(name + " is taken");
        }
        return name;
    }
}
