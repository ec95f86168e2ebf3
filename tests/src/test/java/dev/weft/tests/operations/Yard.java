package dev.weft.tests.operations;

import dev.weft.Atomic;
import dev.weft.Exposed;
import dev.weft.Shared;
import dev.weft.Weft;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** The application that these tests look into. */
@Shared
public class Yard {
    private int loads;
    private boolean open;
    private volatile boolean dismissed;

    public record Cargo(String name, BigDecimal tons, LocalDate due, List<Yard> via) {}

    /** One yard on each of that many nodes, with keys that start with the prefix. */
    static List<Yard> apart(String prefix, int count) {
        Map<String, Yard> byNode = new LinkedHashMap<>();
        for (int i = 0; byNode.size() < count; i++) {
            Yard yard = Weft.get(Yard.class, prefix + i);
            byNode.putIfAbsent(yard.node(), yard);
        }
        return List.copyOf(byNode.values());
    }

    public String node() {
        return Weft.nodeName();
    }

    /** Another yard on this one's node. */
    public Yard neighbour() {
        for (int i = 0; ; i++) {
            Yard yard = Weft.get(Yard.class, Weft.keyOf(this) + "/near" + i);
            if (yard.node().equals(node())) {
                return yard;
            }
        }
    }

    /** Locks each yard in turn, and waits at the gate. */
    public synchronized void relay(List<Yard> rest, Yard gate) throws InterruptedException {
        if (rest.isEmpty()) {
            gate.awaitOpen();
        } else {
            rest.getFirst().relay(new ArrayList<>(rest.subList(1, rest.size())), gate);
        }
    }

    /** Holds this yard until that many have come to the meeting, and then wants the next. */
    public synchronized void swap(Yard meeting, int parties, Yard next) throws InterruptedException {
        meeting.meet(parties);
        next.load();
    }

    public synchronized void meet(int parties) throws InterruptedException {
        load();
        notifyAll();
        while (loads < parties) {
            wait();
        }
    }

    /** A join of a future is library code that no interrupt ends. */
    public synchronized void hang() {
        new CompletableFuture<Void>().join();
    }

    public void log(String text) {
        LoggerFactory.getLogger(Yard.class).warn(text);
    }

    @Exposed
    @Atomic
    public int overload() {
        throw new IllegalStateException("load " + load() + " is too heavy");
    }

    @Exposed
    public synchronized int load() {
        return ++loads;
    }

    /** Keeps the monitor, with one load unreleased, until {@link #dismiss}. */
    @Exposed
    public synchronized void loadAndStay() throws InterruptedException {
        loads++;
        while (!dismissed) {
            Thread.sleep(5);
        }
    }

    @Exposed
    public void loadBesideTheHolder() throws InterruptedException {
        while (loads == 0) {
            Thread.sleep(5);
        }
        loads++;
    }

    @Exposed
    public void dismiss() {
        dismissed = true;
    }

    @Exposed
    public synchronized int loads() {
        return loads;
    }

    @Exposed(mustExist = true)
    public synchronized int close() {
        Weft.delete(Yard.class, Weft.keyOf(this));
        return loads;
    }

    @Exposed
    public synchronized void awaitOpen() throws InterruptedException {
        while (!open) {
            wait();
        }
    }

    @Exposed
    public synchronized int loadWhenOpen() throws InterruptedException {
        load();
        awaitOpen();
        return loads;
    }

    @Exposed
    public void outlastInterrupt(long millis) throws InterruptedException {
        try {
            awaitOpen();
        } catch (InterruptedException _) {
            Thread.sleep(millis);
        }
    }

    @Exposed
    public synchronized void open() {
        open = true;
        notifyAll();
    }

    @Exposed
    public Cargo split(Cargo cargo, int parts) {
        cargo.via().forEach(Yard::load);
        return new Cargo(cargo.name(), cargo.tons().divide(BigDecimal.valueOf(parts)), cargo.due(), cargo.via());
    }

    public synchronized void reset() {
        loads = 0;
    }
}
