package dev.weft.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.config.PrivateFiles;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;

/** A real folder, locked against other processes until it is closed. */
public final class FolderDisk implements Disk, Closeable {
    /** The JDK keeps a native buffer as large as each thread's largest read or write. */
    private static final int MAX_TRANSFER = 256 << 10;

    private final Path folder;
    private final FileChannel lock;

    public FolderDisk(Path folder) throws IOException {
        this.folder = folder;
        PrivateFiles.claimFolder(folder);
        lock = FileChannel.open(folder.resolve("lock"), Set.of(CREATE, WRITE), PrivateFiles.FILE);
        try {
            if (lock.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException e) {
            lock.close();
            throw new IOException(
                    "the data folder " + folder + " is in use by another node: stop it, or give each its own folder",
                    e);
        }
    }

    @Override
    public List<String> list() throws IOException {
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    @Override
    public long size(String name) throws IOException {
        return Files.size(folder.resolve(name));
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) throws IOException {
        try (FileChannel file = FileChannel.open(folder.resolve(name), READ)) {
            for (int done = 0; done < length; ) {
                int part = Math.min(MAX_TRANSFER, length - done);
                int read = file.read(ByteBuffer.wrap(into, offset + done, part), position + done);
                if (read < 0) {
                    throw new EOFException(name + " ends at byte " + (position + done));
                }
                done += read;
            }
        }
    }

    /** An interrupt would close a channel. */
    @Override
    public Reader reader(String name) throws IOException {
        RandomAccessFile file = new RandomAccessFile(folder.resolve(name).toFile(), "r");
        return new Reader() {
            @Override
            public void read(long position, byte[] into) throws IOException {
                file.seek(position);
                for (int left = into.length; left > 0; left -= MAX_TRANSFER) {
                    file.readFully(into, into.length - left, Math.min(MAX_TRANSFER, left));
                }
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
    }

    @Override
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public File open(String name) throws IOException {
        FileChannel file = FileChannel.open(folder.resolve(name), Set.of(CREATE, WRITE), PrivateFiles.FILE);
        return new File() {
            @Override
            public void write(long position, byte[] bytes, int offset, int length) throws IOException {
                for (int done = 0; done < length; ) {
                    int part = Math.min(MAX_TRANSFER, length - done);
                    done += file.write(ByteBuffer.wrap(bytes, offset + done, part), position + done);
                }
            }

            @Override
            public void sync() throws IOException {
                file.force(false);
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        PrivateFiles.sync(folder);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
