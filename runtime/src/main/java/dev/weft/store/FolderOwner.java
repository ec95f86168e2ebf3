package dev.weft.store;

import dev.weft.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;

/**
 * Whose a data folder is. The file is four lines of text: format, cluster, node, and the checksum of those. Each log
 * frame repeats the format and {@link #mark}, so a folder that has lost the file is still not mistaken.
 */
record FolderOwner(String cluster, String node) {
    static final int FORMAT = 1;

    private static final String FILE = "identity";
    private static final String FORMAT_LINE = "weft-store ";

    int mark() {
        return checksum(cluster + "\n" + node);
    }

    /** Refuses a folder that is someone else's or too new. False if the file is missing or unreadable. */
    boolean check(Disk disk) throws IOException {
        if (!disk.list().contains(FILE)) {
            return false;
        }
        String text = new String(disk.read(FILE), StandardCharsets.UTF_8).replace("\uFEFF", "");
        List<String> lines = text.lines().map(String::strip).toList();
        if (lines.size() < 4 || !lines.get(3).equals(checksumLine(lines.subList(0, 3)))) {
            return false;
        }
        if (!lines.get(0).equals(FORMAT_LINE + FORMAT)) {
            throw tooNew(disk, lines.get(0).replace(FORMAT_LINE, ""));
        }
        if (!lines.subList(0, 3).equals(lines())) {
            throw foreign(disk, lines.get(2) + " of " + lines.get(1));
        }
        return true;
    }

    void write(Disk disk) throws IOException {
        byte[] text =
                (String.join("\n", lines()) + "\n" + checksumLine(lines()) + "\n").getBytes(StandardCharsets.UTF_8);
        disk.delete(FILE + ".new");
        try (Disk.File file = disk.open(FILE + ".new")) {
            file.write(0, text, 0, text.length);
            file.sync();
        }
        disk.rename(FILE + ".new", FILE);
        disk.syncFolder();
    }

    IOException foreign(Disk disk, String owner) {
        return new IOException("the data folder " + disk + " belongs to " + owner + ", not to node " + node
                + " of cluster " + cluster + ": give this node its own folder, or an empty one");
    }

    static IOException tooNew(Disk disk, String format) {
        return new IOException("the data folder " + disk + " has format " + format + ", and this Weft reads format "
                + FORMAT + ": run the newer Weft that wrote it");
    }

    private List<String> lines() {
        return List.of(FORMAT_LINE + FORMAT, ("cluster " + cluster).strip(), ("node " + node).strip());
    }

    private static String checksumLine(List<String> lines) {
        return "checksum " + HexFormat.of().toHexDigits(checksum(String.join("\n", lines)));
    }

    private static int checksum(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return Bytes.checksum(bytes, 0, bytes.length);
    }
}
