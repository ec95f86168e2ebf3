package dev.weft.store.log;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.placement.Trips;
import dev.weft.store.Store;
import dev.weft.store.cold.ColdSizes;
import dev.weft.store.cold.ColdValues;
import dev.weft.store.cold.Shelf;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.store.disk.FolderDisk;
import dev.weft.store.disk.Spool;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.memory.MemoryBudget.Amount;
import dev.weft.store.table.KnownEntries;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.wire.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The {@link Store}: each change is made to the {@link Contents} and appended to the {@link Log}. */
public final class LogStore implements Store, Closeable {
    private static final Slice EMPTY = Slice.of(Bytes.NONE);
    private static final int CLOSE_WAIT_SECONDS = 2;

    /** Outside the heap, the network and the files need buffers, and pages are taken a block at a time. */
    private static final int OFF_HEAP_RESERVE = 6 << 20;

    /** A system property, for a disk that the node shares with others. */
    private static final String COLD_LIMIT = "weft.coldMegabytes";

    /** A system property, by which {@code weft check} has nearly every call meet a cold value. */
    private static final String WARM_LIMIT = "weft.warmKilobytes";

    /** In bytes. Tests use small ones, so that a few records fill files and set off compaction. */
    public record Sizes(int minSegment, int maxSegment, int chunk, int congested) {
        public static final Sizes DEFAULT = new Sizes(256 << 10, 16 << 20, 128 << 10, 8 << 20);
        public static final Sizes SMALL = new Sizes(1 << 10, 4 << 10, 256, 16 << 10);

        ColdSizes cold() {
            return new ColdSizes(4 * maxSegment, maxSegment / 4, 2 * chunk, congested);
        }
    }

    private final Loop loop;
    private final Background writer;
    private final Background janitor;
    private final Contents contents;
    private final MemoryBudget budget;
    private Amount knownToFit = Amount.NONE;
    private final Log log;
    private final Compactor compactor;
    private final @Nullable Damage damage;
    private final Copies copies;
    private final StoreShelves shelves;
    private final ColdValues cold;
    private final Background spooler;
    private final Spool spool;
    private final List<Listener> listeners = new ArrayList<>();

    private Closeable resources = () -> {};

    private LogStore(Loop loop, Disk disk, Recovery recovered, Workers workers, Sizes sizes) {
        this.loop = loop;
        this.writer = new Background(loop, workers.writer);
        this.janitor = new Background(loop, workers.janitor);
        this.contents = recovered.contents;
        // A staged copy either replaces another or gives way, so it is no reason to refuse a write.
        this.budget = new MemoryBudget(() -> contents.memory().minus(contents.stagedMemory()));
        this.damage = recovered.damage;
        this.log = new Log(loop, disk, this.writer, this.janitor, sizes, recovered, this::committed);
        this.copies = new Copies(loop, log);
        this.compactor = new Compactor(loop, copies, contents, sizes.chunk());
        this.shelves = new StoreShelves(loop, copies, contents, sizes);
        this.cold = new ColdValues(
                loop, disk, workers.cold, shelves, budget, sizes.cold(), recovered.coldFiles, contents.coldFiles());
        this.spooler = new Background(loop, workers.cold);
        this.spool = new Spool(disk, spooler, shelves::logReserve);
        contents.copies().forEach((shard, state) -> copies.add(shard, state, cold));
    }

    private record Workers(Executor writer, Executor janitor, Executor cold) {}

