package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job gets its thread when its turn comes, and shares it with later ones only if it says so. */
@Timeout(60)
class JobsTest {
    private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
    private final CarrierLoop loop = CarrierLoop.start(bug::complete);

    private static final class Job implements Loop.Gate {
        final CompletableFuture<Thread> ranOn = new CompletableFuture<>();
        private final BooleanSupplier work;
        volatile boolean isWanted = true;
        volatile boolean wasBracketedWhenDone;
        private volatile @Nullable Thread thread;
        private volatile boolean mounted;

        Job(BooleanSupplier work) {
            this.work = work;
        }

        boolean run() {
            boolean isOwn =
                    mounted && isRunBy(Thread.currentThread()) && VirtualThreads.gateOf(Thread.currentThread()) == this;
            boolean isAsNew = work.getAsBoolean();
            thread = null;
            if (isOwn) {
                ranOn.complete(Thread.currentThread());
            } else {
                ranOn.completeExceptionally(new AssertionError("the thread was not this job's"));
            }
            return isAsNew;
        }

        @Override
        public boolean adopt(Thread runner) {
            thread = isWanted ? runner : null;
            return isWanted;
        }

        @Override
        public boolean isRunBy(Thread runner) {
            return runner.equals(thread);
        }

        @Override
        public boolean tryMount() {
            mounted = true;
            return true;
        }

        @Override
        public void unmounted() {
            mounted = false;
            wasBracketedWhenDone = thread == null;
        }
    }

    @AfterEach
    void close() {
        loop.close();
        assertThat(bug).isNotDone();
    }

    private List<Thread> run(List<Job> jobs) {
        try (var _ = loop.lock()) {
            jobs.forEach(job -> loop.submit(job::run, job));
        }
        return jobs.stream()
                .filter(job -> job.isWanted)
                .map(job -> job.ranOn.join())
                .toList();
    }

    private static List<Job> many(BooleanSupplier work) {
        return Stream.generate(() -> new Job(work)).limit(2_000).toList();
    }

    @Test
    void jobsShareAThreadThatEachLeavesAsGoodAsNew() {
        List<Job> jobs = many(() -> true);

        assertThat(run(jobs).stream().distinct().count()).isLessThan(jobs.size());
        assertThat(jobs).noneMatch(job -> job.wasBracketedWhenDone);
    }

    @Test
    void noOtherThreadIsUsedAgain() {
        assertThat(run(many(() -> false))).doesNotHaveDuplicates();
    }

    @Test
    void aJobThatIsNoLongerWantedDoesNotRun() {
        List<Job> jobs = many(() -> true);
        for (int i = 0; i < jobs.size(); i += 3) {
            jobs.get(i).isWanted = false;
        }
        run(jobs);

        assertThat(jobs).allMatch(job -> job.isWanted == job.ranOn.isDone());
    }

    @Test
    void aJobThatParksOrSpinsHoldsNoLaterOneUp() {
        CompletableFuture<Boolean> opened = new CompletableFuture<>();
        AtomicBoolean spins = new AtomicBoolean(true);
        List<Job> jobs = new ArrayList<>(List.of(new Job(() -> true), new Job(opened::join), new Job(() -> true)));
        jobs.add(new Job(() -> {
            while (spins.get()) {
                Thread.onSpinWait();
            }
            return true;
        }));
        jobs.add(new Job(() -> spins.getAndSet(false) && opened.complete(true)));

        assertThat(run(jobs)).hasSameSizeAs(jobs);
    }
}
