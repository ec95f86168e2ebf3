package dev.weft.store.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A disk for tests and the simulation, as unkind as a real one. A power cut keeps any of the unsynced sectors and names.
 * A failed sync leaves its sectors readable, but never writes them.
 */
public final class MemoryDisk implements Disk {
    private static final int SECTOR = 512;

    private final TreeMap<String, Content> files = new TreeMap<>();
    private final TreeMap<String, Content> syncedFiles = new TreeMap<>();
    private boolean failing;
    private boolean crashing;
    private long capacity = Long.MAX_VALUE;
    private long callsUntilFailing = -1;

    /** While set, syncs and changes of names fail. */
    public void failing(boolean failing) {
        this.failing = failing;
        this.callsUntilFailing = -1;
    }

    /** Starts failing after that many more syncs and changes of names. */
    public void failAfter(int calls) {
        callsUntilFailing = calls;
    }

    /** Runs the work as far as its first sync or change of names, as if the process died there. */
    public void crashDuring(Runnable work) {
        crashing = true;
        work.run();
        crashing = false;
    }

    /** While set, files cannot grow past what they take now in all. */
    public void full(boolean full) {
        capacity = full ? bytes() : Long.MAX_VALUE;
    }

    /** From now on, its files may take so much in all. */
    public void capacity(long bytes) {
        capacity = bytes;
    }

    @Override
    public long freeBytes() {
        return capacity == Long.MAX_VALUE ? capacity : capacity - bytes();
    }

    public long bytes() {
        return files.values().stream().mapToLong(file -> file.cached.length).sum();
    }

    public void powerCut(RandomGenerator random) {
        if (random.nextBoolean()) {
            files.clear();
            files.putAll(syncedFiles);
        }
        syncedFiles.clear();
        syncedFiles.putAll(files);
        for (Content file : files.values()) {
            int kept = random.nextInt(3);
            file.flush(() -> kept == 2 ? random.nextBoolean() : kept == 1);
            file.cached = file.stored.clone();
        }
    }

    /** From now on, every read of that byte of the file fails. */
    public void badSector(String name, long offset) throws IOException {
        existing(name).badOffset = offset;
    }

    /** A disk with what this one shows now. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, file) -> copy.put(name, file.cached));
        return copy;
    }

    /** Sets a file's bytes, durably. */
    public void put(String name, byte[] bytes) {
        Content file = new Content();
        file.cached = bytes.clone();
        file.stored = bytes.clone();
        files.put(name, file);
        syncedFiles.put(name, file);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public long size(String name) throws IOException {
        return existing(name).cached.length;
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) throws IOException {
        Content file = existing(name);
        if (file.badOffset >= position && file.badOffset < position + length) {
            throw new IOException("Input/output error");
        }
        if (position + length > file.cached.length) {
            throw new java.io.EOFException(name + " ends at byte " + file.cached.length);
        }
        System.arraycopy(file.cached, Math.toIntExact(position), into, offset, length);
    }

    @Override
    public File open(String name) {
        return files.computeIfAbsent(name, _ -> new Content());
    }

    @Override
    public void rename(String from, String to) throws IOException {
        checkWorking();
        files.put(to, existing(from));
        files.remove(from);
    }

    @Override
    public void delete(String name) throws IOException {
        checkWorking();
        files.remove(name);
    }

    @Override
    public void syncFolder() throws IOException {
        checkWorking();
        syncedFiles.clear();
        syncedFiles.putAll(files);
    }

    @Override
    public String toString() {
        return "(in memory)";
    }

    private Content existing(String name) throws IOException {
        Content file = files.get(name);
        if (file == null) {
            throw new java.nio.file.NoSuchFileException(name);
        }
        return file;
    }

    private void checkWorking() throws IOException {
        failing |= callsUntilFailing >= 0 && callsUntilFailing-- == 0;
        if (failing || crashing) {
            throw new IOException("Input/output error");
        }
    }

    private final class Content implements File {
        byte[] cached = {};
        byte[] stored = {};
        long badOffset = -1;
        private final java.util.BitSet dirty = new java.util.BitSet();

        @Override
        public void write(long position, byte[] bytes, int offset, int length) throws IOException {
            int from = Math.toIntExact(position);
            if (from + length > cached.length) {
                if (capacity != Long.MAX_VALUE && bytes() + from + length - cached.length > capacity) {
                    throw new IOException("No space left on device");
                }
                cached = Arrays.copyOf(cached, from + length);
            }
            System.arraycopy(bytes, offset, cached, from, length);
            dirty.set(from / SECTOR, Math.ceilDiv(from + length, SECTOR));
        }

        @Override
        public void sync() throws IOException {
            try {
                checkWorking();
                flush(() -> true);
            } finally {
                if (!crashing) {
                    dirty.clear();
                }
            }
        }

        void flush(BooleanSupplier reaches) {
            for (int sector = dirty.nextSetBit(0); sector >= 0; sector = dirty.nextSetBit(sector + 1)) {
                if (reaches.getAsBoolean()) {
                    if (stored.length < cached.length) {
                        stored = Arrays.copyOf(stored, cached.length);
                    }
                    int from = sector * SECTOR;
                    System.arraycopy(cached, from, stored, from, Math.min(SECTOR, cached.length - from));
                }
            }
            dirty.clear();
        }

        @Override
        public void close() {}
    }
}
