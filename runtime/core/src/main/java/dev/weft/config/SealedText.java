package dev.weft.config;

import dev.weft.wire.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A kind of small text file that Weft keeps for itself. Its first line has the format's version, and a checksum of that and the rest.
 *
 * @param isEarlier recognises the text of an earlier format, which had no such line
 */
public record SealedText(int format, Predicate<String> isEarlier) {
    private static final Pattern SEALED = Pattern.compile("# format ([0-9]{1,9}), [^\n]*\n(.*)", Pattern.DOTALL);

    /** The file does not hold what was written to it. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedException(Path file) {
            super(file + " is damaged");
        }
    }

    /** Makes or replaces the file, as {@link PrivateFiles#replace} does. */
    public void write(Path file, String text) throws IOException {
        PrivateFiles.replace(file, seal(format, text));
    }

    /** Whether the file is just what {@link #write} would make of that text. */
    public boolean holds(Path file, String text) {
        try {
            return Files.readString(file).equals(seal(format, text));
        } catch (IOException _) {
            return false;
        }
    }

    /** Throws {@link DamagedException}, or {@link ConfigException} for a sound file of another format. */
    public String read(Path file) throws IOException {
        String all = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        Matcher parts = SEALED.matcher(all);
        if (parts.matches()) {
            int found = Integer.parseInt(parts.group(1));
            if (!all.equals(seal(found, parts.group(2)))) {
                throw new DamagedException(file);
            }
            if (found != format) {
                throw new ConfigException(file + " has format " + found + " and this Weft reads format " + format
                        + "; use the Weft that wrote it, or a later one");
            }
            return parts.group(2);
        }
        if (!isEarlier.test(all)) {
            throw new DamagedException(file);
        }
        return all;
    }

    private static String seal(int format, String text) {
        return "# format " + format + ", checksum " + HexFormat.of().toHexDigits(Bytes.checksum(format + "\n" + text))
                + "\n" + text;
    }
}
