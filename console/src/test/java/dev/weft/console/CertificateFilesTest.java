package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.config.PrivateFiles;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateFilesTest {
    @TempDir
    Path dir;

    private Instant now = Instant.now();

    private record Pair(String chain, String key) {}

    @Test
    void filesThatCannotWorkAreRefusedWithTheCause() throws Exception {
        Pair good = valid("EC");
        Pair other = valid("EC");

        assertRefused(issue("EC", -9, -1, KeyPurposeId.id_kp_serverAuth), "chain.pem expired at");
        assertRefused(issue("EC", 1, 9, KeyPurposeId.id_kp_serverAuth), "chain.pem is not valid until");
        assertRefused(issue("EC", -1, 9, KeyPurposeId.id_kp_clientAuth), "chain.pem is not for servers");
        assertRefused(new Pair(good.chain, other.key), "the key must be that of");
        assertRefused(new Pair(good.chain, valid("RSA").key), "the key must be that of");
        assertRefused(new Pair(other.chain + good.chain, good.key), "the key must be that of");
        assertRefused(new Pair(good.key, good.chain), "chain.pem has no certificate");
        assertRefused(new Pair("", good.key), "chain.pem has no certificate");
        assertRefused(new Pair(good.chain, ""), "without a passphrase");
    }

    @Test
    void filesAsEditorsAndToolsSaveThemAreTaken() throws Exception {
        Pair good = valid("RSA");
        write(new Pair("\uFEFF" + good.chain.replace("\n", "\r\n"), "Bag Attributes\n" + good.key));
        assertThat(open().trouble()).isEmpty();

        write(new Pair(good.key + good.chain, good.key + good.chain));
        assertThat(open().trouble()).isEmpty();
    }

    @Test
    void aRenewalIsTakenOnceBothFilesHaveChanged() throws Exception {
        Pair first = valid("EC");
        Pair second = valid("RSA");
        write(first);
        CertificateFiles files = open();
        SslContext before = files.context();

        write(new Pair(second.chain, first.key));
        files.reload();
        assertThat(files.context()).isSameAs(before);
        assertThat(files.trouble().orElseThrow()).contains("keeps its earlier certificate");

        write(second);
        files.reload();
        assertThat(files.context()).isNotSameAs(before);
        assertThat(files.trouble()).isEmpty();
    }

    @Test
    void aCertificateThatExpiresInUseIsReportedUntilItIsRenewed() throws Exception {
        Pair longer = issue("EC", -1, 90, KeyPurposeId.id_kp_serverAuth);
        write(valid("EC"));
        CertificateFiles files = open();

        now = now.plus(Duration.ofDays(10));
        assertThat(files.hasExpired()).isTrue();
        assertThat(files.trouble().orElseThrow()).contains("expired at");

        write(longer);
        files.reload();
        assertThat(files.trouble()).isEmpty();
    }

    private void assertRefused(Pair pair, String words) throws IOException {
        write(pair);
        assertThatThrownBy(this::open).isInstanceOf(IOException.class).hasMessageContaining(words);
    }

    private CertificateFiles open() throws IOException {
        return new CertificateFiles(
                new ConsoleServer.TlsFiles(dir.resolve("chain.pem"), dir.resolve("key.pem")), () -> now);
    }

    private void write(Pair pair) throws IOException {
        Files.writeString(dir.resolve("chain.pem"), pair.chain);
        PrivateFiles.replace(dir.resolve("key.pem"), pair.key);
    }

    private Pair valid(String algorithm) throws Exception {
        return issue(algorithm, -1, 9, KeyPurposeId.id_kp_serverAuth);
    }

    private Pair issue(String algorithm, int fromDay, int untilDay, KeyPurposeId use) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance(algorithm).generateKeyPair();
        X500Name name = new X500Name("CN=console");
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        name,
                        BigInteger.ONE,
                        Date.from(now.plus(Duration.ofDays(fromDay))),
                        Date.from(now.plus(Duration.ofDays(untilDay))),
                        name,
                        keys.getPublic())
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(use))
                .build(new JcaContentSignerBuilder(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA")
                        .build(keys.getPrivate()))
                .getEncoded();
        return new Pair(
                pem("CERTIFICATE", certificate),
                pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static String pem(String label, byte[] der) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
