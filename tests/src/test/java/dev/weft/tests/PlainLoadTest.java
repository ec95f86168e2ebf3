package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.Retry;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ordinary programs that ask much of small heaps, or of one object. There is no fault. */
@OnCluster(nodes = 3, jvmOptions = "-Xmx256m")
class PlainLoadTest {
    private static final int ROUTE_BYTES = 200_000;

    @Shared
    static class Desk {
        private LogicalThread<?> visitor;

        synchronized void sign() {
            visitor = Weft.currentThread();
        }

        synchronized int routeOfVisitor() throws Exception {
            return ((byte[]) visitor.join()).length;
        }
    }

    @Test
    void resultsThatNobodyCanAskForLeaveTheHeapAndTheOthersStay() throws Exception {
        Desk desk = Weft.get(Desk.class, "front");
        Callable<byte[]> search = () -> new byte[ROUTE_BYTES];
        String namedEarly = Weft.start(search).id();
        String namedLate = idOnceEnded(search);
        Weft.start(() -> {
                    desk.sign();
                    return search.call();
                })
                .join();

        for (int i = 0; i < 2_000; i++) {
            Weft.start(search).join();
            Weft.start(Retry.DEFAULT, search).join();
        }

        assertThat((byte[]) Weft.thread(namedEarly).join()).hasSize(ROUTE_BYTES);
        assertThat((byte[]) Weft.thread(namedLate).join()).hasSize(ROUTE_BYTES);
        assertThat(desk.routeOfVisitor()).isEqualTo(ROUTE_BYTES);
    }

    private static String idOnceEnded(Callable<?> task) throws Exception {
        LogicalThread<?> thread = Weft.start(task);
        thread.join();
        return thread.id();
    }

    @Shared
    static class Inbox {
        private final ArrayBlockingQueue<String> letters = new ArrayBlockingQueue<>(100_000);

        synchronized int fill() {
            IntStream.range(0, 100).forEach(i -> letters.add("letter number " + i));
            return letters.size();
        }
    }

    @Test
    void idleObjectsThatAreSmallOnDiskLeaveTheHeapBeforeItIsFull() {
        String evictions = Faults.evictions();
        for (int i = 0; i < 2_500; i++) {
            assertThat(Weft.get(Inbox.class, "inbox-" + i).fill()).isEqualTo(100);
        }
        assertThat(Weft.get(Inbox.class, "inbox-0").fill()).isEqualTo(200);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    static final class Scanner {
        int savedScans;
        transient int scans;
        transient byte[] image;
    }

    @Shared
    static class Parcel {
        private final Scanner scanner = new Scanner();

        synchronized int scan() {
            if (scanner.image == null) {
                scanner.image = new byte[200_000];
            }
            scanner.savedScans++;
            return ++scanner.scans;
        }

        synchronized int savedScans() {
            return scanner.savedScans;
        }

        synchronized int zoom() {
            scanner.image = new byte[4_000_000].clone();
            return scanner.image.length;
        }
    }

    /** Together they are larger than all heaps. */
    private static void scanManyParcels(String prefix) {
        for (int i = 0; i < 5_000; i++) {
            assertThat(Weft.get(Parcel.class, prefix + i).scan()).isOne();
        }
    }

    @Test
    void idleObjectsWhosePartsHaveCachesLeaveTheHeapBeforeItIsFull() {
        String evictions = Faults.evictions();
        scanManyParcels("cached-");
        assertThat(Faults.evictions()).isEqualTo(evictions);

        Parcel first = Weft.get(Parcel.class, "cached-0");
        first.scan();
        assertThat(first.savedScans()).isEqualTo(2);
    }

    @Test
    @KnownBug(value = "transients-in-a-full-heap", failsWith = "\\[the first parcel's scans].*but was: 1\\b")
    void aPartsTransientFieldOutlastsAFullHeap() {
        scanManyParcels("counted-");
        assertThat(Weft.get(Parcel.class, "counted-0").scan())
                .as("the first parcel's scans")
                .isEqualTo(2);
    }

    @Test
    void alsoIfTheirCachesGrowAtALaterUse() {
        String evictions = Faults.evictions();
        List<Parcel> parcels = IntStream.range(0, 400)
                .mapToObj(i -> Weft.get(Parcel.class, "zoomed-" + i))
                .toList();
        parcels.forEach(Parcel::scan);
        parcels.forEach(parcel -> assertThat(parcel.zoom()).isPositive());
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Shared
    static class Dock {
        private static final Logger LOG = Logger.getLogger("dock");
        private final AtomicLong scans = new AtomicLong();
        private int booked;

        void scan() {
            LOG.fine("scan");
            scans.incrementAndGet();
        }

        synchronized void book() {
            LOG.fine("book");
            booked++;
        }

        int booked() {
            return booked;
        }
    }

    @Test
    void callersOfAnObjectThatLogsTakeTurns() throws Exception {
        Dock dock = Weft.get(Dock.class, "north");
        Box.fresh().add(1);
        dock.scan();
        dock.book();
        long end = System.nanoTime() + Duration.ofSeconds(6).toNanos();
        List<Runnable> kinds = List.of(dock::scan, dock::book, dock::booked);
        List<LogicalThread<Integer>> callers = IntStream.range(0, 48)
                .mapToObj(i -> Weft.start(() -> {
                    int calls = 0;
                    for (; System.nanoTime() - end < 0; calls++) {
                        kinds.get(i % kinds.size()).run();
                    }
                    return calls;
                }))
                .toList();
        int[] calls = new int[callers.size()];
        for (int i = 0; i < calls.length; i++) {
            calls[i] = callers.get(i).join();
        }
        assertThat(IntStream.of(calls).min().orElseThrow() * 10.0)
                .isGreaterThan(IntStream.of(calls).average().orElseThrow());
    }
}
