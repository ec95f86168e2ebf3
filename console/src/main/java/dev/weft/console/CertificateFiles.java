package dev.weft.console;

import dev.weft.config.PrivateFiles;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the operator's certificate and key as they are renewed. The two files cannot change at one instant, so the
 * last pair that worked stays in use until the files hold another that does.
 */
final class CertificateFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateFiles.class);
    private static final Duration READ_EVERY = Duration.ofSeconds(2);

    private final ConsoleServer.TlsFiles files;
    private final InstantSource clock;
    private volatile TlsIdentity identity;

    /** Why the files as they are now are not in use. */
    private volatile @Nullable String rejection;

    // Only the thread that reloads uses these.
    private byte[] chain;
    private byte[] key;
    private Optional<String> logged = Optional.empty();

    /** Fails, with a message that is fit to print, if the files cannot work. */
    CertificateFiles(ConsoleServer.TlsFiles files, InstantSource clock) throws IOException {
        this.files = files;
        this.clock = clock;
        chain = read(files.certificate());
        key = read(files.key());
        identity = check(chain, key);
    }

    /** For the next connection. */
    SslContext context() {
        return identity.context();
    }

    boolean hasExpired() {
        return clock.instant().isAfter(identity.expiry());
    }

    Optional<String> trouble() {
        String why = rejection;
        if (hasExpired()) {
            return Optional.of("this console's certificate expired at " + identity.expiry() + "; "
                    + (why == null ? "renew " + files.certificate() : why));
        }
        return Optional.ofNullable(why).map("this console keeps its earlier certificate: "::concat);
    }

    /** Returns when the thread is interrupted. */
    void keepReloading() {
        try {
            while (true) {
                Thread.sleep(READ_EVERY);
                reload();
            }
        } catch (InterruptedException e) {
            LOG.debug("The certificate is no longer reloaded", e);
        }
    }

    void reload() {
        try {
            byte[] newChain = read(files.certificate());
            byte[] newKey = read(files.key());
            if (!Arrays.equals(newChain, chain) || !Arrays.equals(newKey, key)) {
                identity = check(newChain, newKey);
                chain = newChain;
                key = newKey;
                LOG.info(
                        "Now serving the certificate in {}, which expires at {}",
                        files.certificate(),
                        identity.expiry());
            }
            rejection = null;
        } catch (IOException | RuntimeException e) {
            rejection = String.valueOf(e.getMessage());
        }
        Optional<String> trouble = trouble();
        if (!trouble.equals(logged)) {
            trouble.ifPresent(words -> LOG.warn("TLS: {}", words));
            logged = trouble;
        }
    }

    private TlsIdentity check(byte[] newChain, byte[] newKey) throws IOException {
        PrivateFiles.require(files.key());
        return TlsIdentity.of(files, newChain, newKey, clock.instant());
    }

    /** Leaves out the byte order mark that some editors put first. */
    private static byte[] read(Path file) throws IOException {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                    .replace("\uFEFF", "")
                    .getBytes(StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new IOException("cannot read " + file + " (" + e + "); check its path and its owner", e);
        }
    }
}
