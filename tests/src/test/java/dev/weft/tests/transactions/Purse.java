package dev.weft.tests.transactions;

import dev.weft.Atomic;
import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** An account for the tests of transactions. Most of its methods take no monitor by themselves. */
@Shared
public class Purse {
    private final Timers timers = new Timers();
    private final ReentrantLock lock = new ReentrantLock();
    private final List<String> labels = new ArrayList<>();
    private long balance;
    private long visits;
    private @Nullable Purse payee;

    static Purse fresh() {
        return Weft.get(Purse.class, UUID.randomUUID().toString());
    }

    /** Fresh purses, each on another node. */
    static List<Purse> apart(int count) {
        Map<String, Purse> byNode = new LinkedHashMap<>();
        while (byNode.size() < count) {
            Purse purse = fresh();
            byNode.putIfAbsent(purse.node(), purse);
        }
        return new ArrayList<>(byNode.values());
    }

    String node() {
        return Weft.nodeName();
    }

    public long add(long amount) {
        balance += amount;
        return balance;
    }

    long addUnderPrivateLock(long amount) {
        lock.lock();
        try {
            return add(amount);
        } finally {
            lock.unlock();
        }
    }

    long peek() {
        return balance;
    }

    public synchronized long balance() {
        return balance;
    }

    long visit() {
        return ++visits;
    }

    <T> T call(Box.Code<T> code) throws Exception {
        return code.run();
    }

    synchronized List<String> awaitLabel() throws InterruptedException {
        visits++;
        while (labels.isEmpty()) {
            wait();
        }
        return labels;
    }

    synchronized long visits() {
        return visits;
    }

    synchronized boolean label(String label) {
        notifyAll();
        return labels.add(label);
    }

    boolean labelInATask() {
        List<String> part = labels;
        return CompletableFuture.supplyAsync(() -> part.add("task")).join();
    }

    /** The payee gets the money first, so an overdraft has something to undo. */
    @Atomic
    public void pay(Purse to, long amount) {
        to.add(amount);
        if (add(-amount) < 0) {
            throw new IllegalStateException("overdrawn");
        }
    }

    boolean tryToPay(Purse to, long amount) {
        try {
            pay(to, amount);
            return true;
        } catch (IllegalStateException _) {
            return false;
        }
    }

    synchronized boolean paySoon(Purse to) {
        payee = to;
        timers.set("pay", Duration.ZERO);
        return true;
    }

    @Atomic
    @OnTimer
    void due(String timer) {
        pay(Objects.requireNonNull(payee), 5);
    }
}
