package dev.weft.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.regex.Pattern;

/**
 * Tells a local cluster's folder from a copy of it, whose addresses and keys are still the original's. The folder records
 * its file system's key and its path. A move keeps the one, and a reboot or a folder that is put back keeps the other.
 */
public final class FolderHome {
    private static final String FILE = "local.home";
    private static final SealedText FORMAT = new SealedText(
            2,
            Pattern.compile("\\(dev=\\p{XDigit}+,ino=-?[0-9]+\\)\nfile:///[\\w%/.~!$&'()*+,;=:@-]*\n")
                    .asMatchPredicate());

    private FolderHome() {}

    /** Records that the addresses and keys in the folder are its own. */
    public static void claim(Path dir) throws IOException {
        FORMAT.write(dir.resolve(FILE), keyLine(dir) + pathLine(dir));
    }

    /** A folder that was never claimed is no copy: that of {@code weft init} is meant to be on every machine. */
    public static boolean isCopy(Path dir) {
        try {
            String home = FORMAT.read(dir.resolve(FILE));
            return !home.endsWith("\n" + pathLine(dir)) && (!home.startsWith(keyLine(dir)) || isReplaced(home));
        } catch (NoSuchFileException e) {
            return false;
        } catch (SealedText.DamagedException e) {
            throw new ConfigException(e.getMessage() + "; delete it if this folder is no copy of another cluster's", e);
        } catch (IOException e) {
            throw new ConfigException("cannot read " + dir.resolve(FILE) + " (" + e + "); check its owner", e);
        }
    }

    /** Whether a copy has been put where the folder was. Clients know a cluster by its path, so that one is the original. */
    private static boolean isReplaced(String home) throws IOException {
        Path there = Path.of(URI.create(home.lines().toList().getLast())).resolve(FILE);
        return Files.isReadable(there) && FORMAT.read(there).equals(home);
    }

    private static String keyLine(Path dir) throws IOException {
        return Files.readAttributes(dir, BasicFileAttributes.class).fileKey() + "\n";
    }

    private static String pathLine(Path dir) throws IOException {
        return dir.toRealPath().toUri() + "\n";
    }
}
