package dev.weft.sim.bank;

import dev.weft.RefusedError;
import dev.weft.ThreadFailedError;
import dev.weft.model.Ref;
import dev.weft.model.ThreadId;
import dev.weft.sim.bank.BankApplication.Declined;
import dev.weft.sim.bank.Books.Transfer;
import dev.weft.sim.cluster.Cluster;
import dev.weft.sim.cluster.MemberHost;
import dev.weft.sim.cluster.Stack;
import dev.weft.sim.fault.Weather;
import dev.weft.sim.load.Workload;
import dev.weft.sim.world.Timeline;
import dev.weft.spi.Signals;
import dev.weft.thread.ObjectViews;
import dev.weft.thread.api.Application;
import dev.weft.thread.change.TransactionKeys;
import dev.weft.thread.state.CallKind;
import dev.weft.thread.state.FrameReports;
import dev.weft.thread.state.ThreadSegments;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts transfers among a few accounts, of which the first are the busiest. Each takes its monitors in its own order, so they often deadlock. Some throw,
 * are interrupted or cancelled, open an account, or have an ID and are tried from two places until they succeed.
 */
public final class Bank {
    private static final List<Ref> ACCOUNTS = IntStream.range(0, 8)
            .mapToObj(i -> Ref.of(BankApplication.TYPE, "" + i))
            .toList();
    private static final long CLEARING_LIMIT_NANOS = 30 * Timeline.SECOND;

    private record Running(Stack stack, String name) {}

    private final Timeline timeline;
    private final Predicate<MemberHost> isKeptOff;
    private final Books books;
    private final List<BankApplication.Code> requests = new ArrayList<>();
    private final List<Running> running = new ArrayList<>();
    private final List<Ref> opened = new ArrayList<>();
    private List<MemberHost> members = List.of();
    private LongPredicate isCalmSince = _ -> false;
    private boolean flowing;
    private boolean hasAudited;
    private long aheadMillis;

    /** No thread begins on a member that is kept off, since it would end with that process. */
    public Bank(Timeline timeline, Predicate<MemberHost> isKeptOff) {
        this.timeline = timeline;
        this.isKeptOff = isKeptOff;
        this.books = new Books(timeline);
    }

    public Application beside(Application rest, Stack stack) {
        BankApplication both = new BankApplication(rest, stack, requests);
        return new Application(both, both, both, both);
    }

    /** The time that transactions go by. */
    public long nowMillis() {
        return timeline.now() / Timeline.MILLI + aheadMillis;
    }

    /** Lets threads be started, and starts none. */
    public void open(Cluster cluster, Weather weather) {
        members = cluster.members;
        isCalmSince = weather::isCalmSince;
    }

    public void begin(Cluster cluster, Weather weather) {
        open(cluster, weather);
        flowing = true;
        flow();
    }

    private void flow() {
        if (flowing) {
            startAny();
            timeline.after(timeline.between(0, 400 * Timeline.MILLI), this::flow);
        }
    }

    /** Starts many threads within that time, for a fault to land among. */
    public void burst(long nanos) {
        for (int i = 0; i < 10; i++) {
            timeline.after(timeline.between(0, nanos), this::startAny);
        }
    }

    /** For a cluster that is healed: lets all threads end, audits every account, and waits until nothing of the transactions is left. */
    public void close(Cluster cluster, long limitNanos) {
        flowing = false;
        awaitIdle(limitNanos);
        hasAudited = false;
        audit(Stream.concat(ACCOUNTS.stream(), opened.stream()).toList());
        awaitIdle(limitNanos);
        books.require(hasAudited, "the last audit failed");
        awaitExpiry(cluster, TransactionKeys.FLAG, "a decision or an ID is never cleared away");
    }

