package dev.weft.config;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * What proves that a process belongs to the cluster. All processes share one certificate, good for both ends of a
 * connection. It names the controllers' hosts, for clients that check host names.
 *
 * @param secretHex the secret that every connection proves it knows. A replacement of keys adds the lines "accept HEX" and "names HEX"
 * @param authorityPem the certificate to trust, whose key was discarded once it had signed {@code certificatePem}. During a replacement there are two
 * @param keyPem the PKCS #8 key of {@code certificatePem}
 */
public record Credentials(String secretHex, String authorityPem, String certificatePem, String keyPem) {
    private static final String ACCEPT = "accept ";
    private static final String NAMES = "names ";

    public byte[] secret() {
        return HexFormat.of().parseHex(ownSecret());
    }

    /** This process's own comes first. */
    public List<byte[]> acceptedSecrets() {
        return Stream.concat(Stream.of(ownSecret()), secrets(ACCEPT))
                .map(HexFormat.of()::parseHex)
                .toList();
    }

    /** The key of monitors' names. All members must have the same, so it changes only with a full stop. */
    public byte[] namingSecret() {
        return HexFormat.of().parseHex(namingHex());
    }

    private String namingHex() {
        return secrets(NAMES).findFirst().orElse(ownSecret());
    }

    private String ownSecret() {
        return secretHex.lines().findFirst().orElse("");
    }

    private Stream<String> secrets(String word) {
        return secretHex.lines().filter(line -> line.startsWith(word)).map(line -> line.substring(word.length()));
    }

    /** The three steps to those keys. A process works with those of its own step, the one before and the one after. */
    List<Credentials> stepsTo(Credentials next) {
        if (acceptedSecrets().size() > 1) {
            throw new ConfigException(
                    "the cluster's keys are being replaced already; go on to that replacement's step 3 first");
        }
        String names = "\n" + NAMES + namingHex();
        return List.of(
                accepting(next, names),
                next.accepting(this, names),
                new Credentials(next.ownSecret() + names, next.authorityPem, next.certificatePem, next.keyPem));
    }

    private Credentials accepting(Credentials other, String names) {
        return new Credentials(
                ownSecret() + "\n" + ACCEPT + other.ownSecret() + names,
                authorityPem.strip() + "\n" + other.authorityPem,
                certificatePem,
                keyPem);
    }

    /** All that it trusts. The first has signed its own certificate. */
    public List<X509Certificate> authorities() {
        return Stream.of(authorityPem.strip().split("(?=-----BEGIN)"))
                .map(Credentials::parse)
                .toList();
    }

    public X509Certificate authority() {
        return parse(authorityPem);
    }

    public X509Certificate certificate() {
        return parse(certificatePem);
    }

    public PrivateKey privateKey() {
        byte[] der = Base64.getMimeDecoder().decode(keyPem.replaceAll("-----[A-Z ]+-----", ""));
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
        } catch (GeneralSecurityException e) {
            throw new ConfigException("the cluster's private key is not an EC key in PKCS #8", e);
        }
    }

    private static X509Certificate parse(String pem) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.US_ASCII)));
        } catch (CertificateException e) {
            throw new ConfigException("the cluster's certificate is not X.509 in PEM", e);
        }
    }

    /** Shows nothing, so that logging a configuration leaks nothing. */
    @Override
    public String toString() {
        return "Credentials[hidden]";
    }
}
