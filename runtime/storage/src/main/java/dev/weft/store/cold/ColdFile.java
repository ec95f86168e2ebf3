package dev.weft.store.cold;

import dev.weft.store.delta.Slice;
import dev.weft.store.disk.Disk;
import dev.weft.store.table.ColdEntry;
import dev.weft.wire.Out;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The names and the layout of the files of cold values. Only the log says which of a file's entries count.
 *
 * <pre>
 * entry = checksum:i32 version:i64 keyLength:i32 valueLength:i32 key value     the checksum is the CRC-32C of all after it
 * </pre>
 *
 * A reader knows all but the value and the checksum, and compares them. So no wrong, old or foreign file can give it another value.
 */
public final class ColdFile {
    private static final String PREFIX = "cold-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[01][0-9]{9}");

    private ColdFile() {}

    public static String name(int number) {
        String digits = Integer.toString(number);
        return PREFIX + "0".repeat(10 - digits.length()) + digits;
    }

    /** The sizes of the folder's files, by their numbers. */
    public static SortedMap<Integer, Long> list(Disk disk) throws IOException {
        SortedMap<Integer, Long> sizes = new TreeMap<>();
        for (String name : disk.list()) {
            if (NAME.matcher(name).matches()) {
                sizes.put(Integer.parseInt(name.substring(PREFIX.length())), disk.size(name));
            }
        }
        return sizes;
    }

    /** All that comes before the value. */
    static byte[] head(ColdEntry entry, List<Slice> value) {
        byte[] key = entry.key().bytes();
        Out head = new Out(ColdEntry.HEADER_BYTES + key.length)
                .i32(0)
                .i64(entry.version())
                .i32(key.length)
                .i32(entry.length())
                .raw(key, 0, key.length);
        CRC32C checksum = new CRC32C();
        checksum.update(head.array(), Integer.BYTES, head.size() - Integer.BYTES);
        for (Slice piece : value) {
            checksum.update(piece.array(), piece.offset(), piece.length());
        }
        head.setI32(0, (int) checksum.getValue());
        return head.finish();
    }

    /** The value, as a range of a new array. This blocks. */
    static Slice read(Disk.Reader file, ColdEntry entry) throws IOException {
        byte[] whole = new byte[entry.fileBytes()];
        file.read(entry.offset(), whole);
        Slice value = new Slice(whole, whole.length - entry.length(), entry.length());
        byte[] head = head(entry, List.of(value));
        if (!Arrays.equals(whole, 0, head.length, head, 0, head.length)) {
            throw new IOException("the entry at byte " + entry.offset() + " is damaged");
        }
        return value;
    }
}
