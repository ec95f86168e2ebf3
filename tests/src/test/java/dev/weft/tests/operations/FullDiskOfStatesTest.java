package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.retrying;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.OnCluster;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A node whose files hold more than its heap could, and may not grow. */
@OnCluster(
        nodes = 1,
        jvmOptions = {"-Xmx128m", "-Dweft.coldMegabytes=200"})
class FullDiskOfStatesTest {
    private static final int BYTES = 100_000;
    private static final int DRAWERS = 2_200;

    @Shared
    static class Drawer {
        private byte[] papers = {};

        synchronized boolean fill(long seed) {
            papers = papersOf(seed);
            return true;
        }

        synchronized boolean has(long seed) {
            return Arrays.equals(papers, papersOf(seed));
        }
    }

    private static byte[] papersOf(long seed) {
        byte[] papers = new byte[BYTES];
        new SplittableRandom(seed).nextBytes(papers);
        return papers;
    }

    private static Drawer drawer(int number) {
        return Weft.get(Drawer.class, "" + number);
    }

    private static boolean fills(int number, long seed) throws Exception {
        try {
            return retrying(() -> drawer(number).fill(seed));
        } catch (ExecutionException e) {
            assertThat(e)
                    .cause()
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("it can move no more to its disk");
            return false;
        }
    }

    private interface Job {
        void run(int number) throws Exception;
    }

    private static void forEach(int count, Job job) throws Exception {
        AtomicInteger next = new AtomicInteger();
        joinAll(startMany(8, () -> {
            for (int number; (number = next.getAndIncrement()) < count; ) {
                job.run(number);
            }
            return true;
        }));
    }

    @Test
    void changesNeverBringBackMoreThanFits() throws Exception {
        forEach(DRAWERS, number -> {
            while (!fills(number, number)) {
                Thread.sleep(100); // a disk that stands still can let the memory fill
            }
        });
        Set<Integer> changed = ConcurrentHashMap.newKeySet();
        forEach(DRAWERS, number -> {
            if (fills(number, ~number)) {
                changed.add(number);
            }
        });
        forEach(DRAWERS, number -> {
            long seed = changed.contains(number) ? ~number : number;
            assertThat(retrying(() -> drawer(number).has(seed))).isTrue();
            retrying(() -> Weft.delete(Drawer.class, "" + number));
        });
        while (!fills(0, 7)) {
            Thread.sleep(100);
        }
    }
}
