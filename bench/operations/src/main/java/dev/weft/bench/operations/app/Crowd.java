package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Very many objects, each with 200 bytes of state that follow from its number. */
final class Crowd {
    private static final int THREADS = 2000;
    private static final int SAMPLE = 20_000;

    private Crowd() {}

    /** One of them. */
    @Shared
    public static class Parcel {
        private long[] label = {};

        public synchronized void label(int number) {
            label = labelOf(number);
        }

        public synchronized boolean hasLabel(int number) {
            return Arrays.equals(label, labelOf(number));
        }

        private static long[] labelOf(int number) {
            return new SplittableRandom(number).longs(25).toArray();
        }
    }

    private static Parcel parcel(int number) {
        return Weft.get(Parcel.class, Integer.toString(number));
    }

    static long fill(int objects) throws Exception {
        return Orders.sum(Orders.startAll(THREADS, first -> () -> {
            int made = 0;
            for (int number = first; number < objects; number += THREADS, made++) {
                parcel(number).label(number);
            }
            return made;
        }));
    }

    /** Checks a random sample, and returns its size. */
    static long verify(int objects) throws Exception {
        return Orders.sum(Orders.startAll(SAMPLE, seed -> () -> {
            int number = new SplittableRandom(seed).nextInt(objects);
            Orders.check(parcel(number).hasLabel(number), "a label after a restart");
            return 1;
        }));
    }
}