    /** Locks the folder, making it if need be, and reads it. That blocks, so the caller must not hold the loop lock. */
    public static LogStore open(Loop loop, Path folder, String cluster, String node) throws IOException {
        FolderDisk disk = new FolderDisk(folder);
        ExecutorService writer = thread("weft-log");
        ExecutorService janitor = thread("weft-log-files");
        ExecutorService cold = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("weft-cold").daemon().factory());
        try {
            long offHeapBytes = offHeapLimit() - OFF_HEAP_RESERVE;
            Recovery recovered = Recovery.run(disk, new FolderOwner(cluster, node), Sizes.DEFAULT, offHeapBytes);
            disk.delete(Spool.FILE);
            LogStore store = start(loop, disk, recovered, new Workers(writer, janitor, cold), Sizes.DEFAULT);
            // The collector needs a quarter of the heap to work in.
            store.limitMemory(offHeapBytes, Runtime.getRuntime().maxMemory() / 4 * 3);
            store.limitColdFiles(Long.getLong(COLD_LIMIT, Long.MAX_VALUE >> 20) << 20);
            Long warmKilobytes = Long.getLong(WARM_LIMIT);
            if (warmKilobytes != null) {
                store.keepWarmAtMost(warmKilobytes << 10);
            }
            store.resources = () -> {
                // A thread that is stuck in the disk may yet write, so then the folder stays locked.
                if (end(writer) && end(janitor) && end(cold)) {
                    store.log.closeFile();
                    disk.close();
                }
            };
            return store;
        } catch (IOException | RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    /** The JVM's option is 0 unless it is given, and the limit is then the heap's. */
    private static long offHeapLimit() {
        long given = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        return given > 0 ? given : Runtime.getRuntime().maxMemory();
    }

    /** A store on any disk. Each executor runs its tasks in order, and never inside the call that hands one over. The janitor also serves the cold values. */
    public static LogStore open(
            Loop loop, Disk disk, String cluster, String node, Executor writer, Executor janitor, Sizes sizes)
            throws IOException {
        Recovery recovered = Recovery.run(disk, new FolderOwner(cluster, node), sizes, Long.MAX_VALUE);
        return start(loop, disk, recovered, new Workers(writer, janitor, janitor), sizes);
    }

    private static LogStore start(Loop loop, Disk disk, Recovery recovered, Workers workers, Sizes sizes) {
        try (var _ = loop.lock()) {
            LogStore store = new LogStore(loop, disk, recovered, workers, sizes);
            store.log.segments.release(recovered.floor);
            return store;
        }
    }

    /** Changes that are not durable yet may be lost, as in a crash. The caller must not hold the loop lock. */
    @Override
    public void close() throws IOException {
        try (var _ = loop.lock()) {
            writer.stop();
            janitor.stop();
            cold.stop();
            spooler.stop();
        }
        resources.close();
    }

    @Override
    public int[] shards() {
        return contents.copies().keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public @Nullable Copy copy(int shard) {
        return copies.of(shard);
    }

    @Override
    public Copy create(int shard) {
        CopyState state = new CopyState(contents.pages, copies.append(RecordType.CREATE, shard, EMPTY));
        contents.setCopy(shard, state);
        return copies.add(shard, state, cold);
    }

    @Override
    public void drop(int shard) {
        if (copies.of(shard) != null) {
            copies.append(RecordType.DROP, shard, EMPTY);
            contents.setCopy(shard, null);
            copies.remove(shard);
        }
    }

    @Override
    public Staged stage(int shard) {
        TableBuilder image = new TableBuilder(contents.pages, copies.append(RecordType.STAGE, shard, EMPTY));
        contents.setStaged(shard, image);
        LoggedStage stage = new LoggedStage(shard, image);
        shelves.addStaged(stage);
        cold.keep(stage);
        return stage;
    }

    @Override
    public byte[] meta() {
        return contents.meta();
    }

    @Override
    public void setMeta(byte[] meta) {
        contents.setMeta(meta.clone(), copies.append(RecordType.NODE_META, 0, Slice.of(meta)));
    }

    @Override
    public void commit() {
        log.commit(copies.hasFreshRecords());
    }

    @Override
    public void passOn() {
        copies.passOn();
    }

    @Override
    public void awaitCommits() {
        log.awaitCommits();
    }

    @Override
    public boolean isBusy() {
        return log.isBusy();
    }

    @Override
    public long appended() {
        copies.passOn();
        return log.appended();
    }

    @Override
    public long durable() {
        return log.durable();
    }

    @Override
    public boolean awaitsDisk() {
        return log.durable() < log.appended() || copies.hasFreshRecords();
    }

    @Override
    public Trips smallCommits() {
        return log.smallCommits();
    }

    @Override
    public boolean congested() {
        return log.congested();
    }

    @Override
    public boolean full() {
        return log.full();
    }

    @Override
    public @Nullable String failure() {
        return log.failure();
    }

    @Override
    public @Nullable Damage damage() {
        return damage;
    }

    /** Limits its budget. What its values take now is known to fit, and a node that has restarted must be able to take that much back. */
    public void limitMemory(long offHeapBytes, long heapBytes) {
        budget.limit(new Amount(heapBytes, offHeapBytes));
        contents.pages.limit(offHeapBytes);
        Amount now = contents.memory();
        knownToFit = now.plus(new Amount(now.heap() / 64, now.offHeap() / 64));
    }

    @Override
    public MemoryBudget budget() {
        return budget;
    }

    /** No more values go cold once their files take this much. */
    public void limitColdFiles(long bytes) {
        cold.limitFiles(bytes);
    }

    /** For tests: values go cold once the warm ones take more than this, however small they are and whatever the budget. */
    public void keepWarmAtMost(long bytes) {
        cold.keepWarmAtMost(bytes);
    }

    @Override
    public void makeRoom() {
        cold.makeRoom();
    }

    @Override
    public boolean isMakingRoom() {
        return cold.isBehind();
    }

    @Override
    public void onRoom(Runnable action) {
        cold.onRoom(action);
    }

    @Override
    public Spool spool() {
        return spool;
    }

    @Override
    public ColdUse coldUse() {
        long values = contents.copies().values().stream()
                .mapToLong(CopyState::coldCount)
                .sum();
        return new ColdUse(values, cold.fileBytes(), cold.reads(), cold.blockingReads(), cold.damagedFiles());
    }

    /** Whether it has room for more copies. */
    public boolean hasMemoryToSpare() {
        return isBelow(MemoryBudget.COPIES_PERCENT);
    }

    private boolean isBelow(int percent) {
        Amount room = budget.roomBelow(percent).minus(contents.stagedMemory());
        Amount known = knownToFit.minus(contents.memory());
        return Math.max(room.heap(), known.heap()) >= 0 && Math.max(room.offHeap(), known.offHeap()) >= 0;
    }

    @Override
    public long offHeapBytes() {
        return contents.pages.bytes();
    }

    @Override
    public long guestBytes() {
        return contents.pages.guestBytes();
    }

    @Override
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    private void committed(long position) {
        for (Listener listener : listeners) {
            listener.durable(position);
        }
        compactor.committed();
        shelves.committed(position);
        cold.makeRoom();
    }

    private static ExecutorService thread(String name) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    private static boolean end(ExecutorService executor) {
        executor.shutdown();
        try {
            return executor.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private final class LoggedStage implements Staged, Shelf {
        private final int shard;
        private final TableBuilder image;

        LoggedStage(int shard, TableBuilder image) {
            this.shard = shard;
            this.image = image;
        }

        @Override
        public boolean install(byte[] chunk, int offset, int length) {
            checkPresent();
            Slice body = new Slice(chunk, offset, length);
            LoggedCopy old = copies.of(shard);
            body = old == null || old.stamp() == 0 ? body : KnownEntries.complete(body, old.table());
            if (body != null) {
                image.install(body);
                copies.append(RecordType.STAGED_CHUNK, shard, body);
            }
            return body != null;
        }

        @Override
        public int shard() {
            return shard;
        }

        @Override
        public Table table() {
            return image.table;
        }

        @Override
        public boolean isGone() {
            return contents.staged(shard) != image;
        }

        @Override
        public void logLocally(byte[] record, byte[] rest) {
            copies.append(RecordType.STAGED_LOCAL, shard, record, rest);
        }

        /** It is asked for once this is the shard's copy. */
        @Override
        public void lacks(Ref key) {}

        @Override
        public void apply(byte[] run, int offset, int length) {
            checkPresent();
            Slice body = new Slice(run, offset, length);
            image.apply(body, length > Bytes.HUGE);
            copies.append(RecordType.STAGED_CHANGE, shard, body);
        }

        @Override
        public long stamp() {
            return image.stamp();
        }

        /** Copies that are staged together could stop each other for ever, so the first has more room while it only replaces one. */
        @Override
        public boolean mayGrow() {
            Copy old = copy(shard);
            boolean replaces = old != null && image.table.bytes() < old.bytes() + old.bytes() / 4;
            return (replaces && contents.isFirstStaged(shard)) ? isBelow(100) : hasMemoryToSpare();
        }

        @Override
        public boolean complete() {
            return image.complete();
        }

        @Override
        public Copy commit(byte[] meta) {
            checkPresent();
            copies.passOn();
            CopyState state = contents.commitStaged(shard, image, meta.clone());
            copies.append(RecordType.COMMIT, shard, Slice.of(meta));
            return copies.add(shard, state, cold);
        }

        @Override
        public void abort() {
            if (!isGone()) {
                contents.setStaged(shard, null);
            }
        }

        private void checkPresent() {
            if (isGone()) {
                throw new IllegalStateException("this staged copy of shard " + shard + " has ended");
            }
        }
    }
}