    /** Lets days pass until no key but the flag begins as that does. */
    void awaitExpiry(Cluster cluster, Ref flag, String otherwise) {
        long deadline = timeline.now() + CLEARING_LIMIT_NANOS;
        while (timeline.violation() == null && hasLeftovers(cluster, flag)) {
            books.require(timeline.now() < deadline, otherwise);
            aheadMillis += TimeUnit.DAYS.toMillis(1); // IDs expire, and the hourly searches fall due
            var _ = timeline.runUntil(() -> false, Timeline.SECOND);
        }
    }

    void awaitIdle(long limitNanos) {
        if (!timeline.runUntil(() -> running.stream().noneMatch(job -> job.stack.process.isAlive()), limitNanos)) {
            timeline.fail(
                    "Progress",
                    "these never end: "
                            + running.stream()
                                    .filter(job -> job.stack.process.isAlive())
                                    .toList());
        }
    }

    private static boolean hasLeftovers(Cluster cluster, Ref flag) {
        return cluster.nodes.stream()
                .map(node -> node.stack() == null ? null : node.stack().shards)
                .anyMatch(shards -> shards != null
                        && IntStream.range(0, cluster.shape.shards())
                                .filter(shards::serves)
                                .anyMatch(shard -> shards.refs(shard, flag.bytes()).stream()
                                        .anyMatch(key -> !key.equals(flag))));
    }

    private void startAny() {
        switch (timeline.random.nextInt(11)) {
            case 0 -> audit(busy(ACCOUNTS.size()));
            case 1 -> auditUnderMonitors();
            case 2, 3 -> note();
            case 4 -> cancelInQueue();
            case 5 -> declineAndLook();
            default -> transfer();
        }
        look(timeline.any(ACCOUNTS));
    }

    /** So many accounts, in random order. The chance of the nth is about 1/n. */
    private List<Ref> busy(int count) {
        Set<Ref> picked = new LinkedHashSet<>();
        while (picked.size() < count) {
            picked.add(ACCOUNTS.get((int) StrictMath.pow(ACCOUNTS.size() + 1, timeline.random.nextDouble()) - 1));
        }
        return new ArrayList<>(picked);
    }

    // Transfers

    private void transfer() {
        List<Ref> accounts = busy(timeline.random.nextInt(2, 4));
        if (timeline.chance(0.1)) {
            opened.add(Ref.of(BankApplication.TYPE, "new-" + opened.size()));
            accounts.add(opened.getLast());
        }
        Transfer transfer = books.add(accounts);
        if (timeline.chance(0.3)) {
            transferOnce(transfer);
            timeline.after(timeline.between(0, 30 * Timeline.MILLI), () -> transferOnce(transfer));
            return;
        }
        boolean declines = timeline.chance(0.2);
        boolean endsWithACall = timeline.chance(0.6);
        start(transfer.toString(), () -> books.failed(transfer), stack -> {
            if (timeline.chance(0.2)) {
                ThreadId self = stack.threads.current();
                if (timeline.chance(0.5)) {
                    start("an interrupt", () -> {}, other -> other.threads.interrupt(self));
                } else {
                    start("a cancel", () -> {}, other -> other.threads.cancel(self));
                }
            }
            boolean[] wasCancelled = {false};
            try {
                stack.threads.atomically(() -> {
                    try {
                        if (endsWithACall) {
                            bookLast(stack, transfer, 0, declines);
                            return true;
                        }
                        book(stack, transfer, 0);
                    } catch (CancellationException e) {
                        wasCancelled[0] = true;
                        throw e;
                    }
                    if (Thread.interrupted() || declines) {
                        throw new InterruptedException();
                    }
                    return true;
                });
                books.require(!wasCancelled[0], transfer + " lost its cancel when it began again");
                books.committed(transfer);
                look(timeline.any(accounts));
            } catch (InterruptedException | CancellationException | Declined _) {
                books.undone(transfer);
                Ref last = accounts.getLast();
                books.require(
                        !ACCOUNTS.contains(last)
                                || !call(stack, last, (_, _, _) -> {}).transfers.contains(transfer.number()),
                        transfer + " still shows after its undoing");
            }
        });
    }

