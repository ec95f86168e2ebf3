package dev.weft.tests.manual;

import dev.weft.OnTimer;
import dev.weft.Shared;
import dev.weft.Timers;
import dev.weft.Weft;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

@Shared
public class Account {
    public record Payment(String id, Account to, long amount) {}

    private long balance = 100;
    private final Set<String> withdrawn = new HashSet<>();
    private final Set<String> deposited = new HashSet<>();
    private final List<Payment> owed = new ArrayList<>();
    private final Timers timers = new Timers();

    public boolean pay(Payment payment) { // not synchronized; repeat it after an error
        boolean accepted = withdraw(payment);
        if (owed().contains(payment)) deliver(payment);
        return accepted;
    }

    public void deliver() {
        for (Payment payment : owed()) deliver(payment);
    }

    private void deliver(Payment payment) {
        // Under a caller's lock the withdrawal or the deposit could still be undone, so the timer delivers.
        if (Thread.holdsLock(this) || Thread.holdsLock(payment.to())) return;
        payment.to().deposit(payment);
        synchronized (this) {
            owed.remove(payment);
        }
    }

    @OnTimer
    synchronized void remind(String name) { // holds the monitor, so another thread delivers
        if (owed.isEmpty()) return;
        timers.setOnEnd(name, Weft.start(() -> {
            Thread.sleep(100);
            deliver();
            return null;
        }));
    }

    private synchronized boolean withdraw(Payment payment) {
        if (balance >= payment.amount() && withdrawn.add(payment.id())) {
            balance -= payment.amount();
            owed.add(payment);
            if (!timers.names().contains("owed")) timers.set("owed", Duration.ofMillis(100));
        }
        return withdrawn.contains(payment.id());
    }

    private synchronized List<Payment> owed() {
        return List.copyOf(owed);
    }

    public synchronized void deposit(Payment payment) {
        if (deposited.add(payment.id())) balance += payment.amount();
    }

    public synchronized long balance() {
        return balance;
    }
}
