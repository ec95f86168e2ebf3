package dev.weft.tests.manual;

import dev.weft.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The programming model's example of callbacks. */
@Shared
class Clerk {
    static final class Booking {
        String carrier = "";
        String note = "";
    }

    @Shared
    static class Dock {
        private final List<Booking> bookings = new ArrayList<>(List.of(new Booking()));

        synchronized void each(Consumer<Booking> action) {
            bookings.forEach(action);
        }
    }

    List<String> assign(Dock dock, String name) {
        dock.each(booking -> booking.carrier = name);
        dock.each(this::sign);
        List<String> notes = new ArrayList<>();
        dock.each(booking -> notes.add(booking.note));
        return notes;
    }

    private void sign(Booking booking) {
        booking.note = "signed for " + booking.carrier;
    }
}
