package dev.weft.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.objects.ForgetfulThreads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** An outside thread writes to an object without pause, while a shared object takes that into its state and is saved. */
public final class Racing {
    private static final int ROUNDS = 500;
    private static final int KINDS = 5;

    private static volatile Crate offered = new Crate();

    private Racing() {}

    static final class Label {
        long number;
    }

    static final class Crate {
        final long[] array = new long[1];
        final List<Long> list = new ArrayList<>(List.of(0L));
        Label label = new Label();
        long field;
    }

    @Shared
    static class Shelf {
        private Crate crate = new Crate();

        synchronized void take() {
            crate = offered;
        }

        synchronized long sum() {
            return crate.field + crate.array[0] + crate.list.getFirst() + crate.label.number;
        }
    }

    public static void eachWriteIsSavedOrRefused() throws Exception {
        Shelf shelf = Weft.get(Shelf.class, "shelf");
        try (ExecutorService outside = Executors.newSingleThreadExecutor()) {
            for (int round = 0; round < ROUNDS; round++) {
                int kind = round % KINDS;
                Crate crate = new Crate();
                Semaphore begun = new Semaphore(0);
                offered = crate;
                Future<Long> accepted = outside.submit(() -> {
                    begun.release();
                    return writeUntilRefused(crate, kind);
                });
                begun.acquire();
                shelf.take();
                long last = accepted.get();
                ForgetfulThreads.dropBodies();
                assertThat(shelf.sum()).as("kind %d", kind).isBetween(last, last + 1);
            }
        }
    }

    private static long writeUntilRefused(Crate crate, int kind) {
        for (long number = 1; ; number++) {
            try {
                write(crate, kind, number);
            } catch (RefusedError _) {
                return number - 1;
            }
        }
    }

    private static void write(Crate crate, int kind, long number) {
        if (kind == 0) {
            crate.field = number;
        } else if (kind == 1) {
            crate.array[0] = number;
        } else if (kind == 2) {
            crate.list.set(0, number);
        } else if (kind == 3 || number % 2 == 0) {
            crate.label.number = number;
        } else {
            Label label = new Label();
            label.number = number;
            crate.label = label;
        }
    }
}
