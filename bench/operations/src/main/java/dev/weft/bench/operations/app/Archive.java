package dev.weft.bench.operations.app;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/** Finished shipments of 2,000 bytes, which do not compress, and a class that has only ten objects. */
public final class Archive {
    public static final int BYTES = 2000;

    private static final int CLERKS = 200;
    private static final int REGIONS = 10;

    @Shared
    static class Finished {
        private byte[] papers = {};

        synchronized void file(byte[] given) {
            papers = given;
        }

        synchronized boolean isRight(int number) {
            return Arrays.equals(papers, papersOf(number));
        }
    }

    @Shared
    static class Region {
        private boolean isOpen;

        synchronized boolean open() {
            boolean isNew = !isOpen;
            isOpen = true;
            return isNew;
        }
    }

    private Archive() {}

    private static Finished shipment(int number) {
        return Weft.get(Finished.class, Integer.toString(number));
    }

    private static byte[] papersOf(int number) {
        byte[] papers = new byte[BYTES];
        new SplittableRandom(number).nextBytes(papers);
        return papers;
    }

    static long file(int count) throws Exception {
        return Orders.sum(Orders.startAll(CLERKS, first -> () -> {
            int filed = 0;
            for (int number = first; number < count; number += CLERKS, filed++) {
                shipment(number).file(papersOf(number));
            }
            return filed;
        }));
    }

    /** One at a time, each on a new thread. */
    static Times calls(int count) throws Exception {
        return Times.of(() -> {
            int number = ThreadLocalRandom.current().nextInt(count);
            Orders.check(Weft.start(() -> shipment(number).isRight(number)).join(), "a shipment's papers");
        });
    }

    static long audit(int count) {
        long right = Weft.scan(Finished.class, one -> one.isRight(Integer.parseInt(Weft.keyOf(one))), Weft::keyOf)
                .count();
        Orders.check(right == count, right + " shipments have their papers");
        return right;
    }

    /** The times of five lists of the small class. */
    static String keys() throws Exception {
        for (int number = 0; number < REGIONS; number++) {
            var _ = Weft.get(Region.class, "R-" + number).open();
        }
        List<String> times = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            times.add(Times.format((double) Times.once(
                    () -> Orders.check(Weft.keys(Region.class).size() == REGIONS, "the keys"))));
        }
        return String.join(", ", times);
    }
}
