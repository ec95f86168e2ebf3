package dev.weft.store.log;

import dev.weft.store.disk.Disk;
import dev.weft.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Whose a data folder is. The file is lines of text: format, cluster, node and the checksum of those, then the salt of
 * the log's frames and its checksum. Each frame repeats the format, the {@link #mark} and the salt, so a folder that has
 * lost the file still opens, and is not mistaken.
 */
record FolderOwner(String cluster, String node) {
    static final int FORMAT = 4;

    private static final String FILE = "identity";
    private static final String FORMAT_LINE = "weft-store ";
    private static final String SALT_LINE = "salt ";

    int mark() {
        return Bytes.checksum(cluster + "\n" + node);
    }

    /** Refuses a folder that is someone else's or too new. Returns its salt, unless the file is old, missing or damaged. */
    OptionalLong check(Disk disk) throws IOException {
        List<String> lines = read(disk);
        if (lines.size() < 4 || !lines.get(3).equals(checksumLine(lines.subList(0, 3)))) {
            return OptionalLong.empty();
        }
        checkFormat(disk, lines.get(0).replace(FORMAT_LINE, ""));
        if (!lines.subList(1, 3).equals(lines().subList(1, 3))) {
            throw foreign(disk, lines.get(2) + " of " + lines.get(1));
        }
        return lines.size() < 6 || !lines.get(5).equals(checksumLine(lines.subList(4, 5)))
                ? OptionalLong.empty()
                : OptionalLong.of(HexFormat.fromHexDigitsToLong(lines.get(4).substring(SALT_LINE.length())));
    }

    /** Whether the file names the present format, so that an older Weft refuses the folder before it reads any of it. */
    boolean isCurrent(Disk disk) throws IOException {
        return read(disk).indexOf(FORMAT_LINE + FORMAT) == 0;
    }

    private static List<String> read(Disk disk) throws IOException {
        if (!disk.list().contains(FILE)) {
            return List.of();
        }
        FileBytes file = new FileBytes();
        file.read(disk, FILE);
        String text = new String(file.bytes.toBytes(), StandardCharsets.UTF_8).replace("\uFEFF", "");
        return text.lines().map(String::strip).toList();
    }

    /** Refuses a frame that is someone else's or too new. */
    void check(Disk disk, LogFrame frame) throws IOException {
        checkFormat(disk, Integer.toString(frame.format()));
        if (frame.owner() != mark()) {
            throw foreign(disk, "another node or cluster");
        }
    }

    void write(Disk disk, long salt) throws IOException {
        String saltLine = SALT_LINE + HexFormat.of().toHexDigits(salt);
        byte[] text = (withChecksum(lines()) + withChecksum(List.of(saltLine))).getBytes(StandardCharsets.UTF_8);
        disk.delete(FILE + ".new");
        try (Disk.File file = disk.open(FILE + ".new")) {
            file.write(0, text, 0, text.length);
            file.sync();
        }
        disk.rename(FILE + ".new", FILE);
        disk.syncFolder();
    }

    private IOException foreign(Disk disk, String owner) {
        return new IOException("the data folder " + disk + " belongs to " + owner + ", not to node " + node
                + " of cluster " + cluster + ": give this node its own folder, or an empty one");
    }

    private static void checkFormat(Disk disk, String format) throws IOException {
        if (IntStream.rangeClosed(1, FORMAT).mapToObj(Integer::toString).noneMatch(format::equals)) {
            throw new IOException("the data folder " + disk + " has format " + format
                    + ", and this Weft reads formats up to " + FORMAT + ": run the newer Weft that wrote it");
        }
    }

    private List<String> lines() {
        return List.of(FORMAT_LINE + FORMAT, ("cluster " + cluster).strip(), ("node " + node).strip());
    }

    private static String withChecksum(List<String> lines) {
        return String.join("\n", lines) + "\n" + checksumLine(lines) + "\n";
    }

    private static String checksumLine(List<String> lines) {
        return "checksum " + HexFormat.of().toHexDigits(Bytes.checksum(String.join("\n", lines)));
    }
}