    private void transferOnce(Transfer transfer) {
        Runnable again = () -> timeline.after(timeline.between(0, Timeline.SECOND), () -> {
            if (flowing) {
                transferOnce(transfer);
            }
        });
        start(transfer + " with its ID", again, stack -> {
            byte[] result = stack.threads.atomically("transfer-" + transfer.number(), () -> {
                if (timeline.chance(0.5)) {
                    bookLast(stack, transfer, 0, false);
                } else {
                    book(stack, transfer, 0);
                }
                return resultOf(transfer);
            });
            books.require(new In(result).varint() == transfer.number(), transfer + " got another's result");
            books.committed(transfer);
            look(timeline.any(transfer.accounts()));
        });
    }

    /** Books it in its accounts from that one on, each from inside the last or after it. Some calls come back for the money. */
    private void book(Stack from, Transfer transfer, int index) {
        if (index == transfer.accounts().size()) {
            return;
        }
        Ref ref = transfer.accounts().get(index);
        long amount = amountOf(transfer, index);
        boolean nests = timeline.chance(0.5);
        boolean comesBack = timeline.chance(0.3);
        call(from, ref, (stack, frame, account) -> {
            FrameReports.assigning(frame, Account.BOOKINGS);
            account.transfers.add(transfer.number());
            account.balance += comesBack ? 0 : amount;
            if (nests) {
                book(stack, transfer, index + 1);
            }
        });
        if (!nests) {
            book(from, transfer, index + 1);
        }
        if (comesBack) {
            call(from, ref, (_, frame, account) -> {
                FrameReports.assigning(frame, Account.BOOKINGS);
                account.balance += amount;
            });
        }
    }

    private static byte[] resultOf(Transfer transfer) {
        return new Out().varint(transfer.number()).toBytes();
    }

    private static long amountOf(Transfer transfer, int index) {
        return index == 0 ? -transfer.number() : index == 1 ? transfer.number() : 0;
    }

    /**
     * The same, for a caller that does nothing more afterwards. So it ends in a last call, which may be one back into the first account.
     * Some callers first make a last call that is declined, and only then book their money.
     */
    private void bookLast(Stack from, Transfer transfer, int index, boolean declines) {
        Ref ref = transfer.accounts().get(index);
        boolean isFinal = index == transfer.accounts().size() - 1;
        boolean nests = isFinal || timeline.chance(0.6);
        boolean asksFirst = nests && timeline.chance(0.2);
        boolean comesBack = isFinal && ACCOUNTS.contains(ref) && timeline.chance(0.3);
        BankApplication.Code code = (stack, frame, account) -> {
            FrameReports.assigning(frame, Account.BOOKINGS);
            account.transfers.add(transfer.number());
            if (asksFirst) {
                askInVain(stack, timeline.any(transfer.accounts()));
                FrameReports.assigning(frame, Account.BOOKINGS);
            }
            account.balance += amountOf(transfer, index) + (comesBack ? 1 : 0);
            if (isFinal && declines) {
                throw new Declined();
            } else if (comesBack) {
                var _ = call(stack, transfer.accounts().getFirst(), true, (_, inner, first) -> {
                    FrameReports.assigning(inner, Account.BOOKINGS);
                    first.balance--;
                });
            } else if (nests && !isFinal) {
                bookLast(stack, transfer, index + 1, declines);
            }
        };
        if (timeline.chance(0.1)) {
            askInVain(from, ref);
        }
        requests.add(code);
        var _ = BankApplication.call(
                from,
                ref,
                requests.size() - 1,
                !nests ? CallKind.ORDINARY : timeline.chance(0.8) ? CallKind.DECISIVE : CallKind.LAST,
                resultOf(transfer));
        if (!nests) {
            bookLast(from, transfer, index + 1, declines);
        }
    }

