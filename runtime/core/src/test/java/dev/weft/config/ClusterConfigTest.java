package dev.weft.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigTest {
    private static final ClusterConfig CONFIG =
            ClusterConfig.create(List.of(new Address("127.0.0.1", 7400), new Address("ctl.example", 7400)), 8);

    @TempDir
    Path dir;

    @BeforeEach
    void save() {
        CONFIG.save(dir);
    }

    @Test
    void loadsWhatWasSaved() throws Exception {
        ClusterConfig loaded = ClusterConfig.load(dir);
        assertThat(loaded).isEqualTo(CONFIG);
        loaded.credentials()
                .certificate()
                .verify(loaded.credentials().authority().getPublicKey());
        assertThat(loaded.toString()).doesNotContain(loaded.credentials().secretHex());
    }

    @Test
    void certificatesIdentifyTheirKeysForStrictVerifiers() throws Exception {
        X509CertificateHolder authority =
                new JcaX509CertificateHolder(CONFIG.credentials().authority());
        X509CertificateHolder member =
                new JcaX509CertificateHolder(CONFIG.credentials().certificate());

        assertThat(SubjectKeyIdentifier.fromExtensions(member.getExtensions())).isNotNull();
        assertThat(AuthorityKeyIdentifier.fromExtensions(member.getExtensions()).getKeyIdentifierOctets())
                .isEqualTo(SubjectKeyIdentifier.fromExtensions(authority.getExtensions())
                        .getKeyIdentifier());
    }

    @Test
    void theDispatchersTokenIsOptionalButNeverTheOperators() throws IOException {
        Path file = dir.resolve("dispatcher.token");
        assertThat(ClusterConfig.loadHttpTokens(dir).dispatcher())
                .isEqualTo(Files.readString(file).strip());
        Files.writeString(file, ClusterConfig.loadHttpTokens(dir).operator());
        assertThatThrownBy(() -> ClusterConfig.loadHttpTokens(dir)).hasMessageContaining("allows everything");
        Files.delete(file);
        assertThat(ClusterConfig.loadHttpTokens(dir).dispatcher()).isNull();
    }

    @Test
    void hasEightShardsANodeAndAtLeast32() {
        assertThat(CONFIG.shards()).isEqualTo(64);
        assertThat(ClusterConfig.create(CONFIG.controllers(), 1).shards()).isEqualTo(32);
    }

    @Test
    void readsFilesThatWentThroughAnEditor() throws IOException {
        for (String name : List.of("cluster.properties", "cluster.secret", "member.key", "member.pem")) {
            Path file = dir.resolve(name);
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n"));
        }
        assertThat(ClusterConfig.load(dir)).isEqualTo(CONFIG);
    }

    @Test
    void aKeysGroupMayReadItButNotWriteIt() throws IOException {
        Files.setPosixFilePermissions(dir.resolve("member.key"), PosixFilePermissions.fromString("r--r-----"));
        assertThat(ClusterConfig.load(dir)).isEqualTo(CONFIG);
        Files.setPosixFilePermissions(dir.resolve("member.key"), PosixFilePermissions.fromString("r--rw----"));
        assertRefused("chmod 600 " + dir.resolve("member.key"));
    }

    @Test
    void refusesAKeyThatOthersCanRead() throws IOException {
        Files.setPosixFilePermissions(dir.resolve("member.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertRefused("chmod 600 " + dir.resolve("member.key"));
    }

    @Test
    void namesAMissingFile() throws IOException {
        Files.delete(dir.resolve("cluster.secret"));
        assertRefused("cluster.secret is missing");
        Files.delete(dir.resolve("cluster.properties"));
        assertRefused("holds no cluster");
    }

    @Test
    void namesADamagedFile() throws IOException {
        Files.writeString(dir.resolve("member.pem"), "half a certificate");
        assertRefused("member.pem is damaged");
        Path settings = dir.resolve("cluster.properties");
        Files.writeString(settings, Files.readString(settings).replace("shards=64", "shards=65"));
        assertRefused("cluster.properties is damaged");
    }

    @Test
    void neverReplacesACluster() {
        assertThatThrownBy(() -> CONFIG.save(dir)).hasMessageContaining("already holds a cluster");
    }

    private void assertRefused(String words) {
        assertThatThrownBy(() -> ClusterConfig.load(dir))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(words);
    }
}
