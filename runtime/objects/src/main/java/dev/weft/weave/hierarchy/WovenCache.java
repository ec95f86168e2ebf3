package dev.weft.weave.hierarchy;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what an agent has worked out from one class path, for the next JVM that starts with the same. It is one file, named for a
 * checksum of all that went into it, to which any number of JVMs append records. Trouble with the file only costs time.
 *
 * <p>A record is its length, its CRC-32, the length of its key, the key and the value.
 */
public final class WovenCache {
    private static final String SUFFIX = ".woven";
    private static final int MOST_FILES = 8;
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private final Map<String, ByteBuffer> records = new HashMap<>();

    /** A channel would close if a thread that loads a class were interrupted. */
    private final FileOutputStream out;

    private final Fingerprint fingerprint;

    /** Set once a class file has differed from the fingerprint. What this JVM works out from then on suits no other. */
    private volatile boolean isOutdated;

    private WovenCache(Path folder, Fingerprint fingerprint) throws IOException {
        this.fingerprint = fingerprint;
        Path file = folder.resolve(fingerprint.name() + SUFFIX);
        if (Files.exists(file) && !read(file)) {
            records.clear();
            Files.delete(file);
        }
        out = new FileOutputStream(file.toFile(), true);
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
    }

    /**
     * Null if the folder cannot be used. It holds code that this JVM will run, so it must be closed to other users.
     *
     * @param inputs the jars and folders of classes that the results depend on, in their order. They include the class path's
     */
    public static @Nullable WovenCache maybeOpen(Path folder, List<Path> inputs, ClassPath classPath) {
        try {
            Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            if (!isPrivate(folder)) {
                return null;
            }
            WovenCache cache = new WovenCache(folder, new Fingerprint(inputs, classPath));
            deleteOldFiles(folder);
            return cache;
        } catch (IOException | UncheckedIOException | UnsupportedOperationException _) {
            return null;
        }
    }

    /** A new file shows who this process's user is, who may have no name. */
    private static boolean isPrivate(Path folder) throws IOException {
        Path probe = Files.createFile(folder.resolve("probe-" + System.nanoTime()));
        try {
            return Files.getOwner(folder).equals(Files.getOwner(probe))
                    && Files.getPosixFilePermissions(folder).equals(OWNER_ONLY);
        } finally {
            Files.delete(probe);
        }
    }

    private static void deleteOldFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            List<Path> old = files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
                    .skip(MOST_FILES)
                    .toList();
            for (Path file : old) {
                Files.deleteIfExists(file);
            }
        }
    }

    static ByteBuffer map(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            long size = channel.size();
            if (size > Integer.MAX_VALUE) {
                throw new IOException(file + " is too large to map");
            }
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, size);
        }
    }

    public static String checksum(byte[] bytes) {
        return checksum(ByteBuffer.wrap(bytes));
    }

    /** Two CRCs with different polynomials make one of 64 bits. A cold JVM would take a second for a digest of the jars. */
    static String checksum(ByteBuffer bytes) {
        CRC32C second = new CRC32C();
        second.update(bytes.duplicate());
        return Long.toHexString((long) crc(bytes) << Integer.SIZE | second.getValue());
    }

    static int crc(ByteBuffer bytes) {
        CRC32 crc = new CRC32();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }

    /** False if the file is damaged. */
    private boolean read(Path file) throws IOException {
        ByteBuffer all = map(file);
        while (all.remaining() >= HEAD_BYTES) {
            int length = all.getInt();
            int crc = all.getInt();
            if (length < Integer.BYTES || length > all.remaining() || crc(all.slice(all.position(), length)) != crc) {
                return false;
            }
            int end = all.position() + length;
            byte[] key = new byte[all.getInt()];
            all.get(key);
            records.put(new String(key, StandardCharsets.UTF_8), all.slice(all.position(), end - all.position()));
            all.position(end);
        }
        return !all.hasRemaining();
    }

    /**
     * Returns the class file, or null for none. Each that a result depends on must pass through here, since a build may change
     * the class path while this JVM runs.
     */
    public byte @Nullable [] checked(String name, byte @Nullable [] classFile) {
        return checked(name, classFile, false);
    }

    /** The same. A nested class file is one that is known to come from somewhere inside a jar among the inputs. */
    public byte @Nullable [] checked(String name, byte @Nullable [] classFile, boolean isNested) {
        if (!isOutdated && !fingerprint.covers(name, classFile, isNested)) {
            isOutdated = true;
        }
        return classFile;
    }

    /** What an earlier JVM has put, if anything. */
    public byte @Nullable [] get(String key) {
        ByteBuffer found = records.get(key);
        if (found == null || isOutdated) {
            return null;
        }
        byte[] value = new byte[found.remaining()];
        found.get(0, value);
        return value;
    }

    public synchronized void put(String key, byte[] value) {
        if (isOutdated) {
            return;
        }
        byte[] name = key.getBytes(StandardCharsets.UTF_8);
        int length = Integer.BYTES + name.length + value.length;
        byte[] bytes = new byte[HEAD_BYTES + length];
        ByteBuffer record = ByteBuffer.wrap(bytes);
        record.putInt(length).putInt(0).putInt(name.length).put(name).put(value);
        record.putInt(Integer.BYTES, crc(record.slice(HEAD_BYTES, length)));
        try {
            out.write(bytes);
        } catch (IOException _) {
            // The next JVM works it out again.
        }
    }
}
