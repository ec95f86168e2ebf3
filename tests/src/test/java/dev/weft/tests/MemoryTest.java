package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large values, and more memory than there is. */
@OnCluster(nodes = 3, jvmOptions = "-Xmx256m")
class MemoryTest {
    private static final int HUGE = 1 << 30;

    @Shared
    static class Greedy {
        final long[] table = new long[HUGE];

        int size() {
            return table.length;
        }
    }

    @Shared
    static class Bulletin {
        private byte[] page = {};
        private int readers;

        synchronized byte[] awaitPage() throws InterruptedException {
            readers++;
            while (page.length == 0) {
                wait();
            }
            return page;
        }

        synchronized int readers() {
            return readers;
        }

        synchronized void publish(int size) {
            page = new byte[size];
            notifyAll();
        }
    }

    /** The copies together are twice the heap. The smaller ones would travel whole. */
    @Test
    void manyReadersOfOneResultEndNoNode() throws Exception {
        String evictions = Faults.evictions();
        for (int size : List.of(2 << 20, 250 << 10)) {
            int audience = (512 << 20) / size;
            Bulletin bulletin = Weft.get(Bulletin.class, "of " + size);
            List<LogicalThread<Integer>> readers = startMany(audience, () -> bulletin.awaitPage().length);
            while (bulletin.readers() < audience) {
                Thread.sleep(10);
            }
            bulletin.publish(size);
            assertThat(joinAll(readers)).containsOnly(size);
        }
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Shared
    static class Depot {
        private volatile boolean closed;

        String node() {
            return Weft.nodeName();
        }

        void close() {
            closed = true;
        }

        void streamTo(Box sink) throws Exception {
            byte[] block = new byte[1 << 20];
            while (!closed) {
                sink.call(() -> block.length);
            }
        }

        String report() {
            return "x".repeat(5_000);
        }
    }

    @Test
    void aSmallResultDoesNotWaitForAnEndlessStreamOfLargeArguments() throws Exception {
        Depot depot = Weft.get(Depot.class, "one");
        Box sink = Box.apart(2).stream()
                .filter(box -> !box.node().equals(depot.node()))
                .findFirst()
                .orElseThrow();
        sink.call(depot::report);
        List<LogicalThread<Boolean>> streams = startMany(48, () -> {
            depot.streamTo(sink);
            return true;
        });
        try {
            for (int i = 0; i < 40; i++) {
                assertThat(Weft.start(() -> sink.call(depot::report)).join(EVENTUALLY))
                        .hasSize(5_000);
            }
        } finally {
            depot.close();
        }
        joinAll(streams);
    }

    @Test
    void askingForMoreThanTheHeapFailsOnlyThatCall() throws Exception {
        String evictions = Faults.evictions();
        List<Box> boxes = Box.apart(2);
        Box box = boxes.getLast();
        box.add(1);
        List<Box.Code<Object>> requests = List.of(
                () -> new long[HUGE],
                () -> new byte[Integer.MAX_VALUE],
                () -> new ArrayList<>(HUGE),
                () -> "x".repeat(HUGE),
                () -> ByteBuffer.allocate(HUGE),
                () -> Weft.get(Greedy.class, "one").size());
        for (Box.Code<Object> request : requests) {
            assertThatThrownBy(() -> boxes.getFirst().call(() -> box.locked(request)))
                    .isInstanceOf(OutOfMemoryError.class);
        }
        assertThat(box.locked(() -> {
                    try {
                        return new long[HUGE].length;
                    } catch (OutOfMemoryError e) {
                        return -1;
                    }
                }))
                .isEqualTo(-1);
        assertThat(box.add(1)).isEqualTo(2);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void aNodeWhoseHeapIsFullEndsAndItsObjectsFailOver() {
        Box box = Box.fresh();
        box.add(1);
        assertThatThrownBy(() -> box.locked(() -> {
                    List<byte[]> hoard = new ArrayList<>();
                    while (hoard.add(new byte[64 << 10])) {}
                    return hoard.size();
                }))
                .isInstanceOf(ThreadFailedError.class);
        assertThat(box.add(1)).isEqualTo(2);
    }

    @Test
    void largeValuesThatTravelTogetherArriveWhole() throws Exception {
        List<Box> boxes = Box.apart(2);
        List<Box> outAndBack = List.of(boxes.getFirst(), boxes.getLast(), boxes.getFirst());
        List<LogicalThread<Boolean>> threads = IntStream.range(0, 6)
                .mapToObj(seed -> Weft.start(() -> {
                    byte[] value = new byte[(250 << 10) + seed * 300_001];
                    new Random(seed).nextBytes(value);
                    return Arrays.equals(Box.through(outAndBack, () -> value), value);
                }))
                .toList();
        for (LogicalThread<Boolean> thread : threads) {
            assertThat(thread.join()).isTrue();
        }
    }
}
