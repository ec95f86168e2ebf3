package dev.weft.loop;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs virtual threads first in, first out.
 *
 * <p>The <b>leader</b> alternates between the loop's turn, which serves sockets and timers, and the ready queue.
 * Usually it is the only carrier, so messages and saves leave in batches and the loop lock is never contended.
 *
 * <p>A thread that used up its slice goes to the pre-empted queue, which only <b>helpers</b> serve. So a thread that has
 * just woken never waits behind spinners, and the kernel shares the cores between the two kinds. Helpers serve the ready
 * queue too while its stretches are long on average, since the time then goes to the application and not the runtime,
 * but only as many as find a core: code that is not compiled yet is slow too, and more carriers only make it slower.
 *
 * <p>A thread that uses up several slices in a row <b>computes</b>, unless others wait for its lock. It goes to a queue that only
 * <b>computers</b> serve, and the kernel ranks those below all other carriers, as it does a carrier that is stuck in such code. So a
 * short call that has only lost its core for a while does not wait behind such threads either.
 *
 * <p>Interrupted threads go first, even if the batch is over. Next come urgent ones, which hold a lock that others queue
 * for. Otherwise a lock would change hands once for each trip through the ready queue, and a backlog would feed itself.
 *
 * <p>A thread that is interrupted while it waits in another queue leaves its entry there. So whoever takes an entry must
 * {@linkplain Task#claim claim} the task, and skips it if that fails.
 *
 * <p>The leader's turn may have to wait for a Java monitor, as for a jar's when it loads a class. A thread that {@linkplain Task#wasBlocked
 * has queued there} may have to run first, so the watchdog then has it {@linkplain #rescueBlocked rescued}.
 *
 * <p>No wake-up is lost: a submitter queues and then reads whether the leader sleeps, and the leader says that it sleeps
 * and then reads the queue.
 */
final class Scheduler {
    /** A hop through the runtime takes a few microseconds. Above this mean, more carriers gain more than they contend. */
    private static final long COMPUTE_BOUND_NANOS = 120_000;

    /** A stretch counts for at most this in the mean, so that losing the core now and then does not look like work. */
    private static final long LONGEST_COUNTED_NANOS = 500_000;

    private static final int STRETCHES_IN_MEAN = 32;

    private static final long SLOW_TURN_NANOS = 500_000;
    private static final int OWED_PER_TURN = 3;
    private static final long AMPLE_OWED_NANOS = 10_000_000;

    /** Up to this, threads get as long as the turn took. Otherwise arrivals alone could fill a starved carrier's time. */
    private static final long MOST_OWED_NANOS = 50_000_000;

    /** While the loop's own work goes first, threads get this part of the time that its turn took. */
    private static final int TURN_PER_READY = 8;

    /** So that urgent threads cannot starve the rest. */
    private static final int MOST_URGENT_IN_A_ROW = 4;

    /** Interrupted threads may compute on, and the next interrupt is not raised until the loop has read it. */
    private static final long INTERRUPTED_TURN_NANOS = 20_000_000;

    /** The other threads then get a quarter as long, since an interrupted thread may need a monitor that one of them has. */
    private static final int INTERRUPTED_PER_READY = 4;

    /**
     * A thread that has waited this long since its interrupt is one of more than could be in time. Those then take short turns, and
     * the other threads get as long as they do.
     */
    private static final long LATE_NANOS = 200_000_000;

    private static final long LATE_TURN_NANOS = 1_000_000;

    /** The leader's time spent waiting for a core, over its time on one. */
    static final double SHORT_OF_CORES = 0.5;

    static final double CORES_TO_SPARE = 0.15;

    /** One is too few: a slice is wall time, so a carrier that loses its core may get nothing done in it. */
    private static final int HURRIED_STRETCHES = 4;

    /** A thread computes once it has used up so many slices in a row. A slice is wall time, so fewer would catch short calls. */
    private static final int SLICES_OF_COMPUTING = 3;

    /** About what those slices take. */
    private static final long COMPUTING_NANOS = 4_500_000;

    /** How long a thread that its gate refused may wait for its next try. */
    static final long RETRY_NANOS = 500_000;

    final CarrierPool pool;

    private final Watchdog watchdog;
    private final Runnable loopTurn;
    private final Runnable glance;
    private final Runnable wakeLoop;
    private final Queue<Ready> ready = new ConcurrentLinkedQueue<>();
    private final Queue<Task> urgent = new ConcurrentLinkedQueue<>();
    private final InterruptedQueue interrupted = new InterruptedQueue();
    private final Queue<Task> refused = new ConcurrentLinkedQueue<>();

    final Backlog backlog = new Backlog(ready, urgent, interrupted);

    private final Queue<Task> preempted = new ConcurrentLinkedQueue<>();
    private final Queue<Task> computing = new ConcurrentLinkedQueue<>();

    /** Each has a helper coming for it. They have been claimed. */
    private final Queue<Task> rescued = new ConcurrentLinkedQueue<>();

    private volatile @Nullable OsThread leaderOs;

    /** The leader's own. */
    private int urgentInARow;

    private int stretches;

    /** Until then the ready threads run, even if the batch is over. */
    private long owedUntil;

    private volatile long batchDeadline;

    /** The leader's own: when a round next stops for a glance. */
    private long glanceNanos;

    private volatile boolean isGlanceAsked;

    /** The loop has work that goes ahead of the ready threads. */
    private volatile boolean loopGoesFirst;

    /** Updated without care for races: it only steers. */
    private long meanStretchNanos;

    /** How many helpers may serve the ready queue. It only steers. */
    private int readyHelpers = 1;

    /** {@code wakeLoop} ends the turn's wait for sockets, if it is in one. */
    Scheduler(Runnable loopTurn, Runnable glance, Runnable wakeLoop, LoopLock lock, Consumer<Throwable> onBug) {
        this.loopTurn = loopTurn;
        this.glance = glance;
        this.wakeLoop = wakeLoop;
        this.pool = new CarrierPool(this::work, onBug);
        this.watchdog = new Watchdog(this, lock, onBug);
    }

    void start() {
        pool.start();
        watchdog.start();
    }

    void stop() {
        pool.stop();
        watchdog.wake();
    }

    void submit(Task task) {
        enqueue(task, task.gate.isUrgent() ? urgent : ready);
        wakeLeader();
    }

    /**
     * Returns whether the task waits in that queue, and not among the interrupted. No hurry is missed: this marks the task and then
     * reads its count, and {@link #hurry} writes the count and then claims.
     */
    private boolean enqueue(Task task, Queue<? super Task> queue) {
        backlog.queued(task);
        task.markWaiting();
        if (task.wasBlocked) {
            watchdog.noteWork();
        }
        if (task.hurriedStretches > 0) {
            advance(task);
            return false;
        }
        return queue.add(task);
    }

    void submit(BooleanSupplier body, Loop.Gate gate) {
        ready.add(new Ready.Job(body, gate, backlog.coarseNanos()));
        wakeLeader();
    }

    /** The thread was started or woken. */
    void submitWoken(Task task) {
        if (task.gate.takeHurry() || task.thread.isInterrupted()) {
            task.hurriedStretches = HURRIED_STRETCHES;
        }
        submit(task);
    }

    /** The leader has lately waited this long for a core, for each unit of time on one. */
    void noteCoreWait(double share) {
        if (share > SHORT_OF_CORES) {
            readyHelpers /= 2;
        } else if (share < CORES_TO_SPARE) {
            readyHelpers = Math.min(pool.cores, 2 * readyHelpers + 1);
        }
    }

    /** How many threads the leader has taken up since the last call. */
    int takeStretches() {
        int taken = stretches;
        stretches = 0;
        return taken;
    }

    OsThread leaderOs() {
        return Objects.requireNonNull(leaderOs);
    }

    void wakeLeader() {
        wakeLoop.run();
    }

    /** Whether the leader has a thread to run. */
    boolean hasReady() {
        return !(ready.isEmpty() && urgent.isEmpty() && interrupted.isEmpty()) && pool.hasRoom();
    }

    boolean hasRefused() {
        return !refused.isEmpty();
    }

    boolean hasWaiting() {
        return !ready.isEmpty()
                || !urgent.isEmpty()
                || !interrupted.isEmpty()
                || !preempted.isEmpty()
                || !computing.isEmpty();
    }

    /** Whether one more helper would have work. */
    boolean hasWorkForHelpers() {
        return !preempted.isEmpty() || needsReadyHelpers(pool.helpers() + 1);
    }

    boolean hasWorkForComputers() {
        return !computing.isEmpty();
    }

    /** The leader comes back to the loop's turn at the deadline, or when nothing is ready. */
    void beginBatch(long deadline) {
        batchDeadline = deadline;
        readmitRefused();
    }

    /** The leader takes the loop's glance after the thread that it runs now. */
    void glanceNow() {
        isGlanceAsked = true;
    }

    /** Or after the first thread that ends later than that. Only the leader calls this. */
    void glanceAt(long nanos) {
        glanceNanos = nanos;
    }

    private boolean isGlanceDue(long now) {
        return isGlanceAsked || now - glanceNanos >= 0;
    }

    boolean hasUrgent() {
        return !urgent.isEmpty();
    }

    /** The threads that follow the present turn soon give way to the next. */
    void keepRoundShort() {
        loopGoesFirst = true;
    }

    boolean isBatchOver(long now) {
        return now - batchDeadline >= 0;
    }

    boolean sliceUsed() {
        Thread current = Thread.currentThread();
        for (Carrier carrier : pool.carriers) {
            Task task = carrier.task;
            if (task != null && task.thread == current) {
                task.yields = (carrier.stretch() & Carrier.OVERDUE) != 0;
                return task.yields;
            }
        }
        return false;
    }

    /** Returns whether the thread has computed there. It may only have been expected to. */
    boolean leaveLowCarrier() {
        if (!pool.mayHaveLow()) {
            return false;
        }
        for (Carrier carrier : pool.carriers) {
            Task task = carrier.task;
            if (task != null && task.thread == Thread.currentThread()) {
                if (carrier.role != Carrier.Role.COMPUTER && carrier.role != Carrier.Role.STUCK) {
                    return false;
                }
                boolean wasLong = task.wasPreempted || System.nanoTime() - carrier.sinceNanos() > COMPUTING_NANOS;
                task.wasPreempted = false;
                task.yields = true;
                task.hasComputed = true;
                Thread.yield();
                task.hasComputed = false;
                return wasLong;
            }
        }
        return false;
    }

    /** The calling thread may compute next. It goes on on a helper, or if that is as good as sure on a computer. */
    void stepAside(Task task, boolean isSure) {
        if (task.hurriedStretches == 0) {
            task.wasPreempted = false;
            task.yields = true;
            task.expectedSlices = isSure ? SLICES_OF_COMPUTING : 1;
            Thread.yield();
            task.expectedSlices = 0;
        }
    }

    void hurry(Thread thread) {
        if (VirtualThreads.scheduledOf(thread) instanceof Task task && task.scheduler == this) {
            task.hurriedStretches = HURRIED_STRETCHES;
            advance(task);
        }
    }

    private void advance(Task task) {
        if (task.wasBlocked) {
            urgent.add(task); // only the leader can take a thread from among the interrupted
            wakeLeader();
        } else if (task.claim()) {
            backlog.queued(task);
            interrupted.add(task);
            wakeLeader();
        }
    }

    /** It changes with each of the loop's batches. */
    long batchMark() {
        return batchDeadline;
    }

    /** Gives one thread that {@linkplain Task#wasBlocked was blocked} a carrier of its own, since the others may all wait for the loop lock. */
    void rescueBlocked() {
        for (Queue<? extends Ready> queue : List.of(urgent, ready, preempted, computing)) {
            for (Ready next : queue) {
                if (next instanceof Task task && task.wasBlocked && task.claim()) {
                    rescued.add(task);
                    pool.addHelper();
                    return;
                }
            }
        }
    }

    private void work(Carrier carrier) {
        if (carrier.role == Carrier.Role.LEADER) {
            lead(carrier);
        } else if (carrier.role == Carrier.Role.COMPUTER) {
            compute(carrier);
        } else {
            help(carrier);
        }
        if (!pool.isStopped()) {
            pool.retire(carrier);
            recruit(carrier); // whoever queued work just now may have counted on this carrier
            if (hasReady()) {
                wakeLeader();
            }
        }
    }

    /** A carrier that is ranked low leaves it to the watchdog. */
    private void recruit(Carrier caller) {
        if (!caller.isLow) {
            recruit();
        } else if (hasWorkForHelpers() || hasWorkForComputers()) {
            watchdog.noteWork();
            watchdog.wake();
        }
    }

    void recruit() {
        if (hasWorkForHelpers()) {
            pool.recruitHelper();
        }
        if (hasWorkForComputers()) {
            pool.recruitComputer();
        }
    }

    private void compute(Carrier carrier) {
        boolean computes = true;
        for (Task task; computes && !pool.isStopped() && (task = claimFirst(computing)) != null; ) {
            computes = run(carrier, task, System.nanoTime()) && !pool.hasTooManyComputers();
        }
    }

    private void lead(Carrier carrier) {
        leaderOs = carrier.os;
        boolean leads = true;
        while (leads && !pool.isStopped()) {
            leads = leadRound(carrier);
        }
    }

    /** One turn of the loop, and the threads that follow it. False if the carrier lost its role meanwhile. */
    private boolean leadRound(Carrier carrier) {
        long owedNanos = runTurn();
        if (!hasReady() || pool.isStopped()) {
            return true;
        }
        long now = System.nanoTime();
        if (!interrupted.isEmpty()) {
            long start = now;
            Task first = interrupted.peek();
            boolean areLate = first != null && now - first.queuedNanos > LATE_NANOS;
            if (!runInterrupted(carrier, start, areLate ? LATE_TURN_NANOS : INTERRUPTED_TURN_NANOS)) {
                return false;
            }
            now = System.nanoTime();
            long took = Math.min(now - start, INTERRUPTED_TURN_NANOS);
            owedNanos = Math.max(owedNanos, areLate ? took : took / INTERRUPTED_PER_READY);
        }
        owedUntil = now + owedNanos;
        for (Task task = takeReady(); task != null; task = isRoundOver(now) ? null : takeReady()) {
            task.leader = carrier;
            if (!run(carrier, task, now)) {
                return false;
            }
            now = account(carrier.sinceNanos());
            if (isGlanceDue(now)) {
                isGlanceAsked = false;
                glance.run();
                now = System.nanoTime();
            }
        }
        return true;
    }

    private boolean isRoundOver(long now) {
        return now - owedUntil >= 0 && isBatchOver(now);
    }

    /** Runs one job, and then each that it can take over. */
    private final class JobRunner implements Runnable {
        final Task task;
        private BooleanSupplier body;

        JobRunner(Ready.Job first) {
            body = first.body();
            task = new Task(Scheduler.this, this, first.gate());
        }

        @Override
        public void run() {
            boolean goesOn = true;
            while (goesOn) {
                goesOn = body.getAsBoolean() && takeOver();
            }
        }

        /** Does what the leader would do next, if that is to start a job. */
        private boolean takeOver() {
            Carrier leader = task.leader;
            if (leader == null
                    || task.hurriedStretches > 0
                    || !(ready.peek() instanceof Ready.Job job)
                    || !urgent.isEmpty()) {
                return false;
            }
            long now = account(leader.sinceNanos());
            if (!leader.beginAgain(now)
                    || isRoundOver(now)
                    || isGlanceDue(now)
                    || pool.isStopped()
                    || needsReadyHelpers(pool.helpers() + 1)
                    || !ready.remove(job)) {
                return false;
            }
            stretches++;
            body = job.body();
            task.gate = job.gate();
            if (!job.gate().adopt(task.thread)) {
                return false;
            }
            if (!job.gate().tryMount()) {
                Thread.yield();
            }
            return true;
        }
    }

    /** A job gets its thread now. */
    private @Nullable Task pollReady() {
        for (Ready next = ready.poll(); next != null; next = ready.poll()) {
            if (next instanceof Task waiting) {
                if (waiting.claim()) {
                    return waiting;
                }
                continue;
            }
            Task task = new JobRunner((Ready.Job) next).task;
            if (task.gate.adopt(task.thread)) {
                task.startInHand();
                return task;
            }
        }
        return null;
    }

    private static @Nullable Task claimFirst(Queue<Task> queue) {
        Task task = queue.poll();
        while (task != null && !task.claim()) {
            task = queue.poll();
        }
        return task;
    }

    /** False if the carrier lost its role meanwhile. */
    private boolean runInterrupted(Carrier carrier, long start, long turnNanos) {
        for (long now = start; now - start < turnNanos && !interrupted.isEmpty() && pool.hasRoom(); ) {
            long began = now;
            if (!run(carrier, interrupted.take(), began)) {
                return false;
            }
            now = System.nanoTime();
            interrupted.ran(now - began);
        }
        return true;
    }

    /**
     * Returns how long the ready threads may then run, whatever is due. Cold or short of cores, the loop's turn takes up
     * the whole batch. One thread a turn would then be served, and the turns would stay dear for lack of anything to merge.
     */
    private long runTurn() {
        loopGoesFirst = false;
        if (!hasReady()) {
            loopTurn.run(); // it may sleep
            return 0;
        }
        long start = System.nanoTime();
        loopTurn.run();
        long took = System.nanoTime() - start;
        if (loopGoesFirst) {
            return Math.min(took / TURN_PER_READY, AMPLE_OWED_NANOS);
        }
        return took < SLOW_TURN_NANOS
                ? 0
                : Math.min(OWED_PER_TURN * took, Math.clamp(took, AMPLE_OWED_NANOS, MOST_OWED_NANOS));
    }

    private void help(Carrier carrier) {
        Task first = rescued.poll();
        if (first != null && !run(carrier, first, System.nanoTime())) {
            return;
        }
        while (!pool.isStopped() && (!preempted.isEmpty() || needsReadyHelpers(pool.helpers()))) {
            Task task = claimFirst(preempted);
            if (task != null && !run(carrier, task, System.nanoTime())) {
                return;
            }
            task = needsReadyHelpers(pool.helpers()) ? pollReady() : null;
            if (task != null) {
                long start = System.nanoTime();
                if (!run(carrier, task, start)) {
                    return;
                }
                account(start);
            }
        }
    }

    private @Nullable Task takeReady() {
        if (!pool.hasRoom() || pool.isStopped()) {
            return null;
        }
        Task task = urgentInARow < MOST_URGENT_IN_A_ROW || ready.isEmpty() ? claimFirst(urgent) : null;
        urgentInARow = task == null ? 0 : urgentInARow + 1;
        if (task == null) {
            task = pollReady();
        }
        // Threads that arrive one by one are slow only because the caches are cold, as a helper's would be.
        if (!backlog.isDrained() && needsReadyHelpers(pool.helpers() + 1)) {
            pool.recruitHelper();
        }
        stretches += task == null ? 0 : 1;
        return task;
    }

    /** Runs one stretch. False if the carrier lost its role meanwhile. */
    private boolean run(Carrier carrier, Task task, long now) {
        if (task.gate.isRunBy(task.thread) && !task.gate.tryMount()) {
            task.leader = null;
            refused.add(task);
            wakeLoop.run();
            return true;
        }
        int hurried = task.hurriedStretches;
        if (hurried > 0) {
            task.hurriedStretches = hurried - 1;
        }
        carrier.task = task;
        carrier.begin(now);
        watchdog.noteWork();
        int usedSlices = task.usedSlices;
        task.usedSlices = 0; // another carrier may have the task as soon as it has parked
        boolean again = task.run();
        long flags = carrier.end();
        if (again && task.expectedSlices > 0) {
            task.usedSlices = task.expectedSlices;
            preempt(carrier, task);
        } else if (again && flags != 0 && !task.hasComputed) {
            task.wasPreempted = true;
            task.usedSlices = Math.min(usedSlices + 1, SLICES_OF_COMPUTING);
            preempt(carrier, task);
        } else if (again) {
            submit(task);
        }
        carrier.task = null;
        return (flags & Carrier.STUCK) == 0;
    }

    private void preempt(Carrier carrier, Task task) {
        boolean othersWait = !preempted.isEmpty() || !computing.isEmpty();
        // A single pre-emption may only mean that the carrier lost its core for a while.
        if (othersWait && carrier.role == Carrier.Role.LEADER) {
            watchdog.alert();
        }
        boolean computes = task.usedSlices == SLICES_OF_COMPUTING && !task.gate.isUrgent();
        boolean servesItself = carrier.role == (computes ? Carrier.Role.COMPUTER : Carrier.Role.HELPER);
        if (enqueue(task, computes ? computing : preempted) && !(servesItself && (carrier.isLow || !othersWait))) {
            recruit(carrier);
        }
    }

    private long account(long start) {
        long now = System.nanoTime();
        meanStretchNanos += (Math.min(now - start, LONGEST_COUNTED_NANOS) - meanStretchNanos) / STRETCHES_IN_MEAN;
        return now;
    }

    private boolean needsReadyHelpers(int count) {
        return meanStretchNanos > COMPUTE_BOUND_NANOS && pool.cores > 1 && count <= readyHelpers && !ready.isEmpty();
    }

    private void readmitRefused() {
        for (Task task = refused.poll(); task != null; task = refused.poll()) {
            enqueue(task, ready);
        }
    }
}
