package dev.weft.backup;

import dev.weft.config.PrivateFiles;
import dev.weft.model.Ref;
import dev.weft.model.SavedState;
import dev.weft.thread.resident.StoredKeys;
import dev.weft.timers.WakeUpKey;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Objects' names and plain states, and timers' {@linkplain WakeUpKey wake-ups} in the same form, with nothing about shards or nodes. Numbers are big-endian.
 *
 * <pre>
 * file   = "WEFTBACK" version:4 epoch:8 term:4 object* 0:4 checksum:4     the CRC-32C of all before it
 * object = length:4 ref length:4 state
 * </pre>
 */
public final class BackupFile implements AutoCloseable {
    /** Earlier versions have the same grammar. Each has states of value formats up to its own number, of which 4 is 3 with patches. */
    private static final int VERSION = 4;

    private static final byte[] MAGIC = "WEFTBACK".getBytes(StandardCharsets.US_ASCII);
    private static final int BUFFER_BYTES = 1 << 20;

    /** Stays open, so that what is read is the file that was checked. */
    private final FileChannel channel;

    private long fingerprint;

    private BackupFile(FileChannel channel) {
        this.channel = channel;
    }

    /**
     * Writes what the source passes on, and returns how many objects that was. The file appears whole or not at all,
     * replaces none, and only its owner may read it.
     */
    public static long write(Path file, Age age, Consumer<Consumer<SavedState>> source) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(folder, ".weft-backup-", ".part");
        draft.toFile().deleteOnExit();
        try (OutputStream to = Files.newOutputStream(draft)) {
            long objects = write(to, age, source);
            PrivateFiles.publishNew(draft, file);
            return objects;
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static long write(OutputStream to, Age age, Consumer<Consumer<SavedState>> source) throws IOException {
        CRC32C checksum = new CRC32C();
        DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(to, checksum), BUFFER_BYTES));
        out.write(MAGIC);
        out.writeInt(VERSION);
        out.writeLong(age.epoch());
        out.writeInt(age.term());
        long[] objects = {0};
        source.accept(object -> {
            writeBytes(out, object.ref().bytes());
            writeBytes(out, object.state());
            objects[0] += StoredKeys.isObject(object.ref()) ? 1 : 0;
        });
        out.writeInt(0);
        out.flush();
        out.writeInt((int) checksum.getValue());
        out.flush();
        return objects[0];
    }

    private static void writeBytes(DataOutputStream out, byte[] bytes) {
        try {
            out.writeInt(bytes.length);
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Checks the whole file. One that is not an intact backup is an IllegalArgumentException, fit to print. */
    public static BackupFile open(Path file) throws IOException {
        BackupFile backup = new BackupFile(FileChannel.open(file));
        try {
            backup.check(file);
            return backup;
        } catch (IOException | RuntimeException e) {
            backup.close();
            throw e;
        }
    }

    private void check(Path file) throws IOException {
        CRC32C checksum = new CRC32C();
        DataInputStream in = new DataInputStream(new CheckedInputStream(from(0), checksum));
        if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
            throw new IllegalArgumentException(file + " is not a Weft backup; give a file that `weft backup` wrote");
        }
        long body = channel.size() - MAGIC.length - 2 * Integer.BYTES;
        if (body >= Integer.BYTES) {
            int version = in.readInt();
            if (version < 1 || version > VERSION) {
                throw new IllegalArgumentException(file + " has backup format " + version
                        + ", and this Weft reads up to " + VERSION + "; use the Weft that wrote it, or a later one");
            }
            in.skipNBytes(body);
            long sum = checksum.getValue();
            if ((int) sum == in.readInt()) {
                fingerprint = body << Integer.SIZE | sum;
                return;
            }
        }
        throw new IllegalArgumentException(file + " is cut short or damaged; copy it again, or use another backup");
    }

    /** Its length and its checksum, which tell it from another backup. */
    public long fingerprint() {
        return fingerprint;
    }

    public Age age() throws IOException {
        return readAge(afterVersion());
    }

    private static Age readAge(DataInputStream in) throws IOException {
        return new Age(in.readLong(), in.readInt());
    }

    private DataInputStream afterVersion() throws IOException {
        return new DataInputStream(from(MAGIC.length + Integer.BYTES));
    }

    public void forEach(Consumer<SavedState> action) throws IOException {
        DataInputStream in = afterVersion();
        readAge(in);
        for (int length; (length = in.readInt()) != 0; ) {
            action.accept(new SavedState(new Ref(in.readNBytes(length)), in.readNBytes(in.readInt())));
        }
    }

    private InputStream from(long position) throws IOException {
        return new BufferedInputStream(Channels.newInputStream(channel.position(position)), BUFFER_BYTES);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