    private void askInVain(Stack from, Ref ref) {
        try {
            requests.add((_, _, _) -> {
                throw new Declined();
            });
            var _ = BankApplication.call(
                    from,
                    ref,
                    requests.size() - 1,
                    CallKind.LAST,
                    new Out().varint(Integer.MAX_VALUE).toBytes());
        } catch (Declined _) {
            // The transaction goes on.
        }
    }

    /** On the account's own node, the look would come before the undoing if that were not awaited. */
    private void declineAndLook() {
        Ref ref = timeline.any(ACCOUNTS);
        Transfer transfer = books.add(List.of(ref));
        start(transfer + " in vain", () -> books.undone(transfer), stack -> {
            try {
                stack.threads.atomically(() -> call(stack, ref, true, (_, frame, account) -> {
                    FrameReports.assigning(frame, Account.BOOKINGS);
                    account.transfers.add(transfer.number());
                    throw new Declined();
                }));
            } catch (Declined _) {
                books.undone(transfer);
            }
            books.require(
                    !call(stack, ref, (_, _, _) -> {}).transfers.contains(transfer.number()),
                    transfer + " still shows after its undoing");
        });
    }

    /** A write without the monitor, which must stay however the transactions around it end. */
    private void note() {
        Ref ref = busy(1).getFirst();
        long note = timeline.eventCount();
        start("note " + note, () -> {}, stack -> {
            call(stack, ref, (_, frame, account) -> {
                FrameReports.assigning(frame, Account.NOTES);
                account.notes.add(note);
            });
            books.noted(note, ref);
        });
    }

    /**
     * A holder has another thread ask for its monitor until a cancel or a deadline stops that. The holder either lets go at some time, to race with
     * it, or not until then. A stranded monitor keeps the last audit from ending.
     */
    private void cancelInQueue() {
        Ref ref = busy(1).getFirst();
        boolean races = timeline.chance(0.5);
        start(
                "a holder",
                () -> {},
                stack -> holding(stack, ref, () -> {
                    long since = timeline.now();
                    long until = since + (races ? timeline.between(0, 20 * Timeline.MILLI) : Timeline.SECOND);
                    int[] asking = {0};
                    start("a thread to cancel", () -> {}, other -> {
                        asking[0]++;
                        try {
                            askUntilCancelled(other, ref);
                        } finally {
                            asking[0]--;
                        }
                        // A second signal would make this throw, which fails the run.
                        books.require(!holding(other, ref, Thread::interrupted), "a cancel left the status set");
                    });
                    do {
                        pause(stack, 5 * Timeline.MILLI);
                    } while (asking[0] > 0 && timeline.now() < until);
                    books.require(
                            races || asking[0] == 0 || !isCalmSince.test(since), "a cancelled thread went on queueing");
                    return true;
                }));
    }

    private void askUntilCancelled(Stack stack, Ref ref) {
        ThreadId self = stack.threads.current();
        long nanos = timeline.between(0, 20 * Timeline.MILLI);
        boolean byDeadline = timeline.chance(0.5);
        Signals signals = stack.threads.signals();
        int scope = signals.begin(Signals.Kind.WITHIN, byDeadline ? Duration.ofNanos(nanos) : Duration.ofDays(1), 0);
        if (!byDeadline) {
            start(stack, "a cancel", () -> {}, _ -> {
                pause(stack, nanos);
                stack.threads.cancel(self);
            });
        }
        try {
            while (true) {
                var _ = holding(stack, ref, () -> true);
                pause(stack, Timeline.MILLI);
            }
        } catch (CancellationException _) {
            books.require(!stack.threads.holds(ref), "a cancelled entry kept the monitor");
        } finally {
            signals.end(scope);
        }
    }

    private static void pause(Stack stack, long nanos) {
        var _ = stack.threads.current(); // a new thread has no segment yet
        Objects.requireNonNull(ThreadSegments.of(Thread.currentThread())).pause(nanos);
    }

    // Audits

