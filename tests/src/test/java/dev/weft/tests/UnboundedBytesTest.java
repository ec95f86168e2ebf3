package dev.weft.tests;

import static dev.weft.tests.harness.Promises.joinAll;
import static dev.weft.tests.harness.Promises.startMany;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import dev.weft.tests.harness.Faults;
import dev.weft.tests.harness.OnCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** In each test the application has one large value, and the runtime's copies of it together are four times a heap. */
@Tag("long")
@OnCluster(nodes = 4, jvmOptions = "-Xmx256m")
class UnboundedBytesTest {
    private static final int SIZE = 2 << 20;
    private static final int COPIES = 512;

    @Test
    void manyLargeArgumentsThatWaitForAMonitorEndNoNode() throws Exception {
        String evictions = Faults.evictions();
        List<Box> boxes = Box.apart(2);
        Box gate = boxes.getFirst();
        Box sender = boxes.getLast();
        LogicalThread<List<Integer>> senders;
        synchronized (gate) {
            senders = Weft.start(() -> sender.call(() -> {
                byte[] page = new byte[SIZE];
                List<LogicalThread<Integer>> calls = new ArrayList<>();
                for (int i = 0; i < COPIES; i++) {
                    calls.add(Weft.start(() -> gate.locked(() -> page.length)));
                    LockSupport.parkNanos(10_000_000); // the pages pile up at the gate, and not on their way
                }
                sender.add(1);
                return joinAll(calls);
            }));
            sender.awaitCount(1);
        }
        assertThat(senders.join()).containsOnly(SIZE);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void manyLargeExceptionsEndNoNode() throws Exception {
        String evictions = Faults.evictions();
        Box box = Box.fresh();
        List<LogicalThread<Integer>> callers = startMany(COPIES, () -> {
            try {
                return box.call(() -> {
                    box.add(1);
                    box.awaitCount(COPIES);
                    throw new IllegalStateException(Report.TEXT);
                });
            } catch (IllegalStateException e) {
                return e.getMessage().length();
            }
        });
        assertThat(joinAll(callers)).containsOnly(SIZE);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    @Test
    void manyJoinersOfOneLargeResultEndNoNode() throws Exception {
        String evictions = Faults.evictions();
        Box box = Box.fresh();
        LogicalThread<String> writer = box.call(() -> Weft.start(() -> {
            box.awaitCount(COPIES);
            return Report.TEXT;
        }));
        List<LogicalThread<Integer>> joiners = startMany(COPIES, () -> {
            box.add(1);
            return writer.join().length();
        });
        assertThat(joinAll(joiners)).containsOnly(SIZE);
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    /** Each sender keeps to its own bound of 32 MB. The node counts each call twice, so three are past its 160 MB, and two are not. */
    @Test
    void argumentsFromManySendersAreRefusedOnceTheNodeIsFull() throws Exception {
        String evictions = Faults.evictions();
        List<Box> boxes = Box.apart(4);
        Box gate = boxes.getFirst();
        Box refusals = boxes.getLast();
        List<LogicalThread<String>> calls = new ArrayList<>();
        synchronized (gate) {
            while (refusals.count() == 0) {
                Box sender = boxes.get(1 + calls.size() % 3);
                calls.add(Weft.start(() -> sender.call(() -> {
                    String page = Report.TEXT;
                    try {
                        return gate.locked(() -> page.length() + " in call " + gate.add(1));
                    } catch (RefusedError e) {
                        refusals.add(1);
                        return e.getMessage();
                    }
                })));
                Thread.sleep(10);
            }
        }
        assertThat(joinAll(calls)).anyMatch(answer -> answer.contains("was not run, because the memory of"));
        assertThat(gate.count() + refusals.count()).isEqualTo(calls.size());
        assertThat(Faults.evictions()).isEqualTo(evictions);
    }

    private static final class Report {
        static final String TEXT = "x".repeat(SIZE);
    }
}
