package dev.weft.store.cold;

import dev.weft.loop.Loop;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.store.table.ColdEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads cold values into the {@link ReadCache}, off the loop. A read for a call is <em>urgent</em>. The others get only half of the workers
 * and of the memory, so no scan or repair keeps a call waiting.
 */
final class Reads {
    /** Whoever waits for a read that has failed tries again, and so must not hear of it at once. */
    private static final long FAILED_NANOS = 20_000_000;

    /** A disk serves many reads at once, so more are shared among the workers. */
    private static final int MOST_IN_A_JOB = 32;

    final ReadCache cache;

    private final Loop loop;
    private final Disk disk;
    private final int workerCount;
    private final long mostBytes;
    private final ArrayDeque<Background> idle;
    private final ArrayDeque<Job> urgent = new ArrayDeque<>();
    private final ArrayDeque<Job> others = new ArrayDeque<>();

    /** By location, from when they are asked for until their waiters are told. */
    private final Long2ObjectOpenHashMap<Job> jobs = new Long2ObjectOpenHashMap<>();

    private long bytesUnderWay;
    private long count;

    Reads(Loop loop, Disk disk, List<Background> workers, int cacheBytes) {
        this.loop = loop;
        this.disk = disk;
        this.workerCount = workers.size();
        this.mostBytes = cacheBytes / 2;
        this.idle = new ArrayDeque<>(workers);
        this.cache = new ReadCache(loop, cacheBytes / 2, this::startSome);
    }

    /** How many values it has read. */
    long count() {
        return count;
    }

    long heapBytes() {
        return bytesUnderWay + cache.bytes();
    }

    boolean isUnderWay(ColdEntry entry) {
        return jobs.containsKey(entry.location());
    }

    /**
     * Reads those of the entries that nobody else is reading. The action runs once, after the reads of all, whether or not they have worked.
     *
     * @param failures hears of each read that does not
     */
    void fetch(List<ColdEntry> entries, boolean isUrgent, BiConsumer<ColdEntry, IOException> failures, Runnable then) {
        Set<Job> awaited = new LinkedHashSet<>();
        Job job = new Job(failures, false);
        for (ColdEntry entry : entries) {
            job = job.entries.size() < MOST_IN_A_JOB ? job : new Job(failures, true);
            if (jobs.putIfAbsent(entry.location(), job) == null) {
                job.add(entry, isUrgent ? urgent : others);
            }
            awaited.add(jobs.get(entry.location()));
        }
        for (Job each : awaited) {
            each.waiters.add(() -> {
                awaited.remove(each);
                if (awaited.isEmpty()) {
                    then.run();
                }
            });
        }
        startSome();
    }

    /** This blocks. */
    Slice readNow(ColdEntry entry) throws IOException {
        try (Disk.Reader file = disk.reader(ColdFile.name(ColdEntry.file(entry.location())))) {
            return ColdFile.read(file, entry);
        }
    }

    private void startSome() {
        while (!urgent.isEmpty() && !idle.isEmpty() && bytesUnderWay + cache.unseenBytes() < mostBytes) {
            start(urgent.remove());
        }
        while (!others.isEmpty()
                && idle.size() > workerCount / 2
                && (others.element().followsAnother || bytesUnderWay + cache.unseenBytes() < mostBytes / 2)) {
            start(others.remove());
        }
    }

    private void start(Job job) {
        Background worker = idle.pop();
        bytesUnderWay += job.bytes;
        worker.start(job::read, thrown -> {
            idle.push(worker);
            bytesUnderWay -= job.bytes;
            ended(job, thrown == null);
            startSome();
        });
        worker.await();
    }

    private void ended(Job job, boolean hasReadAll) {
        for (Outcome outcome : job.outcomes) {
            if (outcome.value != null) {
                count++;
                cache.add(outcome.entry.location(), outcome.value);
            } else if (outcome.failure != null) {
                job.failures.accept(outcome.entry, outcome.failure);
            }
        }
        if (hasReadAll && job.outcomes.stream().allMatch(outcome -> outcome.value != null)) {
            tell(job);
        } else {
            loop.schedule(FAILED_NANOS, () -> tell(job));
        }
    }

    private void tell(Job job) {
        job.entries.forEach(entry -> jobs.remove(entry.location()));
        job.waiters.forEach(Runnable::run);
    }

    private record Outcome(
            ColdEntry entry,
            @Nullable Slice value,
            @Nullable IOException failure) {}

    private final class Job {
        final List<ColdEntry> entries = new ArrayList<>();
        final List<Outcome> outcomes = new ArrayList<>();
        final List<Runnable> waiters = new ArrayList<>();
        final BiConsumer<ColdEntry, IOException> failures;
        long bytes;

        /** Its fetch has begun, and takes nothing from the cache until this has ended too. So it must not wait for room there. */
        final boolean followsAnother;

        Job(BiConsumer<ColdEntry, IOException> failures, boolean followsAnother) {
            this.followsAnother = followsAnother;
            this.failures = failures;
        }

        /** It joins the queue with its first entry. */
        void add(ColdEntry entry, ArrayDeque<Job> queue) {
            if (entries.isEmpty()) {
                queue.add(this);
            }
            entries.add(entry);
            bytes += entry.fileBytes();
        }

        /** Runs off the loop. */
        void read() {
            entries.sort(Comparator.comparingLong(ColdEntry::location));
            while (outcomes.size() < entries.size()) {
                int number = nextFile();
                try (Disk.Reader file = disk.reader(ColdFile.name(number))) {
                    while (outcomes.size() < entries.size() && nextFile() == number) {
                        ColdEntry entry = entries.get(outcomes.size());
                        outcomes.add(new Outcome(entry, ColdFile.read(file, entry), null));
                    }
                } catch (IOException e) {
                    if (outcomes.size() < entries.size() && nextFile() == number) {
                        outcomes.add(new Outcome(entries.get(outcomes.size()), null, e));
                    }
                }
            }
        }

        private int nextFile() {
            return ColdEntry.file(entries.get(outcomes.size()).location());
        }
    }
}
