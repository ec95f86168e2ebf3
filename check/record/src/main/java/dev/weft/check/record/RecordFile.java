package dev.weft.check.record;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * One process's events on disk: {@link #HEADER}, then blocks of a length, a checksum and events. The last block may be
 * cut short, if the process was killed.
 */
public final class RecordFile {
    public static final String SUFFIX = ".record";
    static final byte[] HEADER = "weft-check-record 3\n".getBytes(StandardCharsets.US_ASCII);

    private RecordFile() {}

    /** The record files anywhere under a folder. */
    public static List<Path> under(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    public static void read(Path file, Consumer<Event> reader) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
            byte[] header = in.readNBytes(HEADER.length);
            if (header.length > 0 && !Arrays.equals(header, HEADER)) {
                throw new IOException(file + " is not a record of this version of weft check");
            }
            while (true) {
                int length = in.readInt();
                int checksum = in.readInt();
                byte[] block = in.readNBytes(Math.max(0, length));
                if (block.length < length) {
                    return;
                }
                if (checksum != checksum(block)) {
                    throw new IOException(file + " is damaged: a block fails its checksum. Copy it again");
                }
                for (In events = new In(block); events.remaining() > 0; ) {
                    reader.accept(EventCodec.read(events));
                }
            }
        } catch (EOFException end) {
            // No further block was begun.
        }
    }

    public static void print(Path file, PrintStream out) throws IOException {
        read(file, event -> out.println(EventCodec.show(event)));
    }

    static byte[] block(List<Event> events) {
        Out out = new Out();
        events.forEach(event -> EventCodec.write(event, out));
        byte[] bytes = out.toBytes();
        return ByteBuffer.allocate(2 * Integer.BYTES + bytes.length)
                .putInt(bytes.length)
                .putInt(checksum(bytes))
                .put(bytes)
                .array();
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
