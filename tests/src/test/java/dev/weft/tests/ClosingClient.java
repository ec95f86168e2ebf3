package dev.weft.tests;

import dev.weft.LogicalThread;
import dev.weft.Session;
import dev.weft.Shared;
import dev.weft.Weft;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An embedded client that closes its session under its threads, and prints what becomes of them. With no argument it runs in process. */
final class ClosingClient {
    @Shared
    static class Account {
        private long balance;

        synchronized long balance() {
            return balance;
        }

        synchronized void set(long amount) {
            balance = amount;
        }

        synchronized long awaitMoney() throws InterruptedException {
            while (balance == 0) {
                wait();
            }
            return balance;
        }
    }

    private ClosingClient() {}

    public static void main(String[] args) throws Exception {
        Callable<Session> open = () -> args.length == 0 ? Weft.runInProcess() : Weft.connect(Path.of(args[0]));
        closeUnderWaiters(open.call());
        closeUnderAHolder(open, args.length > 0);
    }

    private static void closeUnderWaiters(Session session) throws Exception {
        Account account = Weft.get(Account.class, "empty");
        CountDownLatch begun = new CountDownLatch(2);
        CountDownLatch cleanedUp = new CountDownLatch(1);
        FutureTask<Long> waiter = ordinary(() -> {
            synchronized (account) {
                begun.countDown();
                return account.awaitMoney();
            }
        });
        LogicalThread<Long> started = Weft.start(() -> {
            try {
                begun.countDown();
                return account.awaitMoney();
            } finally {
                Thread.sleep(1_500);
                cleanedUp.countDown();
            }
        });
        begun.await();
        account.balance();
        session.close();
        System.out.println("waiter: " + outcome(() -> waiter.get(10, TimeUnit.SECONDS)));
        System.out.println("started: " + outcome(() -> started.join(Duration.ofSeconds(10))));
        System.out.println("cleaned up: " + cleanedUp.await(10, TimeUnit.SECONDS));
    }

    private static void closeUnderAHolder(Callable<Session> open, boolean objectsLast) throws Exception {
        Session first = open.call();
        Account account = Weft.get(Account.class, "held");
        CountDownLatch inside = new CountDownLatch(1);
        Semaphore library = new Semaphore(0);
        FutureTask<Boolean> holder = ordinary(() -> {
            synchronized (account) {
                inside.countDown();
                library.acquireUninterruptibly();
                account.set(1);
                System.out.println("the dead holder has written");
                return true;
            }
        });
        inside.await();
        first.close();
        try (Session _ = open.call()) {
            FutureTask<Long> rival = ordinary(account::balance);
            if (objectsLast) {
                System.out.println("rival: " + outcome(() -> rival.get(2, TimeUnit.SECONDS)));
            }
            library.release();
            System.out.println("holder: " + outcome(() -> holder.get(10, TimeUnit.SECONDS)));
            System.out.println("rival at last: " + outcome(() -> rival.get(30, TimeUnit.SECONDS)) + ", balance "
                    + account.balance());
        }
    }

    private static <T> FutureTask<T> ordinary(Callable<T> task) {
        FutureTask<T> future = new FutureTask<>(task);
        Thread.ofPlatform().daemon().start(future);
        return future;
    }

    private static String outcome(Callable<?> wait) throws Exception {
        try {
            return "" + wait.call();
        } catch (TimeoutException e) {
            return "still waits";
        } catch (ExecutionException e) {
            return Objects.requireNonNull(e.getCause()).getClass().getSimpleName();
        }
    }
}
