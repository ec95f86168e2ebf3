package dev.weft.store.log;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weft.loop.Loop;
import dev.weft.model.Ref;
import dev.weft.store.Store;
import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Background;
import dev.weft.store.disk.Disk;
import dev.weft.store.disk.FolderDisk;
import dev.weft.store.memory.MemoryBudget;
import dev.weft.store.memory.MemoryBudget.Amount;
import dev.weft.store.table.Change;
import dev.weft.store.table.Cursor;
import dev.weft.store.table.GuestBlocks;
import dev.weft.store.table.Lookahead;
import dev.weft.store.table.Table;
import dev.weft.store.table.TableBuilder;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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
    private static final int ALL_TAILS_BYTES = 8 << 20;

    /** Outside the heap, the network and the files need buffers, and pages are taken a block at a time. */
    private static final int OFF_HEAP_RESERVE = 6 << 20;

    /** In bytes. Tests use small ones, so that a few records fill files and set off compaction. */
    public record Sizes(int minSegment, int maxSegment, int chunk, int congested) {
        public static final Sizes DEFAULT = new Sizes(256 << 10, 16 << 20, 128 << 10, 8 << 20);
        public static final Sizes SMALL = new Sizes(1 << 10, 4 << 10, 256, 16 << 10);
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
    private final Int2ObjectOpenHashMap<LoggedCopy> copies = new Int2ObjectOpenHashMap<>();
    private final List<Listener> listeners = new ArrayList<>();
    private final Lookahead lookahead = new Lookahead();
    private final Cursor cursor = new Cursor();
    private int tailLimit;
    private Closeable resources = () -> {};

    private LogStore(Loop loop, Disk disk, Recovery recovered, Executor writer, Executor janitor, Sizes sizes) {
        this.loop = loop;
        this.writer = new Background(loop, writer);
        this.janitor = new Background(loop, janitor);
        this.contents = recovered.contents;
        // A staged copy either replaces another or gives way, so it is no reason to refuse a write.
        this.budget = new MemoryBudget(() -> contents.memory().minus(contents.stagedMemory()));
        this.damage = recovered.damage;
        this.log = new Log(loop, disk, this.writer, this.janitor, sizes, recovered, this::committed);
        this.compactor = new Compactor(loop, log, contents, sizes.chunk());
        contents.copies().forEach(this::adopt);
    }

    /** Locks the folder, making it if need be, and reads it. That blocks, so the caller must not hold the loop lock. */
    public static LogStore open(Loop loop, Path folder, String cluster, String node) throws IOException {
        FolderDisk disk = new FolderDisk(folder);
        ExecutorService writer = thread("weft-log");
        ExecutorService janitor = thread("weft-log-files");
        try {
            long offHeapBytes = offHeapLimit() - OFF_HEAP_RESERVE;
            Recovery recovered = Recovery.run(disk, new FolderOwner(cluster, node), Sizes.DEFAULT, offHeapBytes);
            LogStore store = start(loop, disk, recovered, writer, janitor, Sizes.DEFAULT);
            // The collector needs a quarter of the heap to work in.
            store.limitMemory(offHeapBytes, Runtime.getRuntime().maxMemory() / 4 * 3);
            store.resources = () -> {
                // A thread that is stuck in the disk may yet write, so then the folder stays locked.
                if (end(writer) && end(janitor)) {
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

    /** A store on any disk. Each executor runs its tasks in order, and never inside the call that hands one over. */
    public static LogStore open(
            Loop loop, Disk disk, String cluster, String node, Executor writer, Executor janitor, Sizes sizes)
            throws IOException {
        Recovery recovered = Recovery.run(disk, new FolderOwner(cluster, node), sizes, Long.MAX_VALUE);
        return start(loop, disk, recovered, writer, janitor, sizes);
    }

    private static LogStore start(
            Loop loop, Disk disk, Recovery recovered, Executor writer, Executor janitor, Sizes sizes) {
        try (var _ = loop.lock()) {
            LogStore store = new LogStore(loop, disk, recovered, writer, janitor, sizes);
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
        }
        resources.close();
    }

    @Override
    public int[] shards() {
        return contents.copies().keySet().stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public @Nullable Copy copy(int shard) {
        return copies.get(shard);
    }

    @Override
    public Copy create(int shard) {
        CopyState state = new CopyState(contents.pages, log.append(RecordType.CREATE, shard, 0, EMPTY));
        contents.setCopy(shard, state);
        return adopt(shard, state);
    }

    @Override
    public void drop(int shard) {
        if (copies.containsKey(shard)) {
            contents.setCopy(shard, null);
            copies.remove(shard).gone = true;
            shareTails();
            log.append(RecordType.DROP, shard, 0, EMPTY);
        }
    }

    @Override
    public Staged stage(int shard) {
        TableBuilder image = new TableBuilder(contents.pages, log.append(RecordType.STAGE, shard, 0, EMPTY));
        contents.setStaged(shard, image);
        return new LoggedStage(shard, image);
    }

    @Override
    public byte[] meta() {
        return contents.meta();
    }

    @Override
    public void setMeta(byte[] meta) {
        contents.setMeta(meta.clone(), log.append(RecordType.NODE_META, 0, 0, Slice.of(meta)));
    }

    @Override
    public void commit() {
        log.commit();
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
        return log.appended();
    }

    @Override
    public long durable() {
        return log.durable();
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
    public void listen(Listener listener) {
        listeners.add(listener);
    }

    private void committed(long position) {
        for (Listener listener : listeners) {
            listener.durable(position);
        }
        compactor.committed();
    }

    private Copy adopt(int shard, CopyState state) {
        LoggedCopy copy = new LoggedCopy(shard, state);
        LoggedCopy replaced = copies.put(shard, copy);
        if (replaced != null) {
            replaced.gone = true;
        }
        state.startTail();
        shareTails();
        return copy;
    }

    private void shareTails() {
        tailLimit = Math.clamp(ALL_TAILS_BYTES / Math.max(1, copies.size()), 4 << 10, 500 << 10);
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

    private final class LoggedCopy implements Copy {
        private final int shard;
        private final CopyState state;
        boolean gone;

        LoggedCopy(int shard, CopyState state) {
            this.shard = shard;
            this.state = state;
        }

        @Override
        public long stamp() {
            return state.stamp;
        }

        @Override
        public byte[] meta() {
            return state.meta;
        }

        @Override
        public void setMeta(byte[] meta) {
            checkPresent();
            state.meta = meta.clone();
            log.append(RecordType.META, shard, 0, Slice.of(meta));
        }

        @Override
        public byte @Nullable [] read(Ref ref) {
            lookahead.fetch();
            Cursor entry = cursor.in(state.table()).seek(ref);
            return entry.found() ? entry.copyOfValue() : null;
        }

        @Override
        public @Nullable In view(Ref ref) {
            lookahead.fetch();
            Cursor entry = cursor.in(state.table()).seek(ref);
            return entry.found() ? entry.viewOfValue() : null;
        }

        @Override
        public List<Ref> refs(byte[] prefix) {
            return state.table().refs(prefix);
        }

        @Override
        public List<Ref> refs(byte[] prefix, int part, int parts) {
            return state.table().refs(prefix, part, parts);
        }

        @Override
        public List<Ref> refsWithTrailer(int part, int parts) {
            return state.table().refsWithTrailer(part, parts);
        }

        @Override
        public long size() {
            return state.table().size();
        }

        @Override
        public long bytes() {
            return state.table().bytes();
        }

        @Override
        public void write(long stamp, Ref ref, byte @Nullable [] value, Change change) {
            checkPresent();
            lookahead.fetch();
            change.write(state.table(), ref, value);
            wrote(stamp, change);
        }

        @Override
        public void patch(long stamp, Ref ref, byte[] patch, Change change) {
            checkPresent();
            lookahead.fetch();
            change.patch(state.table(), ref, patch);
            wrote(stamp, change);
        }

        @Override
        public void put(long stamp, Ref ref, byte[] value, Change change) {
            checkPresent();
            change.put(state.table(), ref, value);
            wrote(stamp, change);
        }

        @Override
        public GuestBlocks guests() {
            return state.table().guests;
        }

        @Override
        public long guestBytes() {
            return state.guestBytes();
        }

        @Override
        public void keep(long stamp, byte[] set, int length, long highestRound, Change change) {
            checkPresent();
            change.keep(state.table(), stamp, set, length, highestRound);
            wrote(stamp, change);
        }

        @Override
        public void trim(long stamp, long last, Change change) {
            checkPresent();
            change.trim(state.table(), last);
            wrote(stamp, change);
        }

        @Override
        public void open(long stamp, Change.Replayer replayer, Change change) {
            checkPresent();
            change.open(state.table(), shard, stamp, replayer);
            wrote(stamp, change);
        }

        private void wrote(long stamp, Change change) {
            long logged = toLog(stamp);
            state.wrote(stamp, change, tailLimit);
            log.append(
                    RecordType.CHANGE,
                    shard,
                    logged,
                    change.head().array(),
                    0,
                    change.head().size(),
                    change.rest());
        }

        @Override
        public void expect(Ref ref) {
            if (state.isCaughtUp()) {
                lookahead.add(state.table(), Table.hash(ref.hash()));
            }
        }

        @Override
        public void apply(long stamp, byte[] change, int offset, int length) {
            checkPresent();
            long logged = toLog(stamp);
            state.follow(stamp, change, offset, length, tailLimit);
            log.append(RecordType.CHANGE, shard, logged, change, offset, length, Bytes.NONE);
        }

        private long toLog(long nextStamp) {
            return nextStamp == state.stamp + 1 ? RecordType.NEXT_STAMP : nextStamp;
        }

        @Override
        public boolean replay(long after, ChangeReader reader) {
            return state.replay(after, reader);
        }

        @Override
        public Scan scan() {
            return state.scan();
        }

        private void checkPresent() {
            if (gone) {
                throw new IllegalStateException("this copy of shard " + shard + " was dropped or replaced");
            }
        }
    }

    private final class LoggedStage implements Staged {
        private final int shard;
        private final TableBuilder image;

        LoggedStage(int shard, TableBuilder image) {
            this.shard = shard;
            this.image = image;
        }

        @Override
        public void install(byte[] chunk, int offset, int length) {
            checkPresent();
            Slice body = new Slice(chunk, offset, length);
            image.install(body);
            log.append(RecordType.STAGED_CHUNK, shard, 0, body);
        }

        @Override
        public void apply(long stamp, byte[] change, int offset, int length) {
            checkPresent();
            Slice body = new Slice(change, offset, length);
            image.apply(stamp, body, length > Bytes.HUGE);
            log.append(RecordType.STAGED_CHANGE, shard, stamp, body);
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
            CopyState state = contents.commitStaged(shard, image, meta.clone());
            log.append(RecordType.COMMIT, shard, 0, Slice.of(meta));
            return adopt(shard, state);
        }

        @Override
        public void abort() {
            if (contents.staged(shard) == image) {
                contents.setStaged(shard, null);
            }
        }

        private void checkPresent() {
            if (contents.staged(shard) != image) {
                throw new IllegalStateException("this staged copy of shard " + shard + " has ended");
            }
        }
    }
}
