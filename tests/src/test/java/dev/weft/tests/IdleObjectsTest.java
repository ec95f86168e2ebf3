package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.OnLoad;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** While the heap has room, an idle object keeps the transient fields of its parts that are in use. */
@OnCluster(nodes = 1, jvmOptions = "-Xmx400m")
class IdleObjectsTest {
    private static final AtomicReference<Meter> REGISTERED = new AtomicReference<>();

    private static final List<byte[]> BALLAST = new ArrayList<>();

    @Shared
    static class Filler {
        private byte[] data;

        synchronized int fill() {
            data = new byte[200_000];
            return data.length;
        }
    }

    /** Uses more than the sixteenth of the heap that a node gives to idle objects. */
    private static void useOtherObjects() {
        for (int i = 0; i < 200; i++) {
            Weft.get(Filler.class, "" + i).fill();
        }
    }

    /** Its secret is transient, so that no disk has it. */
    static final class Signer {
        private final transient String secret = UUID.randomUUID().toString();

        int sign(String text) {
            return (secret + text).hashCode();
        }
    }

    @Shared
    static class Gate {
        private final Signer signer = new Signer();

        synchronized int sign(String text) {
            return signer.sign(text);
        }
    }

    @Test
    void aValueThatAnInitialiserHasDrawnStaysTheSame() throws InterruptedException {
        Gate gate = Weft.get(Gate.class, "gate");
        Set<Integer> signatures = new HashSet<>();
        for (int i = 0; i < 10; i++) {
            signatures.add(gate.sign("ticket"));
            Thread.sleep(100);
        }
        useOtherObjects();
        signatures.add(gate.sign("ticket"));
        assertThat(signatures).as("the signatures of one text").hasSize(1);
    }

    /** Fills three quarters of the node's heap, and lets a collection see that. */
    private static boolean fillHeap() {
        Runtime jvm = Runtime.getRuntime();
        do {
            while (jvm.totalMemory() - jvm.freeMemory() < jvm.maxMemory() / 4 * 3) {
                BALLAST.add(new byte[100_000]);
            }
            System.gc();
        } while (jvm.totalMemory() - jvm.freeMemory() < jvm.maxMemory() / 10 * 7);
        return true;
    }

    @Test
    void alsoIfOtherDataFillsTheHeap() throws Exception {
        Gate gate = Weft.get(Gate.class, "beside ballast");
        int signature = gate.sign("ticket");
        Box.fresh().call(IdleObjectsTest::fillHeap);
        try {
            for (int i = 0; i < 20; i++) {
                Weft.get(Gate.class, "another " + i).sign("ticket");
            }
            assertThat(gate.sign("ticket")).isEqualTo(signature);
        } finally {
            Box.fresh().call(() -> {
                BALLAST.clear();
                System.gc();
                return true;
            });
        }
    }

    static final class Meter {
        transient int hits;
    }

    @Shared
    static class Lane {
        private final Meter meter = new Meter();

        @OnLoad
        void register() {
            REGISTERED.set(meter);
        }

        void open() {}

        int hits() {
            return meter.hits;
        }
    }

    @Test
    void aCountThatAnotherObjectHasRaisedStaysUnlessThatIsRefused() throws Exception {
        Lane lane = Weft.get(Lane.class, "lane");
        lane.open();
        int counted = 0;
        try {
            for (; counted < 5; counted++) {
                Box.fresh().call(() -> REGISTERED.get().hits++);
            }
        } catch (RefusedError e) {
            assertThat(counted).as("the hits before a refusal").isZero();
        }
        useOtherObjects();
        assertThat(lane.hits()).as("the lane's hits").isEqualTo(counted);
    }
}
