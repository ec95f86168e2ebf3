package dev.weft.config;

import dev.weft.model.Address;
import dev.weft.wire.Bytes;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A {@link ClusterConfig} on disk. The settings file has the format's version and every file's checksum. It is written
 * last, so a folder that has it is complete. Checksums ignore white space, so a copy through an editor still loads.
 */
final class ConfigFiles {
    static final String SETTINGS = "cluster.properties";

    private static final String FORMAT = "1";
    private static final String SECRET = "cluster.secret";
    private static final String AUTHORITY = "authority.pem";
    private static final String CERTIFICATE = "member.pem";
    private static final String KEY = "member.key";
    private static final String TOKEN = "http.token";
    private static final String DISPATCHER_TOKEN = "dispatcher.token";
    private static final String RECOPY = "; copy it again from the folder where the cluster was made";

    private ConfigFiles() {}

    static void save(ClusterConfig config, Path dir, boolean withTokens) {
        requireNone(dir);
        Path lock = dir.resolve("cluster.lock");
        try {
            PrivateFiles.createFolder(dir);
            try (FileChannel file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = file.lock()) {
                // Whoever locks a later file of that name finds the settings, since this one goes only after them.
                requireNone(dir);
                writeAll(config, dir, withTokens);
                Files.deleteIfExists(lock);
            }
        } catch (IOException e) {
            throw new ConfigException("cannot write to " + dir + " (" + e + "); choose a folder that you may write", e);
        }
    }

    private static void requireNone(Path dir) {
        if (ClusterConfig.exists(dir)) {
            throw new ConfigException(dir + " already holds a cluster; choose another folder");
        }
    }

    private static void writeAll(ClusterConfig config, Path dir, boolean withTokens) throws IOException {
        Credentials credentials = config.credentials();
        String controllers =
                config.controllers().stream().map(Address::toString).collect(Collectors.joining(","));
        String settings = String.join(
                "\n",
                "# Fixed when the cluster was made. Do not edit.",
                "format=" + FORMAT,
                "id=" + config.id(),
                "controllers=" + controllers,
                "nodes=" + config.nodes(),
                "shards=" + config.shards(),
                "checksum=" + checksum(config.id() + "/" + controllers + "/" + config.nodes() + "/" + config.shards()),
                "checksum." + SECRET + "=" + checksum(credentials.secretHex()),
                "checksum." + AUTHORITY + "=" + checksum(credentials.authorityPem()),
                "checksum." + CERTIFICATE + "=" + checksum(credentials.certificatePem()),
                "checksum." + KEY + "=" + checksum(credentials.keyPem()));
        write(dir, SECRET, credentials.secretHex());
        write(dir, AUTHORITY, credentials.authorityPem());
        write(dir, CERTIFICATE, credentials.certificatePem());
        write(dir, KEY, credentials.keyPem());
        if (withTokens) {
            write(dir, TOKEN, Issuer.randomHex());
            write(dir, DISPATCHER_TOKEN, Issuer.randomHex());
        }
        write(dir, SETTINGS, settings);
    }

    static ClusterConfig load(Path dir) {
        Path file = dir.resolve(SETTINGS);
        if (!Files.exists(file) && (!Files.isDirectory(dir) || Files.isExecutable(dir))) {
            throw new ConfigException(dir + " holds no cluster (" + SETTINGS + " is missing); give the folder that"
                    + " `weft init` or `weft cluster up` made");
        }
        Properties settings = new Properties();
        try {
            settings.load(new StringReader(read(file)));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException(file + " is damaged" + RECOPY, e);
        }
        String format = settings.getProperty("format", "");
        if (format.matches("[0-9]+") && !format.equals(FORMAT)) {
            throw new ConfigException(file + " has format " + format + " and this Weft reads format " + FORMAT
                    + "; use the Weft that made the cluster, or a later one");
        }
        String id = settings.getProperty("id", "");
        String controllers = settings.getProperty("controllers", "");
        String nodes = settings.getProperty("nodes", "");
        String shards = settings.getProperty("shards", "");
        if (format.isEmpty()
                || !checksum(String.join("/", id, controllers, nodes, shards))
                        .equals(settings.getProperty("checksum"))) {
            throw new ConfigException(file + " is damaged or was edited" + RECOPY);
        }
        Credentials credentials = new Credentials(
                readChecked(dir, SECRET, settings),
                readChecked(dir, AUTHORITY, settings),
                readChecked(dir, CERTIFICATE, settings),
                readChecked(dir, KEY, settings));
        PrivateFiles.require(dir.resolve(SECRET));
        PrivateFiles.require(dir.resolve(KEY));
        List<Address> addresses = Arrays.stream(controllers.split(",", -1))
                .map(address -> Address.parse(address.strip()))
                .toList();
        return new ClusterConfig(
                UUID.fromString(id), addresses, Integer.parseInt(nodes), Integer.parseInt(shards), credentials);
    }

    /** They have no checksums, so that an operator can replace them, or delete the dispatchers'. */
    static HttpTokens loadTokens(Path dir) {
        String operator = loadToken(dir.resolve(TOKEN));
        Path file = dir.resolve(DISPATCHER_TOKEN);
        String dispatcher = Files.exists(file) ? loadToken(file) : null;
        if (operator.equals(dispatcher)) {
            throw new ConfigException(file + " is the same as " + TOKEN + ", which allows everything; make another"
                    + " with: openssl rand -hex 32");
        }
        return new HttpTokens(operator, dispatcher);
    }

    private static String loadToken(Path file) {
        String token = read(file);
        PrivateFiles.require(file);
        if (!token.matches("[A-Za-z0-9._~+/=-]{32,512}")) {
            throw new ConfigException(file + " must hold one word of 32 to 512 letters and digits; make one with:"
                    + " openssl rand -hex 32");
        }
        return token;
    }

    private static void write(Path dir, String name, String text) throws IOException {
        PrivateFiles.replace(dir.resolve(name), text + "\n");
    }

    private static String readChecked(Path dir, String name, Properties settings) {
        String text = read(dir.resolve(name));
        if (!checksum(text).equals(settings.getProperty("checksum." + name))) {
            throw new ConfigException(dir.resolve(name) + " is damaged or belongs to another cluster" + RECOPY);
        }
        return text;
    }

    /** The text without a byte order mark, carriage returns or space around its lines. */
    private static String read(Path file) {
        try {
            String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
            return text.strip().lines().map(String::strip).collect(Collectors.joining("\n"));
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + " is missing" + RECOPY, e);
        } catch (AccessDeniedException e) {
            throw new ConfigException(file + " may not be read by this user; run Weft as the file's owner", e);
        } catch (IOException e) {
            throw new ConfigException(file + " cannot be read (" + e.getMessage() + ")" + RECOPY, e);
        }
    }

    private static String checksum(String text) {
        return HexFormat.of().toHexDigits(Bytes.checksum(text.replaceAll("\\s", "")));
    }
}