    private void audit(List<Ref> accounts) {
        Books.Known before = books.known();
        start("an audit", () -> {}, stack -> {
            Map<Ref, Account> seen = stack.threads.atomically(() -> read(stack, accounts, timeline.chance(0.5)));
            books.audit(before, seen);
            long sum =
                    seen.values().stream().mapToLong(account -> account.balance).sum();
            books.require(sum == 0, "the balances add up to " + sum);
            hasAudited = true;
        });
    }

    /** Reads a saved state, as a scan does. That takes no monitor, so it cannot tell how a transfer that has failed will end. */
    private void look(Ref ref) {
        Books.Known known = books.known();
        Books.Known before = new Books.Known(known.committed(), Set.of(), known.notes());
        start("a look", () -> {}, stack -> {
            Account account = new ObjectViews(stack.threads)
                    .one(ref.type(), ref.key())
                    .map(line -> Account.read(HexFormat.of().parseHex(line.json())))
                    .orElseGet(Account::new);
            books.audit(before, Map.of(ref, account));
        });
    }

    /** An ordinary thread, which takes its monitors in one order. It can still be in a cycle with a transaction. */
    private void auditUnderMonitors() {
        List<Ref> pair = busy(2).stream().sorted(Comparator.comparing(Ref::key)).toList();
        Books.Known before = books.known();
        start(
                "an audit under monitors",
                () -> {},
                stack -> books.audit(
                        before,
                        holding(
                                stack,
                                pair.getFirst(),
                                () -> holding(stack, pair.getLast(), () -> read(stack, pair, false)))));
    }

    private static <T> T holding(Stack stack, Ref ref, Supplier<T> block) {
        stack.threads.enter(ref);
        try {
            return block.get();
        } finally {
            stack.threads.exit(ref);
        }
    }

    private Map<Ref, Account> read(Stack stack, List<Ref> accounts, boolean endsBody) {
        Map<Ref, Account> seen = new LinkedHashMap<>();
        for (Ref ref : accounts) {
            boolean exists = ACCOUNTS.contains(ref) || stack.threads.exists(ref);
            Account account = exists
                    ? call(stack, ref, endsBody && ref.equals(accounts.getLast()), (_, _, _) -> {})
                    : new Account();
            books.require(
                    ACCOUNTS.contains(ref) || exists != account.transfers.isEmpty(),
                    ref + " was opened by no transfer");
            seen.put(ref, account);
        }
        return seen;
    }

    // Threads

    Account call(Stack from, Ref account, BankApplication.Code code) {
        return call(from, account, false, code);
    }

    private Account call(Stack from, Ref account, boolean isLast, BankApplication.Code code) {
        requests.add(code);
        return BankApplication.call(
                from, account, requests.size() - 1, isLast ? CallKind.DECISIVE : CallKind.ORDINARY, null);
    }

    void start(String name, Runnable ifFailed, Consumer<Stack> job) {
        MemberHost origin = timeline.any(members);
        start(isKeptOff.test(origin) ? null : origin.stack(), name, ifFailed, job);
    }

    private void start(@Nullable Stack stack, String name, Runnable ifFailed, Consumer<Stack> job) {
        if (stack == null || !stack.process.isRunning()) {
            return;
        }
        Running thread = new Running(stack, name);
        long since = timeline.now();
        running.add(thread);
        stack.process
                .newThread(
                        () -> {
                            try {
                                ThreadId id = stack.threads.current();
                                timeline.trace(() -> name + " is thread " + id);
                                job.accept(stack);
                                timeline.trace(() -> name + " ends");
                            } catch (ThreadFailedError e) {
                                timeline.trace(() -> name + " fails");
                                if (isCalmSince.test(since)) {
                                    timeline.fail(
                                            "Progress", name + " failed untouched by any fault: " + e.getMessage());
                                }
                                ifFailed.run();
                            } catch (RuntimeException | RefusedError e) {
                                timeline.crashed(e);
                            }
                            running.remove(thread);
                        },
                        Workload.OPEN)
                .start();
    }
}
